#ifndef TWINLEAF_BINLOG_SOURCE_SOURCE_CONNECTION_H_
#define TWINLEAF_BINLOG_SOURCE_SOURCE_CONNECTION_H_

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/gtid_set.h"
#include "base/status.h"
#include "binlog/source/system_time_zone.h"

namespace twinleaf::binlog {

struct SourceOptions {
  std::string host;
  uint32_t port = 0;
  std::string user;
  std::string password;
  bool requires_tls = false;
  // A file. If it is set, the server's certificate and name are verified with it.
  std::string certificate_authority;
  uint32_t server_id = 0;  // The source ends an earlier connection with the same id.
};

using SourceRows = std::vector<std::vector<std::string>>;

// Runs `query` on a connection and a thread of its own. Its text and its values are UTF-8, and NULL
// becomes an empty string. Calls `wait` until the result has arrived, and fails if that returns
// false.
StatusOr<SourceRows> QuerySource(const SourceOptions& options, const std::string& query,
                                 absl::FunctionRef<bool()> wait);

// Receives the binary log of a MySQL server. The client library blocks, so each connection has a
// thread, which ends by itself soon after this object.
class SourceConnection {
 public:
  // Requests all transactions except `known_gtids`.
  SourceConnection(SourceOptions options, const GtidSet& known_gtids);
  SourceConnection(const SourceConnection&) = delete;
  SourceConnection& operator=(const SourceConnection&) = delete;
  ~SourceConnection();

  // Returns the events that have arrived, without waiting. After the last one, it returns why the
  // connection has ended: errors::kRetryable, or errors::kBinaryLogUnreadable if the source cannot
  // supply the transactions.
  StatusOr<std::vector<std::string>> TakeEvents();

  // It is valid once an event has arrived.
  SystemTimeZone GetSystemTimeZone() const;

 private:
  class Receiver;

  std::shared_ptr<Receiver> receiver_;
};

}  // namespace twinleaf::binlog

#endif  // TWINLEAF_BINLOG_SOURCE_SOURCE_CONNECTION_H_
