#include "transaction/recovery/decision_rule.h"

#include <algorithm>

namespace twinleaf::transaction::recovery {

std::optional<Timestamp> TransactionAnswers::FindMaxTimestamp(Transaction::State state) const {
  std::optional<Timestamp> timestamp;
  for (const auto& [id, answer] : answers) {
    if (answer.state == state) timestamp = std::max(timestamp.value_or(0), answer.timestamp);
  }
  return timestamp;
}

bool TransactionAnswers::IsPreparedEverywhere() const {
  return are_participants_known && std::ranges::all_of(partition_ids, [this](PartitionId id) {
           return answers.contains(id) && answers.at(id).state == Transaction::PREPARED;
         });
}

std::vector<PartitionId> TransactionAnswers::ListPartitionsWithGap() const {
  std::vector<PartitionId> ids;
  for (const auto& [id, answer] : answers) {
    if (answer.state == Transaction::ABSENT && answer.has_gap) ids.push_back(id);
  }
  return ids;
}

Decision DecideTransaction(const TransactionAnswers& transaction) {
  if (transaction.applied_timestamp)
    return {Transaction::COMMITTED, *transaction.applied_timestamp};
  if (const auto timestamp = transaction.FindMaxTimestamp(Transaction::COMMITTED)) {
    return {Transaction::COMMITTED, *timestamp};
  }
  // A participant that has lost nothing and has no record was never prepared.
  const auto has_never_voted = [&](const auto& entry) {
    const PartitionAnswer& answer = entry.second;
    return transaction.are_participants_known && answer.state == Transaction::ABSENT &&
           !answer.is_forced && !answer.has_gap;
  };
  if (transaction.FindMaxTimestamp(Transaction::ABORTED) || transaction.is_withdrawn == true ||
      std::ranges::any_of(transaction.answers, has_never_voted)) {
    return {Transaction::ABORTED};
  }
  if (transaction.answers.size() < transaction.partition_ids.size()) return {};
  if (transaction.IsPreparedEverywhere()) {
    const auto is_unverified = [](const auto& entry) { return entry.second.has_unverified_tail; };
    return {Transaction::COMMITTED, transaction.FindMaxTimestamp(Transaction::PREPARED).value_or(0),
            /*is_in_doubt=*/!transaction.is_withdrawn.has_value() ||
                std::ranges::any_of(transaction.answers, is_unverified)};
  }
  // No outcome is deleted before every participant has logged it, so gaps then hide no commit.
  const auto awaits_outcome = [](const auto& entry) {
    return entry.second.state == Transaction::PREPARED && !entry.second.is_forced;
  };
  return {.state = Transaction::ABORTED,
          .is_in_doubt = !transaction.ListPartitionsWithGap().empty() &&
                         std::ranges::none_of(transaction.answers, awaits_outcome)};
}

}  // namespace twinleaf::transaction::recovery
