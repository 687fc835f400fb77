#ifndef TWINLEAF_TRANSACTION_LOG_CHANGE_DECODER_H_
#define TWINLEAF_TRANSACTION_LOG_CHANGE_DECODER_H_

#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"
#include "transaction/log/record.h"

namespace twinleaf::transaction {

// Turns consecutive committed records of one partition into its visible changes, in log order.
// Sort them by (timestamp, transaction) for the commit order; that order is complete up to
// closed_timestamp(). It performs no I/O.
class ChangeDecoder {
 public:
  // Reports the changes above `start_timestamp`. The first record must be the first of the log, or
  // follow one at which the ceiling was at most `start_timestamp`.
  explicit ChangeDecoder(Timestamp start_timestamp = 0) : start_timestamp_(start_timestamp) {}

  // Returns the change that `payload` completes, if any: a record of type kCommit,
  // kCommitPrepared, kSchemaBarrier, kDeleteRanges or kIngest. That of a staged transaction has the
  // rows of all its parts. Its views are valid as long as `payload`, and until the next call.
  //
  // Returns errors::kCorruption if `payload` is malformed or of type kUntyped, if a part is
  // missing, or if the change is at or below closed_timestamp().
  StatusOr<std::optional<Record>> AddRecord(std::string_view payload);

  // The highest timestamp of a close record so far, or zero.
  Timestamp closed_timestamp() const { return closed_timestamp_; }

 private:
  // The kAppliedPart records of one transaction so far.
  struct AppliedParts {
    uint64_t part_count = 0;
    std::string rows;
    std::string before_images;
    std::string last_image_key;
    std::string partial_value;  // Of a row that spans several parts.
  };

  Status AddAppliedPart(const Record& record);

  const Timestamp start_timestamp_;
  Timestamp closed_timestamp_ = 0;
  std::map<TransactionId, AppliedParts> incomplete_transactions_;
  AppliedParts completed_parts_;  // Holds the rows of the last result.
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_LOG_CHANGE_DECODER_H_
