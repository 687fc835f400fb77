#ifndef TWINLEAF_EXECUTION_RECOVERY_MOVE_RECORD_H_
#define TWINLEAF_EXECUTION_RECOVERY_MOVE_RECORD_H_

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/status.h"
#include "execution/table_codec.h"
#include "execution/write/entry_writer.h"

// What a transaction stores about the rows that it moves, for the repair after FORCE
// (ddl/recovery/table_repair.h): key change records (key_change_record.h), and move records for the
// rows that a schema change copies from a partition with a stale copy.
// docs/internals/storage-format.md specifies the format.
namespace twinleaf::execution {

// Where a rewrite of keys has copied one former row. The record's key names that row.
struct MoveRecord {
  std::string Encode() const;
  static StatusOr<MoveRecord> Decode(std::string_view bytes);

  Epoch epoch = 0;  // Of the former row's partition.
  // Orders the records that different partitions hold for one row.
  uint64_t timestamp = 0;
  PartitionId target_partition = 0;
  std::string target_key;
};

// `index_id` is the primary index that the rewrite builds.
std::string MakeMoveRecordPrefix(catalog::StorageId index_id);
std::string MakeMoveRecordKey(std::string prefix, PartitionId partition, std::string_view key);
// Returns the `partition` and the `key` of MakeMoveRecordKey().
std::pair<PartitionId, std::string> ParseMoveRecordKey(std::string_view record_key);

// Appends the moves from `old_row` to `new_row` in those of `codecs` that store rows. `new_row` is
// empty for a deletion. Call it before the mutations of the row, and RecordMoves() after them.
// REPLACE often moves a row only because of a generated key, so with `is_replacement` the row is
// stored only while a copy is stale.
Status PrepareMoves(std::span<const IndexCodec> codecs, RowView old_row, RowView new_row,
                    bool is_replacement, EntryWriter& entries, std::vector<RowMove>* moves);
// Stores `moves` in reverse order.
Status RecordMoves(std::vector<RowMove> moves, EntryWriter& entries);

// Call it after a schema change has copied `row` to `codec`, which stores rows. It does nothing
// unless the row's former or new partition has a stale copy.
Status RecordCopy(const IndexCodec& former_codec, const IndexCodec& codec, RowView row,
                  EntryWriter& entries);

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_RECOVERY_MOVE_RECORD_H_
