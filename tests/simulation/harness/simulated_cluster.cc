#include "tests/simulation/harness/simulated_cluster.h"

#include <fmt/core.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/errors.h"
#include "topology/map_validation.h"
#include "topology/placement.h"

namespace twinleaf::simulation {
namespace {

using topology::Node;

constexpr Duration kPollPeriod = std::chrono::milliseconds(10);
// A large map is compared on only some of the nodes, because that takes most of the run's time.
constexpr size_t kFullyCheckedNodeCount = 20;

double ToSeconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

// Puts the simulated time into log lines.
class TimeFormatter final : public spdlog::custom_flag_formatter {
 public:
  explicit TimeFormatter(const simulated_io::Scheduler* scheduler) : scheduler_(scheduler) {}

  void format(const spdlog::details::log_msg& /*message*/, const std::tm& /*time*/,
              spdlog::memory_buf_t& output) override {
    fmt::format_to(std::back_inserter(output), "{:9.4f}", ToSeconds(scheduler_->now()));
  }

  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<TimeFormatter>(scheduler_);
  }

 private:
  const simulated_io::Scheduler* scheduler_;
};

}  // namespace

SimulatedCluster::SimulatedCluster(const ClusterOptions& options)
    : options_(options), simulator_(options.seed) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>();
  formatter->add_flag<TimeFormatter>('*', &simulator_).set_pattern("%* %L %v");
  spdlog::set_formatter(std::move(formatter));

  for (int i = 0; i < options.aggregator_count; ++i) AddAggregator();
  for (int i = 0; i < options.leaf_count + options.spare_count; ++i) {
    AddLeaf(/*is_spare=*/i >= options.leaf_count);
  }
  // Hashing the password takes longer than starting a small cluster.
  static const auto catalog_entries =
      aggregator::CreateInitialCatalogEntries(kRootPassword, SimulatedNode::kClusterSecret);
  const Status status = membership::InitializeCluster(
      GetAggregator(0).disk(), simulator_.random(), std::string(SimulatedNode::kDataDirectory),
      {.partition_count = options.partition_count,
       .initial_leaf_count =
           options.is_leaf_count_announced ? static_cast<uint32_t>(options.leaf_count) : 0,
       .catalog_entries = catalog_entries,
       .cluster_version = options.cluster_version});
  TL_CHECK(status.ok(), "{}", GetMessage(status));
  for (SimulatedNode& node : nodes_) StartNode(node);
  EndExitedProcesses();
}

SimulatedCluster::~SimulatedCluster() {
  for (SimulatedNode& node : nodes_) node.Kill();
  spdlog::set_pattern("%+");
}

SimulatedNode& SimulatedCluster::AddAggregator() {
  const std::string name = fmt::format("aggregator-{}", aggregators_.size());
  return *aggregators_.emplace_back(
      &AddNode(name, {.agent = {.role = Node::AGGREGATOR},
                      .server = options_.server,
                      .instruments_calls = options_.instruments_calls}));
}

SimulatedNode& SimulatedCluster::AddLeaf(bool is_spare) {
  const NodeOptions options = {
      .agent = {.role = Node::LEAF,
                .failure_domain =
                    fmt::format("rack-{}", leaves_.size() / options_.leaves_per_domain),
                .is_spare = is_spare},
      .replication = options_.replication,
      .engine = options_.engine,
      .program_loader = options_.program_loader};
  return *leaves_.emplace_back(&AddNode(fmt::format("leaf-{}", leaves_.size()), options));
}

SimulatedNode& SimulatedCluster::AddNode(const std::string& name, NodeOptions options) {
  options.server.storage = options_.server.storage;
  options.agent.shard_count = options_.shard_count;
  options.witness_log_limit = options_.witness_log_limit;
  options.clock_server = options_.clock_server;
  for (const std::string host : {"aggregator-0", "aggregator-1", "leaf-0"}) {
    if (host != name) options.agent.join_addresses.push_back(host + ":1");
  }
  return nodes_.emplace_back(&simulator_.GetHost(name), std::move(options),
                             [this, index = nodes_.size()] { HandleNodeStart(nodes_[index]); });
}

void SimulatedCluster::StartNode(SimulatedNode& node) {
  if (const Status status = node.Start(); !status.ok()) {
    ReportViolation(fmt::format("{} does not start: {}", node.name(), GetMessage(status)));
  }
}

void SimulatedCluster::AddStartListener(absl::AnyInvocable<void(SimulatedNode&)> listener) {
  start_listeners_.push_back(std::move(listener));
}

void SimulatedCluster::AddMapListener(
    absl::AnyInvocable<void(const topology::ClusterMap&)> listener) {
  map_listeners_.push_back(std::move(listener));
}

void SimulatedCluster::HandleNodeStart(SimulatedNode& node) {
  spdlog::debug("{} starts with id {:016x}", node.name(), node.id());
  if (!node.is_leaf() || nodes_.size() <= kFullyCheckedNodeCount) {
    CheckMap(node.GetMap());
    node.control().AddMapListener([this, &node] { CheckMap(node.control().GetMap()); });
  }
  for (auto& listener : start_listeners_) listener(node);
}

void SimulatedCluster::CheckMap(const topology::ClusterMapPointer& map) {
  if (map->version() == 0) return;
  const topology::ClusterMapPointer previous = map_checker_.newest_map();
  if (const Status status = map_checker_.Check(map); !status.ok() && checks_maps_) {
    ReportViolation(std::string(GetMessage(status)));
  }
  if (map_checker_.newest_map() == previous) return;
  if (const Status status = ValidateMap({}, map->state(), /*local_id=*/0); !status.ok()) {
    ReportViolation(std::string(GetMessage(status)));
  }
  for (auto& listener : map_listeners_) listener(*map);
}

void SimulatedCluster::EndExitedProcesses() {
  for (SimulatedNode& node : nodes_) {
    if (!node.has_exited()) continue;
    if (const Status reason = node.GetExitReason(); !reason.ok() && !is_termination_allowed_) {
      ReportViolation(fmt::format("{} terminated: {}", node.name(), GetMessage(reason)));
    }
    node.Kill();
  }
  simulator_.Schedule(kPollPeriod, [this] { EndExitedProcesses(); });
}

SimulatedNode* SimulatedCluster::FindNode(NodeId node_id) {
  const auto node = std::ranges::find(nodes_, node_id, &SimulatedNode::id);
  return node_id == 0 || node == nodes_.end() ? nullptr : &*node;
}

SimulatedNode& SimulatedCluster::GetPrimary(PartitionId id) {
  return *FindNode(GetMap().GetPartition(id).primary_node_id());
}

SimulatedNode* SimulatedCluster::FindPartner(const SimulatedNode& leaf) {
  const Node* node = GetMap().FindNode(leaf.id());
  return node == nullptr ? nullptr : FindNode(node->partner_id());
}

bool SimulatedCluster::IsServing(PartitionId id) const {
  return topology::IsServing(GetMap().GetPartition(id), MakeLeafLookup(GetMap().state()));
}

bool SimulatedCluster::AreAllPartitionsServing() const {
  for (PartitionId id = 0; id < GetMap().partition_count(); ++id) {
    if (!IsServing(id)) return false;
  }
  return true;
}

std::optional<std::string> SimulatedCluster::DescribeUnhealthiness() {
  const topology::ClusterState& state = GetMap().state();
  const SimulatedNode* master = FindNode(state.master_id());
  if (master == nullptr || !master->is_running()) return "the master is not running";
  for (SimulatedNode& node : nodes_) {
    const Node* entry = GetMap().FindNode(node.id());
    if (!node.is_running()) {
      if (entry != nullptr && !entry->is_down()) return node.name() + " is not known to be down";
    } else if (entry == nullptr) {
      if (std::ranges::count(state.removed_nodes(), node.id(), &Node::id) != 0) continue;
      return node.name() + " has not joined";
    } else if (entry->is_down() || entry->is_stopping() || entry->boot_id() != node.boot_id()) {
      return node.name() + " is not known to be up";
    } else if (entry->awaits_partitions() && entry->partner_id() != 0) {
      return node.name() + " awaits partitions";
    } else if (node.GetMap()->version() != state.version()) {
      return node.name() + " has an old map";
    }
  }
  for (const Node& node : state.nodes()) {
    if (node.assignment() == Node::REMOVING) return node.name() + " is being removed";
  }
  for (int id = 0; id < state.partitions_size(); ++id) {
    if (!IsServing(id) || CountAvailableCopies(state.partitions(id), MakeLeafLookup(state)) <
                              std::min(options_.leaf_count, 2)) {
      return fmt::format("partition {} is {}", id, state.partitions(id).ShortDebugString());
    }
  }
  if (const uint32_t count = CountUnsettledPartitions(state); count != 0) {
    return fmt::format("{} partitions are not where they belong", count);
  }
  return std::nullopt;
}

Status SimulatedCluster::WaitUntilHealthy(Duration timeout) {
  if (WaitUntil([this] { return !DescribeUnhealthiness(); }, timeout)) return OkStatus();
  return MakeError(errors::kInternal, "the cluster is not healthy at {:.3f} s: {}",
                   ToSeconds(now()), DescribeUnhealthiness().value_or(""));
}

bool SimulatedCluster::WaitUntil(absl::FunctionRef<bool()> condition, Duration timeout) {
  const Duration deadline = now() + timeout;
  while (!condition()) {
    if (now() >= deadline) return false;
    RunFor(kPollPeriod);
  }
  return true;
}

Status SimulatedCluster::WaitForResult(absl::FunctionRef<void(StatusCallback)> start) {
  const auto result = std::make_shared<std::optional<Status>>();
  start([result](Status status) { *result = std::move(status); });
  if (simulator_.RunUntil([&] { return result->has_value(); }, kDefaultTimeout)) return **result;
  return MakeError(errors::kInterrupted, "the node did not answer");
}

Status SimulatedCluster::SubmitChange(SimulatedNode& node, topology::MapChange change) {
  return WaitForResult([&](StatusCallback callback) {
    node.control().SubmitChange(std::move(change), std::move(callback));
  });
}

Status SimulatedCluster::ChangeNode(topology::NodeChange::Action action,
                                    const SimulatedNode& subject) {
  topology::MapChange change;
  change.mutable_node()->set_action(action);
  change.mutable_node()->add_nodes(subject.name());
  return SubmitChange(GetMaster(), std::move(change));
}

Status SimulatedCluster::BecomeMaster(SimulatedNode& node, bool force) {
  return WaitForResult(
      [&](StatusCallback callback) { node.control().BecomeMaster(force, std::move(callback)); });
}

StatusOr<topology::ClusterStatus> SimulatedCluster::QueryStatus(SimulatedNode& node) {
  const auto result = std::make_shared<topology::ClusterStatus>();
  TL_RETURN_IF_ERROR(WaitForResult([&](StatusCallback callback) {
    node.control().QueryClusterStatus(
        [result, callback = std::move(callback)](topology::ClusterStatus status) mutable {
          *result = std::move(status);
          callback(OkStatus());
        });
  }));
  return *result;
}

Status SimulatedCluster::RunClient(SimulatedNode& aggregator,
                                   absl::AnyInvocable<Status(access::DataClient&)> task) {
  return WaitForResult([&](StatusCallback callback) {
    aggregator.StartClient(0, [task = std::move(task), callback = std::move(callback)](
                                  access::DataClient& client) mutable { callback(task(client)); });
  });
}

void SimulatedCluster::ReportViolation(const std::string& description) {
  spdlog::error("violation: {}", description);
  violations_.push_back(fmt::format("at {:.3f} s: {}", ToSeconds(now()), description));
}

}  // namespace twinleaf::simulation
