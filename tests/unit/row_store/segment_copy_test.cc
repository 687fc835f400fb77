#include <gtest/gtest.h>

#include <optional>
#include <random>

#include "base/errors.h"
#include "storage/checkpointing_row_store.h"
#include "storage/lsm/segment_chunk.h"
#include "storage/lsm/table_loader.h"
#include "storage/lsm/tree_exporter.h"
#include "tests/support/simulated_io/memory_table_disk.h"
#include "tests/unit/row_store/row_store_helpers.h"

namespace twinleaf::storage {
namespace {

// A tree on a disk of its own, and the rows that it should have.
struct ModelledTree {
  Status Reopen() {
    tree.reset();
    TL_RETURN_IF_ERROR(LsmTree::PrepareDirectory(disk, "rows"));
    tree.emplace("rows", LsmTree::Options{.disk = &disk,
                                          .memtable_size = memtable_size,
                                          .index_cache = std::make_shared<IndexCache>(4 << 20)});
    return tree->Open();
  }

  Status Flush() { return tree->WaitForFlush(tree->SealLayer()); }

  void DeleteRange(const KeyRange& range) {
    tree->DeleteRange(range);
    rows.erase(rows.lower_bound(range.begin), rows.lower_bound(range.end));
  }

  std::vector<std::string> ListTables() {
    std::vector<std::string> names = disk.ListDirectory("rows").value();
    std::erase_if(names, std::not_fn(&TableDirectory::IsTableName));
    return names;
  }

  simulated_io::MemoryTableDisk disk;
  size_t memtable_size = 16 << 10;
  std::optional<LsmTree> tree;
  Rows rows;
};

class SegmentCopyTest : public testing::TestWithParam<int> {
 protected:
  static constexpr PartitionId kCopiedPartitionCount = 3;
  static constexpr LogPosition kPosition{2, 77};

  void SetUp() override {
    ASSERT_EQ(source.Reopen(), OkStatus());
    ASSERT_EQ(target.Reopen(), OkStatus());
  }

  static KeyRange GetRowRange(PartitionId partition) {
    return {EncodeStoreKey(partition, CheckpointingRowStore::kFirstRowKey),
            EncodeStoreRangeEnd(partition, "")};
  }

  static Rows SelectRows(const Rows& rows, PartitionId partition) {
    const KeyRange range = GetRowRange(partition);
    return {rows.lower_bound(range.begin), rows.lower_bound(range.end)};
  }

  // Each partition has eight indexes, and so several segments in each table.
  std::string DrawKey(PartitionId partition) {
    return EncodeStoreKey(partition, fmt::format("idx{}\x82{}{:03}", random() % 8, random() % 10,
                                                 random() % 100)) +
           key_suffix;
  }

  void PutRows(ModelledTree& model, PartitionId partition, int count) {
    for (; count > 0; --count) {
      std::string value(random() % (random() % 100 == 0 ? 10'000 : 300), 'v');
      if (random() % 4 != 0) std::ranges::generate(value, std::ref(random));
      const std::string key = DrawKey(partition);
      model.tree->PutRow(key, model.rows[key] = value);
    }
  }

  void WriteRandomly(ModelledTree& model, PartitionId partition) {
    const uint64_t action = random() % 40;
    if (action < 20) {
      PutRows(model, partition, 60);
    } else if (action < 28) {
      for (int i = 0; i < 60; ++i) {
        const std::string key = DrawKey(partition);
        model.tree->DeleteRow(key);
        model.rows.erase(key);
      }
    } else if (action < 32) {
      model.DeleteRange(MakePrefixRange(DrawKey(partition).substr(0, 8 + random() % 5)));
    } else if (action < 34) {
      model.tree->PutRow(EncodeStoreKey(partition, CheckpointingRowStore::kStateKey), "old state");
    } else if (action < 36) {
      model.tree->CreateSnapshot();  // The memtable keeps the present versions.
    } else {
      model.tree->SealLayer();
    }
  }

  // Uses both scans and lookups, because only those read the filters.
  static void ExpectRows(ModelledTree& model) {
    const TreeReader reader = model.tree->CreateSnapshot();
    Rows rows;
    for (PartitionId partition = 0; partition < kCopiedPartitionCount; ++partition) {
      const auto cursor =
          reader.ScanUncached(GetRowRange(partition), ScanDirection::kForward, ReadMode::kBlocking);
      while (cursor->Next()) rows.emplace_hint(rows.end(), cursor->key(), cursor->value());
      ASSERT_EQ(cursor->status(), OkStatus());
    }
    ASSERT_TRUE(rows == model.rows) << rows.size() << " rows, expected " << model.rows.size();
    for (std::string value; const auto& [key, expected_value] : rows) {
      ASSERT_EQ(reader.Get(key, ReadMode::kBlocking, &value), StatusOr<bool>(true));
      ASSERT_EQ(value, expected_value);
    }
  }

  StatusOr<std::vector<std::string>> ExportChunks(PartitionId partition) {
    const auto exporter = CreateTreeExporter(source.tree->CreateSnapshot(), partition);
    std::vector<std::string> chunks;
    while (!exporter->IsFinished()) {
      TL_ASSIGN_OR_RETURN(chunks.emplace_back(), exporter->ReadChunk());
    }
    return chunks;
  }

  // Replaces the target's partition by the copy of `loader`, which has `rows`.
  void InstallCopy(PartitionLoader& loader, PartitionId partition, const Rows& rows) {
    ASSERT_EQ(loader.AddRows(MakePut(CheckpointingRowStore::kReflectedLsnKey, "prefix")),
              OkStatus());
    ASSERT_EQ(loader.Finish({}, kPosition), OkStatus());
    target.DeleteRange(GetPartitionKeyRange(partition));
    target.tree->SealLayer();
    ASSERT_EQ(loader.Publish(), OkStatus());
    target.rows.insert(rows.begin(), rows.end());
  }

  void CopyPartition(PartitionId partition) {
    const auto loader = CreateTableLoader(&*target.tree, partition);
    const std::vector<std::string> chunks = ExportChunks(partition).value();
    for (const std::string& chunk : chunks) ASSERT_EQ(loader->AddSegments(chunk), OkStatus());
    InstallCopy(*loader, partition, SelectRows(source.rows, partition));
  }

  // Returns the bytes of stored segments, and those of all pieces.
  std::pair<uint64_t, uint64_t> SumExportedSizes(PartitionId partition) {
    uint64_t segment_size = 0;
    uint64_t total_size = 0;
    const std::vector<std::string> chunks = ExportChunks(partition).value();
    for (const std::string& chunk : chunks) {
      for (ByteReader reader(chunk); !reader.empty();) {
        const PieceHeader header = PieceHeader::Read(reader);
        total_size += reader.ReadRaw(header.size).size();
        segment_size += header.segments.empty() ? 0 : header.size;
      }
    }
    return {segment_size, total_size};
  }

  std::mt19937_64 random{1};
  std::string key_suffix;
  ModelledTree source;
  ModelledTree target;
};

TEST_F(SegmentCopyTest, FlushedRowsAreSentAsStoredSegments) {
  source.tree->compactor().Stop();
  for (PartitionId partition = 0; partition < kCopiedPartitionCount; ++partition)
    PutRows(source, partition, 3000);
  ASSERT_EQ(source.Flush(), OkStatus());
  const auto [segment_size, total_size] = SumExportedSizes(1);
  EXPECT_EQ(segment_size, total_size);
  EXPECT_EQ(total_size, source.tree->EstimateSize(GetPartitionKeyRange(1)));
  CopyPartition(1);
  ExpectRows(target);
}

TEST_F(SegmentCopyTest, DeletedRangesTakeNoSpaceInTheCopy) {
  source.tree->compactor().Stop();
  PutRows(source, 0, 5000);
  ASSERT_EQ(source.Flush(), OkStatus());
  source.DeleteRange({EncodeStoreKey(0, "idx0\x82\x31"), EncodeStoreKey(0, "idx7\x82\x39")});
  CopyPartition(0);
  ExpectRows(target);
  EXPECT_LT(target.tree->stored_size(), source.tree->stored_size() / 10);
}

TEST_F(SegmentCopyTest, CopiesShareALimitedNumberOfRunsInLevel0) {
  source.tree->compactor().Stop();
  target.tree->compactor().Stop();
  for (size_t run = 0; run < 2 * kMaxCopiedLevel0RunCount; ++run) {
    for (int i = 0; i < 20; ++i) WriteRandomly(source, random() % kCopiedPartitionCount);
    ASSERT_EQ(source.Flush(), OkStatus());
  }
  for (PartitionId partition = 0; partition < kCopiedPartitionCount; ++partition)
    CopyPartition(partition);
  EXPECT_EQ(target.tree->compactor().level0_run_count(), kMaxCopiedLevel0RunCount + 1);
  ExpectRows(target);
}

TEST_F(SegmentCopyTest, CopiesLongKeysAndRowsAboveTheSizeOfAChunk) {
  // The source then keeps only bounds of its segments' keys in memory.
  key_suffix = std::string(2000, 'k');
  source.tree->compactor().Stop();
  for (const bool is_flushed : {true, true, false}) {
    PutRows(source, 0, 1000);
    const std::string key = DrawKey(0);
    std::string& value = source.rows[key] = std::string(3 << 20, 0);
    std::ranges::generate(value, std::ref(random));
    source.tree->PutRow(key, value);
    source.DeleteRange(MakePrefixRange(DrawKey(0).substr(0, 10)));
    ASSERT_EQ(is_flushed ? source.Flush() : OkStatus(), OkStatus());
  }
  CopyPartition(0);
  ExpectRows(target);
}

TEST_F(SegmentCopyTest, DamageOfAnyByteOfASegmentFailsBothTheExportAndTheLoad) {
  for (int i = 0; i < 3; ++i)
    source.tree->PutRow(EncodeStoreKey(0, fmt::format("idx0{}", i)), std::string(3000, 'v'));
  ASSERT_EQ(source.Flush(), OkStatus());
  const std::string chunk = ExportChunks(0).value().at(0);
  const size_t segment_size = SumExportedSizes(0).first;
  ASSERT_GT(segment_size, 0);
  const auto file =
      source.disk
          .OpenFile("rows/" + source.ListTables().at(0), io::Disk::OpenMode::kCreateIfMissing)
          .value();
  for (size_t offset = 0; offset < segment_size; ++offset) {
    const std::string byte = file->Read(offset, 1).value();
    ASSERT_EQ(file->Write(offset, std::string(1, static_cast<char>(byte[0] ^ 1))), OkStatus());
    ASSERT_TRUE(HasErrorCode(ExportChunks(0).status(), errors::kCorruption)) << offset;
    ASSERT_EQ(file->Write(offset, byte), OkStatus());

    std::string damaged_chunk = chunk;
    damaged_chunk[chunk.size() - segment_size + offset] ^= 1;
    const Status status = CreateTableLoader(&*target.tree, 0)->AddSegments(damaged_chunk);
    ASSERT_TRUE(HasErrorCode(status, errors::kCorruption)) << offset;
  }
}

TEST_F(SegmentCopyTest, LoaderRefusesTruncatedRepeatedAndForeignChunks) {
  PutRows(source, 0, 20);
  ASSERT_EQ(source.Flush(), OkStatus());
  const std::string chunk = ExportChunks(0).value().at(0);
  const auto is_refused = [&](PartitionId partition, const std::string& bytes) {
    return HasErrorCode(CreateTableLoader(&*target.tree, partition)->AddSegments(bytes),
                        errors::kCorruption);
  };
  EXPECT_FALSE(is_refused(0, chunk));
  EXPECT_TRUE(is_refused(1, chunk));
  EXPECT_TRUE(is_refused(0, chunk + chunk));
  for (size_t size = 1; size < chunk.size(); size += 7)
    ASSERT_TRUE(is_refused(0, chunk.substr(0, size))) << size;
  EXPECT_TRUE(target.ListTables().empty());
}

TEST_F(SegmentCopyTest, ExporterReleasesTheTablesThatItHasRead) {
  PutRows(source, 0, 2000);
  ASSERT_EQ(source.Flush(), OkStatus());
  const auto exporter = CreateTreeExporter(source.tree->CreateSnapshot(), 0);
  source.DeleteRange(GetPartitionKeyRange(0));
  ASSERT_EQ(source.Flush(), OkStatus());
  while (!exporter->IsFinished()) ASSERT_EQ(exporter->ReadChunk().status(), OkStatus());
  EXPECT_TRUE(ManualLoop().RunUntil([&] { return source.ListTables().empty(); }));
}

// Both trees take writes, flush and compact during each copy. The target loses power, or its disk
// fails, at any step, after which it must have the old copy or the new one.
TEST_P(SegmentCopyTest, CopyEqualsItsSnapshot) {
  random.seed(GetParam() + 100 * GTEST_FLAG_GET(random_seed));
  for (int round = 0; round < 25; ++round) {
    for (uint64_t count = random() % 100; count > 0; --count)
      WriteRandomly(source, random() % kCopiedPartitionCount);
    const PartitionId partition = random() % kCopiedPartitionCount;
    const PartitionId other_partition = (partition + 1) % kCopiedPartitionCount;
    const bool has_fault = random() % 3 == 0;
    if (has_fault) {
      ASSERT_EQ(target.Flush(), OkStatus());
      target.disk.ScheduleFault(static_cast<simulated_io::MemoryTableDisk::Fault>(random() % 3),
                                random() % 40);
    }
    const Rows copied_rows = SelectRows(source.rows, partition);
    auto exporter = CreateTreeExporter(source.tree->CreateSnapshot(), partition,
                                       /*chunk_size=*/size_t{256} << random() % 10);
    auto loader = CreateTableLoader(&*target.tree, partition);
    Status status;
    while (status.ok() && !exporter->IsFinished()) {
      if (random() % 4 == 0) WriteRandomly(source, random() % kCopiedPartitionCount);
      if (random() % 4 == 0 && !has_fault) WriteRandomly(target, other_partition);
      status = loader->AddSegments(exporter->ReadChunk().value());
    }
    ASSERT_TRUE(status.ok() || (has_fault && !HasErrorCode(status, errors::kCorruption))) << status;
    if (!has_fault) {
      ASSERT_NO_FATAL_FAILURE(InstallCopy(*loader, partition, copied_rows));
    } else {
      if (status.ok()) status = loader->Finish({}, kPosition);
      const bool is_staged = status.ok();
      if (is_staged && random() % 2 == 0) {
        target.tree->DeleteRange(GetPartitionKeyRange(partition));
        target.tree->SealLayer();
        loader->Publish().IgnoreError();
      }
      loader = nullptr;
      target.tree.reset();
      target.disk.Restart(/*loses_power=*/true);
      ASSERT_EQ(target.Reopen(), OkStatus());
      std::string state;
      const std::string state_key = EncodeStoreKey(partition, CheckpointingRowStore::kStateKey);
      ASSERT_EQ(target.tree->GetLatestReader().Get(state_key, ReadMode::kBlocking, &state).status(),
                OkStatus());
      const bool has_new_copy = state == CheckpointingRowStore::EncodeState({}, kPosition);
      ASSERT_TRUE(has_new_copy || !is_staged);
      if (has_new_copy) {
        std::erase_if(target.rows,
                      [&](const auto& row) { return GetKeyPartition(row.first) == partition; });
        target.rows.insert(copied_rows.begin(), copied_rows.end());
      }
    }
    ASSERT_NO_FATAL_FAILURE(ExpectRows(target)) << "round " << round;
    target.tree->PutRow(EncodeStoreKey(partition, CheckpointingRowStore::kStateKey), "old state");
    for (uint64_t count = random() % 20; count > 0; --count) WriteRandomly(target, partition);
  }
  ASSERT_NO_FATAL_FAILURE(ExpectRows(target));
  for (PartitionId partition = 0; partition < kCopiedPartitionCount; ++partition)
    target.DeleteRange(GetPartitionKeyRange(partition));
  ASSERT_EQ(target.Flush(), OkStatus());
  EXPECT_TRUE(ManualLoop().RunUntil([&] { return target.ListTables().empty(); }));
}

INSTANTIATE_TEST_SUITE_P(Seeds, SegmentCopyTest, testing::Range(0, 3));

}  // namespace
}  // namespace twinleaf::storage
