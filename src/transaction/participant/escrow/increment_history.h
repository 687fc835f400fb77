#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_ESCROW_INCREMENT_HISTORY_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_ESCROW_INCREMENT_HISTORY_H_

#include <algorithm>
#include <cstdint>

namespace twinleaf::transaction {

// Learns whether an increment program may share its rows with other transactions.
//
// A transaction that reads after an increment needs the row exclusively first, and two that do so
// on one row deadlock. So a program shares its rows only after a run of transactions in which
// nothing but insertions and increments followed it. Each misprediction makes that run longer.
class IncrementHistory {
 public:
  explicit IncrementHistory(uint64_t training_count) : training_count_(training_count) {}

  bool AllowsSharing() const { return commit_count_ >= training_count_; }

  void RecordIndependentCommit() { ++commit_count_; }

  void RecordDependency() {
    if (AllowsSharing()) training_count_ = std::min(training_count_ * 4, kMaxTrainingCount);
    commit_count_ = 0;
  }

 private:
  static constexpr uint64_t kMaxTrainingCount = 1 << 16;

  uint64_t training_count_;
  uint64_t commit_count_ = 0;  // Since the last dependency.
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_ESCROW_INCREMENT_HISTORY_H_
