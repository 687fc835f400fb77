#ifndef TWINLEAF_CATALOG_ENTRY_FORMAT_H_
#define TWINLEAF_CATALOG_ENTRY_FORMAT_H_

#include <cstdint>
#include <string>
#include <string_view>

#include "base/cluster_version.h"
#include "base/errors.h"
#include "base/status.h"

// A catalog entry is a Protobuf message with a `format_version` field.
namespace twinleaf::catalog {

// Version 2 adds collations, and version 3 fields of running schema changes. The differences of
// version 4 are in migrations/entry_upgrade.cc.
inline constexpr uint32_t kFormatVersion = GetConstantFormatVersion<StoredFormat::kCatalogEntry>();

template <typename Message>
std::string SerializeEntry(Message& message) {
  message.set_format_version(kFormatVersion);
  return message.SerializeAsString();
}

template <typename Message>
StatusOr<Message> ParseEntry(std::string_view bytes) {
  Message message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return MakeError(errors::kCorruption, "Malformed catalog entry {}", message.GetTypeName());
  }
  if (message.format_version() == 0 || message.format_version() > kFormatVersion) {
    return MakeError(errors::kCorruption,
                     "Catalog entry {} has format_version {}, expected 1 to {}",
                     message.GetTypeName(), message.format_version(), kFormatVersion);
  }
  return message;
}

}  // namespace twinleaf::catalog

#endif  // TWINLEAF_CATALOG_ENTRY_FORMAT_H_
