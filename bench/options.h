#ifndef TWINLEAF_BENCH_OPTIONS_H_
#define TWINLEAF_BENCH_OPTIONS_H_

#include <cstdint>
#include <string>
#include <vector>

#include "bench/retry_policy.h"

namespace twinleaf::bench {

inline constexpr uint32_t kMaxInstanceCount = 256;
inline constexpr uint32_t kMaxProcessCount = 64;

enum class Dialect { kTwinleaf, kMysql, kPostgresql };
enum class Protocol { kText, kPrepared };

enum class Mix {
  kMarketplace,
  kHotRow,   // Only autocommit decrements of one row.
  kHotItem,  // Only checkouts of one item.
  kSale,     // Checkouts of one item that keeps selling out, and its restocking.
};

struct Options {
  std::vector<std::string> hosts;
  // Where a lost connection is opened again. Empty selects `hosts`.
  std::vector<std::string> reconnect_hosts;
  // If not empty, MySQL connections use TLS and trust the certificates of this PEM file.
  std::string tls_ca_path;
  std::string user = "root";
  std::string password;
  std::string database = "marketplace";
  Dialect dialect = Dialect::kTwinleaf;
  uint32_t scale = 1;
  uint32_t connection_count = 16;
  // Zero selects a count that fits `connection_count` and `rate`.
  uint32_t process_count = 0;
  // Distinguishes programs that drive one database at the same time, on several machines.
  uint32_t instance = 0;
  uint64_t seed = 1;
  std::string ledger_directory = "twinleaf-bench-ledger";
  bool prints_json = false;
  // `load` ends by creating the materialized view that the unchanged dashboards use.
  bool creates_views = false;

  Protocol protocol = Protocol::kPrepared;
  Mix mix = Mix::kMarketplace;
  bool reads_in_transactions = false;
  // Statements per second. Zero selects a closed loop.
  double rate = 0;
  double dashboard_rate = 1;
  double zipf_exponent = 0.8;
  // Of the items that checkouts buy.
  double checkout_zipf_exponent = 0.8;
  uint32_t duration_seconds = 10;
  uint32_t warmup_seconds = 0;
  // Seconds since 1970, before which no operation starts.
  double start_unix_time = 0;
  // If not empty, the file to which each error is appended as a line of JSON.
  std::string error_log_path;
  RetryMode retry_mode = RetryMode::kImmediate;
  // For RetryMode::kImmediate.
  uint32_t retry_count = 0;
  // An operation that has waited this long for a connection fails. Zero is no limit.
  double pool_timeout_seconds = 0;
  // The number of conditions in each point read that hash 16 KB on the leaf.
  uint32_t read_cost = 0;
};

}  // namespace twinleaf::bench

#endif  // TWINLEAF_BENCH_OPTIONS_H_
