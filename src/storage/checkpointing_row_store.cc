#include "storage/checkpointing_row_store.h"

#include <utility>

#include "base/errors.h"

namespace twinleaf::storage {
namespace {

void ApplyToMetadata(const Mutation& mutation, Metadata& metadata) {
  switch (mutation.kind) {
    case Mutation::Kind::kPut:
      metadata.insert_or_assign(mutation.key, mutation.value);
      break;
    case Mutation::Kind::kAppend:
      if (const auto entry = metadata.find(mutation.key); entry != metadata.end()) {
        entry->second.append(mutation.value);
      }
      break;
    case Mutation::Kind::kMoveToRow:
    case Mutation::Kind::kDelete:
      metadata.erase(mutation.key);
      break;
    case Mutation::Kind::kDeleteRange:
      absl::erase_if(metadata, [&](const auto& entry) {
        return entry.first >= mutation.key && entry.first < mutation.value;
      });
      break;
    case Mutation::Kind::kIngest:
      break;
  }
}

std::string EncodeLsn(Lsn lsn) {
  std::string bytes;
  ByteWriter(&bytes).WriteVarint(lsn);
  return bytes;
}

}  // namespace

std::string CheckpointingRowStore::EncodeState(const Metadata& metadata, LogPosition position) {
  std::string state;
  ByteWriter writer(&state);
  writer.WriteVarint(position.epoch);
  writer.WriteVarint(position.lsn);
  for (const auto& [key, value] : ListMetadata(metadata)) {
    AppendMutation({Mutation::Kind::kPut, key, value}, &state);
  }
  return state;
}

StatusOr<LogPosition> CheckpointingRowStore::DecodeState(PartitionId partition,
                                                         std::string_view state,
                                                         Metadata* metadata) {
  ByteReader reader(state);
  const LogPosition position{reader.ReadVarint(), reader.ReadVarint()};
  const auto apply = [&](const Mutation& mutation) { ApplyToMetadata(mutation, *metadata); };
  if (reader.ok() && VisitMutations(reader.remaining(), apply)) return position;
  return MakeError(errors::kCorruption, "the checkpoint of partition {} is malformed", partition);
}

Status CheckpointingRowStore::RestoreState(PartitionId partition, std::string_view state) {
  PartitionState& restored = partitions_[partition];
  TL_ASSIGN_OR_RETURN(restored.position, DecodeState(partition, state, &restored.metadata));
  std::string value;
  TL_ASSIGN_OR_RETURN(const bool exists,
                      Get(partition, kReflectedLsnKey, ReadMode::kBlocking, &value));
  if (exists) restored.max_reflected_lsn = ByteReader(value).ReadVarint();
  return OkStatus();
}

std::optional<Lsn> CheckpointingRowStore::GetMaxReflectedLsn(PartitionId partition) const {
  const auto entry = partitions_.find(partition);
  return entry != partitions_.end() ? entry->second.max_reflected_lsn : std::nullopt;
}

std::string CheckpointingRowStore::MakeSnapshotPrefix() const {
  std::string batch;
  if (are_reflected_lsns_enabled_) {
    AppendMutation({Mutation::Kind::kPut, kReflectedLsnKey, EncodeLsn(0)}, &batch);
  }
  return batch;
}

void CheckpointingRowStore::StageReflectedLsn(PartitionId partition, Lsn lsn,
                                              PartitionState& state) {
  if (state.max_reflected_lsn ? *state.max_reflected_lsn >= lsn : !are_reflected_lsns_enabled_) {
    return;
  }
  state.max_reflected_lsn = lsn;
  StageMutation(partition, {Mutation::Kind::kPut, kReflectedLsnKey, EncodeLsn(lsn)});
}

std::map<PartitionId, LogPosition> CheckpointingRowStore::GetAppliedPositions() const {
  std::map<PartitionId, LogPosition> positions;
  for (const auto& [partition, state] : partitions_) positions[partition] = state.position;
  return positions;
}

Status CheckpointingRowStore::Apply(PartitionId partition, LogPosition position,
                                    std::string_view batch) {
  const auto [entry, is_new] = partitions_.try_emplace(partition);
  if (is_new) {
    HandleNewPartition(partition);
    // No row may reach the disk without a state, or a restart would take its partition for empty.
    StageMutation(partition, {Mutation::Kind::kPut, kStateKey, EncodeState({}, {})});
  }
  PartitionState& state = entry->second;
  if (!state.max_reflected_lsn) StageReflectedLsn(partition, position.lsn, state);
  Status status;
  bool has_ingested = false;
  bool lacks_source = false;
  const bool is_valid = VisitMutations(batch, [&](const Mutation& mutation) {
    if (!status.ok()) return;
    if (mutation.kind == Mutation::Kind::kMoveToRow) [[unlikely]] {
      const auto source = state.metadata.find(mutation.key);
      lacks_source |= source == state.metadata.end();
      if (lacks_source) return;
      StageReflectedLsn(partition, position.lsn, state);
      StageMutation(partition, {Mutation::Kind::kPut, mutation.value, source->second});
    }
    if (IsMetadataKey(mutation.key)) return ApplyToMetadata(mutation, state.metadata);
    StageReflectedLsn(partition, position.lsn, state);
    if (mutation.kind != Mutation::Kind::kIngest) return StageMutation(partition, mutation);
    const std::optional<access::LoadId> load_id = access::ParseLoadRangeBegin(mutation.key);
    lacks_source |= !load_id;
    if (!load_id) return;
    status = RequireIngestion(partition, *load_id, state);
    has_ingested = status.ok();
    if (has_ingested) StageMutation(partition, mutation);
  });
  if (!is_valid || lacks_source) {
    return MakeError(errors::kCorruption, "record {} of partition {} is malformed", position.lsn,
                     partition);
  }
  TL_RETURN_IF_ERROR(status);
  state.position = position;
  state.has_changed = true;
  // Once the runs are gone, recovery must not apply earlier records over the ingested rows.
  if (has_ingested) {
    StageMutation(partition,
                  {Mutation::Kind::kPut, kStateKey, EncodeState(state.metadata, position)});
  }
  return FinishRecord();
}

Status CheckpointingRowStore::RequireIngestion(PartitionId partition, access::LoadId load_id,
                                               PartitionState& state) {
  if (IsIngested(partition, load_id)) {
    state.ingestion_status = nullptr;
    return OkStatus();
  }
  if (state.ingestion_status == nullptr) {
    state.ingestion_status =
        std::make_shared<Status>(MakeErrorFromText(errors::kIngestionPending, ""));
    RunLoadStage(partition, load_id, access::LoadStage::kIngest, /*needs_marker=*/false,
                 [this, result = state.ingestion_status](const StatusOr<uint64_t>& entry_count) {
                   if (!entry_count.ok()) *result = entry_count.status();
                   if (ingestion_listener_) ingestion_listener_();
                 });
  }
  return *state.ingestion_status;
}

void CheckpointingRowStore::SetIngestionListener(std::function<void()> listener) {
  ingestion_listener_ = std::move(listener);
}

bool CheckpointingRowStore::HasPendingIngestion(PartitionId partition) const {
  const auto entry = partitions_.find(partition);
  return entry != partitions_.end() && entry->second.ingestion_status != nullptr;
}

void CheckpointingRowStore::AdvanceLoad(PartitionId partition, access::LoadId load_id,
                                        access::LoadStage stage, LoadCallback callback) {
  RunLoadStage(partition, load_id, stage, /*needs_marker=*/true, std::move(callback));
}

const Metadata& CheckpointingRowStore::GetMetadata(PartitionId partition) const {
  static const Metadata kEmptyMetadata;
  const auto entry = partitions_.find(partition);
  return entry != partitions_.end() ? entry->second.metadata : kEmptyMetadata;
}

void CheckpointingRowStore::Checkpoint(StatusCallback callback) {
  for (auto& [partition, state] : partitions_) {
    if (!std::exchange(state.has_changed, false)) continue;
    StageMutation(partition,
                  {Mutation::Kind::kPut, kStateKey, EncodeState(state.metadata, state.position)});
  }
  Flush(std::move(callback));
}

Status CheckpointingRowStore::DropPartition(PartitionId partition) {
  if (partitions_.erase(partition) == 0) return OkStatus();
  StageMutation(partition, {Mutation::Kind::kDeleteRange, kStateKey, ""});
  return WriteStagedMutations();
}

void CheckpointingRowStore::InstallPartition(PartitionId partition, Metadata metadata,
                                             LogPosition position) {
  partitions_[partition] = {position, std::move(metadata)};
}

}  // namespace twinleaf::storage
