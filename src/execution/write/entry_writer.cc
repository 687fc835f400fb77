#include "execution/write/entry_writer.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/errors.h"
#include "execution/malformed_error.h"
#include "execution/program_kinds.h"

namespace twinleaf::execution {
namespace {

using access::LockMode;
using Kind = Mutation::Kind;

constexpr size_t kMaxBatchSize = size_t{4} << 20;
constexpr size_t kMutationsPerYield = 256;
// A write of one row has fewer mutations than this, and announces nothing.
constexpr size_t kFirstAnnouncedMutation = 5;

// Returns false if the mutation is rejected, or if it is a read and the entry does not exist.
StatusOr<bool> ApplyMutation(access::PartitionAccess& partition, const Mutation& mutation,
                             std::string* stored_value) {
  const auto& [kind, key, value] = mutation;
  if (kind == Kind::kRequire && partition.HasIncrements(key)) return true;
  if (kind >= Kind::kDeleteIfEqual) {
    const LockMode mode = kind >= Kind::kRequire ? LockMode::kShared : LockMode::kExclusive;
    TL_RETURN_IF_ERROR(partition.Lock(key, mode, access::LockWait::kWait));
    TL_ASSIGN_OR_RETURN(const bool exists, partition.Get(key, stored_value));
    if (kind >= Kind::kLockAndGet) return exists;
    const bool is_equal = exists && *stored_value == value;
    if (kind == Kind::kDeleteIfEqual && !is_equal) return true;
    if (kind != Kind::kDeleteIfEqual && exists) return kind == Kind::kInsertOrMatch && is_equal;
  }
  const bool is_deletion = kind == Kind::kDelete || kind == Kind::kDeleteIfEqual;
  TL_RETURN_IF_ERROR(is_deletion ? partition.Delete(key) : partition.Put(key, value));
  return true;
}

void WriteMutation(const Mutation& mutation, size_t constraint_index, std::string* batch) {
  ByteWriter writer(batch);
  writer.WriteFixed(mutation.kind);
  writer.WriteVarint(constraint_index);
  writer.WriteString(mutation.key);
  writer.WriteString(mutation.value);
}

Mutation ReadMutation(ByteReader& reader, size_t* constraint_index) {
  Mutation mutation{.kind = reader.ReadFixed<Kind>()};
  *constraint_index = reader.ReadVarint();
  mutation.key = reader.ReadString();
  mutation.value = reader.ReadString();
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
      if (mutation.kind == Kind::kLockAndGet || mutation.kind == Kind::kShareAndGet) {
        ByteWriter output(&context.GetOutput());
        output.WriteVarint(partition.GetPartitionId());
        output.WriteString(mutation.key);
        output.WriteBool(is_accepted);
        if (is_accepted) output.WriteString(stored_value);
      } else if (!is_accepted) {
        return MakeError(errors::kMutationRejected, "{} {}", partition.GetPartitionId(), offset);
      }
      if (count % kMutationsPerYield == 0) TL_RETURN_IF_ERROR(context.FlushOutputIfFull());
    }
    return OkStatus();
  }
};

Mutation MakeRead(std::string_view key, LockMode mode) {
  return {mode == LockMode::kShared ? Kind::kShareAndGet : Kind::kLockAndGet, key};
}

}  // namespace

Status Constraint::MakeViolationError(std::string_view entry_value) const {
  if (missing_parent_message != nullptr) {
    return MakeErrorFromText(errors::kNoReferencedRow, *missing_parent_message);
  }
  if (unique_index == nullptr) return MakeMalformedError("rejection of a mutation");
  Row row;
  TL_RETURN_IF_ERROR(unique_index->DecodeValue(entry_value, &row));
  return MakeErrorFromText(
      has_generated_value ? errors::kGeneratedValueExists : errors::kDuplicateEntry,
      unique_index->FormatDuplicateMessage(row));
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

LoadedProgramPointer LoadMutationProgram() { return std::make_shared<MutationProgram>(); }

ProgramPointer MakeMutationProgram(std::vector<access::TableVersion> tables,
                                   access::Program::Effect effect) {
  return std::make_shared<access::Program>(access::Program::Kind::kWrite, std::move(tables),
                                           MakeProgramHeader(ProgramKind::kMutations), effect);
}

Status RemoteEntryWriter::Apply(PartitionId partition, const Mutation& mutation,
                                const Constraint& constraint) {
  // A full batch waits for the next mutation, so that Finish() can still be the only call.
  if (batch_size_ >= kMaxBatchSize) TL_RETURN_IF_ERROR(Flush());
  const size_t index = std::ranges::find(constraints_, constraint) - constraints_.begin();
  if (index == constraints_.size()) constraints_.push_back(constraint);
  if (!known_entries_.empty()) UpdateKnownEntry(partition, mutation);
  size_t copy_count = 1;
  if (partition == kEveryPartition) {
    partition = 0;
    if (mutation.kind < Kind::kLockAndGet && partition_count() > 1) {
      WriteMutation(mutation, index, &copy_batch_);
      copy_count = 2;
    }
  }
  WriteMutation(mutation, index, &batch_[partition]);
  batch_size_ += copy_count * (mutation.key.size() + mutation.value.size());
  return OkStatus();
}

StatusOr<bool> RemoteEntryWriter::LockAndGet(PartitionId partition, std::string_view key,
                                             LockMode mode, std::string* value) {
  const EntryAddress address = MakeAddress(partition, key);
  const bool is_known = known_entries_.contains(address);
  if (!is_known) {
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

Status RemoteEntryWriter::AddToPrefetch(const IndexCodec& codec, RowView row) {
  codec.EncodeKey(row, &key_buffer());
  return Apply(Locate(codec, row), MakeRead(key_buffer(), LockMode::kExclusive), {});
}

Status RemoteEntryWriter::Prefetch() {
  return batch_.empty() ? OkStatus() : SendBatch(/*is_last=*/false);
}

void RemoteEntryWriter::UpdateKnownEntry(PartitionId partition, const Mutation& mutation) {
  const auto entry = known_entries_.find(MakeAddress(partition, mutation.key));
  if (entry == known_entries_.end()) return;
  switch (mutation.kind) {
    case Kind::kPut:
    case Kind::kInsert:
    case Kind::kInsertOrMatch:
      entry->second = mutation.value;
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

Status RemoteEntryWriter::SendAll(bool is_last) {
  if (!batch_.empty()) TL_RETURN_IF_ERROR(SendBatch(is_last && copy_batch_.empty()));
  return copy_batch_.empty() ? OkStatus() : SendToOtherCopies();
}

Status RemoteEntryWriter::SendBatch(bool is_last) {
  const StatusOr<CallResultPointer> result =
      channel_.Call(program_, {}, MakeTargets(batch_), is_last);
  if (!result.ok()) return ExplainRejection(result.status());
  batch_.clear();
  batch_size_ = copy_batch_.size();
  if (is_last) return OkStatus();
  return ReadRecords(**result, [this](ByteReader& reader) {
    const auto partition = static_cast<PartitionId>(reader.ReadVarint());
    std::optional<std::string>& value = known_entries_[MakeAddress(partition, reader.ReadString())];
    value = reader.ReadBool() ? std::optional(reader.ReadString()) : std::nullopt;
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

Status RemoteEntryWriter::ExplainRejection(const Status& status) const {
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
      return constraints_[index].MakeViolationError(mutation.value);
    }
  }
  return MakeMalformedError("rejection of a mutation");
}

}  // namespace twinleaf::execution
