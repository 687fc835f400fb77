#include "storage/rocksdb/rocksdb_reader.h"

#include <gtest/gtest.h>
#include <rocksdb/sst_file_writer.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "base/errors.h"
#include "storage/rocksdb/block_load_monitor.h"

namespace twinleaf::storage {
namespace {

constexpr PartitionId kReadPartition = 1;

// A database whose last level has two files of one row each. The scan starts in one of them.
class RocksDbReaderTest : public testing::TestWithParam<ScanDirection> {
 protected:
  void SetUp() override {
    options.create_if_missing = true;
    options.statistics = CreateBlockLoadMonitor();
    rocksdb::DB* opened = nullptr;
    ASSERT_TRUE(rocksdb::DB::Open(options, directory, &opened).ok());
    database.reset(opened);
    IngestRow(first_key);
    IngestRow(second_key);
  }

  void TearDown() override {
    database.reset();
    std::filesystem::remove_all(directory);
  }

  void IngestRow(const std::string& key) {
    const std::string path = directory + "/external";
    rocksdb::SstFileWriter writer({}, options);
    ASSERT_TRUE(writer.Open(path).ok());
    ASSERT_TRUE(writer.Put(EncodeStoreKey(kReadPartition, key), "value").ok());
    ASSERT_TRUE(writer.Finish().ok());
    ASSERT_TRUE(database->IngestExternalFile({path}, {}).ok());
  }

  std::string GetSecondFilePath() const {
    std::vector<rocksdb::LiveFileMetaData> files;
    database->GetLiveFilesMetaData(&files);
    return directory + (files[0].smallestkey.ends_with(second_key) ? files[0] : files[1]).name;
  }

  // Returns the concatenated keys.
  StatusOr<std::string> ScanKeys(ReadMode mode) const {
    RocksDbReader reader(database.get(), nullptr);
    const auto cursor =
        reader.Scan({EncodeStoreKey(kReadPartition, ""), EncodeStoreRangeEnd(kReadPartition, "")},
                    GetParam(), mode);
    std::string keys;
    while (cursor->Next()) keys += cursor->key().substr(kPartitionPrefixSize);
    TL_RETURN_IF_ERROR(cursor->status());
    return keys;
  }

  const std::string directory = "rocksdb_reader_test_" + std::to_string(getpid());
  const std::string first_key = GetParam() == ScanDirection::kForward ? "a" : "b";
  const std::string second_key = GetParam() == ScanDirection::kForward ? "b" : "a";
  rocksdb::Options options;
  std::unique_ptr<rocksdb::DB> database;
};

TEST_P(RocksDbReaderTest, CacheOnlyScanReportsAMissInTheNextFile) {
  std::string value;
  ASSERT_TRUE(*RocksDbReader(database.get(), nullptr)
                   .Get(EncodeStoreKey(kReadPartition, first_key), ReadMode::kBlocking, &value));
  const StatusOr<std::string> keys = ScanKeys(ReadMode::kCacheOnly);
  EXPECT_TRUE(HasErrorCode(keys.status(), errors::kCacheMiss)) << keys.value_or("");
  for (const ReadMode mode : {ReadMode::kBlocking, ReadMode::kCacheOnly}) {
    EXPECT_EQ(ScanKeys(mode).value_or("error"), first_key + second_key);
  }
}

TEST_P(RocksDbReaderTest, ScanReportsADamagedBlockInTheNextFile) {
  std::fstream(GetSecondFilePath(), std::ios::in | std::ios::out) << "damage";
  const StatusOr<std::string> keys = ScanKeys(ReadMode::kBlocking);
  EXPECT_TRUE(HasErrorCode(keys.status(), errors::kCorruption)) << keys.value_or("");
}

INSTANTIATE_TEST_SUITE_P(Directions, RocksDbReaderTest,
                         testing::Values(ScanDirection::kForward, ScanDirection::kBackward));

}  // namespace
}  // namespace twinleaf::storage
