#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_COMMIT_STAGED_COMMIT_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_COMMIT_STAGED_COMMIT_H_

#include <deque>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "storage/write_batch.h"
#include "transaction/participant/shard_state.h"

namespace twinleaf::transaction {

// Commits large branches in small log records, so that the shard's other records can pass between
// them. A branch's batch is first *staged*: stored in parts, as rows in a reserved key range. Its
// prepare or commit record then only refers to the parts. After the outcome the batch is applied in
// parts, while the branch keeps its locks and readers see its write set. Applying is idempotent, so
// a new primary starts it again. See journal/design/large-commits.md.
class StagedCommitter {
 public:
  explicit StagedCommitter(ShardState* shard) : shard_(*shard) {}

  // Moves the writes of `branch` into its `staged_set`, and logs them. Fails if the branch
  // is decided or its partition is unavailable meanwhile. Must be called on a fiber.
  Status StageBranch(Branch& branch);

  // Logs the rows of the committed `branch`. Returns false if the partition has stopped taking
  // records. Must be called on a fiber.
  bool ApplyWrites(Branch& branch);

  // Reads the staged writes of `id`, which blocks the loop. Reports damage, and then returns null.
  static std::shared_ptr<WriteSet> RecoverWrites(ShardState& shard, Partition& partition,
                                                 TransactionId id, const StagedValue& staged);

  // Returns a batch that deletes what has been staged for `id`.
  static std::string EncodeRemoval(TransactionId id, uint64_t part_count, bool has_runs);

 private:
  // The rows of the next RecordType::kAppliedPart.
  struct PendingPart {
    std::string rows;
    std::string before_images;
    size_t cost = 0;
    int read_retry_count = 0;  // Of before-images, also in earlier parts.
  };

  Status StageBatch(Branch& branch);
  // For a branch that has spilled. It also stages the spilled locks.
  Status StageRuns(Branch& branch);
  // Spills the buffered writes, and the entries of the change logs for all writes.
  Status CompleteRuns(Branch& branch);
  bool AppendStagedPart(Branch& branch, uint64_t part_index, std::string_view mutations);

  bool ApplyRuns(Branch& branch, PendingPart& part);
  bool ApplyMutations(Branch& branch, std::span<const storage::Mutation> mutations,
                      PendingPart& part);
  bool ApplyMutation(Branch& branch, const storage::Mutation& mutation, PendingPart& part);
  bool FlushPart(Branch& branch, PendingPart& part);

  // Appends `part` and waits for its commit, after the parts that other branches have waiting.
  // Returns false, without a record, if the state of `branch` has changed or its partition is not
  // writable.
  bool AppendPart(Branch& branch, const Record& part);
  // The same for the next RecordType::kAppliedPart.
  bool ApplyPart(Branch& branch, std::string_view rows, std::string_view before_images);
  // Logs a put whose value is larger than a part.
  bool ApplyLargeValue(Branch& branch, const storage::Mutation& put, std::string_view before_image);

  ShardState& shard_;
  std::deque<io::FiberEvent*> appenders_;  // The first has a part in flight.
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_COMMIT_STAGED_COMMIT_H_
