#ifndef TWINLEAF_TRANSACTION_LOG_METADATA_H_
#define TWINLEAF_TRANSACTION_LOG_METADATA_H_

#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>

#include "storage/row_store.h"
#include "storage/write_batch.h"
#include "transaction/protocol/protocol.h"

// The transaction state of a partition that survives a failover: metadata keys and their values.
namespace twinleaf::transaction {

// The second byte of a key. A struct can gain fields at its end; any other change of a value's
// format needs a new kind.
// replication/restart/epoch_continuation.cc uses 'b'.
enum class MetadataKind : char {
  kCeiling = 'c',  // A Timestamp at or above that of every record and of every snapshot read.
  kClosed = 't',   // The Timestamp of the last close record.
  kExpiry = 'x',   // A Timestamp at or above that of every outcome that has expired.
  kSchemaVersionBarrier = 'f',  // By table id: the minimum version.
  kBarrierAtLoss = 'g',   // By table id: that version where the log ended that FORCE continued.
  kChangeLog = 'l',       // By table id: SchemaVersionBarrier::ChangeLog.
  kPrepared = 'p',        // By transaction id: PreparedValue.
  kIncrements = 'i',      // By the id of a prepared transaction: the result of EncodeIncrements().
  kVote = 'v',            // By the id of a prepared transaction: a Vote other than kRevocable.
  kStaged = 's',          // By transaction id: StagedValue.
  kPartialValue = 'w',    // By transaction id: the start of a row's value that is logged in parts.
  kOutcome = 'o',         // By transaction id: OutcomeValue. Aborted transactions have none.
  kRangeLocks = 'r',      // By the id of a prepared transaction: a List of RangeLockValue.
  kForcedRecovery = 'z',  // The state of a recovery after FORCE.
  kClockIntervals = 'k',  // ClockIntervals.
};

// The state of a prepared branch's vote. It changes at most once.
enum class Vote : uint8_t {
  kRevocable = 0,  // Only the coordinator can have committed on it.
  kCounted = 1,    // The anchor may have committed on it.
  kWithdrawn = 2,  // The transaction is aborted.
};

struct PreparedValue {
  Timestamp timestamp = 0;
  PartitionId anchor = 0;
  PartitionList participants;  // See Record::participants.
                               // The locks on keys that `batch` does not write.
  List<std::string_view> shared_locks;
  List<std::string_view> exclusive_locks;
  std::string_view batch;
  TableVersionList tables;  // Log format 1 lacks them.
  TL_ENCODED_FIELDS(timestamp, anchor, participants, shared_locks, exclusive_locks, batch, tables)
};

// A range in which a staged run has entries.
struct RunBound {
  uint32_t run_kind = 0;
  std::string_view begin;
  std::string_view end;
  TL_ENCODED_FIELDS(run_kind, begin, end)
};

// See StagedCommitter. The parts take the place of PreparedValue::batch.
struct StagedValue {
  uint64_t part_count = 0;
  // The transaction has no other participant, so its prepare record has committed it.
  bool is_committed = false;
  // The parts hold the sorted runs of a spilled branch instead of a batch. See RunStager.
  bool has_runs = false;
  List<RunBound> run_bounds;  // Set by the last part.
  TL_ENCODED_FIELDS(part_count, is_committed, has_runs, run_bounds)
};

struct RangeLockValue {
  std::string_view begin;
  std::string_view end;
  bool is_exclusive = false;
  TL_ENCODED_FIELDS(begin, end, is_exclusive)
};

struct OutcomeValue {
  Timestamp timestamp = 0;
  // The partition itself if it was the only participant.
  PartitionId anchor = 0;
  PartitionList participants;  // Empty except at the anchor of several participants.
  std::string_view output;     // Of an autocommit write.
  TL_ENCODED_FIELDS(timestamp, anchor, participants, output)
};

// The key of one entry. It needs no allocation.
class MetadataKey {
 public:
  explicit MetadataKey(MetadataKind kind) : bytes_{0, static_cast<char>(kind)} {}
  MetadataKey(MetadataKind kind, TableId table_id) : MetadataKey(kind) { AppendId(table_id); }
  MetadataKey(MetadataKind kind, TransactionId id) : MetadataKey(kind) {
    AppendId(id.coordinator_id);
    AppendId(id.start_timestamp);
  }

  std::string_view view() const { return {bytes_, size_}; }

 private:
  void AppendId(uint64_t id) {
    const uint64_t big_endian_id = __builtin_bswap64(id);
    std::memcpy(bytes_ + size_, &big_endian_id, sizeof(id));
    size_ += sizeof(id);
  }

  char bytes_[18];
  size_t size_ = 2;
};

template <typename Value>
void PutMetadata(const MetadataKey& key, const Value& value, std::string* batch) {
  ByteWriter writer(batch);
  writer.WriteFixed(storage::Mutation::Kind::kPut);
  writer.WriteString(key.view());
  EncodeAsString(batch, value);
}

inline void DeleteMetadata(const MetadataKey& key, std::string* batch) {
  storage::AppendMutation({storage::Mutation::Kind::kDelete, key.view(), {}}, batch);
}

// The store and the log have verified their checksums, so a value is what PutMetadata() wrote.
template <typename Value>
Value DecodeMetadata(std::string_view bytes) {
  Value value{};
  if constexpr (requires { value.GetFields(); }) {
    DecodeFields(bytes, value);
  } else {
    ByteReader reader(bytes);
    Decode(reader, value);
  }
  return value;
}

// Views in the result point into `metadata`.
template <typename Value>
std::optional<Value> FindMetadata(const storage::Metadata& metadata, const MetadataKey& key) {
  const auto entry = metadata.find(key.view());
  if (entry == metadata.end()) return std::nullopt;
  return DecodeMetadata<Value>(entry->second);
}

// Calls `visit(id, value)` for each entry of `kind`. `Id` is TableId or TransactionId.
template <typename Id, typename Value, typename Visitor>
void VisitMetadata(const storage::Metadata& metadata, MetadataKind kind, Visitor visit) {
  const MetadataKey prefix(kind);
  for (const auto& [key, value] : storage::ListMetadata(metadata, prefix.view())) {
    ByteReader reader(key.substr(prefix.view().size()));
    const auto first = reader.ReadBigEndian<uint64_t>();
    if constexpr (std::is_same_v<Id, TransactionId>) {
      visit(Id{first, reader.ReadBigEndian<uint64_t>()}, DecodeMetadata<Value>(value));
    } else {
      visit(static_cast<Id>(first), DecodeMetadata<Value>(value));
    }
  }
}

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_LOG_METADATA_H_
