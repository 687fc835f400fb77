#ifndef TWINLEAF_TRANSACTION_LOG_CHANGE_DECODER_H_
#define TWINLEAF_TRANSACTION_LOG_CHANGE_DECODER_H_

#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"
#include "spill/chunk_buffer.h"
#include "transaction/log/record.h"

namespace twinleaf::transaction {

// Each chunk is a batch, which is read with storage::VisitMutations().
struct ChangedRows {
  size_t GetMemorySize() const {
    return rows.last_chunk().size() + before_images.last_chunk().size();
  }
  Status Spill(spill::ChunkSpiller& spiller);

  spill::ChunkBuffer rows;
  spill::ChunkBuffer before_images;  // For a subsequence of the keys of `rows`.
};

// Turns consecutive committed records of one partition into its visible changes, in log order.
// Sort them by (timestamp, transaction) for the commit order; that order is complete up to
// closed_timestamp().
class ChangeDecoder {
 public:
  // Reports the changes above `start_timestamp`. The first record must be the first of the log, or
  // follow one at which the ceiling was at most `start_timestamp`.
  explicit ChangeDecoder(Timestamp start_timestamp = 0) : start_timestamp_(start_timestamp) {}

  // Returns the change that `payload` completes, if any: a record of type kCommit,
  // kCommitPrepared, kSchemaBarrier, kDeleteRanges or kIngest. That of a staged transaction has the
  // rows of all its parts, unless they were spilled. Its views are valid as long as `payload`, and
  // until the next call.
  //
  // Returns errors::kCorruption if `payload` is malformed or of type kUntyped, if a part is
  // missing, or if the change is at or below closed_timestamp().
  StatusOr<std::optional<Record>> AddRecord(std::string_view payload);

  // Moves the parts of incomplete transactions out of memory.
  Status SpillParts(spill::ChunkSpiller& spiller);
  // Returns the memory size of those parts.
  size_t GetPartSize() const;
  // Returns all rows of `change`, the last result of AddRecord(), whose views become invalid.
  ChangedRows TakeRows(const Record& change);

  // The highest timestamp of a close record so far, or zero.
  Timestamp closed_timestamp() const { return closed_timestamp_; }

 private:
  // The kAppliedPart records of one transaction so far.
  struct AppliedParts {
    uint64_t part_count = 0;
    ChangedRows batches;
    std::string last_image_key;
    std::string partial_value;  // Of a row that spans several parts.
  };

  Status AddAppliedPart(const Record& record);

  const Timestamp start_timestamp_;
  Timestamp closed_timestamp_ = 0;
  std::map<TransactionId, AppliedParts> incomplete_transactions_;
  ChangedRows completed_rows_;  // Of the last result, if it is staged.
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_LOG_CHANGE_DECODER_H_
