#include "storage/lsm/table_loader.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/errors.h"
#include "storage/checkpointing_row_store.h"
#include "storage/lsm/segment_chunk.h"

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
        row_range_{EncodeStoreKey(partition, CheckpointingRowStore::kFirstRowKey),
                   EncodeStoreRangeEnd(partition, "")} {
    if (tree_.HasUnsealedDeletion(GetPartitionKeyRange(partition))) tree_.SealLayer();
  }

  Status AddRows(std::string_view batch) override {
    // The prefix of a snapshot sorts before its segments, so it needs a table of its own.
    if (last_piece_run_index_ < kMaxCopiedRunCount)
      TL_RETURN_IF_ERROR(ConvertWriteStatus(FinishRun()));
    Status status = SelectRun(0);
    const bool is_valid = VisitMutations(batch, [&](const Mutation& mutation) {
      if (status.ok()) status = AddRow(mutation.key, mutation.value);
    });
    if (!is_valid) return MakeError(errors::kCorruption, "a batch of copied rows is malformed");
    return ConvertWriteStatus(status);
  }

  Status AddSegments(std::string_view chunk) override {
    for (ByteReader reader(chunk); !reader.empty();) {
      const PieceHeader header = PieceHeader::Read(reader);
      const std::string_view bytes = reader.ReadRaw(header.size);
      if (!reader.ok()) return MakeMalformedChunkError();
      TL_RETURN_IF_ERROR(ConvertWriteStatus(AddPiece(header, bytes)));
    }
    return OkStatus();
  }

  Status Finish(const Metadata& metadata, LogPosition position) override {
    TL_RETURN_IF_ERROR(
        ConvertWriteStatus(AddState(CheckpointingRowStore::EncodeState(metadata, position))));
    for (const TableRun& run : copy_) {
      run.PreloadBlocks(&run == &copy_.front() ? FilterUse::kOptional : FilterUse::kRequired);
    }
    return tree_.editor().StageCopy(partition_, std::exchange(copy_, {}));
  }

  Status Publish() override {
    // The flush of the old copy's deletion would remove the new tables too.
    TL_RETURN_IF_ERROR(tree_.WaitForFlush(tree_.sealed_layer_count()));
    return tree_.editor().PublishCopy(partition_);
  }

 private:
  Status AddRow(std::string_view key, std::string_view value) {
    key_.resize(kPartitionPrefixSize);
    return writer_->AddEntry({key_.append(key), value});
  }

  // The state sorts before the rows, so it needs a table of its own.
  Status AddState(std::string_view state) {
    TL_RETURN_IF_ERROR(FinishRun());
    TL_RETURN_IF_ERROR(SelectRun(0));
    TL_RETURN_IF_ERROR(AddRow(CheckpointingRowStore::kStateKey, state));
    return FinishRun();
  }

  Status AddPiece(const PieceHeader& header, std::string_view bytes) {
    if (header.run_index > last_piece_run_index_) return MakeMalformedChunkError();
    if (header.run_index < std::exchange(last_piece_run_index_, header.run_index)) {
      TL_RETURN_IF_ERROR(FinishRun());
      remaining_range_ = row_range_;
    }
    TL_RETURN_IF_ERROR(SelectRun(header.run_index));
    if (header.segments.empty()) return AddEntries(bytes);
    const std::optional<std::vector<VerifiedSegment>> segments = VerifyPiece(header, bytes);
    if (!segments) {
      return MakeError(errors::kCorruption,
                       "the copy of the {} bytes at offset {} of the source's table {} is damaged",
                       header.size, header.address.offset, header.address.table_number);
    }
    TL_RETURN_IF_ERROR(ConsumeKeys(segments->front().first_key, segments->back().last_key));
    return writer_->AddSegments(*segments, header.statistics);
  }

  Status AddEntries(std::string_view bytes) {
    StoredEntry entry;
    for (ByteReader reader(bytes); !reader.empty();) {
      ReadBlockEntry(reader, &entry);
      if (!reader.ok() || entry.sequence != 0) return MakeMalformedChunkError();
      TL_RETURN_IF_ERROR(ConsumeKeys(entry.key, entry.key));
      TL_RETURN_IF_ERROR(writer_->AddEntry(entry));
    }
    return OkStatus();
  }

  // Checks that the keys are rows of the partition, and follow the earlier ones of their run.
  Status ConsumeKeys(std::string_view first_key, std::string_view last_key) {
    if (first_key < remaining_range_.begin || last_key >= remaining_range_.end) {
      return MakeMalformedChunkError();
    }
    remaining_range_.begin.assign(last_key).push_back('\0');
    return OkStatus();
  }

  // Makes `writer_` write to the run of `copy_` with `index`.
  Status SelectRun(size_t index) {
    if (writer_ && run_index_ == index) return OkStatus();
    TL_RETURN_IF_ERROR(FinishRun());
    run_index_ = index;
    writer_.emplace(&tree_.directory(),
                    TableOptions{.filter_bits_per_key =
                                     index == 0 ? kLastFilterBitsPerKey : kUpperFilterBitsPerKey,
                                 .reserved_size = tree_.directory().reserved_size()});
    return OkStatus();
  }

  Status FinishRun() {
    if (!writer_) return OkStatus();
    TL_ASSIGN_OR_RETURN(const TableRun run, writer_->FinishRun());
    writer_.reset();
    copy_.resize(std::max(copy_.size(), run_index_ + 1));
    for (const TableSlice& slice : run.slices()) copy_[run_index_].AddSlice(slice);
    return OkStatus();
  }

  Status MakeMalformedChunkError() const {
    return MakeError(errors::kCorruption, "a copied chunk of partition {} is malformed",
                     partition_);
  }

  LsmTree& tree_;
  const PartitionId partition_;
  std::string key_;
  const KeyRange row_range_;
  PartitionCopy copy_;  // The finished tables.
  std::optional<TableRunWriter> writer_;
  size_t run_index_ = 0;  // That of `writer_`.
  size_t last_piece_run_index_ = kMaxCopiedRunCount;
  KeyRange remaining_range_;  // The keys that the next piece of that run may have.
};

}  // namespace

std::unique_ptr<PartitionLoader> CreateTableLoader(LsmTree* tree, PartitionId partition) {
  return std::make_unique<TableLoader>(tree, partition);
}

}  // namespace twinleaf::storage
