#include "storage/lsm/lsm_tree.h"

#include <sys/resource.h>

#include <atomic>
#include <csignal>
#include <deque>
#include <fstream>
#include <latch>

#include "base/errors.h"
#include "io/fiber.h"
#include "storage/lsm/non_blocking_reader.h"
#include "storage/store_directory.h"
#include "tests/unit/row_store/row_store_fixture.h"

namespace twinleaf::storage {
namespace {

constexpr PartitionId kPartitionCount = 3;

// Can fail a rename, and so the write of a manifest, before or after it takes effect.
class UnreliableDisk final : public io::Disk {
 public:
  enum class Failure { kNone, kBeforeRename, kAfterRename };

  explicit UnreliableDisk(io::Disk* disk) : disk_(*disk) {}

  StatusOr<std::unique_ptr<io::File>> OpenFile(const std::string& path, OpenMode mode) override {
    return disk_.OpenFile(path, mode);
  }
  Status CreateDirectories(const std::string& path) override {
    return disk_.CreateDirectories(path);
  }
  StatusOr<std::vector<std::string>> ListDirectory(const std::string& path) override {
    return disk_.ListDirectory(path);
  }
  Status RemoveFile(const std::string& path) override { return disk_.RemoveFile(path); }
  Status RenameFile(const std::string& old_path, const std::string& new_path) override {
    const Failure present_failure = failure;
    if (present_failure != Failure::kBeforeRename) {
      TL_RETURN_IF_ERROR(disk_.RenameFile(old_path, new_path));
    }
    return present_failure == Failure::kNone ? OkStatus() : MakeSystemError(EIO, "cannot rename");
  }

  std::atomic<Failure> failure = Failure::kNone;

 private:
  io::Disk& disk_;
};

// Its levels and tables are so small that a megabyte fills several of each.
class LsmTreeTest : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    ASSERT_EQ(PrepareStoreDirectory(disk, directory), OkStatus());
    ASSERT_EQ(Reopen(), OkStatus());
  }

  void TearDown() override {
    tree.reset();
    std::filesystem::remove_all(directory);
  }

  Status Reopen() {
    tree.emplace(directory, io::Environment{.disk = &disk}, /*memtable_size=*/8 << 10,
                 std::make_shared<IndexCache>(random() % 2 == 0 ? 4 << 10 : 4 << 20));
    return tree->Open();
  }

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

  std::vector<std::filesystem::path> ListTables() const {
    std::vector<std::filesystem::path> paths;
    for (const auto& file : std::filesystem::directory_iterator(directory)) {
      if (file.path().extension() == ".sst") paths.push_back(file);
    }
    return paths;
  }

  static void InvertByte(const std::filesystem::path& path, size_t offset) {
    std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
    const char inverted = static_cast<char>(~file.seekg(offset).get());
    file.seekp(offset).put(inverted);
  }

  io::LinuxRuntime runtime;
  const io::Environment environment = runtime.CreateLoop("test", io::Runtime::Priority::kNormal);
  UnreliableDisk disk{environment.disk};
  ManualLoop loop;
  const std::string directory = "lsm_tree_test_" + std::to_string(getpid());
  std::optional<LsmTree> tree;
  std::mt19937_64 random{1};
  Rows expected;
};

TEST_F(LsmTreeTest, DetectsTheDamageOfAnyByteAndAnyTruncation) {
  for (int i = 0; i < 20; ++i) {
    const std::string key = DrawKey();
    tree->PutRow(key, expected[key] = std::string(i * 50, 'v'));
  }
  Flush();
  const std::filesystem::path path = ListTables().at(0);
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
  for (size_t offset = 0; offset < std::filesystem::file_size(path); ++offset) {
    InvertByte(path, offset);
    ASSERT_TRUE(HasErrorCode(read_everything(), errors::kCorruption)) << offset;
    InvertByte(path, offset);
  }
  ASSERT_EQ(read_everything(), OkStatus());
  for (size_t size = std::filesystem::file_size(path); size-- > 0;) {
    std::filesystem::resize_file(path, size);
    ASSERT_TRUE(HasErrorCode(Reopen(), errors::kCorruption)) << size;
  }
  std::filesystem::remove(path);
  EXPECT_TRUE(HasErrorCode(Reopen(), errors::kCorruption));
}

TEST_F(LsmTreeTest, CompactionNamesADamagedPartitionAndSucceedsWithoutIt) {
  PutRows(30);
  Flush();
  InvertByte(ListTables().at(0), 0);
  for (size_t i = 0; i < kLevel0TriggerCount; ++i) {
    PutRows(30);
    Flush();
  }
  EXPECT_TRUE(loop.RunUntil([&] { return tree->compactor().TakeDamagedPartition() == 0; }));
  EXPECT_TRUE(HasErrorCode(tree->compactor().GetError(), errors::kCorruption));
  tree->DeleteRange(GetPartitionKeyRange(0));
  std::erase_if(expected, [](const auto& row) { return GetKeyPartition(row.first) == 0; });
  Flush();
  EXPECT_TRUE(loop.RunUntil([&] { return tree->compactor().GetError().ok(); }));
  EXPECT_EQ(tree->compactor().level0_run_count(), 0);
  EXPECT_EQ(ReadAllRows(tree->GetLatestReader()).value(), expected);
}

TEST_F(LsmTreeTest, CompactionWithoutSpaceIsRepeatedAndLeavesNoFile) {
  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &original_limit), 0);
  const rlimit small_limit{3000, original_limit.rlim_max};
  const auto original_handler = std::signal(SIGXFSZ, SIG_IGN);
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &small_limit), 0);
  for (size_t i = 0; i < kLevel0TriggerCount; ++i) {
    std::string& value = expected[EncodeStoreKey(0, std::to_string(i))] = std::string(2000, 0);
    std::ranges::generate(value, std::ref(random));
    tree->PutRow(expected.rbegin()->first, value);
    Flush();
  }
  const bool has_failed = loop.RunUntil([&] { return !tree->compactor().GetError().ok(); });
  const bool has_no_output =
      loop.RunUntil([&] { return ListTables().size() == kLevel0TriggerCount; });
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &original_limit), 0);
  std::ignore = std::signal(SIGXFSZ, original_handler);
  EXPECT_TRUE(has_failed && has_no_output);
  EXPECT_TRUE(loop.RunUntil([&] { return tree->compactor().GetError().ok(); }));
  EXPECT_EQ(tree->compactor().level0_run_count(), 0);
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

TEST_F(LsmTreeTest, DeletedRowsAndTheirDeletionsLeaveTheDisk) {
  PutRows(15'000);
  Flush();
  for (const auto& [key, value] : expected) tree->DeleteRow(key);
  Flush();
  EXPECT_TRUE(loop.RunUntil([&] { return ListTables().empty(); }));
}

TEST_F(LsmTreeTest, ConcurrentFibersReadEvictedFilesWithoutBlocking) {
  constexpr int kFiberCount = 16;
  PutRows(60'000);
  Flush();
  const TreeReader rows = tree->CreateSnapshot();
  NonBlockingReader file_reader(environment.loop);
  io::FiberGroup fibers(environment.loop);
  std::latch finished_fibers(kFiberCount);
  int wait_count = 0;
  const auto read_rows = [&] {
    for (int i = 0; i < 300; ++i) {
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
  EXPECT_GT(wait_count, 300);
}

// Compares the tree and its snapshots with ordered maps, while flushes and compactions run.
class LsmTreeModelTest : public LsmTreeTest {
 protected:
  struct Snapshot {
    TreeReader reader;
    Rows expected;
  };

  void TearDown() override {
    scan_thread = {};
    snapshots.clear();
    LsmTreeTest::TearDown();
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
    while (cursor->Next()) {
      ASSERT_TRUE(begin != end);
      const auto& row = is_forward ? *begin++ : *--end;
      ASSERT_TRUE(cursor->key() == row.first && cursor->value() == row.second);
    }
    if (is_miss(cursor->status())) return;
    ASSERT_EQ(cursor->status(), OkStatus());
    ASSERT_TRUE(begin == end);
  }

  // The range may have rows, deletions or neither.
  void AddTables(bool replaces_range) {
    const KeyRange range = DrawRange(7);
    if (random() % 2 == 0) {
      tree->DeleteRange(range);
      EraseExpectedRange(range);
    }
    Flush();
    if (replaces_range) EraseExpectedRange(range);
    Rows rows;
    for (int i = 0; i < 6000; ++i) {
      if (const std::string key = DrawKey(); range.Contains(key)) rows[key] = DrawValue();
    }
    TableRunWriter writer(&tree->directory(), {}, /*table_size=*/20'000);
    for (const auto& [key, value] : rows) {
      ASSERT_EQ(writer.AddEntry({key, expected[key] = value}), OkStatus());
    }
    const TableRun run = writer.FinishRun().value();
    ASSERT_EQ(replaces_range ? tree->editor().ReplaceRange(range, run)
                             : tree->editor().IngestRun(run, false).status(),
              OkStatus());
    durable_candidates = {expected};
  }

  void SealLayer() {
    const LsmTree::LayerNumber number = tree->GetLayerNumber();
    if (number == tree->sealed_layer_count()) return;
    tree->SealLayer();
    durable_candidates.push_back(expected);
    if (durable_candidates.size() < 4) return;
    ASSERT_EQ(tree->WaitForFlush(number - 2), OkStatus());
    durable_candidates.pop_front();
  }

  // The tree must reopen at the end of some layer, also if writes of the manifest have failed.
  void Crash() {
    scan_thread = {};
    snapshots.clear();
    SealLayer();
    disk.failure = static_cast<UnreliableDisk::Failure>(random() % 3);
    PutRows(10);
    std::this_thread::sleep_for(std::chrono::microseconds(random() % 10'000));
    tree.reset();
    disk.failure = UnreliableDisk::Failure::kNone;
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
    if (action < 600) {
      PutRows(20);
    } else if (action < 900) {
      const std::string key = DrawKey();
      tree->DeleteRow(key);
      expected.erase(key);
    } else if (action < 1200) {
      tree->CreateSnapshot();  // Keeps the previous version.
      tree->PutLargeRow(hot_key, expected[hot_key] = DrawValue());
    } else if (action < 1950) {
      const size_t index = random() % 8;
      const ReadMode mode = random() % 2 == 0 ? ReadMode::kBlocking : ReadMode::kCacheOnly;
      NonBlockingReader(&loop).RunAttempt([&] {
        index < snapshots.size()
            ? CheckRead(snapshots[index]->reader, snapshots[index]->expected, mode)
            : CheckRead(tree->GetLatestReader(), expected, mode);
      });
    } else if (action < 1970) {
      SealLayer();
    } else if (action < 1980) {
      AddSnapshot();
    } else if (action < 1992) {
      const KeyRange range = DrawRange(random() % 8 == 0 ? 4 : 10);
      tree->DeleteRange(range);
      EraseExpectedRange(range);
    } else if (action < 1998) {
      AddTables(/*replaces_range=*/action % 3 == 0);
    } else {
      Crash();
    }
  }

  const std::string hot_key = DrawKey();
  std::deque<Rows> durable_candidates{1};
  std::vector<std::shared_ptr<const Snapshot>> snapshots;
  std::jthread scan_thread;
};

TEST_P(LsmTreeModelTest, AgreesWithOrderedMaps) {
  random.seed(GetParam() + 100 * GTEST_FLAG_GET(random_seed));
  for (int step = 0; step < 8000; ++step) ASSERT_NO_FATAL_FAILURE(RunStep()) << "step " << step;
  EXPECT_TRUE(ReadAllRows(tree->GetLatestReader()).value() == expected);
  scan_thread = {};
  snapshots.clear();
  for (PartitionId id = 0; id < kPartitionCount; ++id) tree->DeleteRange(GetPartitionKeyRange(id));
  Flush();
  EXPECT_TRUE(loop.RunUntil([&] { return ListTables().empty(); }));
}

INSTANTIATE_TEST_SUITE_P(Seeds, LsmTreeModelTest, testing::Range(0, 6));

}  // namespace
}  // namespace twinleaf::storage
