#include "ddl/recovery/rewrite_history.h"

#include <algorithm>

#include "base/errors.h"
#include "topology/partition_rules.h"

namespace twinleaf::ddl {
namespace {

// Returns whether a copy that lacks records of `epoch`, or of an earlier one, can be or was
// promoted.
bool MayHaveMissedEpoch(const topology::Partition& partition, Epoch epoch) {
  return (partition.unrepaired_epoch() != 0 && partition.unrepaired_epoch() <= epoch) ||
         HasStaleCopy(partition, epoch);
}

bool HasAnyStaleCopy(const topology::Partition& partition) {
  return MayHaveMissedEpoch(partition, partition.epoch());
}

// In the delete-only state, an update of a row would delete its entry. Writers with the next
// version leave the entries of deleted rows, which must not count as duplicates.
Status KeepIndexWritable(catalog::StorageId id, Step& step) {
  TableChange& change = *step.mutable_tables(0);
  TL_ASSIGN_OR_RETURN(const catalog::TablePointer definition,
                      catalog::DecodeTable(change.definition()));
  catalog::Table table = *definition;
  for (catalog::Index& index : table.indexes) {
    if (index.id != id) continue;
    index.state = catalog::SchemaState::kWriteOnly;
    index.has_duplicates = true;
  }
  change.set_definition(catalog::EncodeTable(table));
  return OkStatus();
}

}  // namespace

void RecordRewrite(Job& job) {
  for (const Step& step : job.steps()) {
    const auto task = std::ranges::find(step.tasks(), RowTask::REWRITE_ROWS, &RowTask::kind);
    if (task == step.tasks().end()) continue;
    job.mutable_rewrite()->set_definition(step.tables(0).definition());
    *job.mutable_rewrite()->mutable_task() = *task;
    return;
  }
}

const catalog::Index* FindNewPrimaryIndex(const catalog::Table& definition) {
  const auto index = std::ranges::find_if(definition.indexes, [](const catalog::Index& candidate) {
    return candidate.shadow && candidate.shadow->stores_rows;
  });
  return index == definition.indexes.end() ? nullptr : &*index;
}

Status CheckRewriteIsRepeatable(const Job& job, const topology::ClusterState& state) {
  if (!job.rewrite().task().computes_shard_key()) return OkStatus();
  const auto stale = std::ranges::find_if(state.partitions(), HasAnyStaleCopy);
  if (stale == state.partitions().end()) return OkStatus();
  return MakeError(
      errors::kRetryable,
      "Table '{}' cannot be sharded by a new column with generated values while a copy "
      "of partition {} is stale; try again once that partition is healthy",
      job.table_name(), stale - state.partitions().begin());
}

Status RetainFormerRows(const topology::ClusterState& state, Job& job) {
  if (!job.has_rewrite() || std::ranges::none_of(state.partitions(), HasAnyStaleCopy))
    return OkStatus();
  TL_ASSIGN_OR_RETURN(const catalog::TablePointer definition,
                      catalog::DecodeTable(job.rewrite().definition()));
  const bool changes_keys = FindNewPrimaryIndex(*definition) != nullptr;
  if (job.steps_size() > 2) {
    return changes_keys ? KeepIndexWritable(definition->GetPrimaryIndex().id, *job.mutable_steps(1))
                        : OkStatus();
  }
  job.mutable_rewrite()->set_retains_former_rows(changes_keys);
  job.mutable_rewrite()->set_is_needed_by_stale_copy(!changes_keys);
  for (int id = 0; id < state.partitions_size(); ++id) {
    if (!HasAnyStaleCopy(state.partitions(id))) continue;
    Rewrite::StalePartition& stale = *job.mutable_rewrite()->add_stale_partitions();
    stale.set_id(id);
    stale.set_epoch(state.partitions(id).epoch());
    stale.set_primary_node_id(state.partitions(id).primary_node_id());
  }
  if (!changes_keys) return OkStatus();
  if (std::ranges::count(state.repaired_table_ids(), job.table_id()) != 0) {
    RecordRepair(state, *job.mutable_rewrite());
  }
  for (TableChange& change : *job.mutable_steps()->rbegin()->mutable_tables()) {
    auto& ids = *change.mutable_obsolete_storage_ids();
    ids.erase(std::remove(ids.begin(), ids.end(), definition->GetPrimaryIndex().id), ids.end());
  }
  return OkStatus();
}

bool AreFormerRowsNeeded(const Rewrite& rewrite, const topology::ClusterState& state) {
  return std::ranges::any_of(rewrite.stale_partitions(), [&](const Rewrite::StalePartition& stale) {
    return MayHaveMissedEpoch(state.partitions(static_cast<int>(stale.id())), stale.epoch());
  });
}

bool RecordRepair(const topology::ClusterState& state, Rewrite& rewrite) {
  const int earlier_count = rewrite.repaired_partitions_size();
  for (int id = 0; id < state.partitions_size(); ++id) {
    if (!MayHaveMissedRewrite(rewrite, state, id)) continue;
    Rewrite::StalePartition& repaired = *rewrite.add_repaired_partitions();
    repaired.set_id(id);
    repaired.set_epoch(state.partitions(id).loss_epoch());
  }
  return rewrite.repaired_partitions_size() != earlier_count;
}

bool MayHaveMissedRewrite(const Rewrite& rewrite, const topology::ClusterState& state,
                          PartitionId id) {
  const Epoch missed_epoch = state.partitions(static_cast<int>(id)).unrepaired_epoch();
  if (missed_epoch == 0) return false;
  for (const Rewrite::StalePartition& repaired : rewrite.repaired_partitions()) {
    if (repaired.id() == id && missed_epoch <= repaired.epoch()) return false;
  }
  // The former rows were then deleted, and only a disk from before the job still has any.
  if (rewrite.stale_partitions().empty()) return true;
  const auto stale =
      std::ranges::find(rewrite.stale_partitions(), id, &Rewrite::StalePartition::id);
  return stale != rewrite.stale_partitions().end() && missed_epoch <= stale->epoch();
}

}  // namespace twinleaf::ddl
