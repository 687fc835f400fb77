#include "replication/shard_replicator.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <filesystem>
#include <utility>

#include "base/check.h"
#include "base/cluster_version.h"
#include "replication/open_replicated_log.h"
#include "replication/restart/copy_archive.h"
#include "replication/timing.h"
#include "storage/log/committed_log_reader.h"
#include "topology/change_log_state.h"
#include "topology/partition_rules.h"

namespace twinleaf::replication {
namespace {

// An archiver with healthy storage reads each record within this time.
constexpr Duration kMaxArchiveDelay = std::chrono::seconds(3);
constexpr Duration kSaveRetryDelay = std::chrono::seconds(10);

// Returns the size of the segments that were written in the last kMaxArchiveDelay.
uint64_t SumRecentSegmentSizes(const storage::LogWriter& log, WallTime now) {
  uint64_t size = 0;
  for (const storage::SegmentInfo& segment : log.segments()) {
    const WallTime end_time = segment.end_time == WallTime::max() ? now : segment.end_time;
    if (std::chrono::abs(now - end_time) <= kMaxArchiveDelay) size += segment.file_size;
  }
  return size;
}

// Returns the periods that readers of the binary log read twice, on a clock that is ahead by
// `skew`.
std::vector<std::pair<WallTime, WallTime>> ListRereadPeriods(const topology::CatalogState& catalog,
                                                             Duration skew) {
  // A reader starts at an earlier ceiling.
  constexpr Duration kMargin = std::chrono::seconds(20);
  const auto convert = [&](uint64_t timestamp) {
    return WallTime(std::chrono::microseconds(timestamp)) + skew;
  };
  const topology::ChangeLogState state = ReadChangeLogState(catalog);
  std::vector<std::pair<WallTime, WallTime>> periods;
  for (const auto& period : state.binary_log().reread_periods()) {
    periods.emplace_back(
        convert(period.start_timestamp()) - kMargin,
        period.end_timestamp() == 0 ? WallTime::max() : convert(period.end_timestamp()));
  }
  return periods;
}

}  // namespace

StatusOr<std::unique_ptr<ReplicatedLog>> OpenReplicatedLog(
    const io::Environment& environment, rpc::Transport* transport, topology::ControlClient* control,
    storage::RowStore* store, const std::string& directory, const Options& options) {
  auto replicator =
      std::make_unique<ShardReplicator>(environment, transport, control, store, options);
  TL_RETURN_IF_ERROR(replicator->Open(directory));
  return replicator;
}

ShardReplicator::ShardReplicator(const io::Environment& environment, rpc::Transport* transport,
                                 topology::ControlClient* control, storage::RowStore* store,
                                 const Options& options)
    : transport_(transport),
      context_{.environment = environment,
               .options = options,
               .local = transport->GetLocalEndpoint(),
               .boot_id = transport->GetBootId(),
               .transport = transport,
               .control = control,
               .store = store,
               .blocking_tasks = &blocking_tasks_,
               .peers = &peers_,
               .aggregators = &aggregators_,
               .witnesses = &witnesses_,
               .schedule_advance = [this] { ScheduleAdvance(); }},
      blocking_tasks_(environment),
      peers_(environment, transport, control, store),
      aggregators_(environment, transport, control, [this] { ScheduleAdvance(); }),
      witnesses_(
          environment, transport, control,
          [this](PartitionId id, WitnessClient::Event event) { HandleWitnessEvent(id, event); }),
      log_catch_up_(&context_, [this] { return ListReadingStreams(); }),
      checksums_(&context_, transport, [this](PartitionId id) { ReportCorruption(id); }),
      tick_timer_(environment.loop) {}

Status ShardReplicator::Open(const std::string& directory) {
  const std::map<PartitionId, LogPosition> stored_positions = context_.store->GetAppliedPositions();
  for (const auto& [id, position] : stored_positions) GetOrCreateCopy(id, position);
  const Options& options = context_.options;
  const storage::LogOptions log_options{
      .max_segment_size = options.max_segment_size,
      .max_recycled_size = options.checkpoint_log_size + 2 * options.max_segment_size,
      .must_exist = options.replaces_lost_log};
  const auto replay = [this](const storage::LogRecord& record, storage::FrameNumber frame) {
    return GetOrCreateCopy(record.partition).state.log.Replay(record, frame);
  };
  TL_ASSIGN_OR_RETURN(log_writer_, storage::LogWriter::Open(context_.environment, directory,
                                                            context_.boot_id, log_options, replay));
  context_.log_writer = log_writer_.get();
  const topology::ClusterState& saved_state = context_.control->GetMap()->state();
  context_.disk_at_boot = {saved_state.version(), !saved_state.term_starts().empty()};
  for (auto& [id, copy] : copies_) {
    if (stored_positions.contains(id)) copy.state.log.CompareTailWithRows();
    context_.disk_at_boot.last_epochs[id] = copy.state.log.last().epoch;
  }
  context_.archive_directory = std::filesystem::path(directory).replace_filename("diverged");

  log_writer_->SetHandlers([this] { HandleLogWriteStarted(); }, [this] { HandleLogSynced(); });
  transport_->SetHandler(rpc::Service::kReplication,
                         [this](const rpc::Message& message) { HandleMessage(message); });
  transport_->SetHandler(rpc::Service::kCopyCheck,
                         [this](const rpc::Message& message) { HandleChecksumRequest(message); });
  context_.store->SetIngestionListener([this] {
    for (auto& [id, copy] : copies_) {
      if (copy.primary) copy.primary->AdvanceCommit();
      if (copy.replica) copy.replica->AdvanceCommit();
    }
  });
  transport_->AddLinkFailureHandler([this](rpc::Endpoint peer) { HandleLinkFailure(peer); });
  context_.control->AddMapListener([this] { HandleMapChanged(); });
  context_.control->SetStatusProvider([this](topology::NodeStatus& status) { FillStatus(status); });
  context_.boot_time = context_.GetTime();
  context_.environment.loop->Post([this] {
    context_.boot_time = context_.GetTime();
    context_.control->QueryEpochs([this](std::vector<Epoch> epochs) {
      context_.epochs_at_boot = std::move(epochs);
      ScheduleAdvance();
    });
    HandleMapChanged();
    HandleTick();
    tick_timer_.StartPeriodic(kTickPeriod, [this] { HandleTick(); });
  });
  return OkStatus();
}

Lsn ShardReplicator::Append(PartitionId partition, std::string_view batch) {
  return GetStartedPrimary(partition).Append(batch, Urgency::kImmediate);
}

Lsn ShardReplicator::AppendLazily(PartitionId partition, std::string_view batch) {
  return GetStartedPrimary(partition).Append(batch, Urgency::kLazy);
}

bool ShardReplicator::HasLease(PartitionId partition) {
  LocalCopy* copy = FindCopy(partition);
  return copy != nullptr && copy->primary && copy->primary->HasLease();
}

LogPosition ShardReplicator::GetCommittedPosition(PartitionId partition) const {
  const LocalCopy* copy = FindCopy(partition);
  return copy == nullptr ? LogPosition{} : copy->state.log.committed();
}

void ShardReplicator::RunWhenWitnessed(PartitionId partition, Task task) {
  GetStartedPrimary(partition).RunWhenWitnessed(std::move(task));
}

std::shared_ptr<storage::CommittedLogReader> ShardReplicator::CreateReader(
    std::span<const PartitionId> partitions, WallTime start_time) {
  auto reader = std::make_shared<storage::CommittedLogReader>(
      log_writer_.get(), std::map<PartitionId, Lsn>(), start_time);
  return ExtendReader(*reader, partitions) ? reader : nullptr;
}

std::shared_ptr<storage::CommittedLogReader> ShardReplicator::CreateHistoryReader(
    std::span<const PartitionId> partitions, WallTime start_time) {
  auto reader = CreateReader({}, start_time);
  reader->IncludeDiscardedCopies();
  reader->ReadBeyondEndLsns();
  ExtendReader(*reader, partitions);
  return reader;
}

bool ShardReplicator::ExtendReader(storage::CommittedLogReader& reader,
                                   std::span<const PartitionId> partitions) {
  std::map<PartitionId, Lsn> end_lsns;
  for (const PartitionId id : partitions) end_lsns[id] = GetCommittedPosition(id).lsn;
  reader.Extend(end_lsns);
  return std::ranges::all_of(partitions,
                             [this](PartitionId id) { return FindCopy(id) != nullptr; });
}

void ShardReplicator::ReportCorruption(PartitionId partition) {
  LocalCopy* copy = FindCopy(partition);
  if (copy == nullptr || std::exchange(copy->state.is_corrupt, true)) return;
  spdlog::error("partition {}: the rows are damaged, and will be replaced from another copy",
                partition);
  ScheduleAdvance();
}

ShardReplicator::LocalCopy* ShardReplicator::FindCopy(PartitionId id) const {
  const auto entry = copy_index_.find(id);
  return entry == copy_index_.end() ? nullptr : entry->second;
}

ShardReplicator::LocalCopy& ShardReplicator::GetOrCreateCopy(PartitionId id, LogPosition applied) {
  LocalCopy*& copy = copy_index_[id];
  if (copy == nullptr) copy = &copies_.try_emplace(id, id, context_.store, applied).first->second;
  return *copy;
}

Primary& ShardReplicator::GetStartedPrimary(PartitionId id) {
  LocalCopy* copy = FindCopy(id);
  TL_CHECK(copy != nullptr && copy->primary && copy->primary->IsStarted(), "partition is {}", id);
  return *copy->primary;
}

const topology::Copy* ShardReplicator::FindAssignedCopy(PartitionId id) const {
  if (id >= context_.control->GetMap()->partition_count()) return nullptr;
  const topology::Copy* copy =
      topology::FindCopy(context_.GetPartition(id), context_.local.node_id);
  return copy != nullptr && copy->shard() == context_.local.shard ? copy : nullptr;
}

void ShardReplicator::HandleMapChanged() {
  for (const PartitionId id :
       assigned_partitions_.SelectPartitionsOn(*context_.control->GetMap(), context_.local)) {
    GetOrCreateCopy(id);
  }
  context_.max_cached_size_per_copy =
      context_.options.max_cached_size / std::max<size_t>(copies_.size(), 1);
  Advance();
}

void ShardReplicator::HandleMessage(const rpc::Message& message) {
  const std::shared_ptr<Peer> peer = peers_.Find(message.sender);
  if (peer == nullptr) return;
  peer->HandleMessage(
      message, [&](const PartitionMessage& section) { HandlePartitionMessage(*peer, section); });
  if (!std::exchange(context_.is_lease_awaited, false)) return;
  for (auto& [id, copy] : copies_) {
    if (copy.primary) copy.primary->ReportRestoredLease();
  }
}

void ShardReplicator::HandlePartitionMessage(Peer& peer, const PartitionMessage& section) {
  if (section.kind == PartitionMessage::Kind::kChecksum)
    return HandleForwardedChecksumRequest(section);
  LocalCopy* copy = FindCopy(section.partition);
  if (copy == nullptr) return;
  if (!section.IsFromPrimary()) {
    if (copy->primary) copy->primary->HandlePartitionMessage(peer, section);
  } else if (copy->replica) {
    copy->replica->HandlePartitionMessage(peer, section);
  } else if (!context_.options.safeguards.checks_epoch &&
             section.kind == PartitionMessage::Kind::kRecord) {
    peer.Send({PartitionMessage::Kind::kAcknowledge, section.partition, section.session,
               section.position});
  }
}

void ShardReplicator::HandleChecksumRequest(const rpc::Message& message) {
  topology::ChecksumRequest request;
  if (!ParsePayload(message.payload, &request)) return;
  LocalCopy* copy = FindCopy(request.partition_id());
  if (copy == nullptr || !copy->primary || !copy->primary->IsStarted()) {
    return checksums_.RefuseRequest(request, "the primary does not serve");
  }
  const Lsn lsn = copy->state.log.committed().lsn;
  for (const auto& stream : copy->primary->streams()) {
    if (!stream->is_required()) continue;
    if (!stream->IsStreaming() || stream->acknowledged_lsn() < lsn) {
      return checksums_.RefuseRequest(request, "a replica is catching up");
    }
    stream->RequestChecksum(message.payload);
    copy->checksum_request = request;
  }
  checksums_.StartChecksum(request, lsn);
}

void ShardReplicator::HandleForwardedChecksumRequest(const PartitionMessage& section) {
  topology::ChecksumRequest request;
  if (!ParsePayload(section.payload, &request)) return;
  if (GetCommittedPosition(request.partition_id()) != section.position) {
    return checksums_.RefuseRequest(request, "a replica does not follow the primary");
  }
  checksums_.StartChecksum(request, section.position.lsn);
}

void ShardReplicator::HandleLinkFailure(rpc::Endpoint endpoint) {
  const std::shared_ptr<Peer> peer = peers_.Find(endpoint);
  if (peer == nullptr) return;
  for (auto& [id, copy] : copies_) {
    if (copy.primary) copy.primary->HandleLinkFailure(endpoint);
    if (copy.replica) copy.replica->HandleLinkFailure(endpoint);
    if (!copy.checksum_request) continue;
    const topology::Copy* other = topology::FindCopy(context_.GetPartition(id), endpoint.node_id);
    if (other == nullptr || !other->in_sync()) continue;
    // The requester ignores this if it has all reports.
    checksums_.RefuseRequest(*copy.checksum_request,
                             "the connection between the leaves has failed");
    copy.checksum_request.reset();
  }
  peer->HandleLinkFailure();
}

void ShardReplicator::HandleLogWriteStarted() {
  sync_start_time_ = context_.GetTime();
  peers_.SendQueuedMessages();
  // The witnesses sync the same batch at the same time.
  for (auto& [id, copy] : copies_) {
    const PartitionLog& log = copy.state.log;
    if (copy.primary && log.durable_lsn() < log.last().lsn) copy.primary->SendWitnessRecords();
  }
}

void ShardReplicator::HandleWitnessEvent(PartitionId id, WitnessClient::Event event) {
  LocalCopy* copy = FindCopy(id);
  if (copy == nullptr || !copy->primary) return;
  if (event == WitnessClient::Event::kWritable) return copy->primary->SendWitnessRecords();
  copy->primary->HandleWitnessAnswer();
  if (event == WitnessClient::Event::kFirstAnswer || !copy->primary->IsStarted()) ScheduleAdvance();
}

void ShardReplicator::HandleLogSynced() {
  ++progress_.sync_count;
  const Duration sync_duration = context_.GetTime() - sync_start_time_;
  progress_.sync_duration += sync_duration;
  checksums_.RecordLogSync(sync_duration);
  for (auto& [id, copy] : copies_) {
    if (!copy.state.log.UpdateDurableLsn(log_writer_->durable_frame())) continue;
    if (copy.primary) copy.primary->HandleLogSynced();
    if (copy.candidate || (copy.replica && copy.replica->IsReplayingWitnessLog()))
      ScheduleAdvance();
    if (copy.replica) copy.replica->AdvanceCommit();
  }
  FinishCheckpoint();
}

void ShardReplicator::HandleTick() {
  const Status store_error = context_.store->GetBackgroundError();
  // The next write would have the same effect, but a degraded leaf gets none.
  if (context_.CanRebuildStore(store_error) && context_.IsBootRegistered()) {
    return context_.Terminate(store_error);
  }
  const storage::FrameNumber durable_frame = log_writer_->durable_frame();
  if (durable_frame > durable_frame_at_tick_ || durable_frame >= last_frame_at_tick_) {
    progress_.is_write_stalled = context_.store->IsWriteStalled();
    progress_.store_error = store_error;
    // The primaries then refuse writes, which a partner with space could take.
    if (store_error.ok() && context_.store->IsDiskReserveLow()) {
      progress_.store_error = MakeError(
          errors::kDiskFull, "No space left on device: half of the reserve for the log is used");
    }
    context_.control->ReportShardProgress(std::exchange(progress_, {}));
  }
  durable_frame_at_tick_ = durable_frame;
  last_frame_at_tick_ = log_writer_->GetLastFrame();

  context_.snapshot_pacer.HandleTick();
  context_.catch_up_monitor.HandleTick();
  peers_.HandleTick();
  witnesses_.HandleTick();
  const MonotonicTime now = context_.GetTime();
  uint64_t requests_per_second = 0;
  for (auto& [id, copy] : copies_) {
    if (copy.primary) copy.primary->HandleTick();
    copy.state.request_rate.AddSample(copy.primary ? context_.observer->GetRequestCount(id) : 0,
                                      now);
    requests_per_second += copy.state.request_rate.GetPerSecond();
  }
  checksums_.HandleTick(requests_per_second);
  last_request_.clear();
  Advance();
  ForgetRepairedLoss();
  EnableReflectedLsns();
  ApplyRetentionPolicy();
  if (!checkpoint_ && IsCheckpointDue()) StartCheckpoint();
}

void ShardReplicator::ScheduleAdvance() {
  if (std::exchange(is_advance_scheduled_, true)) return;
  context_.environment.loop->Defer([this] {
    is_advance_scheduled_ = false;
    Advance();
  });
}

void ShardReplicator::Advance() {
  topology::PartitionChanges request;
  for (auto& [id, copy] : copies_) {
    AssignRole(copy);
    if (copy.IsReplayingArchive()) continue;
    AdvanceCopy(copy, &request);
    if (!copy.primary && !copy.replica) DeleteIfRemoved(copy, &request);
  }
  log_catch_up_.Advance();
  if (!request.changes().empty()) SubmitChanges(std::move(request));
}

void ShardReplicator::AssignRole(LocalCopy& copy) {
  const PartitionId id = copy.state.log.id();
  const topology::Partition* partition =
      FindAssignedCopy(id) != nullptr ? &context_.GetPartition(id) : nullptr;
  const Epoch primary_epoch = partition != nullptr ? partition->primary_epoch() : 0;
  if (copy.primary && copy.primary->primary_epoch() != primary_epoch) {
    copy.primary->Stop();
    copy.primary.reset();
  }
  if (copy.replica &&
      (copy.replica->primary_epoch() != primary_epoch || copy.replica->is_stopped())) {
    if (copy.replica->Stop()) copy.replica.reset();
  }
  if (partition == nullptr || copy.primary || copy.replica || copy.is_being_deleted ||
      copy.IsReplayingArchive()) {
    return;
  }
  if (partition->primary_node_id() != context_.local.node_id) {
    copy.replica.emplace(&context_, &copy.state);
  } else if (context_.IsMapOlderThan(copy.state.log)) {
    return;
  } else if (ArchiveReplay::IsNeeded(context_, archive_, copy.state.log) &&
             (!copy.archive_replay || copy.archive_replay->loss_epoch() != primary_epoch)) {
    copy.archive_replay.emplace(&context_, archive_, &copy.state.log);
  } else {
    copy.primary.emplace(&context_, &copy.state);
  }
}

void ShardReplicator::AdvanceCopy(LocalCopy& copy, topology::PartitionChanges* request) {
  if (copy.primary) copy.primary->Advance(request);
  if (copy.replica) copy.replica->Advance();
  AdvanceCandidate(copy, request);
  if (!copy.state.is_corrupt) return;
  const PartitionId id = copy.state.log.id();
  const topology::Copy* assigned = FindAssignedCopy(id);
  if (assigned != nullptr && assigned->in_sync() &&
      context_.HasOtherInSyncCopy(context_.GetPartition(id))) {
    AddChange(context_, id, topology::PartitionChange::DROP_COPY, context_.local.node_id, request);
  }
}

void ShardReplicator::AdvanceCandidate(LocalCopy& copy, topology::PartitionChanges* request) {
  if (!copy.replica || copy.replica->is_stopped() || !Candidate::IsEligible(context_, copy.state)) {
    return copy.candidate.reset();
  }
  PartitionLog& log = copy.state.log;
  if (!copy.candidate || copy.candidate->epoch() != context_.GetPartition(log.id()).epoch()) {
    copy.candidate.emplace(&context_, &log);
  }
  copy.candidate->Advance(copy.replica->ReleaseLog(), request);
}

void ShardReplicator::DeleteIfRemoved(LocalCopy& copy, topology::PartitionChanges* request) {
  const PartitionId id = copy.state.log.id();
  // A removal begins an epoch. A map without that epoch can be older than the copy.
  if (FindAssignedCopy(id) != nullptr || id >= context_.control->GetMap()->partition_count() ||
      context_.GetPartition(id).epoch() <= copy.state.log.last().epoch || copy.is_being_deleted) {
    return;
  }
  const PartitionLog& log = copy.state.log;
  const topology::Partition& partition = context_.GetPartition(id);
  // A forced election has lost the version that placed the copy here, and it may be the only one.
  const bool is_unlisted = IsSkippedEpoch(partition, log.last().epoch);
  if (is_unlisted && !IsServing(partition, MakeLeafLookup(context_.control->GetMap()->state()))) {
    AddChange(context_, id, topology::PartitionChange::REPORT_UNLISTED_COPY, 0, request)
        ->set_shard(context_.local.shard);
    return;
  }
  if (log.last().lsn == 0 || (log.committed().epoch >= partition.loss_epoch() && !is_unlisted)) {
    // The copy of a leaf that was removed while it was down may have no replacement yet.
    copy.is_being_deleted =
        log.last().lsn == 0 ||
        std::ranges::count_if(partition.copies(), &topology::Copy::in_sync) >= 2;
    if (copy.is_being_deleted) DeleteCopy(copy);
    return;
  }
  if (context_.GetTime() < copy.next_save_time) return;
  copy.is_being_deleted = true;
  // It may hold the writes whose loss an operator has accepted.
  ArchiveCopy(&context_, log, [this, &copy](const Status& status) {
    if (status.ok()) return DeleteCopy(copy);
    spdlog::error("partition {}: the removed copy cannot be saved, so it stays: {}",
                  copy.state.log.id(), GetMessage(status));
    copy.is_being_deleted = false;
    copy.next_save_time = context_.GetTime() + kSaveRetryDelay;
  });
}

void ShardReplicator::DeleteCopy(LocalCopy& copy) {
  const PartitionId id = copy.state.log.id();
  spdlog::info("partition {}: deleting the copy, which has moved to another leaf", id);
  context_.DiscardLog(copy.state.log, [this, id] {
    if (!context_.RequireSuccess(context_.DropRows(id))) return;
    copy_index_.erase(id);
    copies_.erase(id);
    if (FindAssignedCopy(id) != nullptr) GetOrCreateCopy(id);
  });
}

void ShardReplicator::SubmitChanges(topology::PartitionChanges request) {
  if (is_submitting_) return;
  request.set_requester_node_id(context_.local.node_id);
  request.set_requester_boot_id(context_.boot_id);
  std::string encoded_request = request.SerializeAsString();
  if (encoded_request == last_request_) return;
  last_request_ = std::move(encoded_request);
  is_submitting_ = true;
  topology::MapChange change;
  *change.mutable_partitions() = std::move(request);
  context_.control->SubmitChange(std::move(change), [this](const Status&) {
    is_submitting_ = false;
    ScheduleAdvance();
  });
}

void ShardReplicator::ForgetRepairedLoss() {
  if (!context_.IsBootRegistered()) return;
  const topology::ClusterMap& map = *context_.control->GetMap();
  for (const auto& [id, copy] : copies_) {
    if (id < map.partition_count() && context_.HasLostRecords(id)) return;
  }
  log_writer_->ForgetLoss();
}

// After a rollback, release 0.4.0 would apply records without maintaining those LSNs.
void ShardReplicator::EnableReflectedLsns() {
  if (transport_->GetClusterVersion() < cluster_version::kSafetyFixes) return;
  for (const auto& [id, copy] : copies_) {
    const PartitionLog& log = copy.state.log;
    if (log.max_reflected_lsn() > log.committed().lsn) return;
  }
  context_.store->EnableReflectedLsns();
}

// A checkpoint copies all metadata several times, and that includes the parts of large commits. So
// it waits for their end. They log their size twice, and the limit leaves room for other writes.
bool ShardReplicator::IsCheckpointDue() const {
  constexpr size_t kMinLargeValueSize = size_t{64} << 10;
  constexpr uint64_t kLogBytesPerLargeValueByte = 3;
  // AdmitCommit() refuses deletions while the unflushed writes need half of the free space.
  if (context_.store->IsDiskReserveLow()) {
    constexpr uint64_t kMinFlushSize = uint64_t{256} << 10;
    const storage::FlushSpace space = context_.store->GetFlushSpace();
    if (space.unflushed_size >= std::max(space.free_size / 4, kMinFlushSize)) return true;
  }
  const uint64_t replay_size = log_writer_->GetReplaySize();
  uint64_t max_replay_size = context_.options.checkpoint_log_size;
  // The log must not outgrow the disk's reserve, nor must the rows that a restart writes again.
  const uint64_t short_replay_size = 2 * context_.options.max_segment_size;
  if (replay_size >= short_replay_size && context_.store->IsDiskNearlyFull())
    max_replay_size = std::min(max_replay_size, short_replay_size);
  if (replay_size < max_replay_size) return false;
  for (const auto& [id, copy] : copies_) {
    for (const auto& [key, value] : context_.store->GetMetadata(id)) {
      if (value.size() >= kMinLargeValueSize)
        max_replay_size += kLogBytesPerLargeValueByte * value.size();
    }
  }
  return replay_size >= max_replay_size;
}

// Every record before the checkpoint is then in the row store or rewritten after it. A partition
// that cannot commit therefore does not keep the others' segments.
void ShardReplicator::StartCheckpoint() {
  checkpoint_ = Checkpoint{.first_frame = log_writer_->durable_frame() + 1};
  for (const auto& [id, copy] : copies_) copy.state.log.RewriteTail(*log_writer_);
  checkpoint_->tail_frame = log_writer_->GetLastFrame();
  context_.store->Checkpoint([this](const Status& status) {
    if (!context_.RequireSuccess(status)) return;
    checkpoint_->is_store_durable = true;
    FinishCheckpoint();
  });
}

void ShardReplicator::FinishCheckpoint() {
  if (!checkpoint_ || !checkpoint_->is_store_durable ||
      log_writer_->durable_frame() < checkpoint_->tail_frame ||
      std::exchange(checkpoint_->is_truncating, true)) {
    return;
  }
  log_writer_->Truncate(checkpoint_->first_frame, GetCatchUpLogSize(), [this] {
    checkpoint_.reset();
    for (auto& [id, copy] : copies_) {
      copy.state.log.ForgetFramesBefore(log_writer_->GetFirstCatchUpFrame());
    }
  });
}

uint64_t ShardReplicator::GetCatchUpLogSize() const {
  const Options& options = context_.options;
  // The last segment has the tails, which a copy lacks if it fails just now.
  uint64_t size = options.max_segment_size;
  for (const auto& [id, copy] : copies_) {
    if (!copy.primary) continue;
    for (const auto& stream : copy.primary->streams()) {
      if (!stream->is_required()) size = std::max(size, options.max_retained_log_size);
      if (stream->IsCatchingUp()) size = std::max(size, options.max_catch_up_log_size);
    }
  }
  // A full disk would stop the only copy, while the other one can also catch up from a snapshot.
  return std::clamp<uint64_t>(context_.store->GetFreeDiskSize() / 2, options.max_segment_size,
                              size);
}

// Retained segments must never be the reason for a full disk, which all shards share.
void ShardReplicator::ApplyRetentionPolicy() {
  constexpr uint64_t kMinFreeSize = uint64_t{1} << 30;
  constexpr uint64_t kSpareSizeDivisor = 8;
  const uint64_t free_size = context_.store->GetFreeDiskSize();
  const uint64_t spare_size = free_size - std::min(free_size, kMinFreeSize);
  const WallTime now = context_.environment.clock->GetWallTime();
  storage::RetentionPolicy policy{context_.options.log_retention_period,
                                  context_.options.log_retention_size};
  if (archive_ != nullptr && archive_->IsEnabled()) {
    policy.period = std::max(policy.period, kMaxArchiveDelay);
    policy.max_size = std::max(policy.max_size, SumRecentSegmentSizes(*log_writer_, now));
  }
  // The log measures the period on the local clock, which can be ahead.
  const std::optional<WallTime> confirmed_time = context_.control->GetConfirmedWallTime();
  policy.period += now - confirmed_time.value_or(WallTime());
  policy.max_extended_size = spare_size / kSpareSizeDivisor;
  policy.max_size = std::min(policy.max_size, policy.max_extended_size);
  policy.indivisible_periods = ListRereadPeriods(context_.control->GetMap()->state().catalog(),
                                                 now - confirmed_time.value_or(now));
  log_writer_->ApplyRetentionPolicy(std::move(policy));
}

std::vector<ReplicaStream*> ShardReplicator::ListReadingStreams() const {
  std::vector<ReplicaStream*> streams;
  for (const auto& [id, copy] : copies_) {
    if (!copy.primary) continue;
    for (const auto& stream : copy.primary->streams()) {
      if (stream->GetReadOffset()) streams.push_back(stream.get());
    }
  }
  return streams;
}

void ShardReplicator::FillStatus(topology::NodeStatus& status) const {
  for (const auto& [id, copy] : copies_) {
    if (FindAssignedCopy(id) == nullptr) continue;
    topology::CopyStatus* entry = status.add_copies();
    entry->set_partition_id(id);
    entry->set_epoch(context_.GetPartition(id).epoch());
    entry->set_committed_lsn(copy.state.log.committed().lsn);
    entry->set_requests_per_second(copy.state.request_rate.GetPerSecond());
    if (const auto size = context_.store->GetPartitionSize(id)) entry->set_data_bytes(*size);
    if (copy.primary && copy.primary->IsStarted() && !copy.primary->is_blocked()) {
      entry->set_state(topology::CopyStatus::SERVING);
    } else if (!copy.state.is_corrupt) {
      entry->set_last_epoch(copy.state.log.last().epoch);
      entry->set_last_lsn(copy.state.log.last().lsn);
    }
    if (copy.replica) copy.replica->FillStatus(entry);
  }
  topology::DiskUsage* disk = status.add_shard_disks();
  disk->set_stored_bytes(context_.store->GetStoredSize());
  disk->set_free_bytes(context_.store->GetFreeDiskSize());
  context_.observer->FillStatus(status);
}

}  // namespace twinleaf::replication
