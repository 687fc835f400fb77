#include <fmt/core.h>
#include <gtest/gtest-spi.h>

#include <algorithm>
#include <string>

#include "catalog/catalog.h"
#include "tests/simulation/aggregator/cluster_fixture.h"
#include "topology/partition_rules.h"

namespace twinleaf::aggregator {
namespace {

class FullDiskTest : public ClusterFixture {
 protected:
  void UseHalfOfEachReserve() {
    for (simulation::SimulatedNode* leaf : cluster_->leaves()) {
      leaf->disk().SetNearlyFull(true);
      leaf->disk().SetReserveLow(true);
    }
  }

  // Returns the result of a load of 320 rows into `t`, which is large enough for a job.
  std::string LoadLargeFile() {
    std::string file;
    for (int id = 1; id <= 320; ++id) file += fmt::format("{}\t{:x>60000}\n", id, "");
    client_->SetLocalFile(file);
    return Query("LOAD DATA LOCAL INFILE 'rows' INTO TABLE t");
  }
};

TEST_F(FullDiskTest, LargeLoadFailsBeforeItTakesTheReserve) {
  StartSqlCluster({});
  Execute("CREATE TABLE t (id INT PRIMARY KEY, payload MEDIUMTEXT)");
  cluster_->GetLeaf(0).disk().SetNearlyFull(true);
  EXPECT_THAT(LoadLargeFile(), testing::StartsWith("ERROR 1030: No space left on device"));
  Execute("INSERT INTO t VALUES (1, '')");
  EXPECT_EQ(Query("SELECT COUNT(*) FROM t"), "1");
}

TEST_F(FullDiskTest, SchemaChangeFailsBeforeItTakesTheReserve) {
  StartSqlCluster({});
  Execute("CREATE TABLE t (id INT PRIMARY KEY, a INT)");
  Execute("INSERT INTO t VALUES (1, 1)");
  for (simulation::SimulatedNode* leaf : cluster_->leaves()) leaf->disk().SetNearlyFull(true);
  for (const char* clause : {"MODIFY id INT UNSIGNED", "ADD KEY (a)", "ADD UNIQUE (a)"}) {
    EXPECT_THAT(Query(fmt::format("ALTER TABLE t {}", clause)),
                testing::StartsWith("ERROR 1030: No space left on device"));
  }
  Execute("ALTER TABLE t MODIFY a INT NOT NULL");
  Execute("ALTER TABLE t DROP a");
  EXPECT_EQ(Query("SELECT * FROM t"), "1");
}

TEST_F(FullDiskTest, SchemaChangeFailsIfTheCommitOfABatchDoesNotFit) {
  StartSqlCluster({});
  Execute("CREATE TABLE t (id INT PRIMARY KEY, a MEDIUMTEXT)");
  Execute("INSERT INTO t VALUES (1, REPEAT('x', 3000000))");
  for (simulation::SimulatedNode* leaf : cluster_->leaves())
    leaf->disk().SetUnreservedSize(8 << 20);
  EXPECT_THAT(Query("ALTER TABLE t ADD b MEDIUMTEXT AS (CONCAT(a, a)) STORED"),
              testing::StartsWith("ERROR 1030: No space left on device"));
  EXPECT_THAT(Query("SELECT b FROM t"), testing::StartsWith("ERROR 1054"));
}

TEST_F(FullDiskTest, LargeCommitsClaimTheirSpaceTogether) {
  StartSqlCluster({});
  Execute("CREATE TABLE t (id INT PRIMARY KEY, payload MEDIUMTEXT)");
  for (simulation::SimulatedNode* leaf : cluster_->leaves())
    leaf->disk().SetUnreservedSize(8 << 20);
  // Each partition gets less than that space, and each leaf more.
  std::string rows = "(0, '')";
  for (int id = 1; id <= 200; ++id) rows += fmt::format(", ({}, REPEAT('x', 100000))", id);
  EXPECT_THAT(Query("INSERT INTO t VALUES " + rows), testing::StartsWith("ERROR 1114"));
  EXPECT_THAT(Query("INSERT INTO t VALUES (1, REPEAT('x', 7000000))"),
              testing::StartsWith("ERROR 1114"));
  // Refused and finished commits release their claims.
  for (int id = 1; id <= 8; ++id)
    Execute(fmt::format("INSERT INTO t VALUES ({}, REPEAT('x', 3000000))", id));
  EXPECT_EQ(Query("SELECT COUNT(*) FROM t"), "8");
}

TEST_F(FullDiskTest, LargeDeletionsClaimTheSpaceOfTheirKeys) {
  StartSqlCluster({.leaf_count = 2});
  Execute("CREATE TABLE t (id INT PRIMARY KEY, a VARBINARY(3000), KEY (a))");
  for (int first_id = 0; first_id < 4000; first_id += 1000) {
    Execute(fmt::format(
        "INSERT INTO t WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < "
        "1000) SELECT n + {}, REPEAT('x', 3000) FROM r",
        first_id));
  }
  for (simulation::SimulatedNode* leaf : cluster_->leaves()) {
    leaf->disk().SetUnreservedSize(1 << 20);
    leaf->disk().SetFreeReserveSize(8 << 20);
  }
  EXPECT_THAT(Query("DELETE FROM t"), testing::StartsWith("ERROR 1114"));
  // They can use a reserve that has room for them.
  for (simulation::SimulatedNode* leaf : cluster_->leaves())
    leaf->disk().SetFreeReserveSize(1 << 30);
  Execute("DELETE FROM t");
  EXPECT_EQ(Query("SELECT COUNT(*) FROM t"), "0");
}

TEST_F(FullDiskTest, PairWithoutHalfOfItsReserveOnlyDeletes) {
  StartSqlCluster({});
  for (const char* table : {"t", "truncated", "dropped"}) {
    Execute(fmt::format("CREATE TABLE {} (id INT PRIMARY KEY, a INT, KEY (a))", table));
    Execute(fmt::format("INSERT INTO {} VALUES (1, 1), (2, 2)", table));
  }
  UseHalfOfEachReserve();
  for (const char* sql : {"INSERT INTO t VALUES (3, 3)", "UPDATE t SET a = 5"})
    EXPECT_THAT(Query(sql), testing::StartsWith("ERROR 1213: No space left on device"));
  Execute("DELETE FROM t WHERE id = 1");
  Execute("TRUNCATE truncated");
  Execute("DROP TABLE dropped");
  EXPECT_EQ(Query("SELECT a FROM t"), "2");
  for (simulation::SimulatedNode* leaf : cluster_->leaves()) leaf->disk().SetReserveLow(false);
  Execute("INSERT INTO t VALUES (3, 3)");
}

TEST_F(FullDiskTest, DeletionsLeaveRoomForTheirFlush) {
  StartSqlCluster({});
  Execute("CREATE TABLE t (id INT PRIMARY KEY, a INT, KEY (a))");
  Execute("SET GLOBAL log_bin = ON");
  Execute("INSERT INTO t VALUES (1, 1), (2, 2)");
  UseHalfOfEachReserve();
  for (simulation::SimulatedNode* leaf : cluster_->leaves())
    leaf->disk().SetFreeReserveSize(1 << 20);
  for (const char* sql : {"DELETE FROM t WHERE id = 1", "DELETE FROM t"})
    EXPECT_THAT(Query(sql), testing::StartsWith("ERROR 1213: No space left on device"));
  EXPECT_EQ(Query("SELECT COUNT(*) FROM t"), "2");
  Execute("TRUNCATE t");
  Execute("DROP TABLE t");
}

TEST_F(FullDiskTest, PairWithoutHalfOfItsReserveLogsSchemaChanges) {
  StartSqlCluster({});
  Execute("SET GLOBAL log_bin = ON");
  Execute("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY)");
  Execute("INSERT INTO t VALUES (1), (2)");
  UseHalfOfEachReserve();
  Execute("TRUNCATE t");
  EXPECT_THAT(Query("INSERT INTO t VALUES (NULL)"),
              testing::StartsWith("ERROR 1213: No space left on device"));
  Execute("DROP TABLE t");
}

TEST_F(FullDiskTest, PairWithoutHalfOfItsReserveDeletesRowsOfAMaterializedView) {
  StartSqlCluster({});
  Execute("CREATE TABLE t (id INT PRIMARY KEY, a INT)");
  Execute("CREATE MATERIALIZED VIEW v AS SELECT SUM(a) AS total FROM t");
  Execute("INSERT INTO t VALUES (1, 1), (2, 2), (3, 4), (4, 8)");
  UseHalfOfEachReserve();
  Execute("DELETE FROM t WHERE id = 1");
  Execute("DELETE FROM t WHERE id < 4");
  for (const char* sql : {"INSERT INTO t VALUES (5, 5)", "UPDATE t SET a = a + 1 WHERE id = 4"})
    EXPECT_THAT(Query(sql), testing::StartsWith("ERROR 1213: No space left on device"));
  EXPECT_EQ(Query("SELECT total FROM v"), "8");
}

TEST_F(FullDiskTest, PairWithoutHalfOfItsReserveRollsBackTheBuildOfAMaterializedView) {
  StartSqlCluster({});
  Execute("CREATE TABLE t (id INT PRIMARY KEY, a INT)");
  Execute("INSERT INTO t VALUES (1, 1), (2, 2)");
  UseHalfOfEachReserve();
  EXPECT_THAT(Query("CREATE MATERIALIZED VIEW v AS SELECT SUM(a) AS total FROM t"),
              testing::StartsWith("ERROR 1030: No space left on device"));
  EXPECT_THAT(Query("SELECT total FROM v"), testing::StartsWith("ERROR 1146"));
  Execute("DROP TABLE t");
}

TEST_F(FullDiskTest, LoadEndsIfHalfOfTheReserveIsUsedBeforeItsCommit) {
  StartSqlCluster({});
  Execute("CREATE TABLE t (id INT PRIMARY KEY, payload MEDIUMTEXT)");
  cluster_->AddMapListener([this](const topology::ClusterMap& map) {
    if (!catalog::Catalog::Decode(map.state().catalog()).value()->table_locks().empty())
      UseHalfOfEachReserve();
  });
  EXPECT_EQ(LoadLargeFile(), "OK 320");
  EXPECT_TRUE(cluster_->GetLeaf(0).disk().is_reserve_low());
  Execute("DROP TABLE t");
}

TEST_F(FullDiskTest, LeafWithoutHalfOfItsReserveHandsOverAndDoesNotCatchUp) {
  StartSqlCluster({.leaf_count = 2});
  Execute("CREATE TABLE t (id INT PRIMARY KEY)");
  simulation::SimulatedNode& leaf = cluster_->GetLeaf(0);
  const auto count_current_copies = [&] {
    return std::ranges::count_if(GetState().partitions(),
                                 [&](const topology::Partition& partition) {
                                   return topology::FindCopy(partition, leaf.id())->in_sync();
                                 });
  };
  leaf.disk().SetReserveLow(true);
  ASSERT_TRUE(cluster_->WaitUntil([&] { return count_current_copies() == 0; }));
  leaf.disk().SetReserveLow(false);
  ASSERT_EQ(cluster_->WaitUntilHealthy(), OkStatus());

  // The partner's error prevents a demotion.
  cluster_->GetLeaf(1).disk().SetCompactionError(MakeError(errors::kDiskFull, "no space"));
  leaf.Kill();
  ASSERT_TRUE(cluster_->WaitUntil([&] { return count_current_copies() == 0; }));
  leaf.disk().SetReserveLow(true);
  cluster_->StartNode(leaf);
  cluster_->RunFor(std::chrono::seconds(20));
  for (int id = 0; id < 20; ++id) Execute(fmt::format("INSERT INTO t VALUES ({})", id));
  EXPECT_EQ(count_current_copies(), 0);
  EXPECT_FALSE(cluster_->GetMap().FindNode(leaf.id())->is_degraded());
  cluster_->GetLeaf(1).disk().SetCompactionError(OkStatus());
  leaf.disk().SetReserveLow(false);
  EXPECT_EQ(cluster_->WaitUntilHealthy(), OkStatus());
}

// An expected failure: journal/bugs/open/degraded-leaf-keeps-dropped-table.md.
TEST_F(FullDiskTest, DegradedLeafFreesTheSpaceOfADroppedTable) {
  StartSqlCluster({.leaf_count = 2});
  Execute("CREATE TABLE t (id INT PRIMARY KEY, payload MEDIUMTEXT)");
  for (int id = 1; id <= 20; ++id)
    Execute(fmt::format("INSERT INTO t VALUES ({}, REPEAT('x', 100000))", id));
  simulation::SimulatedNode& leaf = cluster_->GetLeaf(0);
  leaf.disk().SetCompactionError(MakeError(errors::kDiskFull, "the simulated disk is full"));
  ASSERT_TRUE(
      cluster_->WaitUntil([&] { return cluster_->GetMap().FindNode(leaf.id())->is_degraded(); }));
  cluster_->RunFor(std::chrono::seconds(5));
  Execute("DROP TABLE t");
  cluster_->RunFor(std::chrono::seconds(60));
  const auto rows = leaf.disk().OpenFile(leaf.options().agent.data_directory + "/shard-0/rows/rows",
                                         io::Disk::OpenMode::kExisting);
  const uint64_t file_size = rows.value()->GetSize().value();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(file_size, 1'000'000), "file_size");
}

}  // namespace
}  // namespace twinleaf::aggregator
