#include "storage/table_loader.h"

#include "base/errors.h"
#include "storage/checkpointing_row_store.h"

namespace twinleaf::storage {
namespace {

class TableLoader final : public PartitionLoader {
 public:
  TableLoader(LsmTree* tree, PartitionId partition)
      : tree_(*tree),
        range_(GetPartitionKeyRange(partition)),
        key_(range_.begin),
        writer_(&tree->directory(), {.filter_bits_per_key = kLastFilterBitsPerKey}) {
    // Until its flush, the deletion of an earlier copy would hide the new tables.
    if (tree_.HasUnsealedDeletion(range_)) tree_.SealLayer();
    layer_number_ = tree_.sealed_layer_count();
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
    TL_RETURN_IF_ERROR(writer_.FinishTable());
    TL_RETURN_IF_ERROR(AddRow(CheckpointingRowStore::kStateKey,
                              CheckpointingRowStore::EncodeState(metadata, position)));
    TL_ASSIGN_OR_RETURN(const TableRun run, writer_.FinishRun());
    run.PreloadBlocks(FilterUse::kOptional);
    TL_RETURN_IF_ERROR(tree_.WaitForFlush(layer_number_));
    return tree_.editor().ReplaceRange(range_, run);
  }

 private:
  Status AddRow(std::string_view key, std::string_view value) {
    key_.resize(kPartitionPrefixSize);
    return writer_.AddEntry({key_.append(key), value});
  }

  LsmTree& tree_;
  const KeyRange range_;
  std::string key_;
  TableRunWriter writer_;
  LsmTree::LayerNumber layer_number_ = 0;
};

}  // namespace

std::unique_ptr<PartitionLoader> CreateTableLoader(LsmTree* tree, PartitionId partition) {
  return std::make_unique<TableLoader>(tree, partition);
}

}  // namespace twinleaf::storage
