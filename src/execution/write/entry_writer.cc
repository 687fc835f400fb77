#include "execution/write/entry_writer.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <set>
#include <utility>

#include "access/retry_reason.h"
#include "base/errors.h"
#include "execution/fragment/program_kinds.h"
#include "execution/malformed_error.h"
#include "execution/views/view_log.h"
#include "execution/write/transitional_columns.h"

namespace twinleaf::execution {
namespace {

using access::LockMode;
using access::LockRetention;
using Kind = Mutation::Kind;

constexpr size_t kMaxEntryBatchSize = size_t{4} << 20;
// Their key change records are encoded without a yield.
constexpr size_t kMaxPendingMoveSize = 256 << 10;
constexpr size_t kMutationsPerYield = 256;
// From this size on, the output can move to a spill file after each read.
constexpr size_t kMinFlushedOutputSize = size_t{16} << 10;
// The row counts of the prefetches limit the memory of shorter values.
constexpr size_t kMinChargedValueSize = size_t{4} << 10;
// A write of one row has fewer mutations than this, and announces nothing.
constexpr size_t kFirstAnnouncedMutation = 5;
// After this many moves of a row, its entry is locked first.
constexpr int kMaxRowSearchCount = 64;

// Returns false if the mutation is rejected, or if it is a read and the entry does not exist.
StatusOr<bool> ApplyMutation(access::PartitionAccess& partition, const Mutation& mutation,
                             std::string* stored_value) {
  const auto& [kind, key, value, retention] = mutation;
  if (kind == Kind::kAppend) {
    TL_RETURN_IF_ERROR(AppendLogEntry(partition, key, value));
    return true;
  }
  const bool omits_value = kind != Kind::kShareAndGet || retention == LockRetention::kIfPresent;
  if (kind >= Kind::kRequire && omits_value && partition.HasIncrements(key)) return true;
  if (kind >= Kind::kDeleteIfEqual) {
    const LockMode mode = kind >= Kind::kRequire ? LockMode::kShared : LockMode::kExclusive;
    TL_ASSIGN_OR_RETURN(const bool exists, partition.LockAndGet(key, mode, access::LockWait::kWait,
                                                                retention, stored_value));
    if (kind >= Kind::kLockAndGet) return exists || kind == Kind::kLock;
    const bool is_equal = exists && *stored_value == value;
    if (kind == Kind::kDeleteIfEqual && !is_equal) return true;
    if (kind != Kind::kDeleteIfEqual && exists) return kind == Kind::kInsertOrMatch && is_equal;
  }
  const bool is_deletion = kind == Kind::kDelete || kind == Kind::kDeleteIfEqual;
  TL_RETURN_IF_ERROR(is_deletion ? partition.Delete(key) : partition.Put(key, value));
  return true;
}

bool IsRead(const Mutation& mutation) {
  return mutation.kind == Kind::kLockAndGet || mutation.kind == Kind::kShareAndGet;
}

bool HasRetention(const Mutation& mutation) {
  return IsRead(mutation) || mutation.kind == Kind::kInsert;
}

void WriteMutation(const Mutation& mutation, size_t constraint_index, std::string* batch) {
  ByteWriter writer(batch);
  writer.WriteFixed(mutation.kind);
  writer.WriteVarint(constraint_index);
  writer.WriteString(mutation.key);
  writer.WriteString(mutation.value);
  if (HasRetention(mutation)) writer.WriteFixed(mutation.retention);
}

Mutation ReadMutation(ByteReader& reader, size_t* constraint_index) {
  Mutation mutation{.kind = reader.ReadFixed<Kind>()};
  *constraint_index = reader.ReadVarint();
  mutation.key = reader.ReadString();
  mutation.value = reader.ReadString();
  if (HasRetention(mutation)) mutation.retention = reader.ReadFixed<LockRetention>();
  if (mutation.kind > Kind::kShareAndGet || mutation.key.empty() || mutation.key.front() == '\0') {
    reader.MarkFailed();
  }
  return mutation;
}

// Announces the keys that the next mutations of `reader` read.
void AnnounceReads(ByteReader reader, access::PartitionAccess& partition) {
  std::array<std::string_view, kMutationsPerYield> keys;
  size_t key_count = 0;
  for (size_t i = 0; i < keys.size() && !reader.empty(); ++i) {
    size_t constraint_index = 0;
    const Mutation mutation = ReadMutation(reader, &constraint_index);
    if (reader.ok() && mutation.kind >= Kind::kDeleteIfEqual) keys[key_count++] = mutation.key;
  }
  partition.AnnounceKeys(std::span(keys).first(key_count));
}

// Applies a batch from the partition's arguments, or else from the shared ones. It outputs the
// result of each read. A rejection names the partition and the offset of the
// mutation, because only the aggregator knows the constraints.
class MutationProgram : public access::LoadedProgram {
 public:
  Status Run(access::ProgramContext& context) const override {
    access::PartitionAccess& partition = context.GetPartition(0);
    std::string_view batch = context.GetPartitionArguments(0);
    if (batch.empty()) batch = context.GetSharedArguments();
    ByteReader reader(batch);
    std::string stored_value;
    for (size_t count = 1; !reader.empty(); ++count) {
      if (count % kMutationsPerYield == kFirstAnnouncedMutation) AnnounceReads(reader, partition);
      const size_t offset = batch.size() - reader.remaining().size();
      size_t constraint_index = 0;
      const Mutation mutation = ReadMutation(reader, &constraint_index);
      if (!reader.ok()) return MakeMalformedError("mutation");
      TL_ASSIGN_OR_RETURN(const bool is_accepted,
                          ApplyMutation(partition, mutation, &stored_value));
      if (IsRead(mutation)) {
        if (mutation.retention == LockRetention::kIfPresent) stored_value.clear();
        ByteWriter output(&context.GetOutput());
        output.WriteVarint(partition.GetPartitionId());
        output.WriteString(mutation.key);
        output.WriteBool(is_accepted);
        if (is_accepted) output.WriteString(stored_value);
      } else if (!is_accepted) {
        return MakeError(errors::kMutationRejected, "{} {}", partition.GetPartitionId(), offset);
      }
      if (count % kMutationsPerYield == 0 ||
          (IsRead(mutation) && context.GetOutput().size() >= kMinFlushedOutputSize))
        TL_RETURN_IF_ERROR(context.FlushOutputIfFull());
    }
    return OkStatus();
  }
};

Mutation MakeRead(std::string_view key, LockMode mode,
                  LockRetention retention = LockRetention::kAlways) {
  return {mode == LockMode::kShared ? Kind::kShareAndGet : Kind::kLockAndGet, key, {}, retention};
}

// Returns whether the job UPGRADE GENERATED VALUES has already published the successor of the index
// of `codec`. The former index has wrong keys, which can equal the correct keys of other rows.
bool IsReplacedByUpgrade(const IndexCodec& codec) {
  const catalog::Table& table = codec.table();
  return codec.index().state != catalog::SchemaState::kPublic &&
         table.has_current_generated_values && table.change_settings &&
         table.change_settings->adjusts_invalid_values;
}

}  // namespace

Status Constraint::MakeViolationError(std::string_view entry_value) const {
  if (missing_parent_message != nullptr) {
    return MakeErrorFromText(errors::kNoReferencedRow, *missing_parent_message);
  }
  if (unique_index == nullptr) return MakeMalformedError("rejection of a mutation");
  Row row;
  TL_RETURN_IF_ERROR(unique_index->DecodeValue(entry_value, &row));
  const std::string message = unique_index->FormatDuplicateMessage(row);
  if (IsReplacedByUpgrade(*unique_index))
    return MakeUnfinishedChangeError(unique_index->table(), message);
  return has_generated_value
             ? MakeRetryError(access::RetryReason::kGeneratedValueExists, "{}", message)
             : MakeErrorFromText(errors::kDuplicateEntry, message);
}

Status LocalEntryWriter::Apply(PartitionId /*partition*/, const Mutation& mutation,
                               const Constraint& constraint) {
  TL_ASSIGN_OR_RETURN(const bool is_accepted, ApplyMutation(partition_, mutation, &stored_value_));
  return is_accepted ? OkStatus() : constraint.MakeViolationError(mutation.value);
}

StatusOr<bool> LocalEntryWriter::LockAndGet(PartitionId /*partition*/, std::string_view key,
                                            LockMode mode, std::string* value) {
  return ApplyMutation(partition_, MakeRead(key, mode), value);
}

std::optional<access::MoveRecordPlacement> LocalEntryWriter::PlaceMoveRecord(
    PartitionId partition, catalog::StorageId /*index_id*/) {
  const uint64_t timestamp = partition_.CreateMoveTimestamp();
  if (timestamp == 0) return std::nullopt;
  return access::MoveRecordPlacement{.holder = partition, .timestamp = timestamp};
}

Status LocalEntryWriter::RecordMove(RowMove move) {
  move.source.partition = move.target.partition = partition_.GetPartitionId();
  return WriteKeyChangeRecords(std::move(move), *this).status();
}

LoadedProgramPointer LoadMutationProgram() { return std::make_shared<MutationProgram>(); }

ProgramPointer MakeMutationProgram(std::vector<access::TableVersion> tables,
                                   access::Program::Effect effect) {
  return std::make_shared<access::Program>(access::Program::Kind::kWrite, std::move(tables),
                                           MakeProgramHeader(ProgramKind::kMutations), effect);
}

Status RemoteEntryWriter::Apply(PartitionId partition, const Mutation& mutation,
                                const Constraint& constraint) {
  if (mutation.kind < Kind::kLockAndGet) moved_rows_.HandleWrite(partition, mutation.key);
  if (IsRead(mutation) && !prefetch_reads_.empty())
    prefetch_reads_.erase(MakeAddress(partition, mutation.key));
  if (held_charge_ == nullptr || IsRead(mutation))
    return AddToBatch(partition, mutation, constraint);
  if (mutation.kind < Kind::kLockAndGet && mutation.kind != Kind::kDeleteIfEqual) {
    known_entries_.try_emplace(MakeAddress(partition, mutation.key));
  }
  UpdateKnownEntry(partition, mutation);
  held_writes_.push_back({partition, mutation.kind, std::string(mutation.key),
                          std::string(mutation.value), constraint});
  return held_charge_->Add(2 * (sizeof(HeldWrite) + mutation.key.size() + mutation.value.size()));
}

Status RemoteEntryWriter::AddToBatch(PartitionId partition, const Mutation& mutation,
                                     const Constraint& constraint) {
  // A full batch waits for the next mutation, so that Finish() can still be the only call.
  if (batch_size_ >= kMaxEntryBatchSize) TL_RETURN_IF_ERROR(SendBatches(/*is_last=*/false));
  const size_t index = std::ranges::find(constraints_, constraint) - constraints_.begin();
  if (index == constraints_.size()) constraints_.push_back(constraint);
  if (!known_entries_.empty()) UpdateKnownEntry(partition, mutation);
  size_t copy_count = 1;
  if (partition == kEveryPartition) {
    partition = 0;
    if (mutation.kind <= Kind::kLockAndGet && partition_count() > 1) {
      // Shared locks can be on any copy.
      WriteMutation(IsRead(mutation) ? Mutation{Kind::kLock, mutation.key} : mutation, index,
                    &copy_batch_);
      copy_count = 2;
    }
  }
  Mutation sent = mutation;
  if (const IndexCodec* unique = constraint.unique_index;
      mutation.kind == Kind::kInsert && unique != nullptr && !unique->is_primary() &&
      unique->index().state == catalog::SchemaState::kPublic && !constraint.has_generated_value) {
    sent.retention = LockRetention::kIfAbsent;
  }
  WriteMutation(sent, index, &batch_[partition]);
  batch_size_ += copy_count * (mutation.key.size() + mutation.value.size());
  return OkStatus();
}

StatusOr<bool> RemoteEntryWriter::LockAndGet(PartitionId partition, std::string_view key,
                                             LockMode mode, std::string* value) {
  const EntryAddress address = MakeAddress(partition, key);
  const bool is_known = known_entries_.contains(address);
  TL_RETURN_IF_ERROR(LockRows(std::exchange(exclusive_searches_, {}), LockMode::kExclusive));
  if (!known_entries_.contains(address)) {
    TL_RETURN_IF_ERROR(Apply(partition, MakeRead(key, mode), {}));
    TL_RETURN_IF_ERROR(SendBatch(/*is_last=*/false));
  }
  const auto entry = known_entries_.find(address);
  if (entry == known_entries_.end()) return MakeMalformedError("result of a locking read");
  const bool exists = entry->second.has_value();
  if (exists) *value = *entry->second;
  if (!is_known) known_entries_.erase(entry);
  return exists;
}

void RemoteEntryWriter::LockRowOfEntry(const IndexCodec& index, PartitionId partition,
                                       std::string_view key, LockMode mode) {
  EntryAddress address = MakeAddress(partition, key);
  if (mode == LockMode::kShared) {
    shared_searches_.try_emplace(std::move(address), RowSearch{&index});
  } else if (!known_entries_.contains(address)) {
    exclusive_searches_.try_emplace(std::move(address), RowSearch{&index});
  }
}

Status RemoteEntryWriter::LockRows(RowSearches searches, LockMode mode) {
  std::map<TableId, IndexCodec> row_codecs;
  Row locator;
  for (int round = 0; round < kMaxRowSearchCount && !searches.empty(); ++round) {
    for (const auto& [entry, search] : searches) {
      TL_RETURN_IF_ERROR(
          Apply(entry.first, MakeRead(entry.second, mode, LockRetention::kIfAbsent), {}));
    }
    TL_RETURN_IF_ERROR(SendBatch(/*is_last=*/false));
    std::erase_if(searches, [&](const auto& item) {
      const std::optional<std::string>& value = known_entries_[item.first];
      return !value || value == item.second.locked_entry;
    });
    if (searches.empty()) break;

    // Its results have no values, so they must not become known entries.
    RemoteEntryWriter row_locker(channel_, program_);
    for (auto& [entry, search] : searches) {
      const catalog::Table& table = search.index->table();
      const IndexCodec& rows =
          row_codecs.try_emplace(table.id, table, table.GetPrimaryIndex()).first->second;
      search.locked_entry = known_entries_[entry];
      TL_RETURN_IF_ERROR(search.index->DecodeValue(search.locked_entry.value_or(""), &locator));
      search.row.first = search.index->index().is_global ? Locate(rows, locator) : entry.first;
      rows.EncodeKey(locator, &search.row.second);
      TL_RETURN_IF_ERROR(row_locker.Apply(
          search.row.first, MakeRead(search.row.second, mode, LockRetention::kIfPresent), {}));
    }
    TL_RETURN_IF_ERROR(row_locker.Flush());
    for (auto& [entry, search] : searches) {
      if (!row_locker.known_entries_[search.row]) search.locked_entry.reset();
    }
    // A row that exists has the entry of its primary key. Other entries are read again.
    std::erase_if(searches, [](const auto& item) {
      return item.second.locked_entry && item.second.index->index().is_hidden;
    });
  }
  for (const auto& [entry, search] : searches) known_entries_.erase(entry);
  return OkStatus();
}

Status RemoteEntryWriter::RunOrUndo(absl::FunctionRef<Status()> write, ErrorCode code) {
  TL_RETURN_IF_ERROR(Flush());
  const uint64_t savepoint = channel_.session().CreateSavepoint();
  Status status = write();
  if (!HasErrorCode(status, code)) return status;
  batch_.clear();
  copy_batch_.clear();
  batch_size_ = 0;
  known_entries_.clear();
  known_value_limit_.Reset();
  prefetch_reads_.clear();
  TL_RETURN_IF_ERROR(channel_.session().RollbackToSavepoint(savepoint));
  return status;
}

Status RemoteEntryWriter::AddToPrefetch(const IndexCodec& codec, RowView row) {
  codec.EncodeKey(row, &key_buffer());
  const PartitionId partition = Locate(codec, row);
  EntryAddress address = MakeAddress(partition, key_buffer());
  if (known_entries_.contains(address)) return OkStatus();
  if (codec.index().is_global && !codec.index().shadow) {
    LockRowOfEntry(codec, partition, key_buffer(), LockMode::kExclusive);
    return OkStatus();
  }
  TL_RETURN_IF_ERROR(Apply(partition, MakeRead(key_buffer(), LockMode::kExclusive), {}));
  prefetch_reads_.insert(std::move(address));
  return OkStatus();
}

Status RemoteEntryWriter::PrefetchEntries(const IndexCodec& codec, std::span<const Row> rows) {
  const auto is_known = [&](const Row& row) {
    codec.EncodeKey(row, &key_buffer());
    return known_entries_.contains(MakeAddress(Locate(codec, row), key_buffer()));
  };
  if (std::ranges::all_of(rows, is_known)) return OkStatus();
  for (const Row& row : rows) TL_RETURN_IF_ERROR(AddToPrefetch(codec, row));
  return Prefetch();
}

Status RemoteEntryWriter::Prefetch() {
  TL_RETURN_IF_ERROR(LockRows(std::exchange(exclusive_searches_, {}), LockMode::kExclusive));
  return batch_.empty() ? OkStatus() : SendBatch(/*is_last=*/false);
}

bool RemoteEntryWriter::TryChargeKnownValue(std::string_view value) {
  return value.size() < kMinChargedValueSize || known_value_limit_.TryAddRow(value.size());
}

void RemoteEntryWriter::UpdateKnownEntry(PartitionId partition, const Mutation& mutation) {
  const auto entry = known_entries_.find(MakeAddress(partition, mutation.key));
  if (entry == known_entries_.end()) return;
  switch (mutation.kind) {
    case Kind::kPut:
    case Kind::kInsert:
    case Kind::kInsertOrMatch:
      // A leaf does not have a held write yet.
      if (HoldsWrites() || (entry->second && entry->second->capacity() >= mutation.value.size()) ||
          TryChargeKnownValue(mutation.value)) {
        entry->second = mutation.value;
      } else {
        known_entries_.erase(entry);
      }
      break;
    case Kind::kDeleteIfEqual:
      if (entry->second == mutation.value) entry->second.reset();
      break;
    case Kind::kDelete:
      entry->second.reset();
      break;
    default:
      break;
  }
}

Status RemoteEntryWriter::RecordMove(RowMove move) {
  const size_t size =
      sizeof(RowMove) + move.source.key.size() + move.target.key.size() + move.row.size();
  moved_rows_.WatchTarget(move);
  pending_moves_.push_back(std::move(move));
  if (held_charge_ != nullptr) return held_charge_->Add(size);
  pending_move_size_ += size;
  return pending_move_size_ < kMaxPendingMoveSize ? OkStatus() : WritePendingMoves();
}

Status RemoteEntryWriter::WritePendingMoves() {
  // No statement reads key change records, so they need not be held.
  const absl::Cleanup resume_holding = [this, charge = std::exchange(held_charge_, nullptr)] {
    held_charge_ = charge;
  };
  std::vector<RowMove> moves = std::exchange(pending_moves_, {});
  pending_move_size_ = 0;
  std::vector<EntryAddress> states;
  for (const RowMove& move : moves) {
    states.emplace_back(move.source.partition, move.MakeStateKey(move.source));
    if (move.target == move.source) continue;
    states.emplace_back(move.target.partition, move.MakeStateKey(move.target));
  }
  for (const auto& [partition, key] : states) {
    TL_RETURN_IF_ERROR(AddToBatch(partition, MakeRead(key, LockMode::kExclusive), {}));
  }
  TL_RETURN_IF_ERROR(SendBatch(/*is_last=*/false));
  for (RowMove& move : moves) {
    TL_ASSIGN_OR_RETURN(StoredMove stored, WriteKeyChangeRecords(std::move(move), *this));
    if (!stored.holders.empty()) moved_rows_.AddStoredMove(std::move(stored));
  }
  for (const EntryAddress& address : states) known_entries_.erase(address);
  return OkStatus();
}

Status RemoteEntryWriter::SendAll(bool is_last) {
  for (const HeldWrite& write : std::exchange(held_writes_, {})) {
    TL_RETURN_IF_ERROR(
        AddToBatch(write.partition, {write.kind, write.key, write.value}, write.constraint));
  }
  if (!pending_moves_.empty()) TL_RETURN_IF_ERROR(WritePendingMoves());
  TL_RETURN_IF_ERROR(SendBatches(is_last));
  return moved_rows_.RefreshRecords(channel_, program_->tables);
}

Status RemoteEntryWriter::SendBatches(bool is_last) {
  if (!batch_.empty()) TL_RETURN_IF_ERROR(SendBatch(is_last && copy_batch_.empty()));
  return copy_batch_.empty() ? OkStatus() : SendToOtherCopies();
}

StatusOr<CallResultPointer> RemoteEntryWriter::CallBatch(bool is_last) {
  std::set<EntryAddress> absent_entries;
  while (true) {
    StatusOr<CallResultPointer> result = channel_.Call(program_, {}, MakeTargets(batch_), is_last);
    if (result.ok()) return result;
    RowSearches duplicates;
    Status error = ExplainRejection(result.status(), &duplicates);
    if (duplicates.empty()) return error;
    // An entry that is rejected again after it was absent occurs twice in the batch.
    const EntryAddress entry = duplicates.begin()->first;
    if (!absent_entries.insert(entry).second) return error;
    TL_RETURN_IF_ERROR(channel_.ContinueAfterFailure(result.status()));
    RemoteEntryWriter locker(channel_, program_);
    TL_RETURN_IF_ERROR(locker.LockRows(std::move(duplicates), LockMode::kExclusive));
    if (locker.known_entries_[entry]) return error;
  }
}

Status RemoteEntryWriter::SendBatch(bool is_last) {
  if (!shared_searches_.empty()) {
    TL_RETURN_IF_ERROR(RemoteEntryWriter(channel_, program_)
                           .LockRows(std::exchange(shared_searches_, {}), LockMode::kShared));
  }
  TL_ASSIGN_OR_RETURN(const CallResultPointer result, CallBatch(is_last));
  batch_.clear();
  batch_size_ = copy_batch_.size();
  if (is_last) return OkStatus();
  const auto prefetch_reads = std::exchange(prefetch_reads_, {});
  return ReadRecords(*result, [&](ByteReader& reader) {
    const auto partition = static_cast<PartitionId>(reader.ReadVarint());
    EntryAddress address = MakeAddress(partition, reader.ReadString());
    const auto value = reader.ReadBool() ? std::optional(reader.ReadString()) : std::nullopt;
    if (!value || !prefetch_reads.contains(address) || TryChargeKnownValue(*value))
      known_entries_[std::move(address)] = value;
    return OkStatus();
  });
}

Status RemoteEntryWriter::SendToOtherCopies() {
  std::vector<access::Target> targets;
  targets.reserve(partition_count());
  for (PartitionId id = 1; id < partition_count(); ++id) targets.push_back({id});
  const Status status = channel_.Call(program_, copy_batch_, targets, /*is_last=*/false).status();
  if (!status.ok()) return ExplainRejection(status);
  copy_batch_.clear();
  batch_size_ = 0;
  return OkStatus();
}

Status RemoteEntryWriter::ExplainRejection(const Status& status, RowSearches* duplicates) const {
  if (!HasErrorCode(status, errors::kMutationRejected)) return status;
  const std::pair<absl::string_view, absl::string_view> fields =
      absl::StrSplit(status.message(), ' ');
  PartitionId partition = 0;
  size_t offset = 0;
  if (absl::SimpleAtoi(fields.first, &partition) && absl::SimpleAtoi(fields.second, &offset)) {
    ByteReader reader(batch_.contains(partition) ? batch_.at(partition) : copy_batch_);
    reader.ReadRaw(offset);
    size_t index = 0;
    const Mutation mutation = ReadMutation(reader, &index);
    if (reader.ok() && index < constraints_.size()) {
      if (duplicates != nullptr && mutation.retention == LockRetention::kIfAbsent) {
        duplicates->try_emplace(MakeAddress(partition, mutation.key),
                                RowSearch{constraints_[index].unique_index});
      }
      return constraints_[index].MakeViolationError(mutation.value);
    }
  }
  return MakeMalformedError("rejection of a mutation");
}

}  // namespace twinleaf::execution
