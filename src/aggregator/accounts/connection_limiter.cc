#include "aggregator/accounts/connection_limiter.h"

#include "aggregator/accounts/accounts.h"
#include "base/errors.h"

namespace twinleaf::aggregator {

Status ConnectionLimiter::RegisterConnection(const Account& account, uint32_t connection_id) {
  UnregisterConnection(connection_id);
  const uint32_t limit = account.max_connection_count();
  const std::lock_guard lock(mutex_);
  const auto entry =
      connection_counts_.try_emplace(MakeAccountKey(account.name(), account.host())).first;
  if (limit != 0 && entry->second >= limit) {
    return MakeError(
        errors::kUserLimitReached,
        "User '{}' has exceeded the 'max_user_connections' resource (current value: {})",
        account.name(), limit);
  }
  ++entry->second;
  connections_[connection_id] = entry;
  return OkStatus();
}

void ConnectionLimiter::UnregisterConnection(uint32_t connection_id) {
  const std::lock_guard lock(mutex_);
  const auto node = connections_.extract(connection_id);
  if (node && --node.mapped()->second == 0) connection_counts_.erase(node.mapped());
}

}  // namespace twinleaf::aggregator
