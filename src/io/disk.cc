#include "io/disk.h"

#include <xxhash.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "base/bytes.h"
#include "base/errors.h"

namespace twinleaf::io {
namespace {

constexpr size_t kCheckedHeaderSize = sizeof(uint64_t) + sizeof(uint32_t);

}  // namespace

Status WriteCheckedFile(Disk& disk, const std::string& path, uint32_t format_version,
                        std::string_view contents) {
  return WriteCheckedFile(disk, path, format_version,
                          [contents](PartWriter write_part) { return write_part(contents); });
}

// Layout: XXH3-64 of the rest, format version (32 bits), contents.
Status WriteCheckedFile(Disk& disk, const std::string& path, uint32_t format_version,
                        absl::FunctionRef<Status(PartWriter)> write_contents) {
  const std::string temporary_path = path + ".tmp";
  if (Status status = disk.RemoveFile(temporary_path);
      !HasErrorCode(status, errors::kFileNotFound)) {
    TL_RETURN_IF_ERROR(status);
  }
  TL_ASSIGN_OR_RETURN(auto file, disk.OpenFile(temporary_path, Disk::OpenMode::kCreateIfMissing));
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> hash(XXH3_createState(),
                                                                      XXH3_freeState);
  XXH3_64bits_reset(hash.get());
  XXH3_64bits_update(hash.get(), &format_version, sizeof(format_version));
  uint64_t offset = kCheckedHeaderSize;
  Status status = write_contents([&](std::string_view part) {
    XXH3_64bits_update(hash.get(), part.data(), part.size());
    return file->Write(std::exchange(offset, offset + part.size()), part);
  });
  std::string header;
  ByteWriter(&header).WriteFixed<uint64_t>(XXH3_64bits_digest(hash.get()));
  ByteWriter(&header).WriteFixed(format_version);
  if (status.ok()) status = file->Write(0, header);
  if (status.ok()) status = file->Sync();
  if (status.ok()) status = disk.RenameFile(temporary_path, path);
  if (!status.ok()) disk.RemoveFile(temporary_path).IgnoreError();
  return status;
}

StatusOr<std::string> ReadCheckedFile(Disk& disk, const std::string& path, uint32_t format_version,
                                      uint32_t min_format_version) {
  TL_ASSIGN_OR_RETURN(auto file, disk.OpenFile(path, Disk::OpenMode::kExisting));
  TL_ASSIGN_OR_RETURN(const uint64_t size, file->GetSize());
  TL_ASSIGN_OR_RETURN(std::string bytes, file->Read(0, size));
  ByteReader reader(bytes);
  const auto checksum = reader.ReadFixed<uint64_t>();
  const std::string_view body = reader.remaining();
  const auto stored_version = reader.ReadFixed<uint32_t>();
  if (!reader.ok() || checksum != XXH3_64bits(body.data(), body.size())) {
    return MakeError(errors::kCorruption, "{} is damaged: its checksum does not match", path);
  }
  if (stored_version > format_version ||
      stored_version < std::min(format_version, min_format_version)) {
    return MakeError(errors::kUnsupported, "{} has format version {}, expected {}", path,
                     stored_version, format_version);
  }
  bytes.erase(0, kCheckedHeaderSize);
  return bytes;
}

}  // namespace twinleaf::io
