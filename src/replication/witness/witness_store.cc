#include "replication/witness/witness_store.h"

#include <xxhash.h>

#include <utility>

#include "base/check.h"
#include "base/cluster_version.h"
#include "base/errors.h"

namespace twinleaf::replication {
namespace {

// A block holds the XXH3-64 of its other bytes, the format version (32 bits), the size of its
// entries as a varint, the entries, and zeros.
constexpr uint32_t kPositionsFormatVersion =
    GetConstantFormatVersion<StoredFormat::kWitnessPositions>();
constexpr size_t kMaxEntriesSize = io::kBlockSize - 14;
// A turn appends this many bytes of changes.
constexpr uint64_t kTimeSliceSize = 15 * io::kBlockSize;

class BlockEncoder {
 public:
  void AddEntry(const WitnessEntry& entry) {
    if (entries_.size() + WitnessEntry::kMaxEncodedSize > kMaxEntriesSize) SealBlock();
    ByteWriter writer(&entries_);
    WriteWitnessEntry(entry, writer);
  }

  std::string FinishBlocks() && {
    SealBlock();
    return std::move(blocks_);
  }

 private:
  void SealBlock() {
    std::string body;
    ByteWriter writer(&body);
    writer.WriteFixed(kPositionsFormatVersion);
    writer.WriteString(std::exchange(entries_, {}));
    body.resize(io::kBlockSize - sizeof(uint64_t));
    ByteWriter(&blocks_).WriteFixed<uint64_t>(XXH3_64bits(body.data(), body.size()));
    blocks_.append(body);
  }

  std::string entries_;
  std::string blocks_;
};

// Replaces the file at `path` atomically with `blocks`, and allocates the rest of a turn.
StatusOr<std::unique_ptr<io::File>> ReplaceFile(io::Disk& disk, const std::string& path,
                                                const std::string& blocks) {
  const std::string temporary_path = path + ".tmp";
  TL_ASSIGN_OR_RETURN(const auto file,
                      disk.OpenFile(temporary_path, io::Disk::OpenMode::kCreateIfMissing));
  TL_RETURN_IF_ERROR(file->Write(0, blocks + std::string(kTimeSliceSize, '\0')));
  TL_RETURN_IF_ERROR(file->Sync());
  TL_RETURN_IF_ERROR(disk.RenameFile(temporary_path, path));
  return disk.OpenFile(path, io::Disk::OpenMode::kExisting);
}

}  // namespace

Status WitnessStore::Open(io::Disk& disk, const std::string& directory) {
  TL_RETURN_IF_ERROR(disk.CreateDirectories(directory));
  const std::array paths = {directory + "/positions-0", directory + "/positions-1"};
  for (size_t index = 0; index < paths.size(); ++index) {
    TL_ASSIGN_OR_RETURN(files_[index],
                        disk.OpenFile(paths[index], io::Disk::OpenMode::kCreateIfMissing));
    TL_RETURN_IF_ERROR(LoadFile(*files_[index], paths[index]));
  }
  // Either file may hold the newest states, so neither can be overwritten yet.
  const std::string blocks = EncodeAllStates();
  TL_ASSIGN_OR_RETURN(files_[0], ReplaceFile(disk, paths[0], blocks));
  write_offset_ = blocks.size();
  slice_end_offset_ = blocks.size() + kTimeSliceSize;
  return OkStatus();
}

Status WitnessStore::LoadFile(io::File& file, const std::string& path) {
  TL_ASSIGN_OR_RETURN(const uint64_t size, file.GetSize());
  TL_ASSIGN_OR_RETURN(const std::string contents, file.Read(0, size));
  for (size_t offset = 0; offset + io::kBlockSize <= contents.size(); offset += io::kBlockSize) {
    ByteReader block(std::string_view(contents).substr(offset, io::kBlockSize));
    const auto checksum = block.ReadFixed<uint64_t>();
    if (checksum != XXH3_64bits(block.remaining().data(), block.remaining().size())) continue;
    const auto version = block.ReadFixed<uint32_t>();
    if (version == 0 || version > kPositionsFormatVersion) {
      return MakeError(errors::kUnsupported, "{} has format version {}, expected 1 to {}", path,
                       version, kPositionsFormatVersion);
    }
    for (ByteReader reader(block.ReadString()); !reader.empty();) {
      const WitnessEntry entry = ReadWitnessEntry(reader, /*has_fence_epoch=*/version >= 2);
      states_[entry.partition].Merge(entry.state);
    }
  }
  return OkStatus();
}

WitnessState WitnessStore::GetState(PartitionId partition) const {
  const auto entry = states_.find(partition);
  return entry == states_.end() ? WitnessState{} : entry->second;
}

WitnessState WitnessStore::MergeEntry(const WitnessEntry& entry) {
  WitnessState& state = states_[entry.partition];
  if (!state.Covers(entry.state)) {
    state.Merge(entry.state);
    changed_partitions_.insert(entry.partition);
  }
  return state;
}

void WitnessStore::WriteChanges(io::EventLoop& loop, StatusCallback callback) {
  BlockEncoder encoder;
  for (const PartitionId id : changed_partitions_) encoder.AddEntry({id, states_.at(id)});
  changed_partitions_.clear();
  std::string blocks = std::move(encoder).FinishBlocks();
  if (write_offset_ + blocks.size() > slice_end_offset_) {
    std::swap(files_[0], files_[1]);
    blocks = EncodeAllStates();
    write_offset_ = 0;
    slice_end_offset_ = blocks.size() + kTimeSliceSize;
  }
  TL_CHECK(blocks.size() % io::kBlockSize == 0, "the size of the blocks is {}", blocks.size());
  files_[0]->WriteDurably(write_offset_, blocks, loop, std::move(callback));
  write_offset_ += blocks.size();
}

std::string WitnessStore::EncodeAllStates() const {
  BlockEncoder encoder;
  for (const auto& [id, state] : states_) encoder.AddEntry({id, state});
  return std::move(encoder).FinishBlocks();
}

}  // namespace twinleaf::replication
