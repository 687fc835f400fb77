#include "membership/migrations/unversioned_directory.h"

#include "base/cluster_version.h"
#include "catalog/catalog.h"
#include "consensus/migrations/unversioned_state_file.h"
#include "consensus/state_file.h"

namespace twinleaf::membership {
namespace {

// Only the former release can convert a catalog that this one refuses, so it must still open the
// directory.
Status CheckCatalogIsReadable(io::Disk& disk, const NodeFiles& files) {
  topology::ClusterState state;
  TL_RETURN_IF_ERROR(consensus::ReadRestorableStateFile(disk, files.map_path, state));
  const Status status = catalog::Catalog::Decode(state.catalog()).status();
  if (status.ok()) return OkStatus();
  return MakeError(GetErrorCode(status),
                   "{}. If that was done while this node was stopped, delete {}",
                   GetMessage(status), files.map_path);
}

}  // namespace

Status MigrateUnversionedDirectory(io::Disk& disk, const NodeFiles& files, NodeIdentity& identity) {
  if (!consensus::ReadUnversionedStateFile(disk, files.identity_path)) return OkStatus();
  TL_RETURN_IF_ERROR(CheckCatalogIsReadable(disk, files));
  // Every release reads the identity first, so its format version stands for the whole directory.
  identity.set_cluster_version(cluster_version::kBaseline);
  return consensus::WriteStateFile(disk, files.identity_path, identity);
}

}  // namespace twinleaf::membership
