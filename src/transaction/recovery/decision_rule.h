#ifndef TWINLEAF_TRANSACTION_RECOVERY_DECISION_RULE_H_
#define TWINLEAF_TRANSACTION_RECOVERY_DECISION_RULE_H_

#include <map>
#include <optional>
#include <vector>

#include "transaction/recovery/messages.h"

// How the master decides a prepared transaction after FORCE. models/forced_recovery.pml checks it.
namespace twinleaf::transaction::recovery {

// The answer of one partition, from its frozen branch, its stored outcomes or its log.
struct PartitionAnswer {
  Transaction::State state = Transaction::ABSENT;
  Timestamp timestamp = 0;  // The prepare or the commit timestamp.
  bool is_forced = false;
  // See topology::Partition. Its prepare record may be one that a successor has refused.
  bool has_unverified_tail = false;
  // The retained log is incomplete, so an absent transaction may have committed here.
  bool has_gap = true;
  bool is_staged = false;  // See Transaction.
};

struct TransactionAnswers {
  // Returns the highest timestamp of the answers with `state`, if there are any.
  std::optional<Timestamp> FindMaxTimestamp(Transaction::State state) const;
  bool IsPreparedEverywhere() const;
  std::vector<PartitionId> ListPartitionsWithGap() const;

  // The participants, or all partitions if no surviving branch lists them.
  std::vector<PartitionId> partition_ids;
  bool are_participants_known = false;
  std::map<PartitionId, PartitionAnswer> answers;  // It lacks the unavailable partitions.
  std::optional<bool> is_withdrawn;                // See QueryWithdrawals().
  // Set if the log of a prepared branch shows that it has begun to apply its rows.
  std::optional<Timestamp> applied_timestamp;
};

struct Decision {
  bool operator==(const Decision&) const = default;

  // PREPARED means that it depends on an unavailable partition.
  Transaction::State state = Transaction::PREPARED;
  Timestamp commit_timestamp = 0;
  // The decision may contradict the transaction's earlier outcome, and must be reported.
  bool is_in_doubt = false;
};

Decision DecideTransaction(const TransactionAnswers& transaction);

}  // namespace twinleaf::transaction::recovery

#endif  // TWINLEAF_TRANSACTION_RECOVERY_DECISION_RULE_H_
