#ifndef TWINLEAF_ACCESS_FORCED_RECOVERY_H_
#define TWINLEAF_ACCESS_FORCED_RECOVERY_H_

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "access/program.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "base/time.h"

// What the repair of tables after FORCE needs from the transactional key-value layer.
namespace twinleaf::access {

// The commits that FORCE may have removed from one partition: those above `begin_timestamp`, up to
// `end_timestamp`. Only the transaction layer interprets timestamps.
struct LostInterval {
  PartitionId partition = 0;
  Epoch loss_epoch = 0;  // The epoch that FORCE began.
  uint64_t begin_timestamp = 0;
  uint64_t end_timestamp = 0;
  WallTime begin_time;  // Zero if any earlier commit may be lost.
  WallTime end_time;
};

// One partition's part of a transaction that may not be atomic.
struct ReportedBranch {
  enum class Outcome : uint8_t {
    // It is committed here, and FORCE has removed its parts in `other_partitions`.
    kCut,
    // Like kCut, but the logs of `other_partitions` no longer show whether they have their parts.
    kPossiblyCut,
    // It is rolled back here, and `other_partitions` no longer know whether they have committed it.
    kRolledBackInDoubt,
    // It is committed everywhere, and no node knows whether its client was told the opposite.
    kCommittedInDoubt,
  };
  struct Write {
    std::string key;
    bool is_deletion = false;
    std::optional<std::string> value;  // Absent above 1 MiB, and after 16 MiB of a branch.
    // Empty if the key did not exist. Absent unless the log has it.
    std::optional<std::string> previous_value;
    // The two values differ only in a counter, which other transactions can have changed too.
    bool is_increment = false;
  };

  bool IsCut() const { return outcome == Outcome::kCut || outcome == Outcome::kPossiblyCut; }

  Outcome outcome = Outcome::kCut;
  std::string transaction_id;
  WallTime commit_time;
  PartitionId partition = 0;
  std::vector<PartitionId> other_partitions;
  std::vector<Write> writes;
  // By table, the lowest version that a cut branch has used. Empty from a leaf of release 0.4.0.
  std::map<TableId, uint64_t> table_versions;
  // A large branch arrives in consecutive fragments, whose bounds can differ if it is repeated.
  // Each has the number of writes in the earlier ones.
  std::optional<uint64_t> first_write_index;
  // Some fragment of this cut branch has a key with RecoveryScope::key_change_prefix.
  bool has_key_changes = false;
};

struct RecoveryScope {
  // Oldest first. A partition has several if it was forced repeatedly.
  std::vector<LostInterval> intervals;
  // Sorted. A call fails with errors::kRetryable if one of them does not answer.
  std::vector<PartitionId> available_partitions;
  // Sorted, and none starts with another. Only the writes of such keys are reported.
  std::vector<std::string> key_prefixes;
  std::string key_change_prefix;  // One of them.
  // Stores branches durably. It can get a branch repeatedly.
  std::function<Status(std::vector<ReportedBranch>)> report_branches;
  // Gets each table that keeps rows of a load which a forced partition may have lost.
  std::function<void(TableId)> report_load;
};

// Used on a fiber of the master. Repeating any call is harmless.
class ForcedRecovery {
 public:
  virtual ~ForcedRecovery() = default;

  // Returns the interval of the last FORCE of each of `forced_partitions`.
  virtual StatusOr<std::vector<LostInterval>> MeasureLostIntervals(
      std::span<const PartitionId> forced_partitions,
      std::span<const PartitionId> available_partitions) = 0;

  // Returns those of `forced_partitions` that had fenced `table` before FORCE. It can omit
  // partitions that a leaf of release 0.4.0 has continued.
  virtual StatusOr<std::vector<PartitionId>> ListPartitionsFencedBeforeLoss(
      std::span<const PartitionId> forced_partitions, TableVersion table) = 0;

  // Commits or aborts the prepared transactions that involve a forced partition. It reports one
  // that is in doubt before it ends it. Those that need an unavailable partition stay prepared, so
  // the last call must have all partitions.
  virtual Status DecideTransactions(const RecoveryScope& scope) = 0;

  // Reports the surviving branches of cut transactions. Returns the available partitions whose
  // retained logs begin too late to show all of them.
  virtual StatusOr<std::vector<PartitionId>> ReportCutTransactions(const RecoveryScope& scope) = 0;
};

}  // namespace twinleaf::access

#endif  // TWINLEAF_ACCESS_FORCED_RECOVERY_H_
