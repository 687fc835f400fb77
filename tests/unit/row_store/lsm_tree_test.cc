#include "storage/lsm/lsm_tree.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest-spi.h>

#include <deque>
#include <latch>
#include <random>
#include <ranges>

#include "base/errors.h"
#include "io/fiber.h"
#include "io/linux/linux_runtime.h"
#include "storage/lsm/non_blocking_reader.h"
#include "tests/support/simulated_io/memory_table_disk.h"
#include "tests/unit/row_store/row_store_helpers.h"

namespace twinleaf::storage {
namespace {

constexpr PartitionId kPartitionCount = 3;

using Fault = simulated_io::MemoryTableDisk::Fault;

// Its levels and tables are so small that a megabyte fills several of each.
class LsmTreeTest : public testing::TestWithParam<int> {
 protected:
  void SetUp() override { ASSERT_EQ(Reopen(), OkStatus()); }

  Status Reopen() { return OpenTree(disk); }

  Status OpenTree(io::TableDisk& tree_disk, uint64_t reserved_size = 0,
                  size_t memtable_size = 8 << 10) {
    tree.reset();
    TL_RETURN_IF_ERROR(LsmTree::PrepareDirectory(tree_disk, directory));
    tree.emplace(directory, LsmTree::Options{.disk = &tree_disk,
                                             .memtable_size = memtable_size,
                                             .index_cache = std::make_shared<IndexCache>(
                                                 random() % 2 == 0 ? 4 << 10 : 4 << 20),
                                             .reserved_disk_size = reserved_size});
    return tree->Open();
  }

  // Each call is a second later.
  Status GetCompactionError() { return tree->compactor().GetError(now += std::chrono::seconds(1)); }

  void Flush() { ASSERT_EQ(tree->WaitForFlush(tree->SealLayer()), OkStatus()); }

  // An index, an integer key part and a suffix, so that the key has a prefix.
  std::string DrawKey() {
    std::string key = EncodeStoreKey(random() % kPartitionCount, "idx");
    key += {static_cast<char>('0' + random() % 2), '\x82', static_cast<char>(random() % 3),
            static_cast<char>(random())};
    for (uint64_t size = random() % 3; size > 0; --size) key += "\0a\xfe"[random() % 3];
    return key;
  }

  std::string DrawValue() {
    std::string value(random() % (random() % 200 == 0 ? 20'000 : 200), 'v');
    if (random() % 4 != 0) std::ranges::generate(value, std::ref(random));
    return value;
  }

  KeyRange DrawRange(size_t min_prefix_size) {
    const std::string key = DrawKey();
    KeyRange range = MakePrefixRange(key.substr(0, min_prefix_size + random() % 5));
    if (random() % 3 == 0) range.begin = key;
    if (random() % 3 == 0) range.end = key + '\0';
    return range;
  }

  void PutRows(int count) {
    for (; count > 0; --count) {
      const std::string key = DrawKey();
      tree->PutRow(key, expected[key] = DrawValue());
    }
  }

  static StatusOr<Rows> ReadAllRows(const TreeReader& reader) {
    Rows rows;
    for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
      const auto cursor = reader.Scan(GetPartitionKeyRange(partition), ScanDirection::kForward,
                                      ReadMode::kBlocking);
      while (cursor->Next()) rows.emplace_hint(rows.end(), cursor->key(), cursor->value());
      TL_RETURN_IF_ERROR(cursor->status());
    }
    return rows;
  }

  std::vector<std::string> ListTables() {
    std::vector<std::string> paths = disk.ListDirectory(directory).value();
    std::erase_if(paths,
                  [](const std::string& name) { return !TableDirectory::IsTableName(name); });
    for (std::string& path : paths) path.insert(0, directory + "/");
    return paths;
  }

  std::unique_ptr<io::File> OpenFile(const std::string& path) {
    return disk.OpenFile(path, io::Disk::OpenMode::kCreateIfMissing).value();
  }

  void InvertByte(const std::string& path, size_t offset) {
    const auto file = OpenFile(path);
    ASSERT_EQ(file->Write(offset, std::string(1, static_cast<char>(~file->Read(offset, 1)->at(0)))),
              OkStatus());
  }

  simulated_io::MemoryTableDisk disk;
  MonotonicTime now;
  ManualLoop loop;
  const std::string directory = "lsm_tree_test_" + std::to_string(getpid());
  std::optional<LsmTree> tree;
  std::mt19937_64 random{1};
  Rows expected;
};

TEST_F(LsmTreeTest, DetectsTheDamageOfAnyByteAndAnyTruncation) {
  for (int i = 0; i < 4; ++i) {
    const std::string key = DrawKey();
    tree->PutRow(key, expected[key] = std::string(i * 1500, 'v'));
  }
  Flush();
  const std::string path = ListTables().at(0);
  const std::string bytes = OpenFile(path)->Read(0, SIZE_MAX).value();
  const auto read_everything = [&]() -> Status {
    TL_RETURN_IF_ERROR(Reopen());
    TL_ASSIGN_OR_RETURN(const Rows rows, ReadAllRows(tree->GetLatestReader()));
    EXPECT_EQ(rows, expected);
    for (std::string value; const auto& row : expected) {
      TL_ASSIGN_OR_RETURN(const bool exists,
                          tree->GetLatestReader().Get(row.first, ReadMode::kBlocking, &value));
      EXPECT_TRUE(exists && value == row.second);
    }
    return OkStatus();
  };
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    InvertByte(path, offset);
    ASSERT_TRUE(HasErrorCode(read_everything(), errors::kCorruption)) << offset;
    InvertByte(path, offset);
  }
  ASSERT_EQ(read_everything(), OkStatus());
  for (size_t size = bytes.size(); size-- > 0;) {
    ASSERT_EQ(disk.RemoveFile(path), OkStatus());
    ASSERT_EQ(OpenFile(path)->Write(0, bytes.substr(0, size)), OkStatus());
    ASSERT_TRUE(HasErrorCode(Reopen(), errors::kCorruption)) << size;
  }
  ASSERT_EQ(disk.RemoveFile(path), OkStatus());
  EXPECT_TRUE(HasErrorCode(Reopen(), errors::kCorruption));
}

TEST_F(LsmTreeTest, LongKeysAreFoundWithoutStayingInMemory) {
  const auto cache = std::make_shared<IndexCache>(16 << 20);
  tree.emplace(directory,
               LsmTree::Options{.disk = &disk, .memtable_size = 64 << 20, .index_cache = cache});
  ASSERT_EQ(tree->Open(), OkStatus());
  // The keys share prefixes of many sizes. A segment has one to several of them.
  const auto draw_key = [&] {
    std::string key = EncodeStoreKey(0, "idx0") + std::string(random() % 600, 'p');
    for (int i = 0; i < 700; ++i) key += "\0a\xfe\xff\xff"[random() % 5];
    return key;
  };
  for (int i = 0; i < 40; ++i) {
    std::string suffix(i % 2 == 0 ? 1'100'000 : 200'000, 0);
    std::ranges::generate(suffix, std::ref(random));
    const std::string key = draw_key() + suffix;
    tree->PutRow(key, expected[key] = std::to_string(i));
  }
  Flush();
  EXPECT_LT(cache->GetUtilization(), 0.5);

  const TreeReader reader = tree->GetLatestReader();
  const KeyRange partition = GetPartitionKeyRange(0);
  const auto read_first_value = [&](const KeyRange& range, ScanDirection direction) {
    const auto cursor = reader.Scan(range, direction, ReadMode::kBlocking);
    return cursor->Next() ? std::string(cursor->value()) : "none";
  };
  for (const auto& [stored_key, stored_value] : expected) {
    for (const std::string& key : {stored_key, stored_key + '\0', stored_key.substr(0, 1400),
                                   stored_key.substr(0, 1400) + "\xff\xff", draw_key()}) {
      std::string value;
      ASSERT_EQ(reader.Get(key, ReadMode::kBlocking, &value).value(), key == stored_key);
      const auto next = expected.lower_bound(key);
      ASSERT_EQ(read_first_value({key, partition.end}, ScanDirection::kForward),
                next == expected.end() ? "none" : next->second);
      ASSERT_EQ(read_first_value({partition.begin, key}, ScanDirection::kBackward),
                next == expected.begin() ? "none" : std::prev(next)->second);
    }
  }
}

TEST_F(LsmTreeTest, ReadsAgreeWithAModelAfterManyUnflushedRangeDeletions) {
  PutRows(2000);
  Flush();
  const Rows old_rows = expected;
  std::vector<std::pair<TreeReader, Rows>> snapshots;
  for (int i = 0; i < 1500; ++i) {
    const KeyRange range = DrawRange(/*min_prefix_size=*/i % 100 == 0 ? 10 : 11);
    tree->DeleteRange(range);
    std::erase_if(expected, [&](const auto& row) { return range.Contains(row.first); });
    PutRows(1);
    if (i % 250 == 249) snapshots.emplace_back(tree->CreateSnapshot(), expected);
  }
  for (const auto& [reader, rows] : snapshots) {
    ASSERT_EQ(ReadAllRows(reader).value(), rows);
    Rows backward_rows;
    for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
      const auto cursor = reader.Scan(GetPartitionKeyRange(partition), ScanDirection::kBackward,
                                      ReadMode::kBlocking);
      while (cursor->Next()) backward_rows.emplace(cursor->key(), cursor->value());
    }
    ASSERT_EQ(backward_rows, rows);
    for (std::string value; const auto& [key, old_value] : old_rows) {
      ASSERT_EQ(reader.Get(key, ReadMode::kBlocking, &value).value(), rows.contains(key));
    }
  }
}

TEST_F(LsmTreeTest, ScanOnTheLoopPassesOnlyFewRangeDeletions) {
  tree->PutRow(EncodeStoreKey(0, "kept"), "1");
  for (int i = 0; i < 2000; ++i) {
    tree->DeleteRange(MakePrefixRange(EncodeStoreKey(0, fmt::format("dropped{:04}", i))));
  }
  const TreeReader reader = tree->GetLatestReader();
  const KeyRange range = GetPartitionKeyRange(0);
  for (const bool is_speculative : {false, true}) {
    const ReadMode mode = is_speculative ? ReadMode::kBlocking : ReadMode::kCacheOnly;
    const auto cursor = reader.Scan(range, ScanDirection::kForward, mode, is_speculative);
    EXPECT_FALSE(cursor->Next());
    EXPECT_TRUE(HasErrorCode(cursor->status(), errors::kCacheMiss));
  }
  const KeyRange kept_range = MakePrefixRange(EncodeStoreKey(0, "kept"));
  EXPECT_TRUE(reader.Scan(kept_range, ScanDirection::kForward, ReadMode::kCacheOnly)->Next());
}

TEST_F(LsmTreeTest, RowsAboveTheSizeOfASegmentSurviveAFlushAndAMerge) {
  for (size_t round = 0; round <= kLevel0TriggerCount; ++round) {
    PutRows(20);
    for (const std::string& key : {DrawKey(), EncodeStoreKey(kPartitionCount - 1, "last")}) {
      tree->PutRow(key, expected[key] = std::string((1 << 20) + round + 1, 'v'));
    }
    Flush();
  }
  EXPECT_TRUE(
      loop.RunUntil([&] { return tree->compactor().level0_run_count() < kLevel0TriggerCount; }));
  ASSERT_EQ(Reopen(), OkStatus());
  EXPECT_TRUE(ReadAllRows(tree->GetLatestReader()).value() == expected);
}

TEST_F(LsmTreeTest, CompactionReportsDamageAndSucceedsOnceThePartitionIsDropped) {
  PutRows(30);
  Flush();
  InvertByte(ListTables().at(0), 0);
  for (size_t i = 0; i < kLevel0TriggerCount; ++i) {
    PutRows(30);
    Flush();
  }
  EXPECT_TRUE(loop.RunUntil([&] { return !GetCompactionError().ok(); }));
  EXPECT_TRUE(HasErrorCode(GetCompactionError(), errors::kCorruption));
  tree->DeleteRange(GetPartitionKeyRange(0));
  std::erase_if(expected, [](const auto& row) { return GetKeyPartition(row.first) == 0; });
  Flush();
  EXPECT_TRUE(loop.RunUntil([&] { return GetCompactionError().ok(); }));
  EXPECT_EQ(tree->compactor().level0_run_count(), 0);
  EXPECT_EQ(ReadAllRows(tree->GetLatestReader()).value(), expected);
}

TEST_F(LsmTreeTest, UncachedScanDetectsTheDamageOfAnyByte) {
  PutRows(10);
  Flush();
  const std::string path = ListTables().at(0);
  for (size_t offset = 0; offset < *OpenFile(path)->GetSize(); ++offset) {
    InvertByte(path, offset);
    Status status;
    for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
      const auto cursor = tree->GetLatestReader().ScanUncached(
          GetPartitionKeyRange(partition), ScanDirection::kForward, ReadMode::kBlocking);
      while (cursor->Next()) EXPECT_EQ(cursor->value(), expected.at(std::string(cursor->key())));
      status.Update(cursor->status());
    }
    ASSERT_TRUE(HasErrorCode(status, errors::kCorruption)) << offset;
    InvertByte(path, offset);
  }
}

TEST_F(LsmTreeTest, CompactionLeavesTheReserveAndIsRepeated) {
  ASSERT_EQ(OpenTree(disk, /*reserved_size=*/2 << 20), OkStatus());
  disk.SetFreeSize(1 << 20);
  for (size_t i = 0; i < kLevel0TriggerCount; ++i) {
    PutRows(5);
    Flush();
  }
  EXPECT_TRUE(loop.RunUntil([&] { return HasErrorCode(GetCompactionError(), errors::kDiskFull); }));
  EXPECT_EQ(ListTables().size(), kLevel0TriggerCount);
  // The error lasts until there is headroom too.
  disk.SetFreeSize(3 << 20);
  EXPECT_TRUE(loop.RunUntil([&] { return tree->compactor().level0_run_count() == 0; }));
  for (int i = 0; i < 5; ++i) EXPECT_TRUE(HasErrorCode(GetCompactionError(), errors::kDiskFull));
  disk.SetFreeSize(5 << 20);
  EXPECT_TRUE(loop.RunUntil([&] { return GetCompactionError().ok(); }));
  EXPECT_EQ(ReadAllRows(tree->GetLatestReader()).value(), expected);
}

TEST_F(LsmTreeTest, DeletedRangeIsReclaimedWithinTheReserve) {
  ASSERT_EQ(OpenTree(disk, /*reserved_size=*/16 << 20), OkStatus());
  disk.SetFreeSize(2 << 20);
  PutRows(5000);
  Flush();
  const uint64_t original_size = tree->stored_size();
  tree->DeleteRange(GetPartitionKeyRange(0));
  tree->DeleteRange(GetPartitionKeyRange(1));
  Flush();
  EXPECT_TRUE(loop.RunUntil([&] { return tree->stored_size() < original_size / 2; }));
}

TEST_F(LsmTreeTest, DeletedRangeOfLevel0IsReclaimedWithoutRoomForAMerge) {
  tree.emplace(directory, LsmTree::Options{.disk = &disk,
                                           .memtable_size = 16 << 20,
                                           .index_cache = std::make_shared<IndexCache>(4 << 20)});
  ASSERT_EQ(tree->Open(), OkStatus());
  for (size_t i = 0; i < kLevel0TriggerCount; ++i) {
    PutRows(5000);
    Flush();
  }
  ASSERT_TRUE(loop.RunUntil([&] { return tree->compactor().level0_run_count() == 0; }));
  // Level 0 alone does not fit either. The rewritten run must hide these rows, and keep a deletion.
  PutRows(10'000);
  Flush();
  const uint64_t original_size = tree->stored_size();
  const KeyRange dropped = MakePrefixRange(EncodeStoreKey(1, "dropped"));
  std::string value(1000, 0);
  for (int i = 0; i < 500; ++i) {
    std::ranges::generate(value, std::ref(random));
    tree->PutRow(dropped.begin + std::to_string(i), value);
  }
  PutRows(20);
  tree->DeleteRow(expected.extract(expected.begin()).key());
  Flush();
  disk.SetFreeSize(300'000);
  tree->DeleteRange(dropped);
  for (auto& [key, row_value] : expected | std::views::take(300))
    tree->PutRow(key, row_value = "new");
  Flush();
  EXPECT_TRUE(loop.RunUntil([&] { return tree->stored_size() < original_size + 100'000; }));
  EXPECT_EQ(ReadAllRows(tree->GetLatestReader()).value(), expected);
}

class FullLsmTreeTest : public LsmTreeTest {
 protected:
  // Leaves `free_percent` of the tables' size free, all within the reserve. Returns that size.
  uint64_t FillDiskAndDeleteHalfOfTheRows(uint64_t free_percent) {
    constexpr uint64_t kReservedSize = 16 << 20;
    // Level 0 is then merged directly into the last level.
    constexpr size_t kMemtableSize = 512 << 10;
    EXPECT_EQ(OpenTree(disk, kReservedSize, kMemtableSize), OkStatus());
    PutRows(40'000);
    Flush();
    EXPECT_TRUE(loop.RunUntil([&] { return tree->compactor().level0_run_count() == 0; }));
    std::erase_if(expected, [&](const auto& row) {
      const bool is_deleted = random() % 2 == 0;
      if (is_deleted) tree->DeleteRow(row.first);
      return is_deleted;
    });
    // No compaction may run between the flush and the limit.
    tree->compactor().Stop();
    Flush();
    const uint64_t size = tree->stored_size();
    tree.reset();
    disk.SetFreeSize(size * free_percent / 100);
    EXPECT_EQ(OpenTree(disk, kReservedSize, kMemtableSize), OkStatus());
    return size;
  }
};

TEST_F(FullLsmTreeTest, DeletedRowsAreReclaimedWithoutRoomForAWholeMerge) {
  const uint64_t original_size = FillDiskAndDeleteHalfOfTheRows(/*free_percent=*/50);
  EXPECT_TRUE(loop.RunUntil([&] { return tree->stored_size() < original_size * 2 / 3; }));
  EXPECT_EQ(ReadAllRows(tree->GetLatestReader()).value(), expected);
  ASSERT_EQ(Reopen(), OkStatus());
  EXPECT_EQ(ReadAllRows(tree->GetLatestReader()).value(), expected);
}

// An expected failure: journal/bugs/open/deletions-lack-room-for-merge.md.
TEST_F(FullLsmTreeTest, DeletedRowsAreReclaimedWithoutRoomForOneTable) {
  const uint64_t original_size = FillDiskAndDeleteHalfOfTheRows(/*free_percent=*/1);
  const auto is_reclaimed = [&] { return tree->stored_size() < original_size * 2 / 3; };
  // A merge in parts follows the first failure after a second.
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(3);
  ASSERT_TRUE(
      loop.RunUntil([&] { return is_reclaimed() || std::chrono::steady_clock::now() > deadline; }));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_reclaimed()), "is_reclaimed");
  EXPECT_EQ(ReadAllRows(tree->GetLatestReader()).value(), expected);
}

TEST_F(LsmTreeTest, OversizedLevelIsCompactedBeforeAFullLevel0) {
  const auto write_run = [&](int row_count) {
    TableRunWriter writer(&tree->directory(), {});
    for (std::string value(100, 0); row_count > 0; --row_count) {
      std::ranges::generate(value, std::ref(random));
      EXPECT_TRUE(
          writer.AddEntry({EncodeStoreKey(0, std::to_string(9999 - row_count)), value}).ok());
    }
    return writer.FinishRun().value();
  };
  const auto levels = std::make_shared<LevelSet>();
  levels->runs[levels->GetRunIndex(kLastLevel)] = write_run(1000);
  levels->runs[levels->GetRunIndex(kLastLevel - 1)] = write_run(2000);
  for (int i = 0; i < 40; ++i) levels->runs.insert(levels->runs.begin(), write_run(1));
  EXPECT_EQ(PickCompaction(levels, /*min_level_size=*/8 << 10, {}).value().output_level,
            kLastLevel);
}

TEST_F(LsmTreeTest, MergesKeepTheOlderRowsOfIndexesWithAscendingKeys) {
  ASSERT_EQ(OpenTree(disk, /*reserved_size=*/0, /*memtable_size=*/256 << 10), OkStatus());
  std::string value(200, 0);
  for (int id = 0; id < 10'000; ++id) {
    for (int index = 0; index < 6; ++index) {
      std::ranges::generate(value, std::ref(random));
      const std::string key = EncodeStoreKey(index / 2, fmt::format("idx{}{:05}", index, id));
      tree->PutRow(key, expected[key] = value);
    }
    if (id % 200 != 199) continue;
    Flush();
    ASSERT_TRUE(
        loop.RunUntil([&] { return tree->compactor().level0_run_count() < kLevel0TriggerCount; }));
  }
  EXPECT_LT(tree->directory().written_size(), 3 * tree->stored_size());
  ASSERT_EQ(Reopen(), OkStatus());
  EXPECT_TRUE(ReadAllRows(tree->GetLatestReader()).value() == expected);
}

TEST_F(LsmTreeTest, DeletedRowsAndTheirDeletionsLeaveTheDisk) {
  PutRows(15'000);
  Flush();
  for (const auto& [key, value] : expected) tree->DeleteRow(key);
  Flush();
  EXPECT_TRUE(loop.RunUntil([&] { return ListTables().empty(); }));
}

TEST_F(LsmTreeTest, ConcurrentFibersReadEvictedFilesWithoutBlocking) {
  constexpr int kFiberCount = 16;
  io::LinuxRuntime runtime;
  const io::Environment environment = runtime.CreateLoop("test", io::Runtime::Priority::kNormal);
  const absl::Cleanup remove_files = [&] {
    tree.reset();
    std::filesystem::remove_all(directory);
  };
  ASSERT_EQ(OpenTree(runtime.disk()), OkStatus());
  PutRows(20'000);
  Flush();
  const TreeReader rows = tree->CreateSnapshot();
  NonBlockingReader file_reader(environment.loop);
  io::FiberGroup fibers(environment.loop);
  std::latch finished_fibers(kFiberCount);
  int wait_count = 0;
  const auto read_rows = [&] {
    for (int i = 0; i < 50; ++i) {
      EvictFiles(directory);
      const std::string key = DrawKey();
      std::string value;
      StatusOr<bool> exists;
      while (const auto block = file_reader.RunAttempt(
                 [&] { exists = rows.Get(key, ReadMode::kCacheOnly, &value); })) {
        ++wait_count;
        NonBlockingReader::WaitForBlock(*block);
      }
      EXPECT_EQ(exists, StatusOr<bool>(expected.contains(key)));
      EXPECT_TRUE(!expected.contains(key) || value == expected.at(key));
    }
    finished_fibers.count_down();
  };
  for (int i = 0; i < kFiberCount; ++i) environment.loop->Post([&] { fibers.Start(read_rows); });
  runtime.Start();
  finished_fibers.wait();
  runtime.Stop();
  EXPECT_GT(wait_count, 0);
}

// Compares the tree and its snapshots with ordered maps, while flushes and compactions run, the
// disk fails and the power is lost.
class LsmTreeModelTest : public LsmTreeTest {
 protected:
  static constexpr int kLocalWriteSeed = 3;  // From this one on, writes have adjacent keys.

  struct Snapshot {
    TreeReader reader;
    Rows expected;
  };

  void TearDown() override {
    scan_thread = {};
    snapshots.clear();
    LsmTreeTest::TearDown();
  }

  // Merges then find segments that they can keep.
  void PutAdjacentRows(int count) {
    if (random() % 50 == 0 || adjacent_key_prefix.empty())
      adjacent_key_prefix = DrawKey().substr(0, 10);
    for (; count > 0; --count) {
      const std::string key = adjacent_key_prefix + DrawKey().substr(10);
      tree->PutRow(key, expected[key] = DrawValue());
    }
  }

  void EraseExpectedRange(const KeyRange& range) {
    expected.erase(expected.lower_bound(range.begin), expected.lower_bound(range.end));
  }

  void CheckRead(const TreeReader& reader, const Rows& rows, ReadMode mode) {
    const auto is_miss = [&](const Status& status) {
      return mode == ReadMode::kCacheOnly && HasErrorCode(status, errors::kCacheMiss);
    };
    const std::string key = random() % 8 == 0 ? hot_key : DrawKey();
    std::string value;
    if (const StatusOr<bool> exists = reader.Get(key, mode, &value); !is_miss(exists.status())) {
      ASSERT_EQ(exists, StatusOr<bool>(rows.contains(key)));
      ASSERT_TRUE(!*exists || value == rows.at(key));
    }
    const KeyRange range = DrawRange(random() % 20 == 0 ? 4 : 10);
    const bool is_forward = random() % 2 == 0;
    auto begin = rows.lower_bound(range.begin);
    auto end = rows.lower_bound(range.end);
    const auto cursor =
        reader.Scan(range, is_forward ? ScanDirection::kForward : ScanDirection::kBackward, mode);
    // The base class gives the one row of Next().
    const auto read_batch = [&] {
      return random() % 2 == 0 ? cursor->NextBatch() : cursor->Cursor::NextBatch();
    };
    for (auto batch = read_batch(); !batch.empty(); batch = read_batch()) {
      for (const Cursor::Entry& entry : batch) {
        ASSERT_TRUE(begin != end);
        const auto& row = is_forward ? *begin++ : *--end;
        ASSERT_TRUE(entry.key == row.first && entry.value == row.second);
      }
    }
    if (is_miss(cursor->status())) return;
    ASSERT_EQ(cursor->status(), OkStatus());
    ASSERT_TRUE(begin == end);
  }

  // Ingests tables into a range that may have rows, deletions or neither, or replaces a partition.
  void AddTables(bool is_copy) {
    const PartitionId partition = random() % kPartitionCount;
    const KeyRange range = is_copy ? GetPartitionKeyRange(partition) : DrawRange(7);
    if (random() % 2 == 0) {
      tree->DeleteRange(range);
      EraseExpectedRange(range);
    }
    SealLayer();
    if (!CheckSuccess(tree->WaitForFlush(tree->sealed_layer_count()))) return;
    if (is_copy) EraseExpectedRange(range);
    Rows rows;
    for (int i = 0; i < 2000; ++i) {
      if (const std::string key = DrawKey(); range.Contains(key)) rows[key] = DrawValue();
    }
    TableRunWriter writer(&tree->directory(), {}, /*table_size=*/20'000);
    for (const auto& [key, value] : rows) {
      expected[key] = value;
      if (!CheckSuccess(writer.AddEntry({key, value}))) return;
    }
    const StatusOr<TableRun> run = writer.FinishRun();
    if (!CheckSuccess(run.status())) return;
    durable_candidates.push_back(expected);
    LevelEditor& editor = tree->editor();
    if (!CheckSuccess(is_copy ? editor.StageCopy(partition, {*run})
                              : editor.IngestRun(*run, false).status()))
      return;
    // A staged copy is durable, also if a crash precedes its publication.
    if (is_copy) must_crash = random() % 4 == 0 || !CheckSuccess(editor.PublishCopy(partition));
    durable_candidates = {expected};
  }

  void SealLayer() {
    const LsmTree::LayerNumber number = tree->GetLayerNumber();
    if (number == tree->sealed_layer_count()) return;
    tree->SealLayer();
    durable_candidates.push_back(expected);
    if (durable_candidates.size() < 4) return;
    if (CheckSuccess(tree->WaitForFlush(number - 2))) durable_candidates.pop_front();
  }

  // An error is allowed only under a fault, and ends the process.
  bool CheckSuccess(const Status& status) {
    EXPECT_TRUE(status.ok() || (has_fault && !HasErrorCode(status, errors::kCorruption))) << status;
    must_crash |= !status.ok();
    return status.ok();
  }

  void ScheduleFault(uint64_t max_change_count) {
    has_fault = true;
    disk.ScheduleFault(static_cast<Fault>(random() % 3), random() % max_change_count);
  }

  void RestartDisk() {
    tree.reset();
    disk.Restart(/*loses_power=*/random() % 4 != 0);
    has_fault = must_crash = false;
  }

  // The tree must reopen at the end of a layer that is not older than the last durable one.
  void Crash() {
    scan_thread = {};
    snapshots.clear();
    if (!must_crash) SealLayer();
    disk.ScheduleFault(Fault::kPowerLoss, has_fault ? 0 : random() % 30);
    RestartDisk();
    // The start is interrupted too.
    while (random() % 2 == 0) {
      ScheduleFault(/*max_change_count=*/20);
      CheckSuccess(Reopen());
      RestartDisk();
    }
    ASSERT_EQ(Reopen(), OkStatus());
    expected = ReadAllRows(tree->GetLatestReader()).value();
    ASSERT_GT(std::ranges::count(durable_candidates, expected), 0);
    durable_candidates = {expected};
  }

  void AddSnapshot() {
    if (snapshots.size() == 4) snapshots.erase(snapshots.begin() + random() % 4);
    snapshots.push_back(std::make_shared<Snapshot>(Snapshot{tree->CreateSnapshot(), expected}));
    scan_thread = std::jthread([snapshot = snapshots[random() % snapshots.size()]] {
      EXPECT_TRUE(ReadAllRows(snapshot->reader).value() == snapshot->expected);
    });
  }

  void RunStep() {
    const uint64_t action = random() % 2000;
    if (must_crash || action >= 1998) {
      Crash();
    } else if (action < 600) {
      GetParam() < kLocalWriteSeed ? PutRows(20) : PutAdjacentRows(20);
    } else if (action < 900) {
      const std::string key = DrawKey();
      tree->DeleteRow(key);
      expected.erase(key);
    } else if (action < 1200) {
      tree->CreateSnapshot();  // Keeps the previous version.
      tree->PutRow(hot_key, expected[hot_key] = DrawValue());
    } else if (action < 1940) {
      const size_t index = random() % 8;
      const ReadMode mode = random() % 2 == 0 ? ReadMode::kBlocking : ReadMode::kCacheOnly;
      NonBlockingReader(&loop).RunAttempt([&] {
        index < snapshots.size()
            ? CheckRead(snapshots[index]->reader, snapshots[index]->expected, mode)
            : CheckRead(tree->GetLatestReader(), expected, mode);
      });
    } else if (action < 1950) {
      if (GetParam() % 3 != 0 && !has_fault) ScheduleFault(/*max_change_count=*/100);
    } else if (action < 1970) {
      SealLayer();
    } else if (action < 1980) {
      AddSnapshot();
    } else if (action < 1992) {
      const KeyRange range = DrawRange(random() % 8 == 0 ? 4 : 10);
      tree->DeleteRange(range);
      EraseExpectedRange(range);
    } else {
      AddTables(/*is_copy=*/action % 2 == 0);
    }
  }

  const std::string hot_key = DrawKey();
  std::string adjacent_key_prefix;
  std::deque<Rows> durable_candidates{1};
  std::vector<std::shared_ptr<const Snapshot>> snapshots;
  std::jthread scan_thread;
  bool has_fault = false;
  bool must_crash = false;
};

TEST_P(LsmTreeModelTest, AgreesWithOrderedMaps) {
  random.seed(GetParam() + 100 * GTEST_FLAG_GET(random_seed));
  for (int step = 0; step < 4000; ++step) ASSERT_NO_FATAL_FAILURE(RunStep()) << "step " << step;
  ASSERT_NO_FATAL_FAILURE(Crash());
  for (PartitionId id = 0; id < kPartitionCount; ++id) tree->DeleteRange(GetPartitionKeyRange(id));
  Flush();
  EXPECT_TRUE(loop.RunUntil([&] { return ListTables().empty(); }));
}

INSTANTIATE_TEST_SUITE_P(Seeds, LsmTreeModelTest, testing::Range(0, 5));

}  // namespace
}  // namespace twinleaf::storage
