#include "transaction/participant/versions/staged_write_sets.h"

#include <optional>
#include <string>

#include "transaction/log/metadata.h"
#include "transaction/participant/spill/staged_runs.h"

namespace twinleaf::transaction {

// Each part replaces the snapshot, which would otherwise keep all rows that the commit overwrites.
void StagedWriteSets::HandlePartApplied(storage::RowStore& store, PartitionId id,
                                        TransactionId transaction) {
  const std::optional<StagedValue> staged = FindMetadata<StagedValue>(
      store.GetMetadata(id), MetadataKey(MetadataKind::kStaged, transaction));
  if (!staged) return;
  std::shared_ptr<WriteSet>& write_set = applying_sets_[{id, transaction}];
  if (write_set == nullptr) write_set = std::make_shared<WriteSet>(transaction, "");
  if (staged->has_runs) {
    write_set->spilled_runs = OpenStagedRuns(store, id, transaction, *staged);
    return;
  }
  StagedBatch& batch = batches_[write_set];
  batch.rows = store.CreateSnapshot();
  batch.partition = id;
  batch.part_count = staged->part_count;
}

std::shared_ptr<WriteSet> StagedWriteSets::TakeWriteSet(PartitionId id, TransactionId transaction) {
  auto entry = applying_sets_.extract({id, transaction});
  return entry.empty() ? nullptr : std::move(entry.mapped());
}

std::shared_ptr<WriteSet> StagedWriteSets::LoadWriteSet(
    const std::shared_ptr<WriteSet>& write_set) {
  const auto entry = batches_.find(write_set);
  if (entry == batches_.end()) return write_set;
  StagedBatch& batch = entry->second;
  if (batch.loaded_set != nullptr) return batch.loaded_set;
  StatusOr<std::string> mutations =
      ReadStagedBatch(*batch.rows, batch.partition, write_set->transaction, batch.part_count);
  if (!mutations.ok()) return nullptr;
  batch.memory.ForceResize(mutations->size());
  batch.loaded_set = std::make_shared<WriteSet>(write_set->transaction, *std::move(mutations));
  batch.loaded_set->BuildIndex();
  batch.loaded_set->increments = write_set->increments;
  batch.loaded_set->field_codec = write_set->field_codec;
  batch.loaded_set->Initialize(write_set->state(), write_set->timestamp());
  batch.rows = nullptr;
  return batch.loaded_set;
}

void StagedWriteSets::HandleCopyDropped(PartitionId id) {
  std::erase_if(applying_sets_, [id](const auto& entry) { return entry.first.first == id; });
}

void StagedWriteSets::DropUnusedBatches() {
  std::erase_if(batches_, [](const auto& entry) {
    return entry.first.use_count() == 1 && entry.second.loaded_set.use_count() <= 1;
  });
}

}  // namespace twinleaf::transaction
