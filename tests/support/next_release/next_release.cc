// Adds one cluster version to the current release. Once that version is active, every message and
// control file has a format that the current release cannot read: another frame type or format
// version, and inverted bytes. The hello and the identity file keep their formats, as they must.

#include <atomic>
#include <optional>
#include <string>
#include <string_view>

#include "base/cluster_version.h"
#include "base/errors.h"
#include "io/disk.h"
#include "membership/membership.pb.h"
#include "rpc/frame.h"

namespace twinleaf {
namespace {

constexpr ClusterVersion kNextVersion = cluster_version::kSupported.max + 1;
constexpr auto kServiceCount = static_cast<uint8_t>(rpc::Service::kCount);

std::atomic<bool> is_next_version_active = false;

std::string InvertBytes(std::string_view bytes) {
  std::string result(bytes);
  for (char& byte : result) byte = static_cast<char>(~byte);
  return result;
}

bool IsIdentityFile(std::string_view path) { return path.ends_with("/identity"); }

}  // namespace

Release GetBaselineRelease();

Release GetCurrentRelease() { return {"next", {GetBaselineRelease().versions.max, kNextVersion}}; }

namespace io {

StatusOr<std::string> ReadNextControlFile(Disk& disk, const std::string& path,
                                          uint32_t format_version,
                                          uint32_t min_format_version = UINT32_MAX) {
  StatusOr<std::string> contents = ReadCheckedFile(disk, path, format_version, min_format_version);
  if (HasErrorCode(contents.status(), errors::kUnsupported)) {
    TL_ASSIGN_OR_RETURN(const std::string inverted,
                        ReadCheckedFile(disk, path, format_version + 1));
    return InvertBytes(inverted);
  }
  if (membership::NodeIdentity identity;
      contents.ok() && IsIdentityFile(path) && identity.ParseFromString(*contents)) {
    is_next_version_active = identity.cluster_version() == kNextVersion;
  }
  return contents;
}

Status WriteNextControlFile(Disk& disk, const std::string& path, uint32_t format_version,
                            absl::FunctionRef<Status(PartWriter)> write_parts) {
  if (is_next_version_active && !IsIdentityFile(path)) {
    return WriteCheckedFile(disk, path, format_version + 1, [&](PartWriter write_part) {
      return write_parts([&](std::string_view part) { return write_part(InvertBytes(part)); });
    });
  }
  TL_RETURN_IF_ERROR(WriteCheckedFile(disk, path, format_version, write_parts));
  return IsIdentityFile(path) ? ReadNextControlFile(disk, path, format_version).status()
                              : OkStatus();
}

}  // namespace io

namespace rpc {

bool AppendNextFrame(uint8_t type, Transport::PayloadEncoder encode, std::string* output) {
  if (!is_next_version_active || type >= kServiceCount) return AppendFrame(type, encode, output);
  std::string payload;
  ByteWriter payload_writer(&payload);
  encode(payload_writer);
  return AppendFrame(
      type + kServiceCount, [&](ByteWriter& writer) { writer.WriteRaw(InvertBytes(payload)); },
      output);
}

StatusOr<std::optional<Frame>> ParseNextFrame(std::string_view input, size_t max_payload_size) {
  TL_ASSIGN_OR_RETURN(const std::optional<Frame> frame, ParseFrame(input, max_payload_size));
  if (!frame || frame->type / kServiceCount != 1) return frame;
  thread_local std::string payload;
  payload = InvertBytes(frame->payload);
  return Frame{static_cast<uint8_t>(frame->type - kServiceCount), payload};
}

}  // namespace rpc
}  // namespace twinleaf
