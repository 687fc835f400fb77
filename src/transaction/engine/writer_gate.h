#ifndef TWINLEAF_TRANSACTION_ENGINE_WRITER_GATE_H_
#define TWINLEAF_TRANSACTION_ENGINE_WRITER_GATE_H_

#include <algorithm>
#include <chrono>
#include <span>
#include <vector>

#include "transaction/protocol.h"

namespace twinleaf::transaction {

// A statement that locks many partitions in parallel deadlocks with each transaction that is
// between two of them. While it starts again, the gate of a partition holds back transactions
// without locks, so that the others can end. See journal/range-locks.md.
class WriterGate {
 public:
  // Lasts until `owner` commits, or until its next attempt is overdue.
  void Close(TransactionId owner, std::span<const access::TableVersion> tables, MonotonicTime now) {
    owner_ = owner;
    tables_.assign(tables.begin(), tables.end());
    expiry_time_ = now + kAttemptTimeout;
  }

  void HandleCommit(TransactionId id) {
    if (id == owner_) tables_.clear();
  }

  bool BlocksTables(std::span<const access::TableVersion> tables, MonotonicTime now) {
    if (now >= expiry_time_) tables_.clear();
    constexpr auto kTableId = &access::TableVersion::table_id;
    return std::ranges::find_first_of(tables, tables_, {}, kTableId, kTableId) != tables.end();
  }

  bool is_open() const { return tables_.empty(); }

 private:
  // Longer than the detection of a deadlock takes.
  static constexpr Duration kAttemptTimeout = std::chrono::milliseconds(200);

  TransactionId owner_;
  std::vector<access::TableVersion> tables_;
  MonotonicTime expiry_time_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_ENGINE_WRITER_GATE_H_
