#include "transaction/coordinator.h"

#include "transaction/client/map_counter.h"
#include "transaction/client/router.h"
#include "transaction/client/session.h"
#include "transaction/client/table_fencer.h"

namespace twinleaf::transaction {
namespace {

class RoutingCoordinator final : public Coordinator {
 public:
  RoutingCoordinator(const io::Environment& environment, rpc::Transport* transport,
                     topology::ControlClient* control)
      : control_(control), router_(environment, transport, control) {}

  uint32_t GetPartitionCount() const override { return router_.partition_count(); }

  std::unique_ptr<access::DataSession> CreateSession() override {
    return std::make_unique<Session>(&router_, &fencer_, &rollbacks_);
  }

  Status FenceTable(access::TableVersion minimum,
                    std::span<const KeyRange> obsolete_ranges) override {
    Fence message{.minimum = {minimum.table_id, minimum.version}};
    for (const KeyRange& range : obsolete_ranges) {
      message.obsolete_ranges.push_back({range.begin, range.end});
    }
    return fencer_.FenceAllPartitions(message);
  }

  Status StartChangeLog(access::TableVersion owner, const access::ChangeLog& log) override {
    Fence message{
        .minimum = {owner.table_id, owner.version},
        .change_log = {log.key_prefix, {log.tracked_prefixes.begin(), log.tracked_prefixes.end()}}};
    return fencer_.FenceAllPartitions(message);
  }

  Status FenceTableAndIngest(access::TableVersion minimum, access::LoadId load_id) override {
    Fence message{.minimum = {minimum.table_id, minimum.version}, .ingested_load_id = load_id};
    return fencer_.FenceAllPartitions(message);
  }

  Status WaitForTransactions(TableId table_id) override {
    Fence message{.minimum = {table_id, 0}, .waits_for_all_versions = true};
    return fencer_.FenceAllPartitions(message);
  }

  Status RaiseMapCounter(uint32_t id, uint64_t value) override {
    return MapCounter(router_.environment().clock, control_, id).Raise(value);
  }

  StatusOr<uint64_t> ReadMapCounter(uint32_t id) override {
    return MapCounter(router_.environment().clock, control_, id).Read();
  }

 private:
  topology::ControlClient* control_;
  Router router_;
  RollbackQueue rollbacks_{router_.environment().loop};
  TableFencer fencer_{&router_};
};

}  // namespace

std::unique_ptr<Coordinator> Coordinator::Create(const io::Environment& environment,
                                                 rpc::Transport* transport,
                                                 topology::ControlClient* control) {
  return std::make_unique<RoutingCoordinator>(environment, transport, control);
}

}  // namespace twinleaf::transaction
