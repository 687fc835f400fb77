// The log archive gets no gap while any leaf has the records, and reports the other gaps.

#include <gtest/gtest-spi.h>

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "tests/simulation/aggregator/log_archive_fixture.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;
using simulation::SimulatedNode;
using testing::HasSubstr;
using testing::IsEmpty;

class ArchiveGapTest : public LogArchiveFixture {
 protected:
  void StartPair(uint64_t log_retention_size = 64 << 20) {
    simulation::ClusterOptions options{.leaf_count = 2, .partition_count = 1};
    options.replication.log_retention_size = log_retention_size;
    StartArchivedCluster(options);
    Execute("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, a TEXT)");
    BackUp();
    InsertRows();
    WaitForBaseCopies();
  }

  // After so much log, a new copy is built from a snapshot.
  void InsertRows() {
    for (int i = 0; i < 30; ++i) Execute("INSERT INTO t (a) VALUES (REPEAT('x', 30000))");
  }

  // Returns the path of an object in the middle of the stream.
  std::string InsertRowsAndGetObject() {
    InsertRows();
    cluster_->RunFor(1s);
    std::string path = ListArchiveFiles("/log/log-").back();
    cluster_->RunFor(5s);
    InsertRows();
    cluster_->RunFor(5s);
    return path;
  }

  void ExpectNoGap() {
    EXPECT_EQ(CountArchivedRanges(), 1);
    EXPECT_EQ(RestoreCopy(ReadTime()), "OK " + Query("SELECT COUNT(*) FROM t"));
  }

  // Returns the pair whose records precede those that the archive gets first after an outage.
  std::vector<SimulatedNode*> MoveTwiceDuringAnOutage() {
    StartPair();
    bucket_->SetReachable(false);
    std::vector<SimulatedNode*> second_pair = ReplacePair(std::vector(cluster_->leaves()));
    InsertRows();
    ReplacePair(second_pair);
    return second_pair;
  }
};

TEST_F(ArchiveGapTest, RemovalOfLeavesWaitsForTheirLastRecords) {
  StartPair();
  std::vector<SimulatedNode*> pair = cluster_->leaves();
  for (int i = 0; i < 3; ++i) {
    InsertRows();
    const std::vector<SimulatedNode*> removed_pair = std::exchange(pair, ReplacePair(pair));
    for (SimulatedNode* leaf : removed_pair) leaf->Kill();
    EXPECT_EQ(Query("SHOW WARNINGS"), "");
    cluster_->RunFor(3s + i * 400ms);
  }
  ExpectNoGap();
}

TEST_F(ArchiveGapTest, RemovalOfLeavesDuringAnOutageWarns) {
  StartPair();
  bucket_->SetReachable(false);
  const std::vector<SimulatedNode*> pair = cluster_->leaves();
  ReplacePair(pair);
  EXPECT_THAT(Query("SHOW WARNINGS"), HasSubstr("Keep them running"));
  // A graceful stop archives the records, although no periodic write is due before it.
  bucket_->SetReachable(true);
  for (SimulatedNode* leaf : pair) leaf->RequestStop();
  cluster_->RunFor(5s);
  for (SimulatedNode* leaf : pair) EXPECT_FALSE(leaf->is_running());
  ExpectNoGap();
}

TEST_F(ArchiveGapTest, FormerPrimaryAddsItsRecordsAfterThoseOfItsSuccessor) {
  const std::vector<SimulatedNode*> second_pair = MoveTwiceDuringAnOutage();
  for (SimulatedNode* leaf : second_pair) leaf->SetPaused(true);
  bucket_->SetReachable(true);
  cluster_->RunFor(6s);
  EXPECT_EQ(CountArchivedRanges(), 2);
  for (SimulatedNode* leaf : second_pair) leaf->SetPaused(false);
  cluster_->RunFor(3s);
  ExpectNoGap();
}

TEST_F(ArchiveGapTest, RestartedFormerPrimaryFillsTheStoredGap) {
  StartPair();
  SimulatedNode& primary = cluster_->GetPrimary(0);
  SimulatedNode& replica = *cluster_->FindPartner(primary);
  bucket_->SetReachable(false);
  primary.Kill();
  cluster_->RunFor(3s);
  InsertRows();
  primary.disk().RestoreImage({});
  cluster_->StartNode(primary);
  ASSERT_EQ(cluster_->WaitUntilHealthy(), OkStatus());
  cluster_->RunFor(3s);
  replica.Kill();
  cluster_->RunFor(3s);
  bucket_->SetReachable(true);
  cluster_->RunFor(45s);
  EXPECT_EQ(CountArchivedRanges(), 2);
  EXPECT_EQ(ListArchiveFiles("/gaps/").size(), 1);
  cluster_->StartNode(replica);
  cluster_->RunFor(45s);
  ExpectNoGap();
  EXPECT_THAT(ListArchiveFiles("/gaps/"), IsEmpty());
}

TEST_F(ArchiveGapTest, LostObjectsAreWrittenAgainFromTheRetainedLog) {
  StartPair();
  ASSERT_EQ(bucket_->RemoveFile(InsertRowsAndGetObject()), OkStatus());
  const std::string path = InsertRowsAndGetObject();
  bucket_->disk().CorruptByte(path, bucket_->disk().CaptureImage().files.at(path).size - 1);
  cluster_->RunFor(60s);
  ExpectNoGap();
}

TEST_F(ArchiveGapTest, LostFirstObjectOfAStreamIsNotTakenForAnExpiredOne) {
  StartPair();
  const std::vector<std::string> earlier_paths = ListArchiveFiles("/log/log-");
  cluster_->GetPrimary(0).Kill();
  cluster_->RunFor(3s);
  InsertRowsAndGetObject();
  std::vector<std::string> paths = ListArchiveFiles("/log/log-");
  std::erase_if(paths, [&](const auto& path) { return std::ranges::count(earlier_paths, path); });
  ASSERT_EQ(bucket_->RemoveFile(paths.front()), OkStatus());
  cluster_->RunFor(60s);
  ExpectNoGap();
}

TEST_F(ArchiveGapTest, ExpiredObjectIsNotTakenForALostOneAfterTheExpiryPeriodGrows) {
  StartPair();
  const std::string path = ListArchiveFiles("/log/log-").front();
  Execute("SET GLOBAL log_archive_expire_seconds = 8");
  cluster_->RunFor(40s);
  ASSERT_THAT(ListArchiveFiles(path), IsEmpty());
  Execute("SET GLOBAL log_archive_expire_seconds = 3600");
  cluster_->RunFor(35s);
  EXPECT_EQ(CountArchivedRanges(), 1);
  EXPECT_THAT(ListArchiveFiles("/lost-"), IsEmpty());
}

TEST_F(ArchiveGapTest, LostObjectIsAGapAndRenewsTheBaseCopy) {
  StartPair(/*log_retention_size=*/0);
  const std::string path = InsertRowsAndGetObject();
  InsertRows();
  cluster_->RunFor(10s);
  ASSERT_EQ(bucket_->RemoveFile(path), OkStatus());
  cluster_->RunFor(60s);
  EXPECT_EQ(ListArchiveFiles("/copy-").size(), 2);
  EXPECT_EQ(CountArchivedRanges(), 2);
  EXPECT_THAT(RestoreCopy(ReadTime()), HasSubstr("has a gap after"));
  const std::string row_count = Query("SELECT COUNT(*) FROM t");
  for (SimulatedNode* leaf : cluster_->leaves()) leaf->Kill();
  for (int i = 0; i < 2; ++i) cluster_->StartNode(cluster_->AddLeaf(/*is_spare=*/false));
  cluster_->RunFor(3s);
  Execute("REMOVE LEAF 'leaf-0', 'leaf-1' FORCE");
  EXPECT_EQ(Query("SELECT COUNT(*) FROM t"), row_count);
}

// An expected failure: journal/bugs/open/lost-archive-object-is-found-late.md.
TEST_F(ArchiveGapTest, LostObjectOfALongStreamIsFoundWithinAMinute) {
  StartPair();
  for (int i = 0; i < 900; ++i) {
    Execute("INSERT INTO t (a) VALUES ('')");
    cluster_->RunFor(1s);
  }
  // The leaf checks the objects in order, so it finds at most one of these two in time.
  const std::vector<std::string> paths = ListArchiveFiles("/log/log-");
  ASSERT_GT(paths.size(), 800);
  for (const size_t index : {paths.size() / 4, paths.size() * 3 / 4})
    ASSERT_EQ(bucket_->RemoveFile(paths[index]), OkStatus());
  cluster_->RunFor(60s);
  const size_t found_count = ListArchiveFiles("lost").size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(found_count, 2), "found_count");
}

TEST_F(ArchiveGapTest, ObjectThatReturnsIsUsedAgain) {
  StartPair(/*log_retention_size=*/0);
  const std::string path = InsertRowsAndGetObject();
  ASSERT_EQ(bucket_->RenameFile(path, "bucket/object"), OkStatus());
  EXPECT_EQ(CountArchivedRanges(), 2);
  ASSERT_EQ(bucket_->RenameFile("bucket/object", path), OkStatus());
  ExpectNoGap();
}

TEST_F(ArchiveGapTest, DamagedFormatVersionOfALastObjectStopsNothing) {
  StartPair();
  cluster_->GetPrimary(0).Kill();
  bucket_->disk().CorruptByte(ListArchiveFiles("/log/log-").back(), 0);
  cluster_->RunFor(5s);
  InsertRows();
  ExpectNoGap();
}

TEST_F(ArchiveGapTest, StartFailsAfterTwentySecondsIfTheStorageDoesNotAnswer) {
  StartPair();
  simulated_io::SimulatedDisk& disk = cluster_->GetAggregator(2).disk();
  disk.SetStalled(true);
  const Duration start_time = cluster_->now();
  EXPECT_THAT(Query("SET GLOBAL log_archive = 's3://bucket/next'"), HasSubstr("does not answer"));
  EXPECT_LT(cluster_->now() - start_time, 21s);
  disk.SetStalled(false);
}

}  // namespace
}  // namespace twinleaf::aggregator
