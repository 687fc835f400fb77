#include "node/node.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/barrier_task.h"
#include "base/errors.h"
#include "execution/fragment/leaf_program.h"
#include "execution/write/increment_update.h"
#include "io/core_budget.h"
#include "jobs/job_threads.h"
#include "replication/catch_up/snapshot_budget.h"

namespace twinleaf::node {
namespace {

using Priority = io::Runtime::Priority;

// Leaves a quarter of the default vm.max_map_count for commits and everything else.
constexpr size_t kMaxLeafFiberCount = 24000;

}  // namespace

std::string GetShardDirectory(const std::string& data_directory, uint32_t shard) {
  return fmt::format("{}/shard-{}", data_directory, shard);
}

leaf::Shard::Options MakeShardOptions(size_t memory_limit, uint32_t shard_count) {
  leaf::Shard::Options options{.program_loader = &execution::LoadProgram,
                               .field_codec = execution::GetRowFieldCodec()};
  options.engine.max_fiber_count = kMaxLeafFiberCount / shard_count;
  // A quarter of the shard's part of the memory budget.
  options.engine.max_history_size = std::max(memory_limit / shard_count / 16, size_t{8} << 20);
  options.replication.FitToMemory(memory_limit / shard_count);
  options.replication.leaf_memory_size = memory_limit;
  return options;
}

Status Node::OpenLeaf(leaf::Shard::Options options) {
  TL_RETURN_IF_ERROR(OpenWitness());
  const uint32_t shard_count = agent_->GetShardCount();
  const uint32_t scan_parallelism = options.engine.scan_parallelism;
  OpenCopyThread(options.replication);
  auto& scan_environments = options.scan_environments;
  for (uint32_t i = 0; i < shard_count * scan_parallelism; ++i) {
    scan_environments.push_back(
        runtime_->CreateLoop(fmt::format("scan-{}", i), Priority::kBackground));
  }
  for (uint32_t i = 0; i < shard_count; ++i) {
    options.environment = runtime_->CreateLoop(fmt::format("shard-{}", i), Priority::kNormal);
    options.transport = agent_->GetMessenger().AddShard(i, options.environment);
    options.control = CreateControlClient(options.environment);
    if (i == 0) {
      if (io::CoreBudget* budget = options.environment.core_budget)
        budget->set_request_thread_count(shard_count);
      TL_RETURN_IF_ERROR(OpenWithdrawalRegistry(options.environment, options.transport,
                                                /*has_coordinators=*/true));
    }
    const std::string directory = GetShardDirectory(data_directory_, i);
    const Status status = OpenShard(directory, options);
    if (HasErrorCode(status, errors::kCorruption)) platform_->QuarantineShard(directory);
    TL_RETURN_IF_ERROR(status);
    // A shard counts only its own scans and prefers its first loop, so each gets another order.
    std::ranges::rotate(scan_environments, scan_environments.begin() + scan_parallelism);
  }
  OpenJobThreads(options.archive_storage);
  return OkStatus();
}

void Node::OpenCopyThread(replication::Options& options) {
  // An overloaded leaf needs its second copy most, so this thread has no lower priority.
  const io::Environment environment = runtime_->CreateLoop("copy", Priority::kNormal);
  options.snapshot_budget = std::make_shared<replication::SnapshotBudget>(options.leaf_memory_size);
  copy_service_ = std::make_unique<replication::CopyService>(
      environment, agent_->GetMessenger().AddShard(replication::kCopyShard, environment),
      options.snapshot_budget);
  options.copy_service = copy_service_.get();
}

void Node::OpenJobThreads(const archive::StorageOptions& storage) {
  for (uint32_t i = 0; i < jobs::CountJobThreads(agent_->GetShardCount()); ++i) {
    // Clients wait for the row locks of its batches, so it has no lower priority.
    const io::Environment environment =
        runtime_->CreateLoop(fmt::format("job-{}", i), Priority::kNormal);
    rpc::Transport* transport =
        agent_->GetMessenger().AddShard(jobs::kFirstJobShard + i, environment);
    topology::ControlClient* control = agent_->CreateClient(environment);
    coordinators_.push_back(transaction::Coordinator::Create(environment, transport, control));
    leaf_workers_.push_back(std::make_unique<ddl::LeafWorker>(environment, transport, control,
                                                              coordinators_.back().get(), storage));
  }
}

void Node::OpenClockServer(const transaction::ClockServerOptions& options) {
  // Polls must not queue behind statements: their round trip is the uncertainty of the clock.
  const io::Environment environment = runtime_->CreateLoop("clock", Priority::kNormal);
  clock_server_ = std::make_unique<transaction::ClockServer>(
      environment, agent_->GetMessenger().AddShard(transaction::kClockShard, environment),
      agent_->CreateClient(environment), options);
}

Status Node::OpenWitness() {
  const io::Environment environment = runtime_->CreateLoop("witness", Priority::kNormal);
  rpc::Transport* transport =
      agent_->GetMessenger().AddShard(replication::kWitnessShard, environment);
  TL_ASSIGN_OR_RETURN(witness_, replication::WitnessServer::Open(
                                    environment, transport, agent_->CreateClient(environment),
                                    data_directory_, witness_options_));
  return OkStatus();
}

Status Node::OpenWithdrawalRegistry(const io::Environment& environment, rpc::Transport* transport,
                                    bool has_coordinators) {
  TL_ASSIGN_OR_RETURN(
      withdrawal_registry_,
      transaction::recovery::WithdrawalRegistry::Open(
          environment, transport, data_directory_ + "/withdrawals", has_coordinators));
  return OkStatus();
}

Status Node::OpenShard(const std::string& directory, leaf::Shard::Options options) {
  TL_ASSIGN_OR_RETURN(stores_.emplace_back(),
                      platform_->OpenRowStore(directory + "/rows", options.environment));
  options.store = stores_.back().get();
  options.directory = directory + "/log";
  options.replication.damaged_store_handler = [this, directory] {
    platform_->QuarantineShard(directory);
  };
  options.replication.replaces_lost_log = platform_->HasQuarantinedShard(directory);
  TL_ASSIGN_OR_RETURN(shards_.emplace_back(), leaf::Shard::Open(options));
  return OkStatus();
}

Status Node::OpenAggregator(const aggregator::ServerOptions& options,
                            const transaction::ClockServerOptions& clock_options) {
  TL_RETURN_IF_ERROR(OpenWitness());
  OpenClockServer(clock_options);
  for (uint32_t i = 0; i < agent_->GetShardCount(); ++i) {
    aggregator::SqlThreadResources& thread = sql_threads_.emplace_back();
    thread.environment = runtime_->CreateLoop(fmt::format("sql-{}", i), Priority::kNormal);
    thread.transport = agent_->GetMessenger().AddShard(i, thread.environment);
    thread.control_client = CreateControlClient(thread.environment);
    coordinators_.push_back(transaction::Coordinator::Create(thread.environment, thread.transport,
                                                             thread.control_client));
    thread.data_client = platform_->WrapDataClient(coordinators_.back().get());
  }
  TL_RETURN_IF_ERROR(OpenWithdrawalRegistry(sql_threads_[0].environment, sql_threads_[0].transport,
                                            /*has_coordinators=*/true));
  TL_ASSIGN_OR_RETURN(server_, aggregator::AggregatorServer::Create(options, sql_threads_));
  return OkStatus();
}

void Node::PrepareToStop(Task callback) {
  agent_->PrepareToStop([this, callback = std::move(callback)]() mutable {
    server_ ? server_->Drain(std::move(callback)) : NotifyWhenShardsAreIdle(std::move(callback));
  });
}

std::vector<const archive::Statistics*> Node::ListArchiveStatistics() const {
  std::vector<const archive::Statistics*> statistics;
  statistics.reserve(shards_.size());
  for (const auto& shard : shards_) statistics.push_back(&shard->GetArchiveStatistics());
  return statistics;
}

topology::ControlClient* Node::CreateControlClient(const io::Environment& environment) {
  return platform_->WrapControlClient(environment, agent_->CreateClient(environment));
}

void Node::NotifyWhenShardsAreIdle(Task callback) {
  const BarrierTask idle(shards_.size(), std::move(callback));
  for (const auto& shard : shards_) shard->NotifyWhenIdle(idle);
}

}  // namespace twinleaf::node
