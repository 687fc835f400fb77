#include "aggregator/sql_thread.h"

#include "base/errors.h"
#include "io/await_callback.h"

namespace twinleaf::aggregator {

SqlThread::SqlThread(ServerState* server, size_t index, const SqlThreadResources& resources,
                     PeerService::RequestHandler peer_handler)
    : server_(server),
      resources_(resources),
      statistics_(&server->threads[index].statistics),
      metadata_(std::make_shared<Metadata>(std::make_shared<catalog::Catalog>())),
      peers_(resources, std::move(peer_handler)),
      copy_checker_(resources.environment, resources.transport, resources.control_client),
      load_stages_(resources.environment, resources.transport, resources.control_client),
      schema_service_({resources.environment, resources.data_client, resources.control_client,
                       &server->sequences, server->options.backup_directory, resources.transport,
                       &load_stages_},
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

StatusOr<bool> SqlThread::SynchronizeMetadata(uint64_t known_version) {
  const Status status =
      io::AwaitCallback<Status>([&](auto callback) { control().SynchronizeMap(callback); });
  if (!status.ok()) {
    io::AwaitCallback<uint64_t>([&](auto callback) { control().FetchMapFromPeers(callback); });
  }
  if (GetMetadata()->version() > known_version) return true;
  TL_RETURN_IF_ERROR(status);
  return false;
}

Status SqlThread::SubmitChange(topology::MapChange change) {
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
