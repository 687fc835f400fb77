#include "archive/location.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/errors.h"
#include "io/fiber.h"

namespace twinleaf::archive {
namespace {

constexpr std::string_view kS3Scheme = "s3://";
constexpr const char* kPartialSuffix = ".partial";
constexpr size_t kMaxNameSize = 200;
constexpr size_t kMaxConcurrentTaskCount = 8;

}  // namespace

bool IsPlainFileName(std::string_view name) {
  return !name.empty() && name.size() <= kMaxNameSize && name.front() != '.' &&
         std::ranges::all_of(name, [](char byte) {
           return absl::ascii_isalnum(byte) || byte == '_' || byte == '-' || byte == '.';
         });
}

StatusOr<Location> Location::Resolve(const io::Environment& environment,
                                     const StorageOptions& options, std::string_view name) {
  Location location;
  location.environment_ = environment;
  if (name.starts_with(kS3Scheme)) {
    location.path_ = name.substr(kS3Scheme.size());
    if (location.path_.ends_with('/')) location.path_.pop_back();
    const std::vector<std::string> components = absl::StrSplit(location.path_, '/');
    // The message omits `name`, in which a user may have tried to pass credentials.
    if (location.path_.size() > kMaxNameSize || !std::ranges::all_of(components, IsPlainFileName)) {
      return MakeError(errors::kInvalidArgument,
                       "An S3 location is s3://BUCKET/PREFIX, with up to {} letters, digits, '_', "
                       "'-', '.' and '/'",
                       kMaxNameSize);
    }
    if (options.s3_disk == nullptr) {
      return MakeError(errors::kInvalidArgument, "This node was started without --s3-endpoint");
    }
    location.name_ = std::string(kS3Scheme) + location.path_;
    location.s3_disk_ = options.s3_disk;
    return location;
  }
  if (options.directory.empty()) {
    return MakeError(errors::kInvalidArgument, "This node has no backup directory");
  }
  if (!IsPlainFileName(name)) {
    return MakeError(errors::kInvalidArgument,
                     "A backup's name is not a path: it has 1 to {} letters, digits, '_', '-' and "
                     "'.', and does not start with '.'",
                     kMaxNameSize);
  }
  location.name_ = name;
  location.path_ = fmt::format("{}/{}", options.directory, name);
  return location;
}

std::string Location::GetPath(std::string_view relative_path) const {
  return relative_path.empty() ? path_ : fmt::format("{}/{}", path_, relative_path);
}

Status Location::RunOnWorker(absl::FunctionRef<Status(io::Disk&)> task) const {
  Status status;
  io::RunOnWorker(*environment_.backup_workers, [&] { status = task(GetDisk()); });
  // This code is internal, so it must not reach the client.
  if (!HasErrorCode(status, errors::kFileNotFound)) return status;
  return MakeError(errors::kIo, "{}", GetMessage(status));
}

Status Location::RunOnWorkers(size_t task_count,
                              absl::FunctionRef<Status(io::Disk&, size_t index)> task) const {
  Status status;
  size_t next_index = 0;
  size_t fiber_count = 0;
  io::FiberEvent completion;
  io::FiberGroup fibers(environment_.loop);
  while (next_index < task_count && fiber_count < kMaxConcurrentTaskCount) {
    ++fiber_count;
    fibers.Start([&] {
      while (status.ok() && next_index < task_count) {
        const size_t index = next_index++;
        status.Update(RunOnWorker([&](io::Disk& disk) { return task(disk, index); }));
      }
      --fiber_count;
      completion.Notify();
    });
  }
  while (fiber_count > 0) completion.Wait();
  return status;
}

StatusOr<std::vector<std::string>> Location::ListDirectory(std::string_view relative_path) const {
  StatusOr<std::vector<std::string>> names = GetDisk().ListDirectory(GetPath(relative_path));
  if (HasErrorCode(names.status(), errors::kFileNotFound)) return std::vector<std::string>();
  return names;
}

Status Location::WriteFile(std::string_view relative_path, std::string_view contents) const {
  TL_ASSIGN_OR_RETURN(const std::unique_ptr<io::File> file, CreatePartialFile(relative_path));
  TL_RETURN_IF_ERROR(file->Write(0, contents));
  return PublishFile(relative_path, *file);
}

StatusOr<std::unique_ptr<io::File>> Location::CreatePartialFile(
    std::string_view relative_path) const {
  const std::string path = GetPath(relative_path);
  TL_RETURN_IF_ERROR(GetDisk().CreateDirectories(path.substr(0, path.rfind('/'))));
  return GetDisk().OpenFile(is_s3() ? path : path + kPartialSuffix,
                            io::Disk::OpenMode::kCreateIfMissing);
}

Status Location::PublishFile(std::string_view relative_path, io::File& file) const {
  TL_RETURN_IF_ERROR(file.Sync());
  const std::string path = GetPath(relative_path);
  return is_s3() ? OkStatus() : GetDisk().RenameFile(path + kPartialSuffix, path);
}

}  // namespace twinleaf::archive
