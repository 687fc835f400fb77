#include <gtest/gtest.h>
#include <rocksdb/file_system.h>
#include <unistd.h>

#include <filesystem>

#include "storage/disk_reserve.h"
#include "storage/rocksdb/compaction_monitor.h"
#include "storage/rocksdb/rocksdb_reader.h"

namespace twinleaf::storage {
namespace {

using namespace std::chrono_literals;

// A database whose disk has only reserved space, and whose first compaction has failed.
class DiskSpaceTest : public testing::Test {
 protected:
  static constexpr uint64_t kHeadroomSize = 32 << 20;
  static constexpr uint64_t kValueSize = 3 << 20;

  void SetUp() override {
    rocksdb::Options options;
    options.create_if_missing = true;
    options.compression = rocksdb::kNoCompression;
    options.env = environment.get();
    options.listeners = {monitor};
    rocksdb::DB* opened = nullptr;
    ASSERT_TRUE(rocksdb::DB::Open(options, directory, &opened).ok());
    database.reset(opened);
    for (int i = 0; i < 2; ++i) WriteFile();
    const rocksdb::Status status = database->CompactRange({}, nullptr, nullptr);
    ASSERT_TRUE(status.IsNoSpace()) << status.ToString();
  }

  void TearDown() override {
    database.reset();
    std::filesystem::remove_all(directory);
  }

  void WriteFile() {
    ASSERT_TRUE(database->Put({}, "first", "").ok());
    ASSERT_TRUE(database->Put({}, "last", std::string(kValueSize, 'v')).ok());
    ASSERT_EQ(FlushMemtables(*database), OkStatus());
  }

  bool HasError(Duration time, uint64_t free_size) {
    return !monitor->GetCompactionError(MonotonicTime(time), [&] { return free_size; }).ok();
  }

  const std::string directory = "disk_space_test_" + std::to_string(getpid());
  const std::unique_ptr<rocksdb::Env> environment =
      CreateEnvironmentWithReserve(rocksdb::Env::Default(), UINT64_MAX);
  const std::shared_ptr<CompactionMonitor> monitor =
      std::make_shared<CompactionMonitor>(kHeadroomSize);
  std::unique_ptr<rocksdb::DB> database;
};

TEST_F(DiskSpaceTest, FlushUsesTheReserveAfterRepeatedFailures) {
  ASSERT_TRUE(database->CompactRange({}, nullptr, nullptr).IsNoSpace());
  WriteFile();
}

TEST_F(DiskSpaceTest, ManySmallFilesOfACompactionCannotTakeTheReserve) {
  rocksdb::Status status;
  for (int i = 0; i < 3 && status.ok(); ++i) {
    std::unique_ptr<rocksdb::FSWritableFile> file;
    const std::string path = directory + "/output-" + std::to_string(i);
    ASSERT_TRUE(environment->GetFileSystem()->NewWritableFile(path, {}, &file, nullptr).ok());
    file->SetIOPriority(rocksdb::Env::IO_LOW);
    status = file->Append(std::string(500'000, 'v'), {}, nullptr);
  }
  EXPECT_TRUE(status.IsNoSpace());
}

TEST_F(DiskSpaceTest, ErrorOutlastsASuccessfulCompaction) {
  rocksdb::CompactionJobInfo compaction;
  compaction.stats.num_input_records = 1;
  compaction.stats.total_input_bytes = 2 * kValueSize;
  monitor->OnCompactionCompleted(database.get(), compaction);
  EXPECT_TRUE(HasError(0s, kHeadroomSize - 1));
  EXPECT_TRUE(HasError(10s, kHeadroomSize - 1));
}

TEST_F(DiskSpaceTest, ErrorEndsWithoutACompactionOnceTheDiskHasLastingRoom) {
  EXPECT_TRUE(HasError(0s, 2 * kHeadroomSize));
  EXPECT_TRUE(HasError(1s, kHeadroomSize));
  EXPECT_TRUE(HasError(2s, 2 * kHeadroomSize));
  EXPECT_FALSE(HasError(4s, 2 * kHeadroomSize));
}

}  // namespace
}  // namespace twinleaf::storage
