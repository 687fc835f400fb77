#ifndef TWINLEAF_TRANSACTION_CLIENT_INCREMENT_PREDICTOR_H_
#define TWINLEAF_TRANSACTION_CLIENT_INCREMENT_PREDICTOR_H_

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>

#include "access/program.h"

namespace twinleaf::transaction {

// Learns which increment programs may share their rows with other transactions.
//
// A transaction that reads after an increment needs the row exclusively first, and two that do so
// on one row deadlock. So a program shares its rows only after a run of transactions in which
// nothing but insertions and increments followed it. Each misprediction makes that run longer.
class IncrementPredictor {
 public:
  explicit IncrementPredictor(uint64_t training_count) : training_count_(training_count) {}

  bool AllowsSharing(access::Program::Id id) const {
    const auto entry = histories_.find(id);
    return IsTrained(entry == histories_.end() ? History() : entry->second);
  }

  void RecordIndependentCommit(access::Program::Id id) { ++GetHistory(id).commit_count; }

  void RecordDependency(access::Program::Id id) {
    History& history = GetHistory(id);
    if (IsTrained(history)) history.backoff = std::min(history.backoff * 4, kMaxBackoff);
    history.commit_count = 0;
  }

 private:
  static constexpr uint64_t kMaxBackoff = 1 << 14;
  static constexpr size_t kMaxProgramCount = 4096;

  struct History {
    uint64_t commit_count = 0;  // Since the last dependency.
    uint64_t backoff = 1;
  };

  bool IsTrained(const History& history) const {
    return history.commit_count >= training_count_ * history.backoff;
  }

  History& GetHistory(access::Program::Id id) {
    if (histories_.size() > kMaxProgramCount) histories_.clear();
    return histories_[id];
  }

  uint64_t training_count_;
  absl::flat_hash_map<access::Program::Id, History> histories_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_CLIENT_INCREMENT_PREDICTOR_H_
