#include "access/sorted_run.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "access/compression.h"
#include "base/bytes.h"
#include "base/cluster_version.h"
#include "base/errors.h"

namespace twinleaf::access {
namespace {

constexpr uint8_t kBlockFormatVersion = GetConstantFormatVersion<StoredFormat::kSortedRunBlock>();

using KeyHead = unsigned __int128;

// Returns the first 16 bytes of `key` as a number, which decides most comparisons.
KeyHead GetKeyHead(std::string_view key) {
  std::array<uint64_t, 2> words{};
  std::memcpy(words.data(), key.data(), std::min(key.size(), sizeof(words)));
  return KeyHead{__builtin_bswap64(words[0])} << 64 | __builtin_bswap64(words[1]);
}

std::string MakeLoadPrefix(LoadId load_id) {
  std::string prefix(1, kLoadKeyPrefix);
  ByteWriter(&prefix).WriteBigEndian(load_id);
  return prefix;
}

void EncodeBlock(uint64_t run_id, std::string_view entries, std::string* value) {
  value->clear();
  ByteWriter writer(value);
  writer.WriteFixed(kBlockFormatVersion);
  writer.WriteVarint(run_id);
  writer.WriteVarint(entries.size());
  AppendCompressed(entries, value);
}

}  // namespace

KeyRange GetLoadRange(LoadId load_id) { return MakePrefixRange(MakeLoadPrefix(load_id)); }

KeyRange GetBlockRange(LoadId load_id) {
  KeyRange range = GetLoadRange(load_id);
  range.begin.push_back('\1');
  return range;
}

std::string MakeMarkerKey(LoadId load_id, LoadStage stage) {
  return MakeLoadPrefix(load_id) + '\0' + static_cast<char>(stage);
}

std::optional<LoadId> ParseLoadRangeBegin(std::string_view key) {
  if (key.size() != 1 + sizeof(LoadId) || key.front() != kLoadKeyPrefix) return std::nullopt;
  return ByteReader(key.substr(1)).ReadBigEndian<LoadId>();
}

Status DuplicateEntry::ConvertToStatus() const {
  std::string payload;
  ByteWriter writer(&payload);
  writer.WriteVarint(run_id);
  writer.WriteString(key);
  writer.WriteString(value);
  return MakeErrorFromText(errors::kDuplicateRunEntry, payload);
}

std::optional<DuplicateEntry> DuplicateEntry::FromStatus(const Status& status) {
  if (!HasErrorCode(status, errors::kDuplicateRunEntry)) return std::nullopt;
  ByteReader reader(GetMessage(status));
  // A message has a size limit. A truncated one gives an empty value, and a prefix of the key.
  DuplicateEntry entry;
  entry.run_id = reader.ReadVarint();
  const uint64_t key_size = reader.ReadVarint();
  entry.key = reader.remaining().substr(0, key_size);
  reader.ReadRaw(key_size);
  entry.value = reader.ReadString();
  return entry;
}

void RunWriter::AddEntry(std::string_view key, std::string_view value) {
  const size_t offset = bytes_.size();
  ByteWriter writer(&bytes_);
  writer.WriteString(key);
  writer.WriteString(value);
  entries_.push_back({GetKeyHead(key), offset, bytes_.size() - offset});
}

void RunWriter::Finish(LoadId load_id, uint64_t run_id, size_t block_size, BlockConsumer consume) {
  const auto get_key = [this](const Entry& entry) {
    return ByteReader(std::string_view(bytes_).substr(entry.offset)).ReadString();
  };
  const auto is_less = [&](const Entry& left, const Entry& right) {
    if (left.key_head != right.key_head) return left.key_head < right.key_head;
    return get_key(left) < get_key(right);
  };
  if (!std::ranges::is_sorted(entries_, is_less)) std::ranges::sort(entries_, is_less);
  std::string block;
  std::string value;
  for (size_t index = 0; index < entries_.size();) {
    // The suffix keeps blocks apart that start with the same key.
    std::string key = MakeLoadPrefix(load_id).append(get_key(entries_[index]));
    ByteWriter(&key).WriteBigEndian(run_id);
    ByteWriter(&key).WriteBigEndian(static_cast<uint32_t>(index));
    block.clear();
    do {
      block.append(bytes_, entries_[index].offset, entries_[index].size);
      ++index;
    } while (index < entries_.size() && block.size() + entries_[index].size <= block_size);
    EncodeBlock(run_id, block, &value);
    consume(key, value);
  }
}

struct RunMerger::Block {
  // Returns false if `encoded` is malformed. Otherwise the block is at its first entry.
  bool Decode(std::string_view encoded) {
    ByteReader header(encoded);
    const auto version = header.ReadFixed<uint8_t>();
    run_id = header.ReadVarint();
    const uint64_t size = header.ReadVarint();
    const std::string_view payload = header.remaining();
    if (version != kBlockFormatVersion || !IsPlausibleUncompressedSize(payload, size)) return false;
    bytes = std::make_unique_for_overwrite<char[]>(size);
    reader = ByteReader({bytes.get(), size});
    return Decompress(payload, {bytes.get(), size}) && ReadEntry();
  }

  bool ReadEntry() {
    if (reader.empty()) return false;
    key = reader.ReadString();
    value = reader.ReadString();
    key_head = GetKeyHead(key);
    return reader.ok();
  }

  static bool IsGreater(const BlockPointer& left, const BlockPointer& right) {
    if (left->key_head != right->key_head) return left->key_head > right->key_head;
    return left->key > right->key;
  }

  KeyHead key_head = 0;
  std::string_view key;
  std::string_view value;
  ByteReader reader{{}};
  uint64_t run_id = 0;
  std::unique_ptr<char[]> bytes;
};

namespace {
Status MakeBlockError() { return MakeError(errors::kCorruption, "a block of a run is malformed"); }
}  // namespace

RunMerger::RunMerger(std::unique_ptr<Cursor> blocks) : blocks_(std::move(blocks)) {
  ReadNextBlock();
}

RunMerger::~RunMerger() = default;

uint64_t RunMerger::GetRunId() const { return current_block_->run_id; }

void RunMerger::ReadNextBlock() {
  next_block_ = nullptr;
  if (!blocks_->Next()) {
    status_ = blocks_->status();
  } else if (auto block = std::make_unique<Block>(); block->Decode(blocks_->value())) {
    next_block_ = std::move(block);
  } else {
    status_ = MakeBlockError();
  }
}

void RunMerger::PushBlock(BlockPointer block) {
  heap_.push_back(std::move(block));
  std::ranges::push_heap(heap_, [](auto& a, auto& b) { return Block::IsGreater(a, b); });
}

bool RunMerger::Next() {
  if (!status_.ok()) return false;
  if (current_block_ != nullptr) {
    previous_key_.assign(key_);
    previous_run_id_ = current_block_->run_id;
    if (!current_block_->ReadEntry()) {
      if (!current_block_->reader.ok()) status_ = MakeBlockError();
      current_block_ = nullptr;
    } else if (!heap_.empty() && Block::IsGreater(current_block_, heap_.front())) {
      PushBlock(std::move(current_block_));
    }
  }
  if (current_block_ == nullptr && !heap_.empty()) {
    std::ranges::pop_heap(heap_, [](auto& a, auto& b) { return Block::IsGreater(a, b); });
    current_block_ = std::move(heap_.back());
    heap_.pop_back();
  }
  // No unread block starts below `next_block_`.
  if (status_.ok() && next_block_ != nullptr &&
      (current_block_ == nullptr || Block::IsGreater(current_block_, next_block_))) {
    if (current_block_ != nullptr) PushBlock(std::move(current_block_));
    current_block_ = std::move(next_block_);
    ReadNextBlock();
  }
  if (current_block_ == nullptr || !status_.ok()) return false;
  key_ = current_block_->key;
  value_ = current_block_->value;
  if (key_ != previous_key_) return true;
  status_ =
      DuplicateEntry{std::max(previous_run_id_, GetRunId()), std::string(key_), std::string(value_)}
          .ConvertToStatus();
  return false;
}

}  // namespace twinleaf::access
