#include "transaction/coordinator/coordinator.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <map>
#include <utility>

#include "topology/change_log_state.h"
#include "transaction/coordinator/map_counter.h"
#include "transaction/coordinator/request_batch.h"
#include "transaction/coordinator/router.h"
#include "transaction/coordinator/session.h"
#include "transaction/recovery/recovery_coordinator.h"

namespace twinleaf::transaction {
namespace {

// Each raise is a new version of the catalog.
constexpr Duration kCounterRaisePeriod = std::chrono::milliseconds(500);

SchemaVersionBarrier MakeBarrier(access::TableVersion minimum,
                                 std::span<const KeyRange> obsolete_ranges) {
  SchemaVersionBarrier message{.minimum = minimum};
  for (const KeyRange& range : obsolete_ranges) {
    message.obsolete_ranges.push_back({range.begin, range.end});
  }
  return message;
}

class RoutingCoordinator final : public Coordinator {
 public:
  RoutingCoordinator(const io::Environment& environment, rpc::Transport* transport,
                     topology::ControlClient* control)
      : control_(control), router_(environment, transport, control) {
    ObserveChangeLogState();
    control->AddMapListener([this] { ObserveChangeLogState(); });
  }

  uint32_t GetPartitionCount() const override { return router_.partition_count(); }

  const io::Environment& GetEnvironment() const override { return router_.environment(); }
  void StartBackgroundFiber(Task task) override { fibers_.Start(std::move(task)); }

  void ReportEvent(std::string_view kind, std::string_view detail) override {
    spdlog::warn("{}: {}", kind, detail);
    topology::MapChange change;
    change.mutable_event()->set_kind(std::string(kind));
    change.mutable_event()->set_detail(std::string(detail));
    control_->SubmitChange(std::move(change), [](const Status&) {});
  }

  uint64_t ReadClock() override { return router_.clock().CreateTimestamp(); }

  access::CommitEvidence GetCommitEvidence() override {
    access::CommitEvidence evidence{.timestamp = router_.clock().latest()};
    const std::vector<LogPosition>& positions = router_.acknowledgements().positions();
    for (PartitionId id = 0; id < positions.size(); ++id) {
      if (positions[id] != LogPosition{}) evidence.positions.emplace_back(id, positions[id]);
    }
    return evidence;
  }

  void ObserveCommitEvidence(const access::CommitEvidence& evidence) override {
    router_.clock().ObserveTimestamp(std::min(evidence.timestamp, kMaxTimestamp));
    for (const auto& [id, position] : evidence.positions) {
      if (id < router_.partition_count()) router_.acknowledgements().RecordPosition(id, position);
    }
  }

  std::map<NodeId, PhaseTotals> TakeLeafRoundTrips() override {
    std::map<NodeId, PhaseTotals> totals;
    for (const auto& link : router_.links()) {
      if (const PhaseTotals link_totals = link->meter.TakeTotals(); link_totals.count != 0) {
        totals[link->channel.endpoint().node_id] += link_totals;
      }
    }
    return totals;
  }

  std::unique_ptr<access::DataSession> CreateSession() override {
    return std::make_unique<Session>(&router_, &move_record_placer_);
  }

  Status RaiseTableBarrier(access::TableVersion minimum,
                           std::span<const KeyRange> obsolete_ranges) override {
    SchemaVersionBarrier message = MakeBarrier(minimum, obsolete_ranges);
    return RaiseBarrierInAllPartitions(message);
  }

  Status RaisePartitionBarrier(PartitionId partition, access::TableVersion minimum,
                               std::span<const KeyRange> obsolete_ranges,
                               access::LoadId load_id) override {
    SchemaVersionBarrier message = MakeBarrier(minimum, obsolete_ranges);
    message.ingested_load_id = load_id;
    return RaiseBarrier(message, {partition});
  }

  Status StartChangeLog(access::TableVersion owner, const access::ChangeLog& log) override {
    SchemaVersionBarrier message{
        .minimum = owner,
        .change_log = {log.key_prefix, {log.tracked_prefixes.begin(), log.tracked_prefixes.end()}}};
    return RaiseBarrierInAllPartitions(message);
  }

  Status RaiseTableBarrierAndIngest(access::TableVersion minimum, access::LoadId load_id) override {
    SchemaVersionBarrier message{.minimum = minimum, .ingested_load_id = load_id};
    return RaiseBarrierInAllPartitions(message);
  }

  Status WaitForTransactions(TableId table_id) override {
    SchemaVersionBarrier message{.minimum = {table_id, 0}, .waits_for_all_versions = true};
    return RaiseBarrierInAllPartitions(message);
  }

  access::ForcedRecovery* GetForcedRecovery() override { return &forced_recovery_; }

  Status RaiseMapCounter(uint32_t id, uint64_t value) override {
    return MapCounter(router_.environment().clock, control_, id).Raise(value);
  }

  StatusOr<uint64_t> ReadMapCounter(uint32_t id) override {
    return MapCounter(router_.environment().clock, control_, id).Read();
  }

  void RaiseMapCounterLater(uint32_t id, uint64_t value) override {
    const auto [entry, is_new] = pending_counters_.try_emplace(id);
    entry->second = std::max(entry->second, value);
    if (!is_new) return;
    fibers_.Start([this, id] {
      for (uint64_t raised = 0; raised < pending_counters_[id];) {
        const uint64_t target = pending_counters_[id];
        if (RaiseMapCounter(id, target).ok()) raised = target;
        io::SleepFiber(kCounterRaisePeriod);
      }
      pending_counters_.erase(id);
    });
  }

  StatusOr<uint64_t> ReadLocalMapCounter(uint32_t id) override {
    return MapCounter(router_.environment().clock, control_, id).GetLocalValue();
  }

 private:
  void ObserveChangeLogState() {
    const auto state = ReadChangeLogState(control_->GetMap()->state().catalog());
    // Orders the transactions that use a definition after its change in the log.
    router_.clock().ObserveTimestamp(std::min(state.min_timestamp(), kMaxTimestamp));
    move_record_placer_.set_is_archived(state.is_archived());
  }

  Status RaiseBarrierInAllPartitions(SchemaVersionBarrier& message) {
    List<PartitionId> partitions;
    for (PartitionId id = 0; id < router_.partition_count(); ++id) partitions.push_back(id);
    return RaiseBarrier(message, std::move(partitions));
  }

  Status RaiseBarrier(SchemaVersionBarrier& message, List<PartitionId> partitions) {
    for (RetryState retry;;) {
      TL_ASSIGN_OR_RETURN(partitions, SendSchemaBarriers(message, partitions));
      if (partitions.empty()) return OkStatus();
      TL_RETURN_IF_ERROR(router_.WaitBeforeRetry(partitions[0], retry));
    }
  }

  // Returns the partitions that need another attempt.
  StatusOr<List<PartitionId>> SendSchemaBarriers(SchemaVersionBarrier& message,
                                                 const List<PartitionId>& partitions) {
    StatementWaiter waiter;
    RequestBatch batch(&router_, &waiter);
    List<PartitionId> remaining;
    for (const PartitionId id : partitions) {
      Link* link = router_.FindLink(id);
      IsUsable(link) ? batch.AddTarget(link, id) : remaining.push_back(id);
    }
    for (Request& request : batch.requests()) {
      router_.StartRequest(request);
      message.request_id = request.id;
      message.partitions.clear();
      for (const PartitionId id : request.target_indexes) {
        message.partitions.push_back(router_.GetEpoch(id));
      }
      request.link->channel.Send(message);
    }
    batch.WaitForAll();
    for (const Request& request : batch.requests()) {
      if (NeedsRerouting(request)) {
        remaining.insert(remaining.end(), request.target_indexes.begin(),
                         request.target_indexes.end());
      } else {
        TL_RETURN_IF_ERROR(request.status);
      }
    }
    return remaining;
  }

  topology::ControlClient* control_;
  Router router_;
  recovery::RecoveryCoordinator forced_recovery_{&router_.recovery_client()};
  MoveRecordPlacer move_record_placer_{&router_, control_, this};
  std::map<uint32_t, uint64_t> pending_counters_;
  io::FiberGroup fibers_{router_.environment().loop};
};

}  // namespace

std::unique_ptr<Coordinator> Coordinator::Create(const io::Environment& environment,
                                                 rpc::Transport* transport,
                                                 topology::ControlClient* control) {
  return std::make_unique<RoutingCoordinator>(environment, transport, control);
}

}  // namespace twinleaf::transaction
