#ifndef TWINLEAF_EXECUTION_RECOVERY_KEY_CHANGE_RECORD_H_
#define TWINLEAF_EXECUTION_RECOVERY_KEY_CHANGE_RECORD_H_

#include <absl/container/inlined_vector.h>

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/status.h"
#include "catalog/table.h"

// An update of a row's key is a deletion and an insertion, of which FORCE can take back only one.
// So the transaction also stores key change records, in the same partitions: they identify the row
// across any number of moves, and keep it in the partition that it has left.
// ddl/recovery/key_change_replay.h reads them, and docs/internals/storage-format.md specifies the
// format.
namespace twinleaf::execution {

class EntryWriter;

// Where a row was before its first move. This identifies the row.
struct RowOrigin {
  void Write(ByteWriter& writer) const;

  PartitionId partition = 0;
  std::string key;
  uint64_t previous_timestamp = 0;  // Of the move by which another row had left `key`, or zero.
  uint64_t timestamp = 0;           // Of the first move.
};

// The key change records of an index that stores rows have one key range for each of these.
enum class KeyChangeRecordKind : uint8_t {
  // The last move from or to a key, in that key's partition. Only an arrival has an origin.
  kKeyState,
  // One move. Its target partition has the entry without the row, and other partitions with it.
  kMove,
  // A repair has decided which row has this key.
  kRepairedKey,
  // The move that has followed an arrival, in the arrival's partition. Its origin is the next key.
  kSuccessor,
};

struct KeyChangeRecord {
  std::string Encode() const;
  static StatusOr<KeyChangeRecord> Decode(std::string_view bytes);
  // Returns an empty record if there are no `bytes`.
  static StatusOr<KeyChangeRecord> DecodeOptional(const std::optional<std::string>& bytes) {
    return bytes ? Decode(*bytes) : KeyChangeRecord();
  }

  // Increases with each move of a row, and with each move from or to a key.
  uint64_t timestamp = 0;
  std::optional<RowOrigin> origin;
  std::string row;
};

// The parts of an entry's key that follow its prefix.
struct KeyChangeRecordKey {
  std::string Encode(catalog::StorageId index_id, KeyChangeRecordKind kind) const;
  static KeyChangeRecordKey Decode(std::string_view bytes);

  PartitionId partition = 0;
  std::string_view row_key;
  uint64_t timestamp = 0;  // Only for kMove and kSuccessor.
};

// The prefix of all key change records. The entry with just this key has the highest timestamp of
// those that were deleted from its partition.
std::string MakeKeyChangePrefix();
std::string MakeKeyChangePrefix(catalog::StorageId index_id);
std::string MakeKeyChangePrefix(catalog::StorageId index_id, KeyChangeRecordKind kind);

// The source and the target are equal for a row that only enters, leaves or stays in the index.
struct RowMove {
  struct Address {
    auto operator<=>(const Address&) const = default;

    PartitionId partition = 0;
    std::string key;
  };

  std::string MakeStateKey(const Address& address) const {
    return KeyChangeRecordKey{address.partition, address.key}.Encode(
        index_id, KeyChangeRecordKind::kKeyState);
  }

  catalog::StorageId index_id = 0;
  Address source;
  Address target;
  std::string row;                    // Empty if the row leaves the index.
  std::optional<PartitionId> holder;  // A partition of another pair that also stores the move.
  uint64_t timestamp = 0;             // About the microseconds since 1970.
  bool needs_earlier_move = false;    // Nothing is stored for a row that has never moved.
};

// Identifies a move by its target.
struct RowArrival {
  auto operator<=>(const RowArrival&) const = default;

  // Returns the address of its record of `kind` in the target partition.
  RowMove::Address LocateRecord(KeyChangeRecordKind kind) const;

  catalog::StorageId index_id = 0;
  RowMove::Address address;
  uint64_t timestamp = 0;
};

struct StoredMove {
  RowArrival arrival;
  absl::InlinedVector<PartitionId, 2> holders;  // The partitions whose kMove records have the row.
  uint64_t row_hash = 0;
};

// Writes `record` in the holders of `move`, and without its row in the target partition.
Status PutMoveRecords(const StoredMove& move, KeyChangeRecord record, EntryWriter& entries);

// Stores `move`. It reads the two entries of RowMove::MakeStateKey().
StatusOr<StoredMove> WriteKeyChangeRecords(RowMove move, EntryWriter& entries);

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_RECOVERY_KEY_CHANGE_RECORD_H_
