#include "cli/local_cluster.h"

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <numeric>
#include <thread>

#include "base/errors.h"
#include "base/text_file.h"
#include "cli/node.h"
#include "cli/status_service.h"
#include "io/linux/process_limits.h"

namespace twinleaf::cli {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterLayout, aggregator_count, leaf_count, spare_count,
                                   partition_count, aggregator_thread_count, leaf_thread_count,
                                   memory_limit, witness_log_limit, base_port)

namespace {

using nlohmann::json;
using std::chrono::milliseconds;
using std::chrono::seconds;
using std::chrono::steady_clock;

constexpr int kLayoutFormatVersion = 1;
constexpr uint32_t kPortCount = 4000;
constexpr uint32_t kDefaultPartitionsPerLeaf = 16;
constexpr uint32_t kSeedCount = 5;
constexpr Duration kStartTimeout = seconds(300);
constexpr Duration kStopTimeout = seconds(60);
constexpr Duration kStatusTimeout = seconds(3);
constexpr Duration kPollPeriod = milliseconds(100);

std::string GetLayoutPath(const std::string& directory) { return directory + "/cluster.json"; }
std::string GetLoopbackAddress(uint32_t port) { return fmt::format("127.0.0.1:{}", port); }

// Polls `condition`, which returns StatusOr<bool>, until it is true or fails.
template <typename Condition>
Status WaitUntil(Condition condition, Duration timeout, std::string_view description) {
  const auto deadline = steady_clock::now() + timeout;
  while (steady_clock::now() < deadline) {
    TL_ASSIGN_OR_RETURN(const bool is_met, condition());
    if (is_met) return OkStatus();
    std::this_thread::sleep_for(kPollPeriod);
  }
  return MakeError(errors::kInternal, "timed out after {} s waiting for {}",
                   duration_cast<seconds>(timeout).count(), description);
}

Status CompleteLayout(ClusterLayout& layout) {
  const uint32_t node_count = layout.aggregator_count + layout.leaf_count + layout.spare_count;
  if (layout.leaf_count % 2 != 0) {
    return MakeError(errors::kInvalidArgument, "--leaves is {}, but leaves come in pairs",
                     layout.leaf_count);
  }
  const uint32_t port_count = layout.aggregator_count + 2 * node_count;
  if (port_count > kPortCount || layout.base_port + port_count > UINT16_MAX) {
    return MakeError(errors::kInvalidArgument,
                     "{} nodes need {} ports from {} on; the limits are {} ports and port {}",
                     node_count, port_count, layout.base_port, kPortCount, UINT16_MAX);
  }
  if (layout.partition_count == 0) {
    layout.partition_count = kDefaultPartitionsPerLeaf * layout.leaf_count;
  }
  if (layout.memory_limit == 0) layout.memory_limit = io::GetAvailableMemorySize() / 2 / node_count;
  return OkStatus();
}

}  // namespace

StatusOr<LocalCluster> LocalCluster::Open(const std::string& directory) {
  const std::string path = GetLayoutPath(directory);
  const StatusOr<std::string> text = ReadTextFile(path);
  if (HasErrorCode(text.status(), errors::kFileNotFound)) {
    return MakeError(errors::kFileNotFound, "{} holds no cluster", directory);
  }
  TL_RETURN_IF_ERROR(text.status());
  try {
    json stored = json::parse(*text);
    // Absent before release 0.4.0.
    stored.emplace("witness_log_limit", replication::kDefaultWitnessLogLimit);
    if (const int version = stored.at("format_version"); version != kLayoutFormatVersion) {
      return MakeError(errors::kUnsupported, "{} has format version {}, expected {}", path, version,
                       kLayoutFormatVersion);
    }
    return LocalCluster(std::filesystem::canonical(directory), stored.get<ClusterLayout>());
  } catch (const json::exception& error) {
    return MakeError(errors::kCorruption, "{} is damaged: {}", path, error.what());
  }
}

StatusOr<LocalCluster> LocalCluster::OpenOrCreate(const std::string& directory,
                                                  ClusterLayout layout) {
  std::error_code error;
  if (std::filesystem::exists(GetLayoutPath(directory), error)) return Open(directory);
  if (!std::filesystem::is_empty(directory, error) && !error) {
    return MakeError(errors::kInvalidArgument, "{} is not empty and holds no cluster", directory);
  }
  TL_RETURN_IF_ERROR(CompleteLayout(layout));
  TL_RETURN_IF_ERROR(InitializeCluster(
      {.data_directory = LocalCluster(directory, layout).GetProcess(0).data_directory(),
       .partition_count = layout.partition_count,
       .initial_leaf_count = layout.leaf_count}));
  json stored = layout;
  stored["format_version"] = kLayoutFormatVersion;
  std::ofstream(GetLayoutPath(directory)) << stored.dump(2) << '\n';
  return Open(directory);
}

Status LocalCluster::Start() const {
  std::vector<uint32_t> started_indexes;
  // Every poll looks for stopped nodes, since one that was killed may still be exiting at first.
  const auto is_ready = [&]() -> StatusOr<bool> {
    for (uint32_t index = 0; index < GetNodeCount(); ++index) {
      if (std::ranges::count(started_indexes, index) > 0 || GetProcess(index).IsRunning()) continue;
      started_indexes.push_back(index);
      TL_RETURN_IF_ERROR(GetProcess(index).Start(GetArguments(index)));
    }
    TL_RETURN_IF_ERROR(CheckRunning(started_indexes));
    const StatusOr<json> reply = FetchClusterStatus({GetNodeAddress(0)}, kStatusTimeout);
    return reply.ok() && IsReady(*reply);
  };
  Status status = WaitUntil(is_ready, kStartTimeout,
                            fmt::format("all partitions to serve; the logs are in {}", directory_));
  if (!CheckRunning(started_indexes).ok()) StopNodes(started_indexes).IgnoreError();
  return status;
}

Status LocalCluster::StartNode(const std::string& name) const {
  for (uint32_t index = 0; index < GetNodeCount(); ++index) {
    if (GetName(index) != name) continue;
    if (GetProcess(index).IsRunning()) {
      return MakeError(errors::kInvalidArgument, "{} is already running", name);
    }
    TL_RETURN_IF_ERROR(GetProcess(index).Start(GetArguments(index)));
    // A node with an empty disk answers only once a master has admitted it, so one try suffices.
    FetchClusterStatus({GetNodeAddress(index)}, kStatusTimeout).IgnoreError();
    return CheckRunning({index});
  }
  return MakeError(errors::kInvalidArgument, "the cluster in {} has no node named '{}'", directory_,
                   name);
}

Status LocalCluster::Stop() const {
  std::vector<uint32_t> indexes(GetNodeCount());
  std::iota(indexes.begin(), indexes.end(), 0);
  return StopNodes(indexes);
}

json LocalCluster::GetStatus() const {
  json status = FetchClusterStatus(GetRunningAddresses(), kStatusTimeout)
                    .value_or(json{{"nodes", json::object()},
                                   {"partition_count", layout_.partition_count},
                                   {"unavailable_partition_count", layout_.partition_count},
                                   {"single_copy_partition_count", 0}});
  json nodes = json::array();
  for (uint32_t index = 0; index < GetNodeCount(); ++index) {
    const NodeProcess process = GetProcess(index);
    json node = IsAggregator(index)
                    ? json{{"role", "aggregator"},
                           {"mysql_port", layout_.base_port + index},
                           {"is_master", false}}
                    : json{{"role", "leaf"}, {"partner", nullptr}, {"primary_count", 0}};
    node.update({{"name", GetName(index)},
                 {"address", GetNodeAddress(index)},
                 {"http_port", GetHttpPort(index)},
                 {"pid", process.FindPid() ? json(*process.FindPid()) : json()},
                 {"running", process.IsRunning()},
                 {"data_dir", process.data_directory()}});
    node.update(status["nodes"].value(GetName(index), json::object()));
    nodes.push_back(std::move(node));
  }
  status["nodes"] = std::move(nodes);
  return status;
}

uint32_t LocalCluster::GetNodeCount() const {
  return layout_.aggregator_count + layout_.leaf_count + layout_.spare_count;
}

std::string LocalCluster::GetName(uint32_t index) const {
  return IsAggregator(index) ? fmt::format("aggregator-{}", index)
                             : fmt::format("leaf-{}", index - layout_.aggregator_count);
}

std::string LocalCluster::GetNodeAddress(uint32_t index) const {
  return GetLoopbackAddress(layout_.base_port + layout_.aggregator_count + index);
}

uint32_t LocalCluster::GetHttpPort(uint32_t index) const {
  return layout_.base_port + layout_.aggregator_count + GetNodeCount() + index;
}

std::vector<std::string> LocalCluster::GetArguments(uint32_t index) const {
  const bool is_aggregator = IsAggregator(index);
  std::vector<std::string> arguments = {
      is_aggregator ? "aggregator" : "leaf",
      "--data-dir=" + GetProcess(index).data_directory(),
      "--name=" + GetName(index),
      "--failure-domain=" + GetName(index),
      "--listen=" + GetNodeAddress(index),
      "--http-listen=" + GetLoopbackAddress(GetHttpPort(index)),
      fmt::format("--memory-limit={}", layout_.memory_limit),
      fmt::format("--witness-log-limit={}", layout_.witness_log_limit),
      fmt::format("--threads={}",
                  is_aggregator ? layout_.aggregator_thread_count : layout_.leaf_thread_count)};
  for (uint32_t seed = 0; seed < std::min(kSeedCount, GetNodeCount()); ++seed) {
    if (seed != index) arguments.push_back("--join=" + GetNodeAddress(seed));
  }
  if (is_aggregator) {
    arguments.push_back("--mysql-listen=" + GetLoopbackAddress(layout_.base_port + index));
  } else if (index >= layout_.aggregator_count + layout_.leaf_count) {
    arguments.emplace_back("--spare");
  }
  // NOLINTNEXTLINE(concurrency-mt-unsafe): nothing changes the environment.
  if (!is_aggregator && std::getenv("TWINLEAF_BACKUP_DIR") == nullptr) {
    arguments.push_back("--backup-dir=" + GetProcess(0).data_directory() + "/backups");
  }
  return arguments;
}

std::vector<std::string> LocalCluster::GetRunningAddresses() const {
  std::vector<std::string> addresses;
  for (uint32_t index = 0; index < GetNodeCount(); ++index) {
    if (GetProcess(index).IsRunning()) addresses.push_back(GetNodeAddress(index));
  }
  return addresses;
}

Status LocalCluster::CheckRunning(const std::vector<uint32_t>& indexes) const {
  for (const uint32_t index : indexes) {
    if (GetProcess(index).IsRunning()) continue;
    return MakeError(errors::kInternal, "{} has exited: {}", GetName(index),
                     GetProcess(index).ReadLastLogLine());
  }
  return OkStatus();
}

bool LocalCluster::IsReady(const json& status) const {
  bool has_master = false;
  for (uint32_t index = 0; index < layout_.aggregator_count; ++index) {
    const json node = status["nodes"].value(GetName(index), json::object());
    if (node.value("map_version", uint64_t{0}) < status["map_version"]) return false;
    has_master = has_master || node["is_master"];
  }
  return has_master && status["unavailable_partition_count"] == 0 &&
         status["single_copy_partition_count"] == 0;
}

Status LocalCluster::StopNodes(const std::vector<uint32_t>& indexes) const {
  // All nodes are frozen before any ends, so that none takes the others' end for a failure.
  for (const int signal_number : {SIGSTOP, SIGKILL}) {
    for (const uint32_t index : indexes) {
      const NodeProcess process = GetProcess(index);
      if (process.IsRunning()) kill(*process.FindPid(), signal_number);
    }
  }
  const auto is_running = [this](uint32_t index) { return GetProcess(index).IsRunning(); };
  return WaitUntil([&]() -> StatusOr<bool> { return std::ranges::none_of(indexes, is_running); },
                   kStopTimeout, "the nodes to exit");
}

std::string FormatStatus(const json& status) {
  std::string text = fmt::format("{:<16}{:<10}{:<10}{}\n", "NODE", "STATE", "PID", "DETAILS");
  for (const json& node : status["nodes"]) {
    const std::string details =
        node["role"] == "aggregator"
            ? fmt::format("MySQL port {}{}", node["mysql_port"].dump(),
                          node["is_master"] ? ", master" : "")
            : fmt::format("{} primaries, partner {}", node["primary_count"].dump(),
                          node["partner"].is_null() ? "none" : node["partner"].get<std::string>());
    text += fmt::format("{:<16}{:<10}{:<10}{}\n", node["name"].get<std::string>(),
                        node["running"] ? "running" : "stopped",
                        node["running"] ? node["pid"].dump() : "-", details);
  }
  return text + fmt::format("{} partitions: {} unavailable, {} with a single copy\n",
                            status["partition_count"].dump(),
                            status["unavailable_partition_count"].dump(),
                            status["single_copy_partition_count"].dump());
}

}  // namespace twinleaf::cli
