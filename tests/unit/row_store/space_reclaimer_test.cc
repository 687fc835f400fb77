#include "storage/rocksdb/space_reclaimer.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <rocksdb/file_system.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <filesystem>
#include <future>
#include <thread>

#include "storage/disk_reserve.h"
#include "storage/rocksdb/block_load_monitor.h"
#include "storage/rocksdb/compaction_monitor.h"
#include "storage/rocksdb/rocksdb_reader.h"

namespace twinleaf::storage {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kReservedSize = 32 << 20;

struct SizedFileSystem final : rocksdb::FileSystemWrapper {
  SizedFileSystem() : FileSystemWrapper(FileSystem::Default()) {}

  const char* Name() const override { return "SizedFileSystem"; }

  rocksdb::IOStatus GetFreeSpace(const std::string& /*path*/, const rocksdb::IOOptions& /*options*/,
                                 uint64_t* size, rocksdb::IODebugContext* /*context*/) override {
    *size = free_size;
    return rocksdb::IOStatus::OK();
  }

  std::atomic<uint64_t> free_size = 2 * kReservedSize;
};

class SpaceReclaimerTest : public testing::Test {
 protected:
  void SetUp() override {
    rocksdb::Options options;
    options.create_if_missing = true;
    options.env = environment.get();
    options.listeners = {std::make_shared<CompactionMonitor>(kReservedSize)};
    options.statistics = CreateBlockLoadMonitor();
    options.compression = rocksdb::kNoCompression;
    options.target_file_size_base = 2 << 20;
    // As after a crash, no compaction follows the end of a snapshot.
    options.disable_auto_compactions = true;
    rocksdb::DB* opened = nullptr;
    ASSERT_TRUE(rocksdb::DB::Open(options, directory, &opened).ok());
    database.reset(opened);
  }

  void TearDown() override {
    database.reset();
    std::filesystem::remove_all(directory);
  }

  static std::string MakeKey(size_t index) { return fmt::format("{:06}", index); }

  // Returns false after a timeout.
  bool WaitForFileSize(uint64_t max_total_size, std::chrono::seconds timeout = 60s) const {
    const auto deadline = std::chrono::steady_clock::now() + timeout;
    for (; std::chrono::steady_clock::now() < deadline; std::this_thread::sleep_for(1ms)) {
      uint64_t size = 0;
      database->GetIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &size);
      if (size <= max_total_size) return true;
    }
    return false;
  }

  // Returns a deleted range of 10 MB that shares its file with 2 MB of other rows.
  KeyRange DeleteMostRows() {
    for (size_t i = 0; i < 120; ++i) {
      EXPECT_TRUE(database->Put({}, MakeKey(i), std::string(100'000, 'v')).ok());
    }
    EXPECT_TRUE(FlushMemtables(*database).ok());
    KeyRange range{MakeKey(0), MakeKey(100)};
    EXPECT_TRUE(
        database->DeleteRange({}, database->DefaultColumnFamily(), range.begin, range.end).ok());
    return range;
  }

  const std::shared_ptr<SizedFileSystem> file_system = std::make_shared<SizedFileSystem>();
  const std::unique_ptr<rocksdb::Env> environment =
      CreateEnvironmentWithReserve(rocksdb::NewCompositeEnv(file_system).get(), kReservedSize);
  const std::string directory = "space_reclaimer_test_" + std::to_string(getpid());
  std::unique_ptr<rocksdb::DB> database;
};

TEST_F(SpaceReclaimerTest, FreesADiskThatHasOnlyReservedSpace) {
  SpaceReclaimer reclaimer(database.get());
  file_system->free_size = kReservedSize / 2;
  reclaimer.ReclaimRange(DeleteMostRows());
  EXPECT_TRUE(WaitForFileSize(3 << 20));
}

TEST_F(SpaceReclaimerTest, ContinuesOnceTheDiskHasRoom) {
  SpaceReclaimer reclaimer(database.get());
  file_system->free_size = 0;
  reclaimer.ReclaimRange(DeleteMostRows());
  reclaimer.WaitForPendingRanges(60s);
  file_system->free_size = 2 * kReservedSize;
  EXPECT_TRUE(WaitForFileSize(3 << 20));
}

TEST_F(SpaceReclaimerTest, KeepsADeletionWhoseRowIsInTheNextFile) {
  constexpr size_t kRowCount = 1200;
  constexpr size_t kDeletedRowCount = 1000;
  // Above the block size, so that each file ends after a deletion marker and before its row.
  const std::string value(5000, 'v');
  const KeyRange all_keys{MakeKey(0), MakeKey(kRowCount)};
  for (size_t i = 0; i < kRowCount; ++i) ASSERT_TRUE(database->Put({}, MakeKey(i), value).ok());
  {
    const RocksDbReader snapshot(database.get(), database->GetSnapshot());
    for (size_t i = 0; i < kDeletedRowCount; ++i) {
      ASSERT_TRUE(database->Delete({}, MakeKey(i)).ok());
    }
    ASSERT_TRUE(FlushMemtables(*database).ok());
    // The first compaction only moves the file.
    rocksdb::CompactRangeOptions options;
    options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForceOptimized;
    for (int i = 0; i < 2; ++i) ASSERT_TRUE(database->CompactRange(options, nullptr, nullptr).ok());
  }

  const SpaceReclaimer reclaimer(database.get());
  ASSERT_TRUE(WaitForFileSize(kRowCount * value.size() / 3));

  RocksDbReader reader(database.get(), nullptr);
  const auto rows = reader.Scan(all_keys, ScanDirection::kForward, ReadMode::kBlocking);
  ASSERT_TRUE(rows->Next());
  EXPECT_EQ(rows->key(), MakeKey(kDeletedRowCount));
}

TEST_F(SpaceReclaimerTest, DeletesNoFileWhileACompactionIsScheduled) {
  constexpr size_t kRowCount = 1200;
  const std::string value(5000, 'v');
  const KeyRange all_keys{MakeKey(0), MakeKey(kRowCount)};
  ASSERT_TRUE(database->SetOptions({{"target_file_size_base", "32768"}}).ok());
  for (size_t i = 0; i < kRowCount; ++i) ASSERT_TRUE(database->Put({}, MakeKey(i), value).ok());
  ASSERT_TRUE(FlushMemtables(*database).ok());
  SpaceReclaimer reclaimer(database.get());
  for (int i = 0; i < 2; ++i) ASSERT_TRUE(reclaimer.CompactKeyRange(all_keys).ok());
  ASSERT_TRUE(database
                  ->SetOptions({{"disable_auto_compactions", "false"},
                                {"level0_file_num_compaction_trigger", "1"}})
                  .ok());

  // Occupies the only compaction thread for 1 s, so the reclaimer's flush leaves one scheduled.
  database->GetEnv()->SetBackgroundThreads(1);
  using Observer = std::packaged_task<bool()>;
  auto observer = std::make_unique<Observer>(
      [&] { return WaitForFileSize(kRowCount * value.size() * 9 / 10, 1s); });
  std::future<bool> has_deleted_files = observer->get_future();
  database->GetEnv()->Schedule(
      [](void* task) { (*std::unique_ptr<Observer>(static_cast<Observer*>(task)))(); },
      observer.release());
  ASSERT_TRUE(
      database->DeleteRange({}, database->DefaultColumnFamily(), all_keys.begin, all_keys.end)
          .ok());
  reclaimer.ReclaimRange(all_keys);

  EXPECT_FALSE(has_deleted_files.get());
  EXPECT_TRUE(WaitForFileSize(0));
  EXPECT_EQ(database->Put({}, MakeKey(0), value).ToString(), "OK");
}

}  // namespace
}  // namespace twinleaf::storage
