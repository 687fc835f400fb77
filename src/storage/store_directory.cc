#include "storage/store_directory.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <filesystem>
#include <system_error>

#include "base/errors.h"
#include "storage/lsm/manifest.h"
#include "storage/rocksdb_import.h"

namespace twinleaf::storage {
namespace {

constexpr uint32_t kRocksDbFormatVersion = 1;
constexpr uint32_t kFormatVersion = 2;

bool IsRocksDbName(std::string_view name) {
  constexpr std::string_view kPrefixes[] = {"CURRENT",   "IDENTITY", "LOCK", "LOG",
                                            "MANIFEST-", "OPTIONS-", "load"};
  return (name[0] >= '0' && name[0] <= '9') ||
         std::ranges::any_of(kPrefixes, [&](auto prefix) { return name.starts_with(prefix); });
}

Status RemoveFiles(io::Disk& disk, const std::string& path, bool (*matches)(std::string_view)) {
  TL_ASSIGN_OR_RETURN(const auto names, disk.ListDirectory(path));
  for (const std::string& name : names) {
    std::error_code error;
    if (matches(name)) std::filesystem::remove_all(std::filesystem::path(path) / name, error);
    if (error)
      return MakeSystemError(error.value(), fmt::format("cannot remove {}/{}", path, name));
  }
  return OkStatus();
}

// Writes the first manifest, with the rows of the RocksDB database if there is one.
Status CreateManifest(io::Disk& disk, const std::string& path) {
  TL_ASSIGN_OR_RETURN(const auto names, disk.ListDirectory(path));
  TableDirectory directory(path, std::make_shared<IndexCache>(0));
  LevelSet levels;
  if (std::ranges::count(names, "CURRENT") > 0) {
    spdlog::info("converting the row store of an earlier release in {}", path);
    TL_RETURN_IF_ERROR(RemoveFiles(disk, path, TableDirectory::IsTableName));
    TL_ASSIGN_OR_RETURN(levels.runs.back(), ImportRocksDb(directory));
  } else if (std::ranges::any_of(names, [](auto& name) { return name.ends_with(".sst"); })) {
    return MakeError(errors::kCorruption, "{} has tables, but lacks the file format or CURRENT",
                     path);
  }
  return Manifest(&disk, &directory).StoreLevels(levels);
}

}  // namespace

Status PrepareStoreDirectory(io::Disk& disk, const std::string& path) {
  TL_RETURN_IF_ERROR(disk.CreateDirectories(path));
  const std::string format_path = path + "/format";
  Status status = io::ReadCheckedFile(disk, format_path, kFormatVersion).status();
  if (!status.ok()) {
    if (!HasErrorCode(status, errors::kFileNotFound) &&
        !io::ReadCheckedFile(disk, format_path, kRocksDbFormatVersion).ok()) {
      return status;
    }
    TL_RETURN_IF_ERROR(CreateManifest(disk, path));
    TL_RETURN_IF_ERROR(io::WriteCheckedFile(disk, format_path, kFormatVersion, ""));
  }
  return RemoveFiles(disk, path, IsRocksDbName);
}

}  // namespace twinleaf::storage
