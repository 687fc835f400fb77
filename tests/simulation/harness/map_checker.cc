#include "tests/simulation/harness/map_checker.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <xxhash.h>

#include <string>
#include <utility>

#include "base/errors.h"
#include "tests/simulation/harness/schema_version_checker.h"

namespace twinleaf::simulation {
namespace {

using topology::ClusterState;
using topology::Copy;
using topology::Partition;

uint64_t HashState(const ClusterState& state) {
  std::string bytes;
  {
    google::protobuf::io::StringOutputStream stream(&bytes);
    google::protobuf::io::CodedOutputStream output(&stream);
    output.SetSerializationDeterministic(true);
    state.SerializeToCodedStream(&output);
  }
  return XXH3_64bits(bytes.data(), bytes.size());
}

// Returns the violated rule, or an empty view.
std::string_view CheckPartition(const ClusterState& state, const Partition& partition) {
  if (partition.copies().empty()) return {};
  const auto get_leaf = MakeLeafLookup(state);
  const Copy* primary = FindCopy(partition, partition.primary_node_id());
  if (primary == nullptr || !primary->in_sync()) return "its primary is not in sync";
  if (get_leaf(primary->node_id()).is_down && CountAvailableCopies(partition, get_leaf) != 0) {
    return "its primary is down, but its available replica is not promoted";
  }
  for (const Copy& copy : partition.copies()) {
    if (FindNode(state, copy.node_id()) == nullptr) return "it has a copy on an unknown node";
  }
  return {};
}

std::string_view CheckTransition(const Partition& before, const Partition& after,
                                 bool is_consecutive) {
  if (after.epoch() < before.epoch()) return "its epoch decreased";
  if (before.copies().empty() || after.primary_node_id() == before.primary_node_id()) return {};
  if (after.epoch() == before.epoch()) return "an epoch has two primaries";
  const Copy* promoted = FindCopy(before, after.primary_node_id());
  // An admission and a promotion can share a version, but the copy must have existed before.
  // Only FORCE can promote a new copy, which the log archive fills.
  const bool is_forced = after.loss_epoch() > before.loss_epoch();
  if (is_consecutive && promoted == nullptr && !is_forced)
    return "a leaf without a copy was promoted";
  return {};
}

}  // namespace

Status MapChecker::Check(const topology::ClusterMapPointer& map) {
  const ClusterState& state = map->state();
  const uint64_t hash = HashState(state);
  const auto [known, is_new] = hashes_by_version_.try_emplace(state.version(), hash);
  if (known->second != hash) {
    return MakeError(errors::kInternal, "two different maps have version {}", state.version());
  }
  if (!is_new || (newest_map_ && newest_map_->version() > state.version())) return OkStatus();

  const topology::ClusterMapPointer previous = std::exchange(newest_map_, map);
  if (previous && previous->state().term() > state.term()) {
    return MakeError(errors::kInternal, "version {} has an earlier term than version {}",
                     state.version(), previous->version());
  }
  for (PartitionId id = 0; id < map->partition_count(); ++id) {
    std::string_view rule = CheckPartition(state, map->GetPartition(id));
    if (rule.empty() && previous) {
      rule = CheckTransition(previous->GetPartition(id), map->GetPartition(id),
                             previous->version() + 1 == state.version());
    }
    if (!rule.empty()) {
      return MakeError(errors::kInternal, "version {}, partition {}: {}", state.version(), id,
                       rule);
    }
  }
  return previous ? CheckAdjacentSchemaVersions(previous->state().catalog(), state.catalog())
                  : OkStatus();
}

}  // namespace twinleaf::simulation
