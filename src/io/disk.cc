#include "io/disk.h"

#include <xxhash.h>

#include <cstring>

#include "base/bytes.h"
#include "base/errors.h"

namespace twinleaf::io {

// Layout: XXH3-64 of the rest, format version (32 bits), contents.
Status WriteCheckedFile(Disk& disk, const std::string& path, uint32_t format_version,
                        std::string_view contents) {
  std::string bytes(sizeof(uint64_t), '\0');
  ByteWriter(&bytes).WriteFixed(format_version);
  bytes.append(contents);
  const uint64_t checksum = XXH3_64bits(&bytes[sizeof(checksum)], bytes.size() - sizeof(checksum));
  std::memcpy(bytes.data(), &checksum, sizeof(checksum));

  const std::string temporary_path = path + ".tmp";
  if (Status status = disk.RemoveFile(temporary_path);
      !HasErrorCode(status, errors::kFileNotFound)) {
    TL_RETURN_IF_ERROR(status);
  }
  TL_ASSIGN_OR_RETURN(auto file, disk.OpenFile(temporary_path, Disk::OpenMode::kCreateIfMissing));
  Status status = file->Write(0, bytes);
  if (status.ok()) status = file->Sync();
  if (status.ok()) status = disk.RenameFile(temporary_path, path);
  if (!status.ok()) disk.RemoveFile(temporary_path).IgnoreError();
  return status;
}

StatusOr<std::string> ReadCheckedFile(Disk& disk, const std::string& path,
                                      uint32_t format_version) {
  TL_ASSIGN_OR_RETURN(auto file, disk.OpenFile(path, Disk::OpenMode::kExisting));
  TL_ASSIGN_OR_RETURN(const uint64_t size, file->GetSize());
  TL_ASSIGN_OR_RETURN(const std::string bytes, file->Read(0, size));
  ByteReader reader(bytes);
  const auto checksum = reader.ReadFixed<uint64_t>();
  const std::string_view body = reader.remaining();
  const auto stored_version = reader.ReadFixed<uint32_t>();
  if (!reader.ok() || checksum != XXH3_64bits(body.data(), body.size())) {
    return MakeError(errors::kCorruption, "{} is damaged: its checksum does not match", path);
  }
  if (stored_version != format_version) {
    return MakeError(errors::kUnsupported, "{} has format version {}, expected {}", path,
                     stored_version, format_version);
  }
  return std::string(reader.remaining());
}

}  // namespace twinleaf::io
