#include "tests/simulation/harness/simulated_node.h"

#include <fmt/core.h>

#include <utility>

#include "tests/simulated_storage/memory_row_store.h"
#include "tests/support/key_value_program.h"

namespace twinleaf::simulation {

using Priority = io::Runtime::Priority;

SimulatedNode::SimulatedNode(simulated_io::Host* host, NodeOptions options, Task started)
    : host_(host), options_(std::move(options)), started_(std::move(started)) {
  options_.agent.name = name();
  options_.agent.data_directory = kDataDirectory;
  options_.agent.listen_address = GetAddress();
}

SimulatedNode::~SimulatedNode() { Kill(); }

Status SimulatedNode::Start() {
  if (is_running()) return OkStatus();
  process_ = std::make_unique<simulated_io::Process>(host_);
  if (Status status = OpenNode(); !status.ok()) {
    Kill();
    return status;
  }
  started_();
  return OkStatus();
}

void SimulatedNode::Kill() {
  if (!is_running()) return;
  process_->Kill();
  DestroyNode();
}

void SimulatedNode::LosePower() {
  if (!is_running()) return;
  process_->LosePower();
  DestroyNode();
}

void SimulatedNode::SetPaused(bool is_paused) {
  if (!is_running()) return;
  is_paused_ = is_paused;
  process_->SetPaused(is_paused);
}

void SimulatedNode::RequestStop() {
  if (is_running()) agent_->PrepareToStop([this] { has_stopped_ = true; });
}

void SimulatedNode::SetMapWithheld(bool is_withheld) {
  for (const auto& shard : shards_) shard->control->SetWithheld(is_withheld);
}

void SimulatedNode::StartClient(size_t thread_index, ClientTask task) {
  Shard* shard = shards_.at(thread_index % shards_.size()).get();
  shard->environment.loop->Post([shard, task = std::move(task)]() mutable {
    shard->clients->Start([shard, task = std::move(task)]() mutable { task(*shard->coordinator); });
  });
}

Status SimulatedNode::OpenNode() {
  const io::Environment environment = process_->CreateLoop("control", Priority::kNormal);
  TL_ASSIGN_OR_RETURN(agent_, membership::ControlAgent::Open(environment, options_.agent));
  id_ = agent_->GetNodeId();
  control_ = agent_->CreateClient(environment);
  TL_ASSIGN_OR_RETURN(witness_, replication::WitnessServer::Open(*process_, agent_->GetMessenger(),
                                                                 options_.agent.data_directory));
  const io::Environment scan_environment = process_->CreateLoop("scan", Priority::kBackground);
  for (uint32_t index = 0; index < agent_->GetShardCount(); ++index) {
    TL_RETURN_IF_ERROR(OpenShard(index, scan_environment));
  }
  return OkStatus();
}

Status SimulatedNode::OpenShard(ShardIndex index, const io::Environment& scan_environment) {
  Shard& shard = *shards_.emplace_back(std::make_unique<Shard>());
  shard.environment = process_->CreateLoop("shard", Priority::kNormal);
  shard.control = std::make_unique<DelayingControlClient>(shard.environment.loop,
                                                          agent_->CreateClient(shard.environment));
  rpc::Transport* transport = agent_->GetMessenger().AddShard(index, shard.environment);
  boot_id_ = transport->GetBootId();
  if (!is_leaf()) {
    shard.coordinator =
        transaction::Coordinator::Create(shard.environment, transport, shard.control.get());
    shard.clients = std::make_unique<io::FiberGroup>(shard.environment.loop);
    return OkStatus();
  }
  const std::string directory = fmt::format("{}/shard-{}", kDataDirectory, index);
  TL_ASSIGN_OR_RETURN(
      shard.store, simulated_storage::OpenMemoryRowStore(directory + "/rows", shard.environment));
  TL_ASSIGN_OR_RETURN(shard.leaf,
                      leaf::Shard::Open({.environment = shard.environment,
                                         .scan_environments = {scan_environment},
                                         .transport = transport,
                                         .control = shard.control.get(),
                                         .store = shard.store.get(),
                                         .directory = directory + "/log",
                                         .program_loader = test_support::LoadKeyValueProgram,
                                         .field_codec = test_support::GetKeyValueFieldCodec(),
                                         .replication = options_.replication,
                                         .engine = options_.engine}));
  return OkStatus();
}

void SimulatedNode::DestroyNode() {
  shards_.clear();
  control_ = nullptr;
  witness_.reset();
  agent_.reset();
  process_.reset();
  is_paused_ = false;
  has_stopped_ = false;
}

}  // namespace twinleaf::simulation
