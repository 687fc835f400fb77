#include "transaction/participant/spill/staged_runs.h"

#include <algorithm>
#include <mutex>
#include <utility>

#include "access/sorted_run.h"
#include "base/errors.h"

namespace twinleaf::transaction {
namespace {

using spill::Block;
using spill::BlockPointer;
using spill::IoMode;
using storage::Mutation;

// No load has this id, so its key range is free.
constexpr access::LoadId kStagingLoadId = 0;
constexpr size_t kBlockSize = size_t{8} << 10;
constexpr size_t kMaxCachedBlockSize = size_t{256} << 10;
// Follows the values of RunKind.
constexpr char kPieceTag = 3;

std::string MakePieceKey(std::string prefix, uint64_t piece_index) {
  prefix.push_back(kPieceTag);
  ByteWriter(&prefix).WriteBigEndian(piece_index);
  return prefix;
}

class StagedRun final : public spill::SortedRun {
 public:
  StagedRun(std::shared_ptr<storage::RowReader> rows, PartitionId partition, TransactionId id,
            RunKind kind)
      : rows_(std::move(rows)),
        partition_(partition),
        prefix_(MakeStagingPrefix(id)),
        blocks_(MakePrefixRange(prefix_ + static_cast<char>(kind))) {}

  StatusOr<BlockPointer> FindBlock(std::string_view key, IoMode mode) const override {
    if (const std::lock_guard lock(mutex_); last_found_block_ != nullptr &&
                                            key >= last_found_block_->entries.front().key &&
                                            key <= last_found_block_->entries.back().key) {
      return last_found_block_;
    }
    TL_ASSIGN_OR_RETURN(BlockPointer block,
                        ReadBlock({MakeBlockKey(key), blocks_.end}, ScanDirection::kForward, mode));
    if (block != nullptr && block->bytes.size() <= kMaxCachedBlockSize) {
      const std::lock_guard lock(mutex_);
      last_found_block_ = block;
    }
    return block;
  }

  StatusOr<BlockPointer> ReadLastBlock(IoMode mode) const override {
    return ReadBlock(blocks_, ScanDirection::kBackward, mode);
  }

  StatusOr<BlockPointer> ReadAdjacentBlock(const Block& block, ScanDirection direction,
                                           IoMode mode) const override {
    const std::string key = MakeBlockKey(block.entries.back().key);
    return ReadBlock(direction == ScanDirection::kForward ? KeyRange{key + '\0', blocks_.end}
                                                          : KeyRange{blocks_.begin, key},
                     direction, mode);
  }

 private:
  std::string MakeBlockKey(std::string_view last_key) const {
    return std::string(blocks_.begin).append(last_key);
  }

  // Returns the first block that a scan of `range` finds.
  StatusOr<BlockPointer> ReadBlock(const KeyRange& range, ScanDirection direction,
                                   IoMode mode) const {
    const auto read_mode =
        mode == IoMode::kBlocking ? storage::ReadMode::kBlocking : storage::ReadMode::kCacheOnly;
    const std::unique_ptr<Cursor> cursor = rows_->Scan(partition_, range, direction, read_mode);
    if (!cursor->Next()) {
      TL_RETURN_IF_ERROR(cursor->status());
      return nullptr;
    }
    ByteReader reader(cursor->value());
    const uint64_t first_piece = reader.ReadVarint();
    const uint64_t piece_count = reader.ReadVarint();
    std::string bytes;
    std::string piece;
    for (uint64_t i = 0; i < piece_count; ++i) {
      TL_ASSIGN_OR_RETURN(
          const bool exists,
          rows_->Get(partition_, MakePieceKey(prefix_, first_piece + i), read_mode, &piece));
      if (!exists)
        return MakeError(errors::kCorruption, "piece {} of a staged transaction is missing",
                         first_piece + i);
      bytes.append(piece);
    }
    bytes.append(reader.remaining());
    return Block::Decode(std::move(bytes));
  }

  std::shared_ptr<storage::RowReader> rows_;
  PartitionId partition_;
  std::string prefix_;
  KeyRange blocks_;
  mutable std::mutex mutex_;
  mutable BlockPointer last_found_block_;
};

}  // namespace

std::string MakeStagingPrefix(TransactionId id) {
  std::string prefix = access::GetLoadRange(kStagingLoadId).begin;
  ByteWriter writer(&prefix);
  Encode(id, writer);
  return prefix;
}

std::string MakeStagedPartKey(TransactionId id, uint64_t part_index) {
  std::string key = MakeStagingPrefix(id);
  ByteWriter(&key).WriteVarint(part_index);
  return key;
}

StatusOr<std::string> ReadStagedBatch(storage::RowReader& rows, PartitionId partition,
                                      TransactionId id, uint64_t part_count) {
  std::string batch;
  std::string part;
  for (uint64_t i = 0; i < part_count; ++i) {
    TL_ASSIGN_OR_RETURN(const bool exists, rows.Get(partition, MakeStagedPartKey(id, i),
                                                    storage::ReadMode::kBlocking, &part));
    if (!exists)
      return MakeError(errors::kCorruption, "part {} of a staged transaction is missing", i);
    if (i == 0) batch.reserve(part_count * part.size());
    batch.append(part);
  }
  return batch;
}

Status RunStager::EncodePart(std::string* batch) {
  for (const size_t end_size = batch->size() + part_size_;
       batch->size() < end_size && !is_complete();) {
    if (block_.empty()) {
      TL_RETURN_IF_ERROR(ReadBlock());
      continue;
    }
    const std::string_view rest = std::string_view(block_).substr(block_offset_);
    if (rest.size() > part_size_) {
      AppendMutation(Mutation{Mutation::Kind::kPut, MakePieceKey(prefix_, piece_count_++),
                              rest.substr(0, part_size_)},
                     batch);
      block_offset_ += part_size_;
      continue;
    }
    const uint64_t block_piece_count = std::exchange(block_offset_, 0) / part_size_;
    std::string value;
    ByteWriter writer(&value);
    writer.WriteVarint(piece_count_ - block_piece_count);
    writer.WriteVarint(block_piece_count);
    writer.WriteRaw(rest);
    AppendMutation(Mutation{Mutation::Kind::kPut, block_key_, value}, batch);
    block_.clear();
  }
  return OkStatus();
}

Status RunStager::ReadBlock() {
  const RunKind kind = kRunKinds[kind_index_];
  if (entries_ == nullptr) entries_ = runs_->MergeRuns(kind, /*keeps_history=*/false);
  while (entries_->Next()) {
    Block::AppendEntry(entries_->key(), entries_->value(), &block_);
    block_key_.assign(prefix_).append(1, static_cast<char>(kind)).append(entries_->key());
    staged_runs_[kind_index_].ExtendBounds(kind, entries_->key(), entries_->value());
    if (block_.size() >= std::min(kBlockSize, part_size_)) return OkStatus();
  }
  ++kind_index_;
  return std::exchange(entries_, nullptr)->status();
}

List<RunBound> RunStager::ListBounds() const {
  List<RunBound> bounds;
  for (size_t kind = 0; kind < staged_runs_.size(); ++kind) {
    for (const KeyRange& range : staged_runs_[kind].bounds)
      bounds.push_back({static_cast<uint32_t>(kind), range.begin, range.end});
  }
  return bounds;
}

std::shared_ptr<const SpilledRuns> OpenStagedRuns(storage::RowStore& store, PartitionId partition,
                                                  TransactionId id, const StagedValue& staged) {
  const std::shared_ptr<storage::RowReader> rows = store.CreateSnapshot();
  auto runs = std::make_shared<SpilledRuns>();
  for (const RunKind kind : kRunKinds) {
    SpilledRun run{.entries = std::make_shared<StagedRun>(rows, partition, id, kind)};
    for (const RunBound& bound : staged.run_bounds) {
      if (bound.run_kind == static_cast<uint32_t>(kind))
        run.bounds.push_back({std::string(bound.begin), std::string(bound.end)});
    }
    if (!run.bounds.empty()) runs->GetRuns(kind).push_back(std::move(run));
  }
  return runs;
}

}  // namespace twinleaf::transaction
