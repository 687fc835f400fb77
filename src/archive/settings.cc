#include "archive/settings.h"

#include <algorithm>

#include "base/cluster_version.h"
#include "topology/change_log_state.h"

namespace twinleaf::archive {
namespace {

constexpr const char* kEntryKey = "log_archive";

}  // namespace

Settings ReadSettings(const topology::CatalogState& catalog) {
  Settings settings;
  const auto entry = catalog.entries().find(kEntryKey);
  if (entry != catalog.entries().end() && !settings.ParseFromString(entry->second)) {
    settings.Clear();
  }
  if (!settings.has_expiry_seconds()) settings.set_expiry_seconds(kDefaultExpirySeconds);
  return settings;
}

void PutSettings(Settings settings, const topology::CatalogState& catalog,
                 topology::CatalogChange& change) {
  settings.set_format_version(GetConstantFormatVersion<StoredFormat::kCatalogEntry>());
  (*change.mutable_puts())[kEntryKey] = settings.SerializeAsString();
  topology::ChangeLogState state = topology::ReadChangeLogState(catalog);
  state.set_is_archived(!settings.location().empty());
  topology::PutChangeLogState(state, change);
}

uint64_t GetExpiryTimestamp(const Settings& settings, WallTime now) {
  const auto age = static_cast<uint64_t>(now.time_since_epoch() / std::chrono::seconds(1));
  if (settings.expiry_seconds() == 0 || settings.expiry_seconds() > age) return 0;
  return CountMicroseconds(now - std::chrono::seconds(settings.expiry_seconds()));
}

Duration GetMaxCopyAge(const Settings& settings) {
  constexpr uint64_t kMaxSeconds = uint64_t{24} * 3600;
  const uint64_t expiry = settings.expiry_seconds();
  return std::chrono::seconds(expiry == 0 ? kMaxSeconds : std::min(kMaxSeconds, expiry / 4));
}

}  // namespace twinleaf::archive
