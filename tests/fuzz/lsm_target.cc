#include <algorithm>
#include <memory>
#include <string>
#include <vector>

#include "base/check.h"
#include "storage/lsm/manifest.h"
#include "storage/lsm/tree_reader.h"
#include "tests/fuzz/targets.h"
#include "tests/support/simulated_io/memory_table_disk.h"

namespace twinleaf::fuzz {
namespace {

using storage::BlockTrailer;
using storage::ReadMode;

constexpr char kDirectory[] = "/rows";
constexpr char kManifestPath[] = "/rows/tables";
constexpr uint64_t kTableNumber = 1;

void ReadPartition(const storage::TreeReader& reader, PartitionId partition) {
  const KeyRange range = storage::GetPartitionKeyRange(partition);
  std::string value;
  for (const auto rows = reader.ScanUncached(range, ScanDirection::kForward, ReadMode::kBlocking);
       rows->Next();) {
    reader.Get(rows->key(), ReadMode::kBlocking, &value).IgnoreError();
    reader
        .Scan({range.begin, std::string(rows->key())}, ScanDirection::kBackward,
              ReadMode::kBlocking)
        ->Next();
  }
}

}  // namespace

// The input is a manifest, followed by the payload and the uncompressed size of each block of a
// table. They get valid checksums, so that mutations reach the decoders.
void FuzzLsmFiles(std::string_view input) {
  simulated_io::MemoryTableDisk disk;
  storage::TableDirectory directory(&disk, kDirectory, std::make_shared<storage::IndexCache>(4096));
  ByteReader reader(input);
  TL_CHECK(
      io::WriteCheckedFile(disk, kManifestPath, storage::kLsmFormatVersion, reader.ReadString())
          .ok());
  std::string table;
  while (!reader.empty()) {
    const std::string_view payload = reader.ReadString();
    const BlockTrailer trailer = storage::MakeBlockTrailer(
        {kTableNumber, table.size()}, storage::HashBlock(payload, reader.ReadFixed<uint32_t>()));
    table.append(payload).append(reinterpret_cast<const char*>(&trailer), sizeof(trailer));
  }
  TL_CHECK(
      disk.CreateImmutableFile(directory.GetTablePath(kTableNumber)).value()->Append(table).ok());
  const StatusOr<storage::LevelSet> levels = storage::Manifest(&directory).ReadLevels();
  if (!levels.ok()) return;
  const storage::TreeReader tree(std::make_shared<storage::TreeVersion>(storage::TreeVersion{
                                     .levels = std::make_shared<storage::LevelSet>(*levels)}),
                                 storage::kLatestSequence);
  for (const PartitionId partition : tree.ListStoredPartitions()) ReadPartition(tree, partition);
}

std::vector<std::string> MakeLsmSeeds() {
  simulated_io::MemoryTableDisk disk;
  storage::TableDirectory directory(&disk, kDirectory, std::make_shared<storage::IndexCache>(4096));
  storage::TableRunWriter table_writer(&directory, {});
  for (int i = 0; i < 8; ++i) {
    const std::string key = storage::EncodeStoreKey(i / 4, fmt::format("indx\x81{}", i));
    TL_CHECK(table_writer.AddEntry({key, std::string(i < 4 ? 1500 : 1, 'v'), 0, i == 5}).ok());
  }
  storage::LevelSet levels;
  levels.runs.back() = table_writer.FinishRun().value();
  const storage::TablePointer table = levels.runs.back().slices().front().table;
  levels.staged_copies[1].emplace_back().AddSlice({table, storage::GetPartitionKeyRange(1)});
  TL_CHECK(storage::Manifest(&directory).StoreLevels(levels).ok());

  std::string bytes(table->file().GetSize(), '\0');
  TL_CHECK(table->ReadBytes(0, bytes, ReadMode::kBlocking).ok());
  std::string seed;
  ByteWriter writer(&seed);
  writer.WriteString(io::ReadCheckedFile(disk, kManifestPath, storage::kLsmFormatVersion).value());
  size_t offset = 0;
  const auto add_block = [&](size_t end_offset) {
    const size_t trailer_offset = end_offset - sizeof(BlockTrailer);
    writer.WriteString(bytes.substr(offset, trailer_offset - offset));
    writer.WriteRaw(bytes.substr(trailer_offset, sizeof(uint32_t)));
    offset = end_offset;
  };
  for (const storage::Table::Segment& segment : table->segments()) {
    const storage::Table::PinnedIndex pinned = table->ReadStoredIndex(segment).value();
    for (size_t i = 1; i <= pinned.index.block_count(); ++i)
      add_block(segment.offset + pinned.index.GetBlockOffset(i));
    add_block(offset + segment.index_size);
    add_block(offset + segment.filter_size);
  }
  add_block(bytes.size() - storage::kFooterSize);
  add_block(bytes.size());
  return {seed};
}

}  // namespace twinleaf::fuzz
