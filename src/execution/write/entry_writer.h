#ifndef TWINLEAF_EXECUTION_WRITE_ENTRY_WRITER_H_
#define TWINLEAF_EXECUTION_WRITE_ENTRY_WRITER_H_

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <limits>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "access/program.h"
#include "base/batch_limit.h"
#include "base/status.h"
#include "execution/call_channel.h"
#include "execution/memory_budget.h"
#include "execution/recovery/key_change_record.h"
#include "execution/recovery/moved_row_refresh.h"
#include "execution/table_codec.h"

// Every write ends as mutations of key-value entries. The code that turns rows into mutations runs
// on a leaf if it touches only that partition, and otherwise on the aggregator, which sends them in
// batches. See journal/design/write-path.md.
namespace twinleaf::execution {

// Addresses all copies of a reference table. Partition 0 is written first, which orders writers.
inline constexpr PartitionId kEveryPartition = std::numeric_limits<PartitionId>::max();

struct Mutation {
  enum class Kind : uint8_t {
    // These take an exclusive lock on `key`.
    kPut,
    kDelete,
    kAppend,         // Adds an entry to the log with the prefix `key`; see AppendLogEntry().
    kDeleteIfEqual,  // Deletes the entry only if it has `value`.
    kInsert,         // Rejected if the entry exists.
    kInsertOrMatch,  // Rejected if the entry exists with another value.
    kLockAndGet,
    kLock,
    // These take a shared lock on `key`.
    kRequire,  // Rejected unless the entry exists.
    kShareAndGet,
  };

  Kind kind = Kind::kPut;
  std::string_view key;
  std::string_view value;
  // For kInsert and the kinds that get the entry. With kIfPresent, those get an empty value.
  access::LockRetention retention = access::LockRetention::kAlways;
};

// Says which error the rejection of a mutation means. What it points to outlives the statement.
struct Constraint {
  bool operator==(const Constraint&) const = default;

  // Returns the error for a mutation with `entry_value`.
  Status MakeViolationError(std::string_view entry_value) const;

  const IndexCodec* unique_index = nullptr;
  bool has_generated_value = false;  // The key of `unique_index` has a new AUTO_INCREMENT value.
  const std::string* missing_parent_message = nullptr;
};

// The mutations of one key take effect in the order of the calls.
class EntryWriter {
 public:
  explicit EntryWriter(uint32_t partition_count) : partition_count_(partition_count) {}
  virtual ~EntryWriter() = default;

  // A violation of `constraint` is returned by this call or by a later one.
  virtual Status Apply(PartitionId partition, const Mutation& mutation,
                       const Constraint& constraint) = 0;

  // Locks `key` and returns whether it exists, after all earlier mutations.
  virtual StatusOr<bool> LockAndGet(PartitionId partition, std::string_view key,
                                    access::LockMode mode, std::string* value) = 0;

  // Locks the row that has `key` in the unique secondary `index`, if there is one, before any later
  // mutation locks that entry. See access::LockRetention.
  virtual void LockRowOfEntry(const IndexCodec& /*index*/, PartitionId /*partition*/,
                              std::string_view /*key*/, access::LockMode /*mode*/) {}

  // See access::DataSession.
  virtual PartitionId ChooseReferenceCopy(PartitionId preferred) { return preferred; }
  virtual std::optional<access::MoveRecordPlacement> PlaceMoveRecord(
      PartitionId /*partition*/, catalog::StorageId /*index_id*/) {
    return std::nullopt;
  }
  virtual void ReportUnrecordedMove(catalog::StorageId /*index_id*/) {}

  // Stores the key change records of `move`. Call it after the mutations of the row.
  virtual Status RecordMove(RowMove move) = 0;

  // Makes all mutations visible to later calls of the statement.
  virtual Status Flush() = 0;

  // Lets LockAndGet() answer for the entries of `rows` without further calls, as far as they fit in
  // one BatchLimit. It may lock them exclusively.
  virtual Status PrefetchEntries(const IndexCodec& /*codec*/, std::span<const Row> /*rows*/) {
    return OkStatus();
  }
  // Frees the memory of the prefetched entries.
  virtual void DiscardPrefetchedEntries() {}
  // Returns whether a Flush() would reveal the mutations to subqueries that must not see them.
  virtual bool HoldsWrites() const { return false; }

  // If CanUndo() and `write` fails with `code`, its mutations are undone. Its locks stay.
  virtual bool CanUndo() const { return false; }
  virtual Status RunOrUndo(absl::FunctionRef<Status()> write, ErrorCode /*code*/) {
    return write();
  }

  // Returns the address of the entry of `row`.
  PartitionId Locate(const IndexCodec& codec, RowView row) const {
    return codec.table().is_reference ? kEveryPartition : codec.GetPartition(row, partition_count_);
  }

  // Runs the long steps of the callers, such as splitting a text into words. Without one, they
  // block the thread.
  expression::EvaluationHost* host() const { return host_; }
  void set_host(expression::EvaluationHost* host) { host_ = host; }

  // The partitions to which the statement has moved rows of a table with a hidden primary key.
  std::set<PartitionId>& GetMoveDestinations(TableId table) { return move_destinations_[table]; }

  // Buffers for the callers to encode into.
  std::string& key_buffer() { return key_buffer_; }
  std::string& value_buffer() { return value_buffer_; }

 protected:
  uint32_t partition_count() const { return partition_count_; }

 private:
  uint32_t partition_count_;
  expression::EvaluationHost* host_ = nullptr;
  std::map<TableId, std::set<PartitionId>> move_destinations_;
  std::string key_buffer_;
  std::string value_buffer_;
};

// Writes to the partition of a running leaf program, which must be the addressed one.
class LocalEntryWriter final : public EntryWriter {
 public:
  LocalEntryWriter(access::PartitionAccess& partition, uint32_t partition_count)
      : EntryWriter(partition_count), partition_(partition) {}

  Status Apply(PartitionId partition, const Mutation& mutation,
               const Constraint& constraint) override;
  StatusOr<bool> LockAndGet(PartitionId partition, std::string_view key, access::LockMode mode,
                            std::string* value) override;
  std::optional<access::MoveRecordPlacement> PlaceMoveRecord(PartitionId partition,
                                                             catalog::StorageId index_id) override;
  Status RecordMove(RowMove move) override;
  Status Flush() override { return OkStatus(); }

 private:
  access::PartitionAccess& partition_;
  std::string stored_value_;
};

// Returns the program that a RemoteEntryWriter calls to write, or to lock entries of, `tables`.
ProgramPointer MakeMutationProgram(std::vector<access::TableVersion> tables,
                                   access::Program::Effect effect = access::Program::Effect::kAny);

// Collects mutations on an aggregator, and sends those of all partitions in one call.
class RemoteEntryWriter final : public EntryWriter {
 public:
  RemoteEntryWriter(CallChannel& channel, const ProgramPointer& program)
      : EntryWriter(channel.partition_count()), channel_(channel), program_(program) {}

  Status Apply(PartitionId partition, const Mutation& mutation,
               const Constraint& constraint) override;
  StatusOr<bool> LockAndGet(PartitionId partition, std::string_view key, access::LockMode mode,
                            std::string* value) override;
  void LockRowOfEntry(const IndexCodec& index, PartitionId partition, std::string_view key,
                      access::LockMode mode) override;
  PartitionId ChooseReferenceCopy(PartitionId preferred) override {
    return channel_.session().ChooseReferenceCopy(preferred);
  }
  std::optional<access::MoveRecordPlacement> PlaceMoveRecord(PartitionId partition,
                                                             catalog::StorageId index_id) override {
    if (partition == kEveryPartition) return std::nullopt;
    return channel_.session().PlaceMoveRecord(partition, index_id);
  }
  void ReportUnrecordedMove(catalog::StorageId index_id) override {
    channel_.session().ReportUnrecordedMove(index_id);
  }
  Status RecordMove(RowMove move) override;
  Status Flush() override { return SendAll(/*is_last=*/false); }
  Status PrefetchEntries(const IndexCodec& codec, std::span<const Row> rows) override;

  // Adds the entry of `row` to those that the next Prefetch() locks exclusively and reads.
  Status AddToPrefetch(const IndexCodec& codec, RowView row);
  // Takes one call. LockAndGet() then answers for those entries without any, as far as they fit in
  // one BatchLimit.
  Status Prefetch();
  void DiscardPrefetchedEntries() override {
    if (!held_writes_.empty()) return;
    known_entries_.clear();
    known_value_limit_.Reset();
  }

  // From now on only Flush() and Finish() send writes, so other calls of the statement do not see
  // them before. LockAndGet() does. `charge` gets their memory, and must outlive this object.
  void HoldWrites(MemoryCharge* charge) { held_charge_ = charge; }
  bool HoldsWrites() const override { return held_charge_ != nullptr; }

  bool CanUndo() const override { return !HoldsWrites(); }
  Status RunOrUndo(absl::FunctionRef<Status()> write, ErrorCode code) override;

  // Flushes as the last step of the statement.
  Status Finish() { return SendAll(/*is_last=*/true); }

 private:
  Status SendAll(bool is_last);
  Status SendBatches(bool is_last);
  // Reads the key states of `pending_moves_` in one call, and adds their entries to the batch.
  Status WritePendingMoves();
  using EntryAddress = std::pair<PartitionId, std::string>;

  static EntryAddress MakeAddress(PartitionId partition, std::string_view key) {
    return {partition == kEveryPartition ? 0 : partition, std::string(key)};
  }
  struct HeldWrite {
    PartitionId partition = 0;
    Mutation::Kind kind{};
    std::string key;
    std::string value;
    Constraint constraint;
  };
  Status AddToBatch(PartitionId partition, const Mutation& mutation, const Constraint& constraint);

  // A call of LockRowOfEntry() that has not been carried out.
  struct RowSearch {
    const IndexCodec* index = nullptr;
    std::optional<std::string> locked_entry;  // The value of the entry whose row is locked.
    EntryAddress row;
  };
  using RowSearches = std::map<EntryAddress, RowSearch>;

  // Records the entries, which no other transaction can then change, in `known_entries_`.
  Status LockRows(RowSearches searches, access::LockMode mode);
  // Returns whether there is memory for `value` in an entry that can also be read again.
  bool TryChargeKnownValue(std::string_view value);
  void UpdateKnownEntry(PartitionId partition, const Mutation& mutation);
  // Records the results of the batch's reads in `known_entries_`.
  Status SendBatch(bool is_last);
  Status SendToOtherCopies();
  // If a row that is not locked has caused the rejection, it also adds that to `*duplicates`.
  Status ExplainRejection(const Status& status, RowSearches* duplicates = nullptr) const;
  // Calls the batch. A duplicate counts only once its row is locked, since its holder may remove
  // it.
  StatusOr<CallResultPointer> CallBatch(bool is_last);

  CallChannel& channel_;
  const ProgramPointer& program_;
  PartitionArguments batch_;
  // The mutations of reference tables, for all partitions but 0.
  std::string copy_batch_;
  size_t batch_size_ = 0;
  std::vector<Constraint> constraints_;
  RowSearches shared_searches_;
  RowSearches exclusive_searches_;
  MemoryCharge* held_charge_ = nullptr;
  std::vector<HeldWrite> held_writes_;
  std::vector<RowMove> pending_moves_;
  size_t pending_move_size_ = 0;
  MovedRowTracker moved_rows_;
  // Locked entries as the statement's mutations leave them. An absent entry has no value.
  absl::flat_hash_map<EntryAddress, std::optional<std::string>> known_entries_;
  BatchLimit known_value_limit_;
  // The reads of the batch whose results need not become known entries.
  absl::flat_hash_set<EntryAddress> prefetch_reads_;
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_WRITE_ENTRY_WRITER_H_
