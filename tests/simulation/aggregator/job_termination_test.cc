// Jobs and their statements end, whatever happens to the master or to the memory budget.

#include "base/node_memory.h"
#include "catalog/entry_format.h"
#include "ddl/jobs/job.h"
#include "tests/simulation/aggregator/cluster_fixture.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;
using ::testing::StartsWith;

class JobTerminationTest : public ClusterFixture {
 protected:
  void SetUp() override {
    StartSqlCluster({.leaf_count = 2, .partition_count = 2, .replication = {}});
    Execute("CREATE TABLE t (id INT PRIMARY KEY, payload MEDIUMTEXT)");
  }

  void RestartMaster() {
    cluster_->StartNode(cluster_->GetAggregator(0));
    ASSERT_EQ(cluster_->WaitUntilHealthy(), OkStatus());
    cluster_->RunFor(2s);
  }
};

TEST_F(JobTerminationTest, KillEndsALoadThatWaitsForAMaster) {
  Execute("SET GLOBAL auto_master_election = OFF");
  const std::unique_ptr<TestClient> loader = Connect(2);
  const std::string loader_id = loader->Query("SELECT CONNECTION_ID()");
  std::string file;
  for (int id = 1; id <= 17; ++id) file += fmt::format("{: >{}}\n", id, 1 << 20);
  loader->SetLocalFile(file);
  io::FiberGroup fibers(cluster_->client_environment().loop);
  fibers.Start([&] {
    EXPECT_THAT(
        loader->Query("LOAD DATA LOCAL INFILE 'file' INTO TABLE t (id) SET payload = SLEEP(0.2)"),
        HasSubstr("interrupted"));
  });
  cluster_->RunFor(1s);
  cluster_->GetMaster().Kill();
  cluster_->RunFor(15s);
  Execute("KILL QUERY " + loader_id);
  ASSERT_TRUE(cluster_->WaitUntil([&] { return fibers.size() == 0; }, 10s));
  RestartMaster();
  EXPECT_EQ(Query("SHOW SCHEMA JOBS WHERE state = 'running'"), "");
  EXPECT_EQ(Query("SELECT COUNT(*) FROM t"), "0");
}

TEST_F(JobTerminationTest, ALargeLoadWaitsForAnElection) {
  std::string file;
  for (int id = 1; id <= 17; ++id) file += fmt::format("{: >{}}\n", id, 1 << 20);
  client_->SetLocalFile(file);
  // The master must be missing for longer than one request to it waits.
  cluster_->fabric().SetBlocked(cluster_->GetMaster().name(), cluster_->GetAggregator(2).name(),
                                true);
  io::Timer timer(cluster_->client_environment().loop);
  timer.Start(5s, [this] { cluster_->fabric().SetIsolated(cluster_->GetMaster().name(), true); });
  EXPECT_EQ(Query("LOAD DATA LOCAL INFILE 'file' INTO TABLE t (id)"), "OK 17");
  EXPECT_THAT(Query("SHOW SCHEMA JOBS"), HasSubstr("LOAD DATA"));
}

TEST_F(JobTerminationTest, ALargeLoadStoresEachLineOnceIfTheMasterIsKilled) {
  std::string file;
  for (int id = 1; id <= 17; ++id) file += fmt::format("{: >{}}\n", id, 1 << 20);
  // The kill precedes the job, or falls in the middle of the file.
  for (const Duration delay : {0ms, 1000ms}) {
    simulation::SimulatedNode& master = cluster_->GetMaster();
    client_ = Connect(&master == &cluster_->GetAggregator(2) ? 1 : 2);
    Execute("TRUNCATE t");
    client_->SetLocalFile(file);
    std::string answer;
    io::FiberGroup fibers(cluster_->client_environment().loop);
    fibers.Start([&] {
      answer = Query("LOAD DATA LOCAL INFILE 'file' INTO TABLE t (id) SET payload = SLEEP(0.2)");
    });
    cluster_->RunFor(delay);
    master.Kill();
    ASSERT_TRUE(cluster_->WaitUntil([&] { return fibers.size() == 0; }));
    EXPECT_EQ(answer, "OK 17");
    EXPECT_EQ(Query("SELECT COUNT(*) FROM t"), "17");
    EXPECT_THAT(Query("SHOW SCHEMA JOBS"), HasSubstr("LOAD DATA"));
    cluster_->StartNode(master);
    ASSERT_EQ(cluster_->WaitUntilHealthy(), OkStatus());
  }
}

TEST_F(JobTerminationTest, ATableThatNoMasterCouldRenameIsDropped) {
  Execute("SET GLOBAL auto_master_election = OFF");
  client_->SendQuery("CREATE TABLE report SELECT SLEEP(2) AS x");
  cluster_->RunFor(1s);
  cluster_->GetMaster().Kill();
  EXPECT_THAT(client_->ReadAnswer(), StartsWith("ERROR 1290"));
  RestartMaster();
  EXPECT_EQ(Query("SHOW TABLES"), "t");
}

TEST_F(JobTerminationTest, AJobOutlastsAShortageOfMemory) {
  for (int id = 1; id <= 4; ++id)
    Execute(fmt::format("INSERT INTO t VALUES ({}, SPACE(4000000))", id));
  MemoryReservation other_statements;
  other_statements.ForceResize(GetMemoryBudget());
  client_->SendQuery("ALTER TABLE t MODIFY payload MEDIUMBLOB");
  cluster_->RunFor(8s);
  other_statements.ForceResize(0);
  EXPECT_EQ(client_->ReadAnswer(), "OK");
}

TEST_F(JobTerminationTest, APersistentErrorEndsAJobOrIsReported) {
  for (const bool is_reversible : {true, false}) {
    const ddl::CatalogSnapshot snapshot{
        *catalog::Catalog::Decode(cluster_->GetMap().state().catalog())};
    ddl::Job job;
    job.set_operation("ALTER TABLE");
    job.set_database("shop");
    ddl::Step& step = *job.add_steps();
    step.set_is_reversible(is_reversible);
    step.set_ends_under_table_lock(true);
    job.add_steps();
    catalog::CatalogEditor editor(*snapshot.catalog);
    const uint64_t id = *ddl::JobEditor(snapshot, editor, {}).StartJob(job);
    topology::MapChange change;
    *change.mutable_catalog() = editor.change();
    ASSERT_EQ(cluster_->SubmitChange(cluster_->GetMaster(), change), OkStatus());
    cluster_->RunFor(20s);
    EXPECT_EQ(Query(fmt::format(
                  "SELECT state, error FROM information_schema.schema_jobs WHERE job_id = {}", id)),
              fmt::format("{},The table of schema job {} has no lock",
                          is_reversible ? "failed" : "running", id));
  }
}

class MasterLinkTest : public ClusterFixture {
 protected:
  void SetUp() override {
    StartSqlCluster({});
    Execute("CREATE TABLE t (id INT PRIMARY KEY, value INT)");
    Execute("INSERT INTO t VALUES (1, 1), (2, 2), (3, 3)");
  }

  void BlockLink(const simulation::SimulatedNode& sender, const simulation::SimulatedNode& receiver,
                 bool is_blocked = true) {
    cluster_->fabric().SetBlocked(sender.name(), receiver.name(), is_blocked);
  }

  std::string ListJobErrors() {
    return Connect(1)->Query(
        "SELECT COALESCE(error, 'none') FROM information_schema.schema_jobs WHERE state = "
        "'running'");
  }
};

TEST_F(MasterLinkTest, AJobEndsWhileOnlyTheMasterCannotReachALeaf) {
  for (const bool is_outgoing : {true, false}) {
    const simulation::SimulatedNode& master = cluster_->GetMaster();
    const simulation::SimulatedNode& leaf = cluster_->GetPrimary(0);
    client_ = Connect(&master == &cluster_->GetAggregator(2) ? 1 : 2);
    BlockLink(is_outgoing ? master : leaf, is_outgoing ? leaf : master);
    cluster_->RunFor(3s);
    client_->SendQuery(is_outgoing ? "CREATE INDEX by_value ON t (value)" : "TRUNCATE t");
    cluster_->RunFor(20s);
    ASSERT_NE(&cluster_->GetMaster(), &master);
    EXPECT_EQ(client_->ReadAnswer(), "OK");
    BlockLink(is_outgoing ? master : leaf, is_outgoing ? leaf : master, false);
    ExpectHealthy();
  }
}

TEST_F(MasterLinkTest, AJobShowsTheMissingLinkIfElectionsAreManual) {
  Execute("SET GLOBAL auto_master_election = OFF");
  const simulation::SimulatedNode& master = cluster_->GetMaster();
  BlockLink(master, cluster_->GetPrimary(0));
  client_->SendQuery("TRUNCATE t");
  cluster_->RunFor(20s);
  EXPECT_THAT(ListJobErrors(), testing::HasSubstr("cannot reach the primary"));
  EXPECT_EQ(&cluster_->GetMaster(), &master);
  BlockLink(master, cluster_->GetPrimary(0), false);
  EXPECT_EQ(client_->ReadAnswer(), "OK");
}

TEST_F(MasterLinkTest, AJobThatWaitsForATransactionKeepsItsMaster) {
  const simulation::SimulatedNode& master = cluster_->GetMaster();
  const auto writer = Connect(1);
  ASSERT_EQ(writer->Query("BEGIN"), "OK");
  ASSERT_EQ(writer->Query("DELETE FROM t"), "OK 3");
  client_->SendQuery("TRUNCATE t");
  cluster_->RunFor(20s);
  EXPECT_EQ(ListJobErrors(), "none");
  EXPECT_EQ(&cluster_->GetMaster(), &master);
}

}  // namespace
}  // namespace twinleaf::aggregator
