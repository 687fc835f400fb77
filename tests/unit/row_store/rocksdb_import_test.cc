#include <rocksdb/db.h>
#include <rocksdb/sst_file_writer.h>

#include <fstream>

#include "base/errors.h"
#include "storage/checkpointing_row_store.h"
#include "storage/store_key.h"
#include "tests/unit/row_store/row_store_fixture.h"

namespace twinleaf::storage {
namespace {

constexpr PartitionId kPartitionCount = 10;

// Starts with the store of release 0.2.0. Its last level has a file for each row.
class RocksDbImportTest : public LsmRowStoreTest {
 protected:
  void SetUp() override {
    runtime.Start();
    rocksdb::Options options;
    options.create_if_missing = true;
    options.disable_auto_compactions = true;
    rocksdb::DB* opened = nullptr;
    ASSERT_TRUE(rocksdb::DB::Open(options, directory, &opened).ok());
    const std::unique_ptr<rocksdb::DB> database(opened);
    const Rows rows{{std::string(CheckpointingRowStore::kStateKey),
                     CheckpointingRowStore::EncodeState({{kMetadataKey, "x"}}, {2, 7})},
                    {"a", "1"},
                    {"b", "2"},
                    {"c", "3"},
                    {"d", "4"}};
    std::vector<std::string> paths;
    rocksdb::WriteBatch changes;
    for (PartitionId id = 0; id < kPartitionCount; ++id) {
      for (const auto& [key, value] : rows) {
        rocksdb::SstFileWriter writer({}, options);
        paths.push_back(fmt::format("{}/load-{}", directory, paths.size()));
        ASSERT_TRUE(writer.Open(paths.back()).ok() &&
                    writer.Put(EncodeStoreKey(id, key), value).ok() && writer.Finish().ok());
      }
      ASSERT_TRUE(changes.Put(EncodeStoreKey(id, "a"), "new").ok() &&
                  changes.Delete(EncodeStoreKey(id, "c")).ok() &&
                  changes.DeleteRange(EncodeStoreKey(id, "d"), EncodeStoreKey(id, "e")).ok());
    }
    ASSERT_TRUE(database->IngestExternalFile(paths, {}).ok() &&
                database->Write({}, &changes).ok() && database->Flush({}).ok());
    database->GetLiveFilesMetaData(&files);
    ASSERT_EQ(io::WriteCheckedFile(*environment.disk, directory + "/format", 1, ""), OkStatus());
  }

  void ExpectAllRows() {
    for (PartitionId id = 0; id < kPartitionCount; ++id) {
      EXPECT_EQ(store->GetAppliedPositions().at(id), (LogPosition{2, 7}));
      EXPECT_EQ(store->GetMetadata(id).at(kMetadataKey), "x");
      EXPECT_EQ(ReadRows(*store, id), (Rows{{"a", "new"}, {"b", "2"}}));
    }
  }

  std::vector<rocksdb::LiveFileMetaData> files;
};

TEST_F(RocksDbImportTest, ConvertsOnceAndDeletesTheOldFiles) {
  for (int start_count = 0; start_count < 2; ++start_count) {
    Reopen();
    ExpectAllRows();
    for (const auto& file : files) EXPECT_FALSE(std::filesystem::exists(directory + file.name));
  }
}

TEST_F(RocksDbImportTest, RefusesADamagedBlockInTheNextFileAndCanBeRepeated) {
  const auto file =
      std::ranges::find(files, EncodeStoreKey(5, "b"), &rocksdb::LiveFileMetaData::smallestkey);
  std::fstream stream(directory + file->name, std::ios::in | std::ios::out);
  const auto first_byte = static_cast<char>(stream.peek());
  stream.seekp(0).put(static_cast<char>(~first_byte)).flush();
  EXPECT_TRUE(HasErrorCode(LsmStoreFactory(32 << 20, 1).OpenStore(directory, environment).status(),
                           errors::kCorruption));
  stream.seekp(0).put(first_byte).flush();
  std::ofstream(directory + "/table-00000001.sst") << "left by a crash";
  Reopen();
  ExpectAllRows();
}

}  // namespace
}  // namespace twinleaf::storage
