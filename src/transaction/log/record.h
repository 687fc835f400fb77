#ifndef TWINLEAF_TRANSACTION_LOG_RECORD_H_
#define TWINLEAF_TRANSACTION_LOG_RECORD_H_

#include <cstdint>
#include <string>
#include <string_view>

#include "access/program.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "transaction/protocol/codec.h"
#include "transaction/protocol/transaction_id.h"

// The typed view of a partition's log. A record's payload is a storage write batch whose first
// mutation is a header that the row store ignores, so replication and recovery apply it without
// decoding it. docs/internals/transactions.md specifies the bytes.
namespace twinleaf::transaction {

// The values are stored. Each comment lists the fields of Record that the type uses.
enum class RecordType : uint8_t {
  // Changes no row and no transaction's state: a new ceiling, deleted outcomes, a new epoch.
  // It has no header, so its `timestamp` only raises the ceiling.
  kHousekeeping = 0,
  // Commits a transaction that has no other participant: `transaction`, `timestamp`, `anchor`,
  // `participants`, `tables`, `rows`, `increments`, `counter_rows`, `before_images`.
  kCommit = 1,
  // A vote. Like kCommit, with the prepare timestamp and without `counter_rows`. Its rows are not
  // visible. If `part_count` is nonzero, kStagedPart records hold them instead.
  kPrepare = 2,
  // The final record of a prepared transaction that has committed. Like kCommit: it repeats the
  // rows, unless `part_count` is nonzero and that many kAppliedPart records precede it.
  kCommitPrepared = 3,
  // The final record of a prepared or staged transaction that has aborted: `transaction`.
  kAbort = 4,
  // The vote of `transaction` can no longer be withdrawn.
  kCountVote = 5,
  // The vote of `transaction` is withdrawn, so the transaction aborts.
  kWithdrawVote = 6,
  // Stores a part of a large branch before its kPrepare or kStagedCommit: `transaction`,
  // `part_index`.
  kStagedPart = 7,
  // Commits a staged transaction that has no other participant. Like kPrepare, with the commit
  // timestamp. kAppliedPart records and a kCommitPrepared follow.
  kStagedCommit = 8,
  // Some `rows` of a committed staged transaction: `transaction`, `timestamp`, `part_index`,
  // `before_images`. A new primary starts again at index 0. One row can span several parts.
  kAppliedPart = 9,
  // From `timestamp` on, the partition refuses versions below the one element of `tables`.
  kSchemaBarrier = 10,
  // `rows` are range deletions: `timestamp`, `tables`.
  kDeleteRanges = 11,
  // `rows` is the ingestion of a load, whose runs are rows of earlier commits: `timestamp`,
  // `tables`.
  kIngest = 12,
  // Every change at or below `timestamp` precedes this record, also after a failover: `timestamp`,
  // `wall_time`.
  kClose = 13,
  // Never stored. A record of log format 1, which has no header, that changes rows or a
  // transaction's state. It can be applied, but for a reader of changes it is a gap.
  kUntyped = 255,
};

// Views point into the caller's buffers, or after DecodeRecord() into the payload. All batches are
// read with storage::VisitMutations().
struct Record {
  RecordType type = RecordType::kHousekeeping;
  TransactionId transaction;
  Timestamp timestamp = 0;
  // The participant that decides the transaction if its coordinator is gone.
  PartitionId anchor = 0;
  // Sorted. Except at the anchor, it is empty if there are more than kMaxSharedParticipantCount, or
  // if the transaction was prepared in log format 1.
  PartitionList participants;
  // The lowest version of each table that the branch has used. Empty if it was prepared in log
  // format 1.
  TableVersionList tables;
  // A batch that maps the key of each incremented counter to an operand. See DecodeOperand().
  std::string_view increments;
  // A batch that would restore the keys of `rows`. Empty unless a reader of the log needs it.
  std::string_view before_images;
  uint64_t part_index = 0;
  uint64_t part_count = 0;
  // The primary's wall clock, in microseconds since 1970.
  uint64_t wall_time = 0;
  TL_ENCODED_FIELDS(type, transaction, timestamp, anchor, participants, tables, increments,
                    before_images, part_index, part_count, wall_time)

  // The row store applies the next three batches, in this order. The rows of a kPrepare record
  // must not be applied, so they are encoded in its PreparedValue, and DecodeRecord() finds them.
  std::string_view rows;
  // The rows of `increments` after them, in log order. A row can therefore include increments with
  // higher timestamps, and lack some with lower ones.
  std::string_view counter_rows;
  // Changes of metadata keys and of staged parts, which no statement reads.
  std::string_view internal_mutations;

  // Only DecodeRecord() sets it: the partition's new ceiling, or zero if the record keeps it. The
  // ceiling is at or above the timestamp of every record so far.
  Timestamp ceiling = 0;
};

// Appends the payload of `record` to the empty `payload`. The caller can append further internal
// mutations.
void EncodeRecord(const Record& record, std::string* payload);

// Decodes storage::LogRecord::batch of any log format. Returns errors::kCorruption if `payload` is
// malformed or has an unknown type.
StatusOr<Record> DecodeRecord(std::string_view payload);

// Returns whether a record of `type` proves that its transaction has committed, at its timestamp.
constexpr bool ProvesCommit(RecordType type) {
  return type == RecordType::kCommit || type == RecordType::kCommitPrepared ||
         type == RecordType::kStagedCommit || type == RecordType::kAppliedPart;
}

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_LOG_RECORD_H_
