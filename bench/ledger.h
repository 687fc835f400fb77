#ifndef TWINLEAF_BENCH_LEDGER_H_
#define TWINLEAF_BENCH_LEDGER_H_

#include <cstdint>
#include <deque>
#include <fstream>
#include <string>
#include <vector>

#include "base/status.h"

namespace twinleaf::bench {

enum class Outcome : char { kAcknowledged = 'A', kRefused = 'R', kUnknown = 'U' };

// How often one kind of write was acknowledged, and how often its outcome stayed unknown.
struct WriteCounts {
  int64_t acknowledged = 0;
  int64_t unknown = 0;
};

// The autocommit writes, of which only the number can be checked.
struct CountedWrites {
  CountedWrites& operator+=(const CountedWrites& other);

  WriteCounts status_updates;
  WriteCounts hot_row_updates;
  WriteCounts restocks;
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

  // Removes the ledger files of `directory`, and creates the directory if it is missing.
  static Status Clear(const std::string& directory);

  std::deque<Payment> payments;
  CountedWrites counted_writes;
};

// Reads all ledger files of a directory in constant memory.
class LedgerReader {
 public:
  static StatusOr<LedgerReader> Open(const std::string& directory);

  // Returns the next `max_count` payments, or fewer at the end of the last file.
  StatusOr<std::vector<Ledger::Payment>> ReadPayments(size_t max_count);

  // The sum over the files that were read so far.
  const CountedWrites& counted_writes() const { return counted_writes_; }

 private:
  // Return false if the file is malformed.
  bool OpenNextFile();
  bool ReadPayment(Ledger::Payment& payment);

  std::vector<std::string> unread_paths_;
  std::string path_;
  std::ifstream file_;
  CountedWrites counted_writes_;
};

}  // namespace twinleaf::bench

#endif  // TWINLEAF_BENCH_LEDGER_H_
