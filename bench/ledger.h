#ifndef TWINLEAF_BENCH_LEDGER_H_
#define TWINLEAF_BENCH_LEDGER_H_

#include <cstdint>
#include <deque>
#include <string>

#include "base/status.h"

namespace twinleaf::bench {

enum class Outcome : char { kAcknowledged = 'A', kRefused = 'R', kUnknown = 'U' };

// How often one kind of write was acknowledged, and how often its outcome stayed unknown.
struct WriteCounts {
  int64_t acknowledged = 0;
  int64_t unknown = 0;
};

// What clients were told about their writes. `verify` holds the database against it.
struct Ledger {
  struct Payment {
    int64_t customer_id = 0;
    int64_t order_id = 0;
    int64_t cents = 0;
    Outcome outcome = Outcome::kUnknown;
  };

  // Adds a file with a unique name to `directory`.
  Status Save(const std::string& directory) const;

  // Merges all files of `directory`.
  static StatusOr<Ledger> Load(const std::string& directory);

  // Removes the ledger files of `directory`, and creates the directory if it is missing.
  static Status Clear(const std::string& directory);

  std::deque<Payment> payments;
  WriteCounts status_updates;
  WriteCounts hot_row_updates;
  WriteCounts restocks;
};

}  // namespace twinleaf::bench

#endif  // TWINLEAF_BENCH_LEDGER_H_
