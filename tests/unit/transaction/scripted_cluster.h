#ifndef TWINLEAF_TESTS_UNIT_TRANSACTION_SCRIPTED_CLUSTER_H_
#define TWINLEAF_TESTS_UNIT_TRANSACTION_SCRIPTED_CLUSTER_H_

#include <chrono>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "tests/support/programs/key_value_program.h"
#include "tests/support/simulated_io/simulator.h"
#include "transaction/clock/clock_server.h"
#include "transaction/coordinator/coordinator.h"
#include "transaction/participant/engine.h"
#include "transaction/recovery/recovery_client.h"

namespace twinleaf::transaction {

// Production coordinators, engines and transports in the simulator, with a map and a replicated
// log that the test controls step by step. Partition `i` starts on leaf `i % kLeafCount`.
class ScriptedCluster {
 public:
  static constexpr int kLeafCount = 3;
  static constexpr int kAggregatorCount = 2;
  static constexpr int kClockServerCount = 2;
  static constexpr PartitionId kPartitionCount = 6;

  static NodeId GetLeafId(int leaf) { return 1 + leaf; }
  static NodeId GetAggregatorId(int aggregator) { return 101 + aggregator; }

  // These aggregators run only a ClockServer. The first one that is not down is designated.
  static NodeId GetClockServerId(int server) { return 51 + server; }

  // What happens at a failover to the records that the old primary has not committed.
  enum class PendingRecords { kLost, kKept };

  explicit ScriptedCluster(uint64_t seed = 1, const EngineOptions& options = {});
  ~ScriptedCluster();

  // Runs `task` on a fiber of `aggregator`.
  void StartFiber(int aggregator, Task task);
  Coordinator& GetCoordinator(int aggregator);
  // The result takes over the replies that the coordinator of `aggregator` would get.
  recovery::RecoveryClient& CreateRecoveryClient(int aggregator);

  // Without this call, every snapshot is pinned. One snapshot then starts a generation.
  void AddClockServers();
  // Replaces the server by one without any state.
  void RestartClockServer(int server);
  void SetNodeDown(NodeId node_id, bool is_down);
  bool IsClockServing(int server);

  // While a log is paused, it commits nothing.
  void SetLogPaused(PartitionId partition, bool is_paused);
  void SetLease(PartitionId partition, bool has_lease);
  // Stops the primary, whose leaf keeps running, and records that in the map.
  void RefuseService(PartitionId partition);
  void SetCatchUpTooSlow(bool is_too_slow) { is_catch_up_too_slow_ = is_too_slow; }

  // Promotes `leaf`. The old primary loses its lease at once, and stops when it gets the map.
  void FailOver(PartitionId partition, int leaf, PendingRecords pending_records);

  // Promotes `leaf` while the old primary keeps its lease and its map, as when the successor has
  // skipped the wait because all aggregators know the promotion.
  void FailOverWithinLease(PartitionId partition, int leaf);

  // Gives `aggregator_id` alone the map of a failover to `leaf` that has not happened yet.
  void AnnounceFailOver(PartitionId partition, int leaf, NodeId aggregator_id);

  // Makes the leaves log before-images.
  void EnableBinaryLog();

  // Records in the map that `leaf` has begun a graceful stop.
  void DeclareStopping(int leaf);
  // Drains the partition and then hands it to `leaf`. With `has_new_copy`, that leaf has none of
  // the partition's earlier states.
  void StartMove(PartitionId partition, int leaf, bool has_new_copy = false);
  int GetPrimary(PartitionId partition) const { return logs_[partition].primary; }

  // While a node's map is withheld, it keeps the one that it has.
  void SetMapWithheld(NodeId node_id, bool is_withheld);
  void ChangeCatalog();
  // Returns the version of the map that declares the aggregator down.
  uint64_t DeclareDown(NodeId aggregator_id);

  // Holds back what `sender` sends to `receiver`, from the first message of `type` on. Further
  // calls add other types.
  void HoldMessages(NodeId sender, NodeId receiver, MessageType type);
  void ReleaseMessages(NodeId sender, NodeId receiver);
  bool HasHeldMessages(NodeId sender, NodeId receiver);
  std::string GetFirstHeldPayload(NodeId sender, NodeId receiver);
  void SendPayload(NodeId sender, NodeId receiver, rpc::Service service, std::string payload);
  void BreakLink(NodeId first, NodeId second);
  void SetBlocked(NodeId sender, NodeId receiver, bool is_blocked);

  void SetPaused(NodeId node_id, bool is_paused);
  void Kill(NodeId node_id);
  simulated_io::Host& GetHost(NodeId node_id);

  std::span<const std::string> GetCommittedRecords(PartitionId partition) const {
    return std::span(logs_[partition].records).first(logs_[partition].committed_count);
  }
  // Adds `payload` to the log without the primary's knowledge. FailOver() with kKept must follow.
  void InjectRecord(PartitionId partition, std::string payload) {
    logs_[partition].records.push_back(std::move(payload));
  }
  storage::RowStore& GetPrimaryStore(PartitionId partition);

  // Counts the entries of `kind` in the committed metadata of all partitions.
  size_t CountMetadata(MetadataKind kind);
  // Counts the calls of Transport::Send() on all nodes.
  uint64_t sent_count() const { return sent_count_; }
  // Counts the batches of records that were committed together.
  uint64_t sync_count() const { return sync_count_; }
  uint64_t corruption_report_count() const { return corruption_report_count_; }
  simulated_io::Simulator& simulator() { return simulator_; }

 private:
  class Control;
  class Log;
  class HoldingTransport;
  struct Node;

  struct PartitionLog {
    int primary = 0;
    Epoch epoch = 1;
    std::vector<std::string> records;
    size_t committed_count = 0;
    bool is_paused = false;
    bool has_lease = true;
    bool is_refused = false;
    bool is_commit_scheduled = false;
    std::optional<int> former_primary_with_lease;
  };

  Node& GetNode(NodeId node_id);
  void ScheduleCommit(PartitionId partition);
  void AddToMap(const Node& node);
  void ApplyCommitted(PartitionId partition, int leaf);
  void StartPrimary(PartitionId partition, int leaf);
  void PublishMap();

  simulated_io::Simulator simulator_;
  std::vector<PartitionLog> logs_;
  topology::ClusterState state_;
  uint64_t sent_count_ = 0;
  uint64_t sync_count_ = 0;
  uint64_t corruption_report_count_ = 0;
  bool is_catch_up_too_slow_ = false;
  std::vector<std::unique_ptr<Node>> nodes_;
};

// The result of an operation that runs on a fiber.
template <typename T>
using Future = std::shared_ptr<std::optional<T>>;

// One session of a ScriptedCluster. Destroy it before the cluster.
class ScriptedClient {
 public:
  using Rows = StatusOr<std::vector<test_support::Row>>;
  using Steps = std::vector<test_support::Step>;

  explicit ScriptedClient(ScriptedCluster* cluster, int aggregator = 0)
      : cluster_(cluster),
        aggregator_(aggregator),
        session_(cluster->GetCoordinator(aggregator).CreateSession()) {}

  // Starts `function(session)`.
  template <typename Function>
  auto StartTask(const Function& function) {
    auto future = std::make_shared<std::optional<decltype(function(*session_))>>();
    cluster_->StartFiber(aggregator_,
                         [future, session = session_, function] { *future = function(*session); });
    return future;
  }

  Future<Rows> Start(const Steps& steps, const test_support::ScriptOptions& options = {}) {
    return StartTask([steps, options](access::DataSession& session) {
      return test_support::RunScript(session, steps, options);
    });
  }
  Future<Status> StartCommit() {
    return StartTask([](access::DataSession& session) { return session.Commit(); });
  }

  // Returns an error if `future` has no value within `timeout` of simulated time.
  template <typename T>
  T Wait(const Future<T>& future, Duration timeout = std::chrono::seconds(60)) {
    if (cluster_->simulator().RunUntil([&] { return future->has_value(); }, timeout))
      return **future;
    return absl::DeadlineExceededError("the operation has not finished");
  }

  Rows Run(const Steps& steps, const test_support::ScriptOptions& options = {}) {
    return Wait(Start(steps, options));
  }
  void Begin(access::Isolation isolation = access::Isolation::kReadCommitted) {
    session_->BeginTransaction(isolation);
  }
  Status Commit() { return Wait(StartCommit()); }

  access::DataSession& session() { return *session_; }

 private:
  ScriptedCluster* cluster_;
  int aggregator_;
  std::shared_ptr<access::DataSession> session_;
};

// Returns "key=value" for each row, sorted and separated by spaces, or "error NUMBER".
std::string Describe(const ScriptedClient::Rows& rows);
// Returns "ok" or "error NUMBER".
std::string Describe(const Status& status);

inline test_support::Step Get(PartitionId partition, std::string key) {
  return {test_support::Step::Kind::kGet, partition, std::move(key)};
}
inline test_support::Step Scan(PartitionId partition, std::string prefix = "") {
  return {test_support::Step::Kind::kScan, partition, std::move(prefix)};
}
inline test_support::Step Put(PartitionId partition, std::string key, std::string value) {
  return {test_support::Step::Kind::kPut, partition, std::move(key), std::move(value)};
}
inline test_support::Step Increment(PartitionId partition, std::string key, int amount) {
  return {test_support::Step::Kind::kIncrement, partition, std::move(key), std::to_string(amount)};
}
inline test_support::Step Add(PartitionId partition, std::string key, int amount) {
  return {test_support::Step::Kind::kAdd, partition, std::move(key), std::to_string(amount)};
}

inline const NodeId kLeaves[] = {ScriptedCluster::GetLeafId(0), ScriptedCluster::GetLeafId(1),
                                 ScriptedCluster::GetLeafId(2)};
inline const NodeId kReader = ScriptedCluster::GetAggregatorId(0);
inline const NodeId kWriter = ScriptedCluster::GetAggregatorId(1);

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TESTS_UNIT_TRANSACTION_SCRIPTED_CLUSTER_H_
