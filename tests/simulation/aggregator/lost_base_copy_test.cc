// The leaves replace a base copy that the storage has lost or damaged, and no other one.

#include <gtest/gtest-spi.h>

#include <string>
#include <vector>

#include "tests/simulation/aggregator/log_archive_fixture.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::Ne;

class LostBaseCopyTest : public LogArchiveFixture {
 protected:
  // Returns the path of a base copy with `row_count` rows of 100 kB that do not compress.
  std::string StartPair(int row_count = 3) {
    simulation::ClusterOptions options{.leaf_count = 2, .partition_count = 1};
    options.server.storage.s3_disk = bucket_;
    StartSqlCluster(options);
    Execute("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, a MEDIUMTEXT)");
    auto& random = *cluster_->client_environment().random;
    for (int i = 0; i < row_count; ++i) {
      std::string text;
      while (text.size() < 100000) text += fmt::format("{:016x}", random());
      Execute(fmt::format("INSERT INTO t (a) VALUES ('{}')", text));
    }
    Execute("SET GLOBAL log_archive = 's3://bucket/log'");
    WaitForBaseCopies();
    cluster_->RunFor(35s);
    return ListArchiveFiles("/copy-").front();
  }

  uint64_t GetFileSize(const std::string& path) {
    return bucket_->disk().CaptureImage().files.at(path).size;
  }

  void ExpectRestorablePair() {
    const std::string select = "SELECT COUNT(*), SUM(CRC32(a)) FROM t";
    const std::string expected_result = Query(select);
    for (simulation::SimulatedNode* leaf : cluster_->leaves()) leaf->Kill();
    for (int i = 0; i < 2; ++i) cluster_->StartNode(cluster_->AddLeaf(/*is_spare=*/false));
    cluster_->RunFor(3s);
    Execute("REMOVE LEAF 'leaf-0', 'leaf-1' FORCE");
    EXPECT_EQ(Query(select), expected_result);
  }
};

TEST_F(LostBaseCopyTest, DeletedCopyIsReplaced) {
  const std::string path = StartPair();
  DeleteBaseCopies();
  cluster_->RunFor(40s);
  ASSERT_THAT(ListArchiveFiles("/copy-"), ElementsAre(Ne(path)));
  ExpectRestorablePair();
}

TEST_F(LostBaseCopyTest, DamagedCopyIsReplacedOnce) {
  const std::string path = StartPair();
  bucket_->disk().CorruptByte(path, GetFileSize(path) / 2);
  cluster_->RunFor(100s);
  ASSERT_EQ(ListArchiveFiles("/copy-").size(), 2);
  const std::vector<std::string> paths = ListArchiveFiles("/copy-");
  cluster_->RunFor(65s);
  EXPECT_EQ(ListArchiveFiles("/copy-"), paths);
  ExpectRestorablePair();
}

TEST_F(LostBaseCopyTest, DamageBeyondTheLimitOfOneCheckIsFound) {
  const std::string path = StartPair(/*row_count=*/120);
  ASSERT_GT(GetFileSize(path), 10 << 20);
  cluster_->RunFor(60s);
  ASSERT_THAT(ListArchiveFiles("/copy-"), ElementsAre(path));
  bucket_->disk().CorruptByte(path, GetFileSize(path) - 1);
  cluster_->RunFor(70s);
  EXPECT_EQ(ListArchiveFiles("/copy-").size(), 2);
}

// MinIO aborts the transfer of an object whose bytes fail its own checksum.
TEST_F(LostBaseCopyTest, UnreadableCopyIsReplaced) {
  const std::string path = StartPair();
  const std::string name = path.substr(path.rfind('/'));
  bucket_->SetRequestHandler([name](const std::string& request_path) {
    return request_path.ends_with(name) ? MakeError(errors::kIo, "partial file") : OkStatus();
  });
  cluster_->RunFor(130s);
  ASSERT_THAT(ListArchiveFiles("/copy-"), testing::UnorderedElementsAre(path, Ne(path)));
  ExpectRestorablePair();
}

// An expected failure: journal/bugs/open/base-copy-damage-found-late.md.
TEST_F(LostBaseCopyTest, DamageAtTheEndOfALargeCopyIsFoundByTheNextCheck) {
  const std::string path = StartPair(/*row_count=*/200);
  bucket_->disk().CorruptByte(path, GetFileSize(path) - 1);
  cluster_->RunFor(40s);
  const size_t copy_count = ListArchiveFiles("/copy-").size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(copy_count, 2), "copy_count");
}

TEST_F(LostBaseCopyTest, OutageOfTheStorageReplacesNoCopy) {
  const std::string path = StartPair();
  bucket_->SetRequestHandler([](const std::string& request_path) {
    return request_path.find("/copy-") == std::string::npos ? OkStatus()
                                                            : MakeError(errors::kIo, "busy");
  });
  cluster_->RunFor(40s);
  bucket_->SetRequestHandler(nullptr);
  bucket_->SetMounted(false);
  cluster_->RunFor(40s);
  bucket_->SetMounted(true);
  cluster_->RunFor(70s);
  EXPECT_THAT(ListArchiveFiles("/copy-"), ElementsAre(path));
}

TEST_F(LostBaseCopyTest, WrongVerdictDeletesNothingWhileNoCopyCanBeWritten) {
  const std::string path = StartPair();
  bucket_->SetRequestHandler([](const std::string& request_path) {
    return request_path.find("/copy-") == std::string::npos
               ? OkStatus()
               : MakeError(errors::kFileNotFound, "no such key");
  });
  cluster_->RunFor(70s);
  ASSERT_THAT(ListArchiveFiles("/copy-"), ElementsAre(path));
  bucket_->SetRequestHandler(nullptr);
  cluster_->RunFor(10s);
  EXPECT_THAT(ListArchiveFiles("/copy-"), testing::UnorderedElementsAre(path, Ne(path)));
  ExpectRestorablePair();
}

}  // namespace
}  // namespace twinleaf::aggregator
