// The contract of a RowStore, which every storage engine must fulfil.

#include "storage/row_store.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <map>
#include <random>
#include <thread>

#include "base/errors.h"
#include "io/linux/linux_runtime.h"
#include "io/linux/table_descriptors.h"
#include "storage/lsm/lsm_row_store.h"
#include "storage/rocksdb/table_files.h"
#include "storage/write_batch.h"
#include "tests/support/simulated_io/memory_table_disk.h"
#include "tests/unit/row_store/row_store_helpers.h"

static std::atomic<bool> is_disk_unreadable = false;

// Replaces the C library's function in this program.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
ssize_t preadv2(int descriptor, const iovec* buffers, int count, off_t offset, int flags) {
  if (!is_disk_unreadable)
    return syscall(SYS_preadv2, descriptor, buffers, count, offset, 0L, flags);
  errno = EIO;
  return -1;
}

namespace twinleaf::storage {
namespace {

const std::string kMetadataKey("\0m", 2);

class RowStoreFixture : public testing::Test {
 protected:
  virtual StorageEngine GetEngine() const = 0;

  void SetUp() override {
    environment.loop = &loop;
    runtime.Start();
    Reopen();
  }

  void TearDown() override {
    runtime.Stop();
    store.reset();
    for (const char* suffix : {"", ".damaged", ".damaged-2"}) {
      std::filesystem::remove_all(directory + suffix);
    }
  }

  StatusOr<std::unique_ptr<RowStore>> OpenStore(StorageEngine engine, size_t shard_count = 16) {
    return CreateStoreFactory(engine, &runtime.disk(), 32 << 20, shard_count)
        ->OpenStore(directory, environment);
  }

  // Returns the file without which the engine cannot find its tables.
  std::string GetRootFileName() const {
    return GetEngine() == StorageEngine::kLsm ? "tables" : "CURRENT";
  }

  // Loses everything since the last flush, as a crash does, and starts with a cold cache.
  void Reopen() {
    store.reset();
    store = OpenStore(GetEngine()).value();
  }

  void Checkpoint() { ASSERT_EQ(TryCheckpoint(), OkStatus()); }

  Status TryCheckpoint() {
    std::optional<Status> result;
    store->Checkpoint([&](const Status& status) { result = status; });
    while (!result) {
      std::this_thread::yield();
      loop.RunPostedTasks();
    }
    return *result;
  }

  void Apply(PartitionId partition, const std::string& batch) {
    ASSERT_EQ(store->Apply(partition, {1, ++last_lsn}, batch), OkStatus());
  }

  void LoadPartition(PartitionId partition, const std::string& rows, LogPosition position,
                     const Metadata& metadata = {}) {
    const Rows old_rows = ReadRows(*store, partition);
    const auto loader = store->CreateLoader(partition);
    ASSERT_EQ(loader->AddRows(rows), OkStatus());
    ASSERT_TRUE(ReadRows(*store, partition) == old_rows);
    ASSERT_EQ(loader->Finish(metadata, position), OkStatus());
    ASSERT_EQ(store->DropPartition(partition), OkStatus());
    ReadRows(*store, partition);  // Caches the empty range.
    ASSERT_EQ(loader->Publish(), OkStatus());
    store->InstallPartition(partition, metadata, position);
  }

  static void DamageFile(const std::filesystem::path& path, size_t offset) {
    std::fstream(path).seekp(offset) << "damaged bytes";
  }

  // Returns a batch of `row_count` rows of 4 KiB that cannot be compressed.
  static std::string MakeLargeRows(std::string_view key_prefix, int row_count) {
    std::mt19937 random(1);
    std::string batch;
    std::string value(4096, 0);
    for (int i = 0; i < row_count; ++i) {
      std::ranges::generate(value, [&] { return static_cast<char>(random()); });
      batch += MakePut(fmt::format("{}{:06}", key_prefix, i), value);
    }
    return batch;
  }

  // Returns them from the oldest to the newest.
  std::vector<std::filesystem::path> ListTableFiles() const {
    std::vector<std::filesystem::path> paths;
    for (const auto& file : std::filesystem::directory_iterator(directory)) {
      if (file.path().extension() == ".sst") paths.push_back(file.path());
    }
    std::ranges::sort(paths);
    return paths;
  }

  // Returns whether the table files shrink to `max_size` bytes within a minute.
  bool WaitForFileSize(size_t max_size) {
    for (int attempt = 0; attempt < 6000; ++attempt) {
      size_t size = 0;
      for (const auto& file : std::filesystem::directory_iterator(directory)) {
        std::error_code error;
        const size_t file_size = file.path().extension() == ".sst" ? file.file_size(error) : 0;
        size += error ? 0 : file_size;
      }
      if (size <= max_size) return true;
      loop.RunPostedTasks();
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
    return false;
  }

  ManualLoop loop;
  io::LinuxRuntime runtime;
  io::Environment environment = runtime.CreateLoop("test", io::Runtime::Priority::kNormal);
  const std::string directory = "row_store_test_" + std::to_string(getpid());
  std::unique_ptr<RowStore> store;
  Lsn last_lsn = 0;
};

class RowStoreTest : public RowStoreFixture, public testing::WithParamInterface<StorageEngine> {
 protected:
  StorageEngine GetEngine() const override { return GetParam(); }
};

INSTANTIATE_TEST_SUITE_P(Engines, RowStoreTest, testing::ValuesIn(kStorageEngines));

TEST_P(RowStoreTest, DirectoryNamesItsEngineAndTheOtherOneRefusesIt) {
  Apply(1, MakePut("a", "1"));
  Checkpoint();
  store.reset();
  EXPECT_EQ(DetectStorageEngine(runtime.disk(), directory + "/absent"), std::nullopt);
  EXPECT_EQ(DetectStorageEngine(runtime.disk(), directory), GetEngine());
  const StorageEngine other_engine =
      GetEngine() == StorageEngine::kLsm ? StorageEngine::kRocksDb : StorageEngine::kLsm;
  EXPECT_TRUE(HasErrorCode(OpenStore(other_engine).status(), errors::kUnsupported));
  std::filesystem::remove(directory + "/format");
  EXPECT_EQ(DetectStorageEngine(runtime.disk(), directory), GetEngine());
  Reopen();
  EXPECT_EQ(ReadRows(*store, 1), (Rows{{"a", "1"}}));
}

TEST_P(RowStoreTest, FlushUsesTheDiskReserveAndANewCopyDoesNot) {
  EXPECT_FALSE(store->IsDiskNearlyFull());
  EXPECT_GT(store->GetFreeDiskSize(), 0);
  store.reset();
  store =
      OpenStore(GetEngine(), /*shard_count=*/1 << 30).value();  // Their reserve exceeds any disk.
  EXPECT_TRUE(store->IsDiskNearlyFull());
  EXPECT_TRUE(store->IsDiskReserveLow());
  EXPECT_EQ(store->GetFreeDiskSize(), 0);
  Apply(1, MakeLargeRows("old", 100));
  Checkpoint();
  EXPECT_NEAR(store->GetStoredSize(), 410'000, 20'000);
  EXPECT_NEAR(store->EstimateSize(1, ""), 410'000, 20'000);
  auto loader = store->CreateLoader(1);
  Status status = loader->AddRows(MakeLargeRows("new", 1000));
  if (status.ok()) status = loader->Finish({}, {4, 40});
  EXPECT_TRUE(HasErrorCode(status, errors::kNoSpaceForCopy)) << status;
  loader.reset();
  Reopen();
  EXPECT_EQ(ReadRows(*store, 1).size(), 100);
}

TEST_P(RowStoreTest, NewCopyDoesNotTakeClaimedSpace) {
  DiskClaim claim(store->GetClaimedDiskSize());
  claim.Resize(uint64_t{1} << 60);
  EXPECT_EQ(store->GetFreeDiskSize(), 0);
  EXPECT_FALSE(store->IsDiskReserveLow());
  auto loader = store->CreateLoader(1);
  Status status = loader->AddRows(MakeLargeRows("new", 1000));
  if (status.ok()) status = loader->Finish({}, {4, 40});
  EXPECT_TRUE(HasErrorCode(status, errors::kNoSpaceForCopy)) << status;
  claim.Resize(0);
  EXPECT_GT(store->GetFreeDiskSize(), 0);
}

TEST_P(RowStoreTest, LargeWritesDoNotWaitForCompactionsThatFail) {
  store.reset();
  // The reserve of this many shards exceeds any disk.
  store = OpenStore(GetEngine(), /*shard_count=*/size_t{1} << 30).value();
  for (int run_count = 0; run_count < 20; ++run_count) {
    Apply(1, MakeLargeRows("row", 100));
    Checkpoint();
  }
  ASSERT_TRUE(loop.RunUntil([&] { return !store->GetBackgroundError().ok(); }));
  EXPECT_TRUE(loop.RunUntil([&] { return !store->IsWriteBacklogged(); }));
}

TEST_P(RowStoreTest, EarlierDropDoesNotDeleteANewCopy) {
  for (const bool drops_before_loader : {false, true}) {
    Apply(1, MakePut("old", "1"));
    ASSERT_EQ(drops_before_loader ? store->DropPartition(1) : OkStatus(), OkStatus());
    auto loader = store->CreateLoader(1);
    ASSERT_EQ(store->DropPartition(1), OkStatus());
    ASSERT_EQ(loader->AddRows(MakePut("new", "1")), OkStatus());
    ASSERT_EQ(loader->Finish({}, {4, 40}), OkStatus());
    ASSERT_EQ(store->DropPartition(1), OkStatus());
    ASSERT_EQ(loader->Publish(), OkStatus());
    loader.reset();
    store->InstallPartition(1, {}, {4, 40});
    Checkpoint();
    Reopen();
    EXPECT_EQ(ReadRows(*store, 1), (Rows{{"new", "1"}}));
  }
}

TEST_P(RowStoreTest, RestartsAtTheCheckpoint) {
  Apply(3, MakePut("a", "1") + MakePut(kMetadataKey, "x"));
  Checkpoint();
  Apply(3, MakePut("b", "2") + MakePut(kMetadataKey, "y"));
  Reopen();
  EXPECT_EQ(store->GetAppliedPositions().at(3).lsn, 1);
  EXPECT_EQ(store->GetMetadata(3).at(kMetadataKey), "x");
  EXPECT_EQ(ReadRows(*store, 3), (Rows{{"a", "1"}}));
}

TEST_P(RowStoreTest, SavesTheLastRecordThatItsRowsReflect) {
  Apply(1, MakePut("a", "1"));
  Checkpoint();
  Reopen();
  EXPECT_EQ(store->GetMaxReflectedLsn(1), std::nullopt);
  store->EnableReflectedLsns();
  Apply(1, MakePut("b", "2"));
  Apply(1, MakePut(kMetadataKey, "x"));
  LoadPartition(2, store->MakeSnapshotPrefix() + MakePut("c", "3"), {4, 40});
  Checkpoint();
  Apply(1, MakePut("lost", "3"));
  Reopen();
  EXPECT_EQ(store->GetMaxReflectedLsn(1), 2);
  EXPECT_EQ(store->GetMaxReflectedLsn(2), 0);
  EXPECT_EQ(ReadRows(*store, 1), (Rows{{"a", "1"}, {"b", "2"}}));
  EXPECT_EQ(ReadRows(*store, 2, {}, ScanDirection::kBackward), (Rows{{"c", "3"}}));

  // Publishing a copy makes the earlier writes durable without their position.
  Apply(1, MakePut("a", "1"));
  LoadPartition(2, MakePut("c", "4"), {4, 50});
  Reopen();
  EXPECT_EQ(store->GetAppliedPositions().at(1).lsn, 3);
  EXPECT_EQ(store->GetMaxReflectedLsn(1), last_lsn);
  EXPECT_EQ(store->GetMaxReflectedLsn(2), std::nullopt);
}

TEST_P(RowStoreTest, CheckpointFailsWithAnErrorIfNoFileCanGrow) {
  Apply(3, MakePut("a", "1"));
  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &original_limit), 0);
  const rlimit zero_limit{0, original_limit.rlim_max};
  const auto original_handler = std::signal(SIGXFSZ, SIG_IGN);
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &zero_limit), 0);
  const Status status = TryCheckpoint();
  store.reset();
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &original_limit), 0);
  std::ignore = std::signal(SIGXFSZ, original_handler);
  EXPECT_FALSE(status.ok());
}

TEST_P(RowStoreTest, CacheOnlyReadNeverGuesses) {
  for (int i = 0; i < 5000; ++i)
    Apply(1, MakePut("key" + std::to_string(i), std::string(100, 'v')));
  Apply(1, MakePut("empty", ""));
  Checkpoint();
  Reopen();
  std::string value;
  EXPECT_TRUE(HasErrorCode(store->Get(1, "key3000", ReadMode::kCacheOnly, &value).status(),
                           errors::kCacheMiss));
  const auto cursor =
      store->Scan(1, MakePrefixRange("key4"), ScanDirection::kForward, ReadMode::kCacheOnly);
  EXPECT_FALSE(cursor->Next());
  EXPECT_TRUE(HasErrorCode(cursor->status(), errors::kCacheMiss));
  for (const ReadMode mode : {ReadMode::kBlocking, ReadMode::kCacheOnly}) {
    EXPECT_EQ(store->Get(1, "empty", mode, &value), StatusOr<bool>(true));
    EXPECT_EQ(store->Get(1, "key3000", mode, &value), StatusOr<bool>(true));
    EXPECT_EQ(value, std::string(100, 'v'));
  }
}

TEST_P(RowStoreTest, NonBlockingReadTakesALimitedNumberOfCachedBlocks) {
  Apply(1, MakeLargeRows("key", 200));
  Checkpoint();
  Reopen();
  int row_count = 0;
  Status status;
  const auto missing_block = store->RunNonBlockingRead([&] {
    const auto cursor = store->Scan(1, {}, ScanDirection::kForward, ReadMode::kCacheOnly);
    while (cursor->Next()) ++row_count;
    status = cursor->status();
  });
  EXPECT_GT(row_count, 10);
  EXPECT_TRUE(HasErrorCode(status, errors::kCacheMiss));
  EXPECT_FALSE(missing_block.has_value());
}

TEST_P(RowStoreTest, LoaderReplacesOnePartitionDurably) {
  Apply(1, MakePut("old", "1"));
  Apply(2, MakePut("other", "2"));
  std::string value;
  ASSERT_TRUE(*store->Get(1, "old", ReadMode::kBlocking, &value));
  LoadPartition(1, MakePut("a", "1") + MakePut("b", "2"), {4, 40}, {{kMetadataKey, "x"}});
  EXPECT_FALSE(*store->Get(1, "old", ReadMode::kBlocking, &value));
  EXPECT_EQ(ReadRows(*store, 2), (Rows{{"other", "2"}}));
  Reopen();
  EXPECT_EQ(store->GetAppliedPositions().at(1), (LogPosition{4, 40}));
  EXPECT_EQ(ReadRows(*store, 1), (Rows{{"a", "1"}, {"b", "2"}}));
}

// For a fault of RocksDB. A snapshot of the LSM engine keeps the files that this test waits for.
class RocksDbRowStoreTest : public RowStoreFixture {
 protected:
  StorageEngine GetEngine() const override { return StorageEngine::kRocksDb; }
};

TEST_F(RocksDbRowStoreTest, CompactionKeepsLoadedRowsUnderASnapshotFromBeforeTheFirstWrite) {
  LoadPartition(1, MakePut("a", "1") + MakePut("z", "2"), {1, 0});
  Reopen();
  {
    const std::shared_ptr<RowReader> snapshot = store->CreateSnapshot();
    // The last two have the rows and the state.
    const auto files = ListTableFiles();
    const auto is_present = [](const auto& path) { return std::filesystem::exists(path); };
    while (std::any_of(files.end() - 2, files.end(), is_present)) {
      Apply(1, MakePut("m", "3"));
      Checkpoint();
    }
  }
  Reopen();
  EXPECT_EQ(ReadRows(*store, 1), (Rows{{"a", "1"}, {"m", "3"}, {"z", "2"}}));
}

TEST_P(RowStoreTest, UnfinishedLoaderKeepsTheOldCopy) {
  Apply(1, MakePut("old", "1"));
  ASSERT_EQ(store->CreateLoader(1)->AddRows(MakePut("abandoned", "1")), OkStatus());
  Checkpoint();
  Reopen();
  EXPECT_EQ(ReadRows(*store, 1), (Rows{{"old", "1"}}));
  LoadPartition(1, MakePut("installed", "1"), {4, 40});
  EXPECT_EQ(ReadRows(*store, 1), (Rows{{"installed", "1"}}));
}

TEST_P(RowStoreTest, RestartPublishesAFinishedCopyOnce) {
  for (const bool drops_old_copy : {false, true}) {
    Apply(1, MakePut("old", "1"));
    auto loader = store->CreateLoader(1);
    ASSERT_EQ(loader->AddRows(MakePut("new", "1")), OkStatus());
    ASSERT_EQ(loader->Finish({{kMetadataKey, "x"}}, {4, 40}), OkStatus());
    loader.reset();
    ASSERT_EQ(drops_old_copy ? store->DropPartition(1) : OkStatus(), OkStatus());
    Checkpoint();
    Reopen();
    EXPECT_EQ(store->GetAppliedPositions().at(1), (LogPosition{4, 40}));
    EXPECT_EQ(store->GetMetadata(1).at(kMetadataKey), "x");
    Apply(1, MakePut("later", "1"));
    Checkpoint();
    Reopen();
    EXPECT_EQ(ReadRows(*store, 1), (Rows{{"later", "1"}, {"new", "1"}}));
  }
}

TEST_P(RowStoreTest, UncachedSnapshotFindsDamageBehindTheCaches) {
  Apply(1, MakeLargeRows("key", 20));
  Checkpoint();
  Reopen();
  const Rows rows = ReadRows(*store, 1);
  EXPECT_EQ(ReadRows(*store->CreateUncachedSnapshot(), 1), rows);
  DamageFile(ListTableFiles().back(), 40'000);
  // These rows are too large for the row cache, and only RocksDB caches data blocks.
  if (GetEngine() == StorageEngine::kRocksDb) {
    EXPECT_EQ(ReadRows(*store->CreateSnapshot(), 1), rows);
  }
  const std::shared_ptr<RowReader> snapshot = store->CreateUncachedSnapshot();
  const auto cursor = snapshot->Scan(1, {}, ScanDirection::kForward, ReadMode::kBlocking);
  while (cursor->Next()) EXPECT_EQ(cursor->value(), rows.at(std::string(cursor->key())));
  EXPECT_TRUE(HasErrorCode(cursor->status(), errors::kCorruption));
}

TEST(TableFileTest, UnreadableSectorCountsAsDamage) {
  // Address 0 is not mapped, so its read fails with EIO.
  std::unique_ptr<rocksdb::RandomAccessFile> file;
  ASSERT_TRUE(GetTableFileEnvironment()->NewRandomAccessFile("/proc/self/mem", &file, {}).ok());
  rocksdb::Slice result;
  char byte = 0;
  EXPECT_TRUE(file->Read(0, 1, &result, &byte).IsCorruption());
}

TEST_P(RowStoreTest, DamagedCheckpointCostsOnlyItsPartitionAndNoFile) {
  Apply(2, MakePut("kept", "1") + MakePut(kMetadataKey, "x"));
  Checkpoint();
  for (int round = 0; round < 2; ++round) {
    Apply(1, MakeLargeRows("key", 20));
    Checkpoint();
    store.reset();
    DamageFile(ListTableFiles().back(), 10);
    Reopen();
    EXPECT_EQ(store->GetAppliedPositions(), (std::map<PartitionId, LogPosition>{{2, {1, 1}}}));
    EXPECT_EQ(store->GetMetadata(2).at(kMetadataKey), "x");
    EXPECT_EQ(ReadRows(*store, 2), (Rows{{"kept", "1"}}));
  }
  EXPECT_TRUE(std::filesystem::exists(directory + ".damaged/" + GetRootFileName()));
  EXPECT_TRUE(std::filesystem::exists(directory + ".damaged-2/" + GetRootFileName()));
}

// An expected failure: journal/bugs/open/salvage-lacks-space.md.
TEST_F(RocksDbRowStoreTest, DamagedCheckpointIsSalvagedWithoutRoomForACopy) {
  Apply(2, MakeLargeRows("kept", 1000));
  Checkpoint();
  Apply(1, MakeLargeRows("key", 20));
  Checkpoint();
  store.reset();
  DamageFile(ListTableFiles().back(), 10);
  const Status status = OpenStore(GetEngine(), /*shard_count=*/size_t{1} << 30).status();
  ASSERT_TRUE(status.ok() || HasErrorCode(status, errors::kNoSpaceForCopy)) << status;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(status.ok()), "status.ok()");
}

// An expected failure: journal/bugs/open/rocksdb-reads-dropped-partition.md.
TEST_F(RocksDbRowStoreTest, CompactionIgnoresADamagedBlockOfADroppedPartition) {
  Apply(1, MakeLargeRows("kept", 20));
  Apply(2, MakeLargeRows("dropped", 200));
  Apply(3, MakeLargeRows("kept", 20));
  Checkpoint();
  const std::filesystem::path path = std::ranges::max(
      ListTableFiles(), {}, [](const auto& file) { return std::filesystem::file_size(file); });
  DamageFile(path, std::filesystem::file_size(path) / 2);
  ASSERT_EQ(store->DropPartition(2), OkStatus());
  // Writes fail once a compaction has failed.
  for (int round = 0; round < 6000 && std::filesystem::exists(path); ++round) {
    for (const PartitionId partition : {1, 3})
      store->Apply(partition, {1, ++last_lsn}, MakeLargeRows("kept", 20)).IgnoreError();
    TryCheckpoint().IgnoreError();
    if (!store->GetBackgroundError().ok()) break;
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  const Status status = store->GetBackgroundError();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, OkStatus()), "checksum mismatch");
}

class LsmRowStoreTest : public RowStoreFixture {
 protected:
  StorageEngine GetEngine() const override { return StorageEngine::kLsm; }
};

TEST_F(LsmRowStoreTest, RangeDeletionsThatFreeNoFileCauseNoFlushUntilThereAreThousands) {
  Apply(1, MakeLargeRows("kept", 100));
  Checkpoint();
  const auto create_and_drop_table = [&](int number) {
    const KeyRange range = MakePrefixRange(fmt::format("temporary{:05}", number));
    std::string batch = MakePut(range.begin, "row");
    AppendMutation({Mutation::Kind::kDeleteRange, range.begin, range.end}, &batch);
    Apply(1, batch);
  };
  for (int number = 0; number < 100; ++number) create_and_drop_table(number);
  EXPECT_FALSE(loop.has_timers());
  for (int number = 100; number < 5000; ++number) create_and_drop_table(number);
  EXPECT_TRUE(loop.has_timers());
}

TEST_F(LsmRowStoreTest, RangeDeletionDuringTheFlushOfItsRowsFreesTheirFile) {
  Apply(1, MakeLargeRows("dropped", 100));
  bool is_flushed = false;
  store->Checkpoint([&](const Status&) { is_flushed = true; });
  std::string deletion;
  AppendMutation({Mutation::Kind::kDeleteRange, "d", "e"}, &deletion);
  Apply(1, deletion);
  ASSERT_TRUE(loop.RunUntil([&] { return is_flushed; }));
  EXPECT_TRUE(WaitForFileSize(100'000));
}

TEST_F(LsmRowStoreTest, DamagedTableCostsOnlyItsPartitionWithoutRoomForACopy) {
  LoadPartition(2, MakeLargeRows("kept", 1000), {1, 5}, {{kMetadataKey, "x"}});
  const std::vector<std::filesystem::path> intact_paths = ListTableFiles();
  LoadPartition(1, MakeLargeRows("lost", 100), {1, 7});
  const Rows expected = ReadRows(*store, 2);
  store.reset();
  std::vector<std::filesystem::path> lost_paths;
  std::ranges::set_difference(ListTableFiles(), intact_paths, std::back_inserter(lost_paths));
  const std::filesystem::path damaged_path = std::ranges::max(
      lost_paths, {}, [](const auto& path) { return std::filesystem::file_size(path); });
  DamageFile(damaged_path, std::filesystem::file_size(damaged_path) - 13);
  for (int start_count = 0; start_count < 2; ++start_count) {
    store.reset();
    // The reserve of this many shards exceeds any disk.
    store = OpenStore(GetEngine(), /*shard_count=*/size_t{1} << 30).value();
    EXPECT_EQ(store->GetAppliedPositions(), (std::map<PartitionId, LogPosition>{{2, {1, 5}}}));
    EXPECT_EQ(store->GetMetadata(2).at(kMetadataKey), "x");
    EXPECT_TRUE(ReadRows(*store, 2) == expected);
    EXPECT_EQ(ReadRows(*store, 1), Rows());
  }
  EXPECT_TRUE(std::filesystem::exists((directory + ".damaged") / damaged_path.filename()));
  EXPECT_FALSE(std::filesystem::exists(directory + ".damaged-2"));
}

TEST_P(RowStoreTest, StartOnAnUnreadableDiskGivesUpNoCopy) {
  Apply(1, MakePut("a", "1"));
  Checkpoint();
  store.reset();
  is_disk_unreadable = true;
  const Status status = OpenStore(GetEngine()).status();
  is_disk_unreadable = false;
  EXPECT_TRUE(HasErrorCode(status, errors::kIo));
  Reopen();
  EXPECT_EQ(ReadRows(*store, 1), (Rows{{"a", "1"}}));
}

TEST_P(RowStoreTest, MissingRootFileCostsNoTableFile) {
  Apply(1, MakePut("a", "1"));
  Checkpoint();
  store.reset();
  const auto files = ListTableFiles();
  std::filesystem::remove(directory + "/" + GetRootFileName());
  const Status status = OpenStore(GetEngine()).status();
  EXPECT_TRUE(HasErrorCode(status, errors::kCorruption));
  EXPECT_EQ(ListTableFiles(), files);
}

TEST_P(RowStoreTest, ReadsMoreTableFilesThanTheProcessHasDescriptors) {
  constexpr PartitionId kPartitionCount = 100;
  for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
    LoadPartition(partition, MakePut("a", "1"), {1, 1});
  }
  store.reset();
  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &original_limit), 0);
  const rlimit low_limit{128, original_limit.rlim_max};
  ASSERT_GT(ListTableFiles().size(), low_limit.rlim_cur);
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &low_limit), 0);
  const absl::Cleanup restore_limit = [&] { setrlimit(RLIMIT_NOFILE, &original_limit); };
  Reopen();
  for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
    EXPECT_EQ(ReadRows(*store, partition), (Rows{{"a", "1"}}));
  }
}

// An expected failure: journal/bugs/open/tables-keep-descriptors.md.
TEST_P(RowStoreTest, OpenTableFilesReleaseTheirDescriptorsForALargerReserve) {
  constexpr PartitionId kPartitionCount = 10;
  for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
    LoadPartition(partition, MakePut("a", "1"), {1, 1});
  }
  io::ReserveNonTableDescriptors(SIZE_MAX);
  const absl::Cleanup end_reserve = [] { io::ReserveNonTableDescriptors(0); };
  for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
    EXPECT_EQ(ReadRows(*store, partition), (Rows{{"a", "1"}}));
  }
  const auto descriptor_count = std::ranges::count_if(
      std::filesystem::directory_iterator("/proc/self/fd"), [](const auto& link) {
        std::error_code error;
        return std::filesystem::read_symlink(link, error).extension() == ".sst";
      });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(descriptor_count, 0), "descriptor_count");
}

class LowReserveLsmStoreTest : public RowStoreFixture {
 protected:
  StorageEngine GetEngine() const override { return StorageEngine::kLsm; }

  // The rows are so small that no merge of a few deletions may use the reserve.
  void SetUp() override {
    RowStoreFixture::SetUp();
    store.reset();
    environment.disk = &disk;
    store = LsmStoreFactory(&disk, 32 << 20, 1).OpenStore(directory, environment).value();
    for (int i = 0; i < 5000; ++i) Apply(1, MakePut(std::to_string(i), ""));
    Checkpoint();
    empty_size = store->GetFlushSpace().unflushed_size;
    disk.SetFreeSize(8 << 20);
    ASSERT_TRUE(store->IsDiskReserveLow());
  }

  // Also writes a larger row, as for the log of a view. Waits for the flush, unless it is deferred.
  void DeleteRowAndExpireTimers(int index) {
    std::string batch = MakeLargeRows(fmt::format("log{}-", index), 1);
    AppendMutation({Mutation::Kind::kDelete, std::to_string(index), ""}, &batch);
    Apply(1, batch);
    loop.ExpireTimers();
    if (loop.has_timers()) return;
    ASSERT_TRUE(loop.RunUntil([&] { return store->GetFlushSpace().unflushed_size == empty_size; }));
  }

  simulated_io::MemoryTableDisk disk;
  uint64_t empty_size = 0;  // The unflushed size after a checkpoint.
};

TEST_F(LowReserveLsmStoreTest, DeletionIsFlushedWithoutALaterWrite) {
  const uint64_t original_size = store->GetStoredSize();
  DeleteRowAndExpireTimers(0);
  EXPECT_GT(store->GetStoredSize(), original_size);
}

TEST_F(LowReserveLsmStoreTest, OccasionalDeletionsDoNotFillLevel0) {
  for (int i = 0; i < 100; ++i) ASSERT_NO_FATAL_FAILURE(DeleteRowAndExpireTimers(i));
  Checkpoint();
  EXPECT_FALSE(store->IsWriteStalled());
  EXPECT_EQ(ReadRows(*store, 1).size(), 5000);
}

TEST_P(RowStoreTest, DeletedRangeFreesItsFilesWithoutALaterWrite) {
  Apply(1, MakeLargeRows("dropped", 500));
  Checkpoint();
  std::string deletion;
  AppendMutation({Mutation::Kind::kDeleteRange, "d", "e"}, &deletion);
  Apply(1, deletion);
  EXPECT_TRUE(WaitForFileSize(100'000));
}

TEST_P(RowStoreTest, DeletedRangeFreesItsFilesAfterItsLastSnapshot) {
  Apply(1, MakeLargeRows("dropped", 2000) + MakePut("kept", "1"));
  Apply(2, MakeLargeRows("moved", 2000));
  Checkpoint();
  std::shared_ptr<RowReader> snapshot = store->CreateSnapshot();
  std::string deletion;
  AppendMutation({Mutation::Kind::kDeleteRange, "d", "e"}, &deletion);
  Apply(1, deletion + MakePut("dropped000007", "new"));
  ASSERT_EQ(store->DropPartition(2), OkStatus());
  Checkpoint();
  EXPECT_EQ(ReadRows(*snapshot, 1).size(), 2001);
  EXPECT_EQ(ReadRows(*snapshot, 2).size(), 2000);
  snapshot.reset();
  EXPECT_TRUE(WaitForFileSize(100'000));
  Reopen();
  EXPECT_EQ(ReadRows(*store, 1), (Rows{{"dropped000007", "new"}, {"kept", "1"}}));
  EXPECT_FALSE(store->GetAppliedPositions().contains(2));
}

TEST_P(RowStoreTest, RestartFreesTheFilesOfAnEarlierDeletion) {
  Apply(2, MakeLargeRows("moved", 2000));
  Checkpoint();
  {
    const std::shared_ptr<RowReader> snapshot = store->CreateSnapshot();
    ASSERT_EQ(store->DropPartition(2), OkStatus());
    Checkpoint();
  }
  Reopen();
  EXPECT_TRUE(WaitForFileSize(100'000));
}

TEST_P(RowStoreTest, ScanPassesALongRunOfDeletionsOnlyOnce) {
  Apply(1, MakePut("z", "1"));
  Checkpoint();
  Reopen();
  // It keeps compactions from dropping the deletions.
  const std::shared_ptr<RowReader> snapshot = store->CreateSnapshot();
  std::string deletions;
  for (int i = 0; i < 10'000; ++i) {
    AppendMutation({Mutation::Kind::kDelete, fmt::format("job{}", i)}, &deletions);
  }
  Apply(1, deletions);
  const auto has_cached_row = [&] {
    return store->Scan(1, {}, ScanDirection::kForward, ReadMode::kCacheOnly)->Next();
  };
  EXPECT_FALSE(has_cached_row());
  EXPECT_EQ(ReadRows(*store, 1), (Rows{{"z", "1"}}));
  EXPECT_TRUE(has_cached_row());
}

TEST_P(RowStoreTest, LongScanOfASnapshotFillsTheCache) {
  for (int i = 0; i < 1000; ++i) Apply(1, MakePut("key" + std::to_string(i), "old"));
  Checkpoint();
  Reopen();
  {
    const std::shared_ptr<RowReader> snapshot = store->CreateSnapshot();
    Apply(1, MakePut("key500", "new") + MakePut("key5000", "new"));
    EXPECT_EQ(ReadRows(*snapshot, 1).at("key500"), "old");
    loop.RunPostedTasks();
    EXPECT_EQ(ReadRows(*snapshot, 1).size(), 1000);
  }
  const Rows rows = ReadRows(*store, 1);
  EXPECT_EQ(rows.at("key500"), "new");
  EXPECT_EQ(rows.size(), 1001);
}

TEST_P(RowStoreTest, LongScanThatBypassesTheCacheReturnsEachRowOnce) {
  Rows expected;
  for (int i = 0; i < 3000; ++i) {
    // The cache refuses the batches with a large row.
    const auto row =
        expected
            .emplace(fmt::format("key{:04}", i), std::string(i % 90 == 0 ? 2000 : 50, 'a' + i % 26))
            .first;
    Apply(1, MakePut(row->first, row->second));
  }
  Checkpoint();
  Reopen();
  for (int i = 0; i < 3000; i += 7) {
    const std::string key = fmt::format("key{:04}", i);
    Apply(1, MakePut(key, expected[key] += "new"));
  }
  const std::shared_ptr<RowReader> snapshot = store->CreateSnapshot();
  Apply(1, MakePut("key1500", "later"));
  for (const ScanDirection direction :
       {ScanDirection::kForward, ScanDirection::kBackward, ScanDirection::kForward}) {
    EXPECT_TRUE(ReadRows(*snapshot, 1, {}, direction) == expected);
    size_t row_count = 0;
    for (const auto cursor = snapshot->Scan(1, {}, direction, ReadMode::kBlocking); cursor->Next();)
      ++row_count;
    EXPECT_EQ(row_count, expected.size());
    loop.RunPostedTasks();
  }
}

TEST_P(RowStoreTest, SnapshotOnAnotherThreadIgnoresLaterWrites) {
  std::mt19937_64 random(1);
  Rows rows;
  const auto write_row = [&] {
    const std::string key = std::to_string(random() % 6000);
    std::string batch;
    if (random() % 4 == 0) {
      AppendMutation({Mutation::Kind::kDelete, key}, &batch);
      rows.erase(key);
    } else {
      batch = MakePut(key, rows[key] = std::to_string(random()) + std::string(random() % 150, 'v'));
    }
    Apply(1, batch);
  };
  for (int i = 0; i < 10000; ++i) write_row();
  for (int round = 0; round < 40; ++round) {
    std::atomic<bool> is_finished = false;
    std::thread reader([&, snapshot = store->CreateSnapshot(), expected = rows] {
      const auto direction = round % 2 == 0 ? ScanDirection::kForward : ScanDirection::kBackward;
      EXPECT_TRUE(ReadRows(*snapshot, 1, {}, direction) == expected) << round;
      is_finished = true;
    });
    for (int write_count = 0; !is_finished; ++write_count) {
      if (write_count < 10 * round) write_row();
      loop.RunPostedTasks();
    }
    reader.join();
    ASSERT_TRUE(ReadRows(*store, 1) == rows) << round;
  }
}

// Compares the store and its snapshots with ordered maps, under random operations.
class RowStoreModelTest : public RowStoreFixture,
                          public testing::WithParamInterface<std::tuple<StorageEngine, int>> {
 protected:
  static constexpr PartitionId kPartitionCount = 2;
  static constexpr std::string_view kIntegerPartHead = "indx\x82";

  using Partitions = std::array<Rows, kPartitionCount>;

  struct Snapshot {
    std::shared_ptr<RowReader> reader;
    Partitions expected;
  };

  StorageEngine GetEngine() const override { return std::get<StorageEngine>(GetParam()); }
  static int GetSeed() { return std::get<int>(GetParam()); }
  bool HasPrefixes() const { return GetSeed() >= 6; }

  KeyRange MakeDigitRange(const std::string& key, size_t digit_count) const {
    return MakePrefixRange(
        key.substr(0, (HasPrefixes() ? kIntegerPartHead.size() : 0) + digit_count));
  }

  // Depending on the seed, the rows fit into the cache or not, and some keys are very long.
  std::string DrawKey() {
    std::string key = std::to_string(random() % (GetSeed() % 2 == 0 ? 1500 : 9000));
    // An index, and an integer key part of the first two digits, so that the key has a prefix.
    if (HasPrefixes()) key.insert(0, kIntegerPartHead);
    if (GetSeed() % 3 == 0 && random() % 8 == 0) key.append(random() % 260, '\0');
    return key;
  }

  std::string DrawValue() {
    const size_t max_size = GetSeed() % 4 == 1 && random() % 30 == 0 ? 5000 : 200;
    return std::to_string(random()) + std::string(random() % max_size, 'v');
  }

  KeyRange DrawRange() {
    const std::string key = DrawKey();
    if (random() % 16 == 0) return {random() % 2 == 0 ? key : "", ""};
    return random() % 2 == 0 ? MakeDigitRange(key, 1 + random() % 4) : KeyRange{key, key + "5"};
  }

  void Write(PartitionId partition) {
    std::string batch;
    for (uint64_t count = 1 + random() % 3; count > 0; --count) {
      const std::string key = DrawKey();
      const uint64_t action = random() % 2000;
      if (action < 1500) {
        batch += MakePut(key, expected[partition][key] = DrawValue());
      } else if (action < 1999) {
        AppendMutation({Mutation::Kind::kDelete, key}, &batch);
        expected[partition].erase(key);
      } else {
        const KeyRange range = MakeDigitRange(key, 2);
        AppendMutation({Mutation::Kind::kDeleteRange, range.begin, range.end}, &batch);
        std::erase_if(expected[partition],
                      [&](const auto& row) { return range.Contains(row.first); });
      }
    }
    Apply(partition, batch);
  }

  void CheckGet(RowReader& reader, PartitionId partition, const Rows& rows, ReadMode mode) {
    const std::string key = DrawKey();
    std::string value;
    const StatusOr<bool> exists = reader.Get(partition, key, mode, &value);
    if (mode == ReadMode::kCacheOnly && HasErrorCode(exists.status(), errors::kCacheMiss)) return;
    ASSERT_EQ(exists, StatusOr<bool>(rows.contains(key)));
    ASSERT_EQ(value, *exists ? rows.at(key) : "");
  }

  // Other reads and the installation of pages happen between the steps of the cursor.
  void CheckScan(RowReader& reader, PartitionId partition, const Rows& rows, ReadMode mode) {
    const KeyRange range = DrawRange();
    const bool is_forward = random() % 2 == 0;
    auto begin = rows.lower_bound(range.begin);
    auto end = range.end.empty() ? rows.end() : rows.lower_bound(range.end);
    const auto cursor = reader.Scan(
        partition, range, is_forward ? ScanDirection::kForward : ScanDirection::kBackward, mode);
    for (uint64_t limit = random() % 8 == 0 ? UINT64_MAX : random() % 16; limit > 0; --limit) {
      if (!cursor->Next()) {
        if (mode == ReadMode::kCacheOnly && HasErrorCode(cursor->status(), errors::kCacheMiss)) {
          return;
        }
        ASSERT_EQ(cursor->status(), OkStatus());
        ASSERT_TRUE(begin == end) << "missing " << begin->first;
        return;
      }
      if (!is_non_blocking && random() % 500 == 0) {
        ReadRows(*store, partition, DrawRange(), ScanDirection::kForward, 50);
        loop.RunPostedTasks();
        if (&reader != store.get()) Write(partition);
      }
      ASSERT_TRUE(begin != end) << "unexpected " << cursor->key();
      const auto& [key, value] = is_forward ? *begin++ : *--end;
      ASSERT_EQ(cursor->key(), key);
      ASSERT_EQ(cursor->value(), value);
    }
  }

  void Read(PartitionId partition) {
    const size_t index = random() % (2 * snapshots.size());
    const bool is_snapshot = index < snapshots.size() && snapshots[index].reader != nullptr;
    RowReader& reader = is_snapshot ? *snapshots[index].reader : *store;
    const Rows& rows = (is_snapshot ? snapshots[index].expected : expected)[partition];
    const ReadMode mode = random() % 2 == 0 ? ReadMode::kBlocking : ReadMode::kCacheOnly;
    const auto check_read = [&] {
      random() % 2 == 0 ? CheckGet(reader, partition, rows, mode)
                        : CheckScan(reader, partition, rows, mode);
    };
    is_non_blocking = mode == ReadMode::kCacheOnly && random() % 2 == 0;
    is_non_blocking ? static_cast<void>(store->RunNonBlockingRead(check_read)) : check_read();
  }

  void ReplacePartition(PartitionId partition) {
    expected[partition].clear();
    if (random() % 2 == 0) {
      ASSERT_EQ(store->DropPartition(partition), OkStatus());
      return;
    }
    for (int i = 0; i < 2000; ++i) expected[partition][DrawKey()] = DrawValue();
    std::string rows;
    for (const auto& [key, value] : expected[partition]) rows += MakePut(key, value);
    LoadPartition(partition, rows, {1, ++last_lsn});
  }

  void RunStep() {
    const PartitionId partition = random() % kPartitionCount;
    const uint64_t action = random() % 20000;
    if (action < 10000) {
      Write(partition);
    } else if (action < 19500) {
      Read(partition);
    } else if (action < 19900) {
      loop.RunPostedTasks();
    } else if (action < 19960) {
      EvictFiles(directory);
      snapshots[random() % snapshots.size()] = {store->CreateSnapshot(), expected};
    } else if (action < 19994) {
      snapshots[random() % snapshots.size()] = {};
    } else if (action < 19999) {
      Checkpoint();
      if (action % 2 == 0) return;
      snapshots = {};
      Reopen();
    } else {
      ReplacePartition(partition);
    }
  }

  void TearDown() override {
    snapshots = {};
    RowStoreFixture::TearDown();
  }

  std::mt19937_64 random{static_cast<uint64_t>(GetSeed())};
  bool is_non_blocking = false;
  Partitions expected;
  std::array<Snapshot, 2> snapshots;
};

TEST_P(RowStoreModelTest, AgreesWithOrderedMaps) {
  for (int step = 0; step < 25000; ++step) ASSERT_NO_FATAL_FAILURE(RunStep()) << "step " << step;
  for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
    EXPECT_EQ(ReadRows(*store, partition), expected[partition]);
  }
}

INSTANTIATE_TEST_SUITE_P(RocksDb, RowStoreModelTest,
                         testing::Combine(testing::Values(StorageEngine::kRocksDb),
                                          testing::Range(0, 10)));
// The row cache is the same, and the tree has a model test of its own.
INSTANTIATE_TEST_SUITE_P(Lsm, RowStoreModelTest,
                         testing::Combine(testing::Values(StorageEngine::kLsm),
                                          testing::Values(0, 9)));

}  // namespace
}  // namespace twinleaf::storage
