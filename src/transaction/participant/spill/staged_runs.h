#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_SPILL_STAGED_RUNS_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_SPILL_STAGED_RUNS_H_

#include <array>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "storage/row_store.h"
#include "transaction/log/metadata.h"
#include "transaction/participant/spill/spilled_runs.h"

namespace twinleaf::transaction {

// Returns the start of the keys of all rows that stage the transaction `id`.
std::string MakeStagingPrefix(TransactionId id);

// The key of a part of a staged branch that has not spilled.
std::string MakeStagedPartKey(TransactionId id, uint64_t part_index);

// Returns the batch of mutations that such a branch has staged in `rows`. Blocks.
StatusOr<std::string> ReadStagedBatch(storage::RowReader& rows, PartitionId partition,
                                      TransactionId id, uint64_t part_count);

// Merges the spill files of a branch into one run of each kind, whose blocks are rows of the
// partition. A block's key ends with the key of its last entry, so a search is one seek, and a new
// primary reads nothing in advance. docs/internals/spilling.md specifies the format.
class RunStager {
 public:
  RunStager(std::shared_ptr<const SpilledRuns> runs, TransactionId id, size_t part_size)
      : runs_(std::move(runs)), prefix_(MakeStagingPrefix(id)), part_size_(part_size) {}

  // Appends puts of about `part_size` bytes to `batch`. Blocks.
  Status EncodePart(std::string* batch);
  bool is_complete() const { return kind_index_ == kRunKinds.size() && block_.empty(); }

  // Once it is complete, returns StagedValue::run_bounds. They point into this object.
  List<RunBound> ListBounds() const;

 private:
  // Fills `block_` and `block_key_`, unless the run of the current kind has ended.
  Status ReadBlock();

  std::shared_ptr<const SpilledRuns> runs_;
  std::string prefix_;
  size_t part_size_;
  size_t kind_index_ = 0;
  std::unique_ptr<Cursor> entries_;
  std::array<SpilledRun, kRunKinds.size()> staged_runs_;  // Only their bounds.
  std::string block_;
  std::string block_key_;
  size_t block_offset_ = 0;  // What precedes it is in pieces.
  uint64_t piece_count_ = 0;
};

// Returns the runs that `store` has for `id`. They stay readable after the deletion of their rows.
std::shared_ptr<const SpilledRuns> OpenStagedRuns(storage::RowStore& store, PartitionId partition,
                                                  TransactionId id, const StagedValue& staged);

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_SPILL_STAGED_RUNS_H_
