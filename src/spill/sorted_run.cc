#include "spill/sorted_run.h"

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "base/errors.h"

namespace twinleaf::spill {
namespace {

constexpr size_t kMaxCachedBlockSize = size_t{512} << 10;

class RunCursor final : public Cursor {
 public:
  RunCursor(const SortedRun* run, KeyRange range, ScanDirection direction, IoMode mode)
      : run_(*run), range_(std::move(range)), direction_(direction), mode_(mode) {}

  bool Next() override {
    if (!std::exchange(has_started_, true)) status_ = Seek();
    const bool is_forward = direction_ == ScanDirection::kForward;
    if (block_ != nullptr && position_ == (is_forward ? block_->entries.size() : 0)) {
      StatusOr<BlockPointer> next = run_.ReadAdjacentBlock(*block_, direction_, mode_);
      status_ = next.status();
      block_ = std::move(next).value_or(nullptr);
      position_ = is_forward || block_ == nullptr ? 0 : block_->entries.size();
    }
    if (block_ == nullptr) return false;
    const Entry& entry = block_->entries[is_forward ? position_++ : --position_];
    key_ = entry.key;
    value_ = entry.value;
    if (!range_.Contains(key_)) block_ = nullptr;
    return block_ != nullptr;
  }

 private:
  Status Seek() {
    const bool is_forward = direction_ == ScanDirection::kForward;
    const std::string_view bound = is_forward ? range_.begin : range_.end;
    if (is_forward || !bound.empty()) {
      TL_ASSIGN_OR_RETURN(block_, run_.FindBlock(bound, mode_));
    }
    if (block_ != nullptr) {
      position_ = std::ranges::lower_bound(block_->entries, bound, {}, &Entry::key) -
                  block_->entries.begin();
    } else if (!is_forward) {
      TL_ASSIGN_OR_RETURN(block_, run_.ReadLastBlock(mode_));
      if (block_ != nullptr) position_ = block_->entries.size();
    }
    return OkStatus();
  }

  const SortedRun& run_;
  KeyRange range_;
  ScanDirection direction_;
  IoMode mode_;
  bool has_started_ = false;
  BlockPointer block_;   // Null at the end.
  size_t position_ = 0;  // The cursor is between this entry and the one before it.
};

}  // namespace

void Block::AppendEntry(std::string_view key, std::string_view value, std::string* bytes) {
  ByteWriter writer(bytes);
  writer.WriteString(key);
  writer.WriteString(value);
}

StatusOr<BlockPointer> Block::Decode(std::string bytes, size_t index) {
  auto block = std::make_shared<Block>();
  block->bytes = std::move(bytes);
  block->index = index;
  ByteReader reader(block->bytes);
  while (!reader.empty()) block->entries.push_back({reader.ReadString(), reader.ReadString()});
  if (!reader.ok() || block->entries.empty()) {
    return MakeError(errors::kCorruption, "a block of a sorted run is malformed");
  }
  return block;
}

std::unique_ptr<Cursor> SortedRun::Scan(KeyRange range, ScanDirection direction,
                                        IoMode mode) const {
  return std::make_unique<RunCursor>(this, std::move(range), direction, mode);
}

StatusOr<BlockPointer> FileRun::FindBlock(std::string_view key, IoMode mode) const {
  if (last_keys_.empty()) return ReadBlock(0, mode);
  const size_t index =
      std::lower_bound(last_keys_.begin(), last_keys_.end(), key) - last_keys_.begin();
  if (const std::lock_guard lock(mutex_);
      last_found_block_ != nullptr && last_found_block_->index == index) {
    return last_found_block_;
  }
  TL_ASSIGN_OR_RETURN(BlockPointer block, ReadBlock(index, mode));
  if (block != nullptr && block->bytes.size() <= kMaxCachedBlockSize) {
    const std::lock_guard lock(mutex_);
    last_found_block_ = block;
  }
  return block;
}

StatusOr<BlockPointer> FileRun::ReadLastBlock(IoMode mode) const {
  return ReadBlock(handles_.size() - 1, mode);
}

StatusOr<BlockPointer> FileRun::ReadAdjacentBlock(const Block& block, ScanDirection direction,
                                                  IoMode mode) const {
  return ReadBlock(direction == ScanDirection::kForward ? block.index + 1 : block.index - 1, mode);
}

// The index before the first one has wrapped around.
StatusOr<BlockPointer> FileRun::ReadBlock(size_t index, IoMode mode) const {
  if (index >= handles_.size()) return nullptr;
  TL_ASSIGN_OR_RETURN(std::string bytes, file_->ReadBlock(handles_[index], mode));
  return Block::Decode(std::move(bytes), index);
}

FileRun::Builder::Builder(std::shared_ptr<SpillFile> file, size_t block_size, bool is_searchable,
                          IoMode mode)
    : block_size_(block_size), is_searchable_(is_searchable), mode_(mode) {
  run_->file_ = std::move(file);
}

Status FileRun::Builder::AddEntry(std::string_view key, std::string_view value) {
  Block::AppendEntry(key, value, &block_);
  if (is_searchable_) last_key_ = key;
  ++run_->entry_count_;
  return block_.size() < block_size_ ? OkStatus() : WriteBlock();
}

StatusOr<std::shared_ptr<const FileRun>> FileRun::Builder::Finish() {
  if (!block_.empty()) TL_RETURN_IF_ERROR(WriteBlock());
  TL_RETURN_IF_ERROR(run_->file_->Flush(mode_));
  size_t size = run_->handles_.capacity() * sizeof(BlockHandle);
  for (const std::string& key : run_->last_keys_) size += sizeof(std::string) + key.size();
  if (is_searchable_) size += std::min(run_->max_block_size_, kMaxCachedBlockSize);
  run_->memory_.ForceResize(size);
  return std::move(run_);
}

Status FileRun::Builder::WriteBlock() {
  TL_ASSIGN_OR_RETURN(const BlockHandle handle, run_->file_->AppendBlock(block_, mode_));
  run_->handles_.push_back(handle);
  if (is_searchable_) run_->last_keys_.push_back(last_key_);
  run_->byte_count_ += block_.size();
  run_->max_block_size_ = std::max(run_->max_block_size_, block_.size());
  block_.clear();
  return OkStatus();
}

bool MergingCursor::Next() {
  const auto is_later = [this](size_t left, size_t right) {
    const int order = inputs_[left]->key().compare(inputs_[right]->key());
    return order == 0 ? left > right : (order > 0) == (direction_ == ScanDirection::kForward);
  };
  const auto advance_last_input = [&] {
    Cursor& input = *inputs_[heap_.back()];
    if (input.Next()) {
      std::ranges::push_heap(heap_, is_later);
    } else {
      status_.Update(input.status());
      heap_.pop_back();
    }
  };
  if (!heap_.empty() && status_.ok()) advance_last_input();
  while (started_count_ < inputs_.size()) {
    heap_.push_back(started_count_++);
    advance_last_input();
  }
  if (heap_.empty() || !status_.ok()) return false;
  std::ranges::pop_heap(heap_, is_later);
  key_ = inputs_[heap_.back()]->key();
  value_ = inputs_[heap_.back()]->value();
  return true;
}

}  // namespace twinleaf::spill
