#ifndef TWINLEAF_AGGREGATOR_ACCOUNTS_CONNECTION_LIMITER_H_
#define TWINLEAF_AGGREGATOR_ACCOUNTS_CONNECTION_LIMITER_H_

#include <cstdint>
#include <map>
#include <mutex>
#include <string>

#include "aggregator/catalog_entries.pb.h"
#include "base/status.h"

namespace twinleaf::aggregator {

// Enforces MAX_USER_CONNECTIONS on one aggregator. Thread-safe.
class ConnectionLimiter {
 public:
  // Counts the connection for `account` instead of its former one. Fails with
  // errors::kUserLimitReached if `account` has too many other connections.
  Status RegisterConnection(const Account& account, uint32_t connection_id);
  // Does nothing if the connection is not registered.
  void UnregisterConnection(uint32_t connection_id);

 private:
  using CountMap = std::map<std::string, uint32_t>;

  std::mutex mutex_;
  CountMap connection_counts_;                          // By account key.
  std::map<uint32_t, CountMap::iterator> connections_;  // By id.
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_ACCOUNTS_CONNECTION_LIMITER_H_
