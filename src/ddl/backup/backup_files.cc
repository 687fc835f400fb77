#include "ddl/backup/backup_files.h"

#include <algorithm>
#include <map>

#include "base/errors.h"
#include "io/disk.h"

namespace twinleaf::ddl {
namespace {

constexpr uint32_t kMaxManifestFormatVersion =
    GetFormatVersion(StoredFormat::kBackupManifest, cluster_version::kSupported.max);
// It has no accounts and no position in the log archive.
constexpr uint32_t kMinManifestFormatVersion = 2;
constexpr std::string_view kManifestName = "manifest";

std::string MakeReservationName(uint64_t job_id) { return fmt::format("running-{}", job_id); }

// Returns the size of each file of `manifest`.
std::map<std::string, uint64_t> ListFileSizes(const Manifest& manifest) {
  std::map<std::string, uint64_t> sizes;
  for (const PartitionContents& partition : manifest.partitions()) {
    for (const Segment* segment : {&partition.rows(), &partition.changes()}) {
      if (segment->extents().empty()) continue;
      const Segment::Extent& last_extent = *segment->extents().rbegin();
      uint64_t& size = sizes[segment->file_name()];
      size = std::max(size, last_extent.offset() + last_extent.size());
    }
  }
  return sizes;
}

}  // namespace

StatusOr<BackupFiles> BackupFiles::Locate(const Resources& resources, std::string_view name) {
  TL_ASSIGN_OR_RETURN(archive::Location location,
                      archive::Location::Resolve(resources.environment, resources.storage, name));
  return BackupFiles(std::move(location), resources.control_client);
}

Status BackupFiles::ReserveDirectory(uint64_t job_id) const {
  return RunOnWorker([&](io::Disk& disk) -> Status {
    TL_RETURN_IF_ERROR(disk.CreateDirectories(GetPath()));
    const std::string path = GetPath(MakeReservationName(job_id));
    TL_ASSIGN_OR_RETURN(const auto file, disk.OpenFile(path, io::Disk::OpenMode::kCreateIfMissing));
    TL_RETURN_IF_ERROR(file->Sync());
    TL_ASSIGN_OR_RETURN(const std::vector<std::string> names, disk.ListDirectory(GetPath()));
    if (names.size() == 1) return OkStatus();
    TL_RETURN_IF_ERROR(disk.RemoveFile(path));
    return MakeError(errors::kFileExists, "Backup '{}' already exists", name());
  });
}

Status BackupFiles::ReleaseDirectory(uint64_t job_id, const Manifest& manifest) const {
  return RunOnWorker([&](io::Disk& disk) -> Status {
    const std::map<std::string, uint64_t> listed_files = ListFileSizes(manifest);
    TL_ASSIGN_OR_RETURN(const std::vector<std::string> names, disk.ListDirectory(GetPath()));
    for (const std::string& name : names) {
      if (!name.starts_with(MakeFileName(job_id, "")) || listed_files.contains(name)) continue;
      TL_RETURN_IF_ERROR(disk.RemoveFile(GetPath(name)));
    }
    return disk.RemoveFile(GetPath(MakeReservationName(job_id)));
  });
}

std::string BackupFiles::MakeFileName(uint64_t job_id, std::string_view suffix) {
  return fmt::format("rows-{}-{}", job_id, suffix);
}

StatusOr<std::unique_ptr<io::File>> BackupFiles::CreateFile(uint64_t job_id,
                                                            std::string_view file_name) const {
  TL_RETURN_IF_ERROR(CheckFileName(file_name));
  std::unique_ptr<io::File> file;
  TL_RETURN_IF_ERROR(RunOnWorker([&](io::Disk& disk) -> Status {
    TL_RETURN_IF_ERROR(
        disk.OpenFile(GetPath(MakeReservationName(job_id)), io::Disk::OpenMode::kExisting)
            .status());
    TL_ASSIGN_OR_RETURN(file,
                        disk.OpenFile(GetPath(file_name), io::Disk::OpenMode::kCreateIfMissing));
    return OkStatus();
  }));
  return file;
}

StatusOr<std::unique_ptr<io::File>> BackupFiles::OpenFile(std::string_view file_name) const {
  TL_RETURN_IF_ERROR(CheckFileName(file_name));
  StatusOr<std::unique_ptr<io::File>> file;
  TL_RETURN_IF_ERROR(RunOnWorker([&](io::Disk& disk) {
    file = disk.OpenFile(GetPath(file_name), io::Disk::OpenMode::kExisting);
    return ExplainReadError(file.status(), file_name);
  }));
  return file;
}

Status BackupFiles::WriteManifest(const Manifest& manifest) const {
  for (const auto& entry : ListFileSizes(manifest)) {
    TL_ASSIGN_OR_RETURN(const std::unique_ptr<io::File> file, OpenFile(entry.first));
    TL_RETURN_IF_ERROR(RunOnWorker([&](io::Disk&) -> Status {
      TL_ASSIGN_OR_RETURN(const uint64_t size, file->GetSize());
      if (size == entry.second) return OkStatus();
      return MakeDamageError(
          fmt::format("{} has {} bytes, expected {}", entry.first, size, entry.second));
    }));
  }
  const uint32_t version =
      GetFormatVersion(StoredFormat::kBackupManifest,
                       DecodeClusterVersion(control_client_->GetMap()->state().cluster_version()));
  return RunOnWorker([&](io::Disk& disk) {
    const std::string path = GetPath(kManifestName);
    TL_RETURN_IF_ERROR(io::WriteCheckedFile(disk, path, version, manifest.SerializeAsString()));
    // S3 renames a file by copying it, and a proxy can alter that reply.
    return ExplainReadError(io::ReadCheckedFile(disk, path, version).status(), kManifestName);
  });
}

StatusOr<Manifest> BackupFiles::ReadManifest() const {
  Manifest manifest;
  TL_RETURN_IF_ERROR(RunOnWorker([&](io::Disk& disk) -> Status {
    const StatusOr<std::vector<std::string>> names = disk.ListDirectory(GetPath());
    if (HasErrorCode(names.status(), errors::kFileNotFound) || (names.ok() && names->empty())) {
      return MakeError(errors::kBackupNotFound,
                       "Backup '{}' is not in this aggregator's backup directory", name());
    }
    const StatusOr<std::string> bytes = io::ReadCheckedFile(
        disk, GetPath(kManifestName), kMaxManifestFormatVersion, kMinManifestFormatVersion);
    if (HasErrorCode(bytes.status(), errors::kUnsupported)) {
      return MakeError(errors::kUnsupported,
                       "Backup '{}' does not have a format version from {} to {}. Restore it with "
                       "the release that wrote it, and upgrade that cluster",
                       name(), kMinManifestFormatVersion, kMaxManifestFormatVersion);
    }
    TL_RETURN_IF_ERROR(ExplainReadError(bytes.status(), kManifestName));
    return manifest.ParseFromString(*bytes) ? OkStatus()
                                            : MakeDamageError("the manifest is malformed");
  }));
  return manifest;
}

Status BackupFiles::MakeDamageError(std::string_view cause) const {
  return MakeError(errors::kCorruption, "Backup '{}' is damaged or incomplete: {}", name(), cause);
}

Status BackupFiles::ExplainReadError(const Status& status, std::string_view file_name) const {
  if (HasErrorCode(status, errors::kFileNotFound)) {
    return MakeDamageError(fmt::format("{} is missing", file_name));
  }
  if (HasErrorCode(status, errors::kCorruption)) {
    return MakeDamageError(fmt::format("{} fails its checksum", file_name));
  }
  return status;
}

Status BackupFiles::CheckFileName(std::string_view file_name) const {
  return archive::IsPlainFileName(file_name)
             ? OkStatus()
             : MakeDamageError("the manifest has an invalid file name");
}

}  // namespace twinleaf::ddl
