#include "aggregator/sql_thread.h"

#include <algorithm>

#include "aggregator/accounts/foreign_roles.h"
#include "base/errors.h"
#include "io/await_callback.h"

namespace twinleaf::aggregator {

SqlThread::SqlThread(ServerState* server, size_t index, const SqlThreadResources& resources,
                     PeerService::RequestHandler peer_handler)
    : server_(server),
      resources_(resources),
      statistics_(&server->threads[index].statistics),
      phase_histograms_(&server->threads[index].phase_histograms),
      metadata_(std::make_shared<Metadata>(std::make_shared<catalog::Catalog>())),
      peers_(resources,
             [this, handler = std::move(peer_handler)](const PeerRequest& request) mutable {
               if (request.kind() != PeerRequest::GET_CATALOG_VERSION) return handler(request);
               PeerReply reply;
               reply.set_catalog_version(GetMetadata()->version());
               reply.set_node_id(control().GetNodeId());
               return reply;
             }),
      copy_checker_(resources.environment, resources.transport, resources.control_client),
      load_stages_(resources.environment, resources.transport, resources.control_client),
      schema_service_(
          {resources.environment, resources.data_client, resources.control_client,
           &server->sequences, server->options.storage, resources.transport, &load_stages_,
           [this] { return GetMetadata()->catalog; },
           [this] {
             locking::ResourceSet all_resources;
             all_resources.Add(locking::kAllResources, locking::Mode::kWrite);
             return lock_service_.gate().HasConflictingLock(all_resources);
           },
           [this](uint64_t lag) { statistics_->standby_lag_microseconds.Set(lag); },
           [this] { return GetMetadata()->global_variables.settings().is_server_read_only; },
           [this](const catalog::Table& table) {
             return expiration_control_.RegisterExpiration(table, *GetMetadata()->catalog);
           },
           [this](const catalog::Table& table) { return expiration_control_.IsPaused(table); },
           [this](const catalog::Table& table) {
             return expiration_control_.HasRemotePause(table);
           },
           [](const topology::CatalogState& standby, topology::CatalogState& source) {
             return RemoveForeignRoles(standby, source).status();
           },
           [this] {
             const VariableDefinition& variable = **FindVariable("auto_global_indexes");
             return GetMetadata()->global_variables.Get(variable).GetUint() != 0;
           }},
          /*runs_jobs=*/index == 0) {
  DecodeMetadata();
}

const topology::Node* SqlThread::FindLocalNode() const {
  const NodeId id = control().GetNodeId();
  for (const topology::Node& node : control().GetMap()->state().nodes()) {
    if (node.id() == id) return &node;
  }
  return nullptr;
}

SqlThread::Confirmation SqlThread::FetchNewestMap() {
  if (io::AwaitCallback<Status>([&](auto callback) { control().SynchronizeMap(callback); }).ok()) {
    return Confirmation::kMaster;
  }
  return SynchronizeMapWithVoters().ok() ? Confirmation::kMajority : Confirmation::kNone;
}

// The maps of a majority would not suffice: a voter that restarts can lack the map of a version
// that it has accepted, and that a client knows to be in effect.
Status SqlThread::SynchronizeMapWithVoters() {
  return io::AwaitCallback<Status>(
      [&](auto callback) { control().SynchronizeMapWithVoters(callback); });
}

StatusOr<bool> SqlThread::SynchronizeMetadata(uint64_t known_version) {
  const Confirmation confirmation = FetchNewestMap();
  if (GetMetadata()->version() > known_version) return true;
  if (confirmation == Confirmation::kMaster) return false;
  return MakeError(errors::kNoMaster, "No master has confirmed catalog version {}", known_version);
}

StatusOr<bool> SqlThread::ConfirmMetadata(uint64_t known_version) {
  if (StatusOr<bool> has_changed = SynchronizeMetadata(known_version); has_changed.ok()) {
    return has_changed;
  }
  TL_RETURN_IF_ERROR(SynchronizeMapWithVoters());
  return GetMetadata()->version() > known_version;
}

// A master needs longer to declare a silent node down, and then account statements skip it.
constexpr Duration kConfirmationLifetime = std::chrono::milliseconds(500);

bool SqlThread::HasConfirmedAccounts() {
  const MonotonicTime now = GetTime();
  return control().GetConfirmationTime() > now - kConfirmationLifetime ||
         cluster_contact_expiry_time_ > now;
}

Status SqlThread::ConfirmAccounts() {
  // A poll waits for silent nodes, so the logins of this period share its result.
  constexpr Duration kContactLifetime = std::chrono::seconds(5);
  if (HasConfirmedAccounts()) return OkStatus();
  const MonotonicTime start_time = GetTime();
  // The poll does not wait for the master.
  if (!SynchronizeMapWithVoters().ok() &&
      !(control().HasMaster() && FetchNewestMap() != Confirmation::kNone) &&
      !FetchMapFromLeaves()) {
    return MakeError(errors::kRetryable,
                     "This aggregator cannot confirm the account, because it reaches no master, no "
                     "majority of the voters and no available partition; connect to another one");
  }
  cluster_contact_expiry_time_ =
      start_time + (control().HasMaster() ? kConfirmationLifetime : kContactLifetime);
  return OkStatus();
}

bool SqlThread::FetchMapFromLeaves() {
  // An answer with a newer version starts the fetch.
  const topology::ClusterStatus status = QueryClusterStatus();
  const MonotonicTime deadline = GetTime() + std::chrono::seconds(2);
  for (const auto& [node_id, version] : status.map_versions) {
    while (control().GetMap()->version() < version) {
      if (GetTime() > deadline) return false;
      io::SleepFiber(std::chrono::milliseconds(10));
    }
  }
  return status.CountUnavailablePartitions() < status.partitions.size();
}

Status SqlThread::SubmitChange(topology::MapChange change) {
  // The master has a lower limit, but only for a change that a message can carry to it.
  if (const size_t size = change.ByteSizeLong(); size > rpc::kMaxPayloadSize / 2) {
    return MakeError(errors::kInvalidArgument,
                     "A change of {} bytes exceeds the size limit of the catalog", size);
  }
  return io::AwaitCallback<Status>(
      [&](auto callback) { control().SubmitChange(std::move(change), callback); });
}

Status SqlThread::ChangeCatalog(
    absl::FunctionRef<Status(const Metadata&, catalog::CatalogEditor&)> edit) {
  while (true) {
    TL_RETURN_IF_ERROR(
        io::AwaitCallback<Status>([&](auto callback) { control().SynchronizeMap(callback); }));
    const MetadataPointer metadata = GetMetadata();
    catalog::CatalogEditor editor(*metadata->catalog);
    TL_RETURN_IF_ERROR(edit(*metadata, editor));
    topology::MapChange change;
    *change.mutable_catalog() = editor.change();
    Status status = SubmitChange(std::move(change));
    if (!HasErrorCode(status, errors::kVersionConflict)) return status;
  }
}

std::vector<std::string> SqlThread::WaitForAggregators() {
  const uint64_t catalog_version = GetMetadata()->version();
  // By then, a master has declared an unreachable aggregator down.
  const MonotonicTime deadline = GetTime() + std::chrono::seconds(5);
  PeerRequest request;
  request.set_kind(PeerRequest::GET_CATALOG_VERSION);
  PeerService::Replies answers;
  for (Duration delay = std::chrono::milliseconds(1); GetTime() < deadline; delay *= 2) {
    answers = peers_.Broadcast(request);
    const size_t outdated_count = std::erase_if(answers.replies, [&](const PeerReply& reply) {
      return reply.catalog_version() < catalog_version;
    });
    if (answers.is_complete && outdated_count == 0) break;
    io::SleepFiber(delay);
  }
  std::vector<std::string> names;
  for (const topology::Node& node : control().GetMap()->state().nodes()) {
    if (node.role() == topology::Node::AGGREGATOR &&
        std::ranges::count(answers.replies, node.id(), &PeerReply::node_id) < node.shard_count()) {
      names.push_back(node.name());
    }
  }
  return names;
}

topology::ClusterStatus SqlThread::QueryClusterStatus() {
  return io::AwaitCallback<topology::ClusterStatus>(
      [&](auto callback) { control().QueryClusterStatus(callback); });
}

void SqlThread::DecodeMetadata() {
  const topology::CatalogState& state = control().GetMap()->state().catalog();
  catalog_version_ = state.version();
  StatusOr<MetadataPointer> shared = server_->metadata.Decode(state);
  if (!shared.ok()) return environment().runtime->Terminate(shared.status());
  // Every statement copies the pointer, so each thread has a reference count of its own.
  const auto owner = std::make_shared<MetadataPointer>(*std::move(shared));
  metadata_ = MetadataPointer(owner, owner->get());
}

}  // namespace twinleaf::aggregator
