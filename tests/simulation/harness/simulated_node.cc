#include "tests/simulation/harness/simulated_node.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <utility>

#include "execution/fragment/leaf_program.h"
#include "execution/write/increment_update.h"
#include "tests/support/programs/key_value_program.h"

namespace twinleaf::simulation {
namespace {

// A key-value script has no code.
StatusOr<std::shared_ptr<const access::LoadedProgram>> LoadAnyProgram(std::string_view code) {
  return code.empty() ? test_support::LoadKeyValueProgram(code) : execution::LoadProgram(code);
}

// The counter of a key-value script is text, whereas a row starts with its format version.
access::FieldCodec ChooseFieldCodec(std::string_view value) {
  return absl::ascii_isprint(value.front()) ? test_support::GetKeyValueFieldCodec()
                                            : execution::GetRowFieldCodec();
}

constexpr access::FieldCodec kAnyFieldCodec = {
    [](std::string_view value, uint32_t field) {
      return ChooseFieldCodec(value).get_field(value, field);
    },
    [](uint32_t field, int64_t amount, std::string* value) {
      ChooseFieldCodec(*value).add_to_field(field, amount, value);
    }};

}  // namespace

SimulatedNode::SimulatedNode(simulated_io::Host* host, NodeOptions options, Task started)
    : host_(host), options_(std::move(options)), started_(std::move(started)) {
  options_.agent.name = name();
  options_.agent.data_directory = kDataDirectory;
  options_.agent.listen_address = GetAddress();
  options_.agent.mysql_address = options_.server.listen_address =
      is_leaf() ? "" : GetMysqlAddress();
  options_.server.get_cluster_secrets = [] {
    return mysql::ClusterSecrets{std::string(kClusterSecret)};
  };
  options_.server.storage.directory = fmt::format("{}/backups", kDataDirectory);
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
  if (is_running()) node_->PrepareToStop([this] { has_stopped_ = true; });
}

void SimulatedNode::SetMapWithheld(bool is_withheld) {
  if (!is_running()) return;
  for (DelayingControlClient& client : platform_->control_clients())
    client.SetWithheld(is_withheld);
}

void SimulatedNode::StartClient(size_t thread_index, ClientTask task) {
  thread_index %= clients_.size();
  const aggregator::SqlThreadResources& thread = node_->sql_threads()[thread_index];
  thread.environment.loop->Post(
      [&thread, &fibers = clients_[thread_index], task = std::move(task)]() mutable {
        fibers.Start([&thread, task = std::move(task)]() mutable { task(*thread.data_client); });
      });
}

Status SimulatedNode::OpenNode() {
  const io::Environment environment =
      process_->CreateLoop("control", io::Runtime::Priority::kNormal);
  TL_ASSIGN_OR_RETURN(agent_, membership::ControlAgent::Open(environment, options_.agent));
  id_ = agent_->GetNodeId();
  boot_id_ = agent_->GetMessenger().GetTransport(kControlShard)->GetBootId();
  control_ = agent_->CreateClient(environment);
  platform_ = std::make_unique<SimulatedPlatform>(options_.instruments_calls);
  node_ = std::make_unique<node::Node>(
      process_.get(), agent_.get(), platform_.get(), options_.agent.data_directory,
      replication::WitnessOptions{.log_limit = options_.witness_log_limit,
                                  .max_segment_size = 128 << 10});
  if (is_leaf()) return OpenLeaf();
  TL_RETURN_IF_ERROR(node_->OpenAggregator(options_.server, options_.clock_server));
  for (const auto& thread : node_->sql_threads()) clients_.emplace_back(thread.environment.loop);
  return OkStatus();
}

Status SimulatedNode::OpenLeaf() {
  return node_->OpenLeaf({.program_loader = options_.program_loader != nullptr
                                                ? options_.program_loader
                                                : LoadAnyProgram,
                          .field_codec = kAnyFieldCodec,
                          .replication = options_.replication,
                          .engine = options_.engine,
                          .archive_storage = options_.server.storage});
}

void SimulatedNode::DestroyNode() {
  clients_.clear();
  node_.reset();
  platform_.reset();
  control_ = nullptr;
  agent_.reset();
  process_.reset();
  is_paused_ = false;
  has_stopped_ = false;
}

}  // namespace twinleaf::simulation
