#include "storage/lsm/table_loader.h"

#include "base/errors.h"
#include "storage/checkpointing_row_store.h"

namespace twinleaf::storage {
namespace {

Status ConvertWriteStatus(const Status& status) {
  return HasErrorCode(status, errors::kDiskFull)
             ? MakeErrorFromText(errors::kNoSpaceForCopy, GetMessage(status))
             : status;
}

class TableLoader final : public PartitionLoader {
 public:
  TableLoader(LsmTree* tree, PartitionId partition)
      : tree_(*tree),
        partition_(partition),
        key_(EncodeStoreKey(partition, "")),
        writer_(&tree->directory(), {.filter_bits_per_key = kLastFilterBitsPerKey,
                                     .reserved_size = tree->directory().reserved_size()}) {
    if (tree_.HasUnsealedDeletion(GetPartitionKeyRange(partition))) tree_.SealLayer();
  }

  Status AddRows(std::string_view batch) override {
    Status status;
    const bool is_valid = VisitMutations(batch, [&](const Mutation& mutation) {
      if (status.ok()) status = AddRow(mutation.key, mutation.value);
    });
    if (!is_valid) return MakeError(errors::kCorruption, "a batch of copied rows is malformed");
    return status;
  }

  Status Finish(const Metadata& metadata, LogPosition position) override {
    // The state sorts before the rows, so it needs a table of its own.
    TL_RETURN_IF_ERROR(ConvertWriteStatus(writer_.FinishTable()));
    TL_RETURN_IF_ERROR(AddRow(CheckpointingRowStore::kStateKey,
                              CheckpointingRowStore::EncodeState(metadata, position)));
    const StatusOr<TableRun> run = writer_.FinishRun();
    TL_RETURN_IF_ERROR(ConvertWriteStatus(run.status()));
    run->PreloadBlocks(FilterUse::kOptional);
    return tree_.editor().StageCopy(partition_, *run);
  }

  Status Publish() override {
    // The flush of the old copy's deletion would remove the new tables too.
    TL_RETURN_IF_ERROR(tree_.WaitForFlush(tree_.sealed_layer_count()));
    return tree_.editor().PublishCopy(partition_);
  }

 private:
  Status AddRow(std::string_view key, std::string_view value) {
    key_.resize(kPartitionPrefixSize);
    return ConvertWriteStatus(writer_.AddEntry({key_.append(key), value}));
  }

  LsmTree& tree_;
  const PartitionId partition_;
  std::string key_;
  TableRunWriter writer_;
};

}  // namespace

std::unique_ptr<PartitionLoader> CreateTableLoader(LsmTree* tree, PartitionId partition) {
  return std::make_unique<TableLoader>(tree, partition);
}

}  // namespace twinleaf::storage
