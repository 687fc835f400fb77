#ifndef TWINLEAF_EXECUTION_WRITE_MOVE_RECORD_H_
#define TWINLEAF_EXECUTION_WRITE_MOVE_RECORD_H_

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

#include "base/status.h"
#include "execution/table_codec.h"
#include "execution/write/entry_writer.h"

// FORCE takes single partitions back to a stale copy, which would lose a row that has since moved
// there, and repeat one that has left. So a transaction that changes the key of a row in a
// partition with a stale copy also stores a record of that on another pair, for
// ddl/table_repair.h. docs/storage-format.md specifies the format.
namespace twinleaf::execution {

// The records of an index that stores rows have one key range for each of these.
enum class MoveSubject : uint8_t {
  kEntry,      // A key of that index.
  kFormerRow,  // A key of the primary index from which a schema change has filled it.
};

// What has last happened to one key of one partition.
struct MoveRecord {
  enum class Kind : uint8_t {
    kArrival,    // The row `payload` has taken the key.
    kDeparture,  // The row has left the key.
    kReplayed,   // A repair has applied one of the above.
    kCopy,       // The former row has the key `payload` in `target_partition`.
  };

  std::string Encode() const;
  static StatusOr<MoveRecord> Decode(std::string_view bytes);

  Kind kind = Kind::kArrival;
  Epoch epoch = 0;  // Of the key's partition.
  // Orders the records that different partitions hold for one key.
  uint64_t timestamp = 0;
  PartitionId target_partition = 0;
  std::string payload;
};

std::string MakeMoveRecordPrefix(catalog::StorageId index_id, MoveSubject subject);
std::string MakeMoveRecordKey(std::string prefix, PartitionId partition, std::string_view key);
// Returns the `partition` and the `key` of MakeMoveRecordKey().
std::pair<PartitionId, std::string> ParseMoveRecordKey(std::string_view record_key);

// Each of these does nothing unless the partition of the key has a stale copy. `codec` stores rows.
// Call the first before the entry of `row` is deleted.
Status RecordDeparture(const IndexCodec& codec, RowView row, EntryWriter& entries);
Status RecordArrival(const IndexCodec& codec, RowView row, EntryWriter& entries);
Status RecordCopy(const IndexCodec& former_codec, const IndexCodec& codec, RowView row,
                  EntryWriter& entries);

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_WRITE_MOVE_RECORD_H_
