#include "membership/node_files.h"

#include "base/cluster_version.h"
#include "base/errors.h"
#include "consensus/replicated_register.h"
#include "consensus/state_file.h"
#include "membership/migrations/unversioned_directory.h"
#include "topology/default_settings.h"

namespace twinleaf::membership {
namespace {

using topology::Node;

constexpr uint32_t kMaxPartitionCount = 65'536;

std::string_view GetRoleName(Node::Role role) {
  return role == Node::LEAF ? "a leaf" : "an aggregator";
}

// A leaf with a new identity has no partitions, so it would delete the copies that it finds.
Status CheckHasNoShards(io::Disk& disk, const std::string& data_directory) {
  const StatusOr<std::vector<std::string>> names = disk.ListDirectory(data_directory);
  if (HasErrorCode(names.status(), errors::kFileNotFound)) return OkStatus();
  TL_RETURN_IF_ERROR(names.status());
  for (const std::string& name : *names) {
    if (!name.starts_with("shard-")) continue;
    return MakeError(errors::kInvalidArgument,
                     "{} is missing, but {}/{} holds the data of a leaf: restore that file, or "
                     "start with an empty data directory",
                     NodeFiles(data_directory).identity_path, data_directory, name);
  }
  return OkStatus();
}

}  // namespace

uint64_t CreateRandomId(std::mt19937_64& random) { return random() | 1; }

Status InitializeCluster(io::Disk& disk, std::mt19937_64& random, const std::string& data_directory,
                         const ClusterOptions& options) {
  if (options.partition_count == 0 || options.partition_count > kMaxPartitionCount) {
    return MakeError(errors::kInvalidArgument, "the partition count is {}, expected 1 to {}",
                     options.partition_count, kMaxPartitionCount);
  }
  const NodeFiles files(data_directory);
  NodeIdentity identity;
  Status status = consensus::ReadStateFile(disk, files.identity_path, identity);
  if (status.ok()) {
    return MakeError(errors::kInvalidArgument, "{} already belongs to a node", data_directory);
  }
  if (!HasErrorCode(status, errors::kFileNotFound)) return status;
  identity.set_node_id(CreateRandomId(random));
  identity.set_cluster_id(CreateRandomId(random));
  identity.set_role(Node::AGGREGATOR);
  identity.set_cluster_version(options.cluster_version);

  topology::ClusterState state;
  state.set_cluster_id(identity.cluster_id());
  state.set_version(1);
  state.set_cluster_version(options.cluster_version);
  state.set_master_id(identity.node_id());
  state.add_voter_ids(identity.node_id());
  state.add_nodes()->set_id(identity.node_id());
  for (uint32_t id = 0; id < options.partition_count; ++id) state.add_partitions();
  state.mutable_settings()->set_initial_leaf_count(options.initial_leaf_count);
  state.mutable_settings()->set_spare_delay_seconds(topology::kDefaultSpareDelaySeconds);
  state.mutable_catalog()->set_version(1);
  state.mutable_catalog()->mutable_entries()->insert(options.catalog_entries.begin(),
                                                     options.catalog_entries.end());

  TL_RETURN_IF_ERROR(disk.CreateDirectories(files.directory));
  TL_RETURN_IF_ERROR(consensus::ReplicatedRegister::Initialize(
      disk, files.register_path, identity.node_id(), state.SerializeAsString()));
  TL_RETURN_IF_ERROR(consensus::WriteStateFile(disk, files.map_path, state));
  // Written last, so that an interrupted initialization can be repeated.
  return consensus::WriteStateFile(disk, files.identity_path, identity);
}

StatusOr<NodeIdentity> LoadOrCreateIdentity(io::Disk& disk, std::mt19937_64& random,
                                            const ControlAgent::Options& options) {
  const NodeFiles files(options.data_directory);
  const bool is_leaf = options.role == Node::LEAF;
  NodeIdentity identity;
  const Status status = consensus::ReadStateFile(disk, files.identity_path, identity);
  const bool is_new = HasErrorCode(status, errors::kFileNotFound);
  TL_RETURN_IF_ERROR(is_new ? CheckHasNoShards(disk, options.data_directory) : status);
  if (identity.cluster_id() == 0 && options.join_addresses.empty()) {
    return MakeError(errors::kInvalidArgument,
                     "{} belongs to no cluster: give the address of a node with --join, or create "
                     "a cluster with 'twinleaf init'",
                     options.data_directory);
  }
  // Also makes durable a vote that the previous process renamed into the directory before it died.
  TL_RETURN_IF_ERROR(disk.CreateDirectories(files.directory));
  if (is_new) {
    identity.set_node_id(CreateRandomId(random));
    identity.set_role(options.role);
    if (is_leaf) identity.set_shard_count(std::max(options.shard_count, 1U));
    TL_RETURN_IF_ERROR(consensus::WriteStateFile(disk, files.identity_path, identity));
  }
  if (identity.role() != options.role) {
    return MakeError(errors::kInvalidArgument, "{} belongs to {}, not {}", options.data_directory,
                     GetRoleName(identity.role()), GetRoleName(options.role));
  }
  if (is_leaf && options.shard_count != 0 && options.shard_count != identity.shard_count()) {
    return MakeError(errors::kInvalidArgument,
                     "{} holds a leaf with {} threads, which cannot change to {}",
                     options.data_directory, identity.shard_count(), options.shard_count);
  }
  // The directory gets its version when the node joins, so a refused release leaves none behind.
  if (identity.cluster_id() == 0) identity.set_cluster_version(options.release.versions.min);
  TL_RETURN_IF_ERROR(CheckVersionIsSupported(
      options.release, DecodeClusterVersion(identity.cluster_version()), options.data_directory));
  TL_RETURN_IF_ERROR(MigrateUnversionedDirectory(disk, files, identity));
  return identity;
}

}  // namespace twinleaf::membership
