// Definitions that disagree on the data behind a name, or on a foreign key, are never used
// together.

#include <fmt/format.h>

#include <array>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "tests/simulation/aggregator/cluster_fixture.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;
using testing::AnyOf;
using testing::StartsWith;

constexpr std::string_view kCreateChild =
    "CREATE TABLE orders (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES events (id))";

// `client_` is on aggregator 2. `administrator_` is on the master, aggregator 0.
class CutoverTest : public ClusterFixture {
 protected:
  void SetUp() override {
    StartSqlCluster({.replication = {}});
    administrator_ = Connect(0);
    Execute("CREATE TABLE events (id INT PRIMARY KEY, a INT DEFAULT 1, b INT DEFAULT 2)");
    Execute("CREATE TABLE next LIKE events");
    Execute("INSERT INTO events (id) VALUES (1), (2)");
  }

  void TearDown() override {
    administrator_.reset();
    ClusterFixture::TearDown();
  }

  void StartQuery(TestClient& client, std::string_view text) {
    client.SendQuery(text);
    cluster_->RunFor(200ms);
  }

  std::unique_ptr<TestClient> OpenWriter(std::string_view text) {
    auto writer = Connect(1);
    EXPECT_EQ(writer->Query("BEGIN"), "OK");
    EXPECT_EQ(writer->Query(text), "OK 1");
    return writer;
  }

  // Keeps the aggregator of `client_` from hearing the master.
  void BlockMasterLink() {
    cluster_->fabric().SetBlocked(cluster_->GetMaster().name(), cluster_->GetAggregator(2).name(),
                                  true);
  }

  // Starts `change`, and blocks that link once the job waits for a writer, which then ends. The
  // master waits for the silent aggregator between its next publication and the fence.
  void BlockMasterLinkDuringChange(std::string_view change) {
    const auto writer = OpenWriter("INSERT INTO events (id) VALUES (9)");
    StartQuery(*administrator_, change);
    BlockMasterLink();
    ASSERT_EQ(writer->Query("ROLLBACK"), "OK");
  }

  std::string CountOrphans() {
    return Query("SELECT COUNT(*) FROM orders WHERE id NOT IN (SELECT id FROM events)");
  }

  std::unique_ptr<TestClient> administrator_;
};

struct ReplacementCase {
  const char* change;
  const char* query;  // Its answer differs after `change`.
  bool has_open_writer = false;
};

class ReplacementTest : public CutoverTest, public testing::WithParamInterface<ReplacementCase> {
 protected:
  void SetUp() override {
    CutoverTest::SetUp();
    Execute("CREATE VIEW recent AS SELECT id FROM events");
  }
};

TEST_P(ReplacementTest, NoAggregatorAnswersWithTheFormerDefinitionAfterAnotherHasUsedTheNewOne) {
  const auto reader = Connect(0);
  const std::string former_answer = Query(GetParam().query);
  if (GetParam().has_open_writer) {
    BlockMasterLinkDuringChange(GetParam().change);
  } else {
    BlockMasterLink();
    administrator_->SendQuery(GetParam().change);
  }
  std::string answer = former_answer;
  for (int i = 0; i < 1000 && answer == former_answer; ++i) {
    cluster_->RunFor(5ms);
    answer = reader->Query(GetParam().query);
  }
  ASSERT_NE(answer, former_answer);
  EXPECT_THAT(Query(GetParam().query), AnyOf(answer, StartsWith("ERROR 1213")));
  EXPECT_EQ(administrator_->ReadAnswer(), "OK");
}

std::vector<ReplacementCase> ListReplacementCases() {
  std::vector<ReplacementCase> cases;
  for (ReplacementCase test : std::initializer_list<ReplacementCase>{
           {"TRUNCATE events", "SELECT COUNT(*) FROM events"},
           {"RENAME TABLE events TO old, next TO events", "SELECT COUNT(*) FROM events"},
           {"ALTER TABLE events RENAME COLUMN a TO b, RENAME COLUMN b TO a",
            "SELECT SUM(a) FROM events"},
           {"ALTER VIEW recent AS SELECT id FROM next", "SELECT COUNT(*) FROM recent"},
           {"RENAME TABLE recent TO old, next TO recent", "SELECT COUNT(*) FROM recent"}}) {
    cases.push_back(test);
    test.has_open_writer = true;
    cases.push_back(test);
  }
  return cases;
}

INSTANTIATE_TEST_SUITE_P(Changes, ReplacementTest, testing::ValuesIn(ListReplacementCases()));

class RenamingAlterationTest : public CutoverTest,
                               public testing::WithParamInterface<const char*> {};

TEST_P(RenamingAlterationTest, NoOtherStatementTakesTheNewName) {
  Execute(std::string(kCreateChild));
  const auto writer = OpenWriter("INSERT INTO events (id) VALUES (3)");
  StartQuery(*administrator_, fmt::format("ALTER TABLE events {}, RENAME TO archive", GetParam()));
  StartQuery(*client_, "CREATE TABLE archive (other INT)");
  ASSERT_EQ(writer->Query("COMMIT"), "OK");
  EXPECT_THAT(administrator_->ReadAnswer(), StartsWith("OK"));
  EXPECT_THAT(client_->ReadAnswer(), StartsWith("ERROR 1050"));
  EXPECT_EQ(Query("SELECT SUM(id) FROM archive"), "6");
  EXPECT_THAT(Query("SELECT 1 FROM events"), StartsWith("ERROR 1146"));
  EXPECT_EQ(Query("INSERT INTO orders VALUES (3)"), "OK 1");
  EXPECT_THAT(Query("DELETE FROM archive"), StartsWith("ERROR 1451"));
}

TEST_P(RenamingAlterationTest, FailureOfAnotherClauseKeepsTheName) {
  EXPECT_THAT(Query(fmt::format("ALTER TABLE events {}, ADD CHECK (id > 1), RENAME TO archive",
                                GetParam())),
              StartsWith("ERROR 3819"));
  EXPECT_EQ(Query("SELECT SUM(a), SUM(b) FROM events"), "2,4");
  Execute("CREATE TABLE archive (other INT)");
}

INSTANTIATE_TEST_SUITE_P(
    Clauses, RenamingAlterationTest,
    testing::Values("DROP a", "ADD KEY (b)", "MODIFY a TEXT",
                    "RENAME COLUMN a TO b, RENAME COLUMN b TO a",
                    "ADD FOREIGN KEY (a) REFERENCES events (id)",
                    "DROP PRIMARY KEY, ADD PRIMARY KEY (id, b), ADD UNIQUE (id)"));

TEST_F(CutoverTest, StatementsUseTheFormerTableWhileAChangeWaitsForAWriter) {
  for (const char* change :
       {"TRUNCATE events", "DROP TABLE events", "RENAME TABLE events TO old, next TO events",
        "ALTER TABLE events RENAME COLUMN a TO b, RENAME COLUMN b TO a", "DROP DATABASE shop"}) {
    SCOPED_TRACE(change);
    const auto writer = OpenWriter("INSERT INTO events (id) VALUES (3)");
    const std::string connection_id = administrator_->Query("SELECT CONNECTION_ID()");
    StartQuery(*administrator_, change);
    ASSERT_EQ(Query("SELECT SUM(a) FROM events"), "2");
    ASSERT_EQ(Query("UPDATE events SET b = b + 1 WHERE id = 1"), "OK 1");
    Execute("KILL QUERY " + connection_id);
    EXPECT_THAT(administrator_->ReadAnswer(), StartsWith("ERROR 1317"));
    EXPECT_EQ(writer->Query("COMMIT"), "OK");
    EXPECT_EQ(Query("DELETE FROM events WHERE id = 3"), "OK 1");
  }
}

TEST_F(CutoverTest, NamesStayReservedWhileAChangeWaitsForAWriter) {
  struct Case {
    std::string change, later_change, expected;
  };
  Execute("CREATE DATABASE archive");
  for (const Case& test :
       std::vector<Case>{{"DROP TABLE events", "CREATE TABLE events LIKE next", "OK"},
                         {"RENAME TABLE events TO old", "CREATE TABLE old (id INT)", "ERROR 1050"},
                         {"RENAME TABLE events TO archive.events", "DROP DATABASE archive", "OK 1"},
                         {"DROP DATABASE shop", "CREATE VIEW v AS SELECT 1", "ERROR 1049"}}) {
    SCOPED_TRACE(test.change);
    Execute("CREATE TABLE IF NOT EXISTS events LIKE next");
    const auto writer = OpenWriter("INSERT INTO events (id) VALUES (3)");
    StartQuery(*administrator_, test.change);
    StartQuery(*client_, test.later_change);
    ASSERT_EQ(writer->Query("COMMIT"), "OK");
    EXPECT_THAT(administrator_->ReadAnswer(), StartsWith("OK"));
    EXPECT_THAT(client_->ReadAnswer(), StartsWith(test.expected));
  }
}

TEST_F(CutoverTest, StatementsCompleteTheCutoverIfTheMasterDies) {
  Execute("SET GLOBAL auto_master_election = OFF");
  const auto other = Connect(1);
  const auto get_storage_id = [&] {
    const auto catalog = *catalog::Catalog::Decode(cluster_->GetMap().state().catalog());
    return catalog->FindTable("shop", "events")->GetPrimaryIndex().id;
  };
  const uint32_t former_id = get_storage_id();
  BlockMasterLinkDuringChange("TRUNCATE events");
  ASSERT_TRUE(cluster_->WaitUntil([&] { return get_storage_id() != former_id; }));
  cluster_->RunFor(20ms);
  cluster_->GetMaster().Kill();
  ASSERT_EQ(other->Query("INSERT INTO events (id) VALUES (3)"), "OK 1");
  ASSERT_EQ(Query("INSERT INTO events (id) VALUES (4)"), "OK 1");
  EXPECT_EQ(other->Query("SELECT id FROM events ORDER BY id"), "3;4");
}

TEST_F(CutoverTest, AWriterThatHasLostItsSharedLockInAFailoverDelaysNoOtherStatement) {
  // Returns an unused key of the partition `id`.
  int key = 10;
  const auto find_key = [&](PartitionId id) {
    const std::string prefix = fmt::format("Remote partitions={};", id);
    while (!Query(fmt::format("EXPLAIN SELECT a FROM events WHERE id = {}", ++key))
                .starts_with(prefix)) {
      if (key > 1000) return 0;
    }
    return key;
  };
  const auto make_insertion = [&](PartitionId id) {
    return fmt::format("INSERT INTO events (id) VALUES ({})", find_key(id));
  };
  // The first writer delays the fence of the drain step, and the second one the table lock.
  const auto first_writer = OpenWriter(make_insertion(1));
  StartQuery(*administrator_, "TRUNCATE events");
  const auto second_writer = OpenWriter(make_insertion(1));
  ASSERT_EQ(first_writer->Query("COMMIT"), "OK");
  cluster_->RunFor(200ms);
  const auto late_writer = OpenWriter(make_insertion(0));
  ASSERT_EQ(late_writer->Query(make_insertion(3)), "OK 1");
  ASSERT_NE(&cluster_->GetPrimary(0), &cluster_->GetPrimary(1));
  ASSERT_NE(&cluster_->GetPrimary(0), &cluster_->GetPrimary(3));
  cluster_->GetPrimary(0).Kill();
  cluster_->RunFor(3s);
  ASSERT_EQ(second_writer->Query("COMMIT"), "OK");
  cluster_->RunFor(200ms);

  Execute("SET innodb_lock_wait_timeout = 3");
  EXPECT_EQ(Query("SELECT COUNT(*) FROM events"), "4");
  EXPECT_EQ(Query("UPDATE events SET a = 5 WHERE id = 1"), "OK 1");
  EXPECT_THAT(late_writer->Query("COMMIT"), StartsWith("ERROR 1213"));
  EXPECT_EQ(administrator_->ReadAnswer(), "OK");
  EXPECT_EQ(Query("SELECT COUNT(*) FROM events"), "0");
}

TEST_F(CutoverTest, OverlappingWritersDelayATruncationByAFewOfTheirDurations) {
  for (const Duration duration : {Duration(1s), Duration(45s)}) {
    // Three connections each commit one transaction after the other, with staggered starts.
    io::FiberGroup fibers(cluster_->client_environment().loop);
    const io::Clock& clock = *cluster_->client_environment().clock;
    const MonotonicTime end_time = clock.GetMonotonicTime() + 7 * duration;
    bool is_truncated = false;
    for (int index = 0; index < 3; ++index) {
      fibers.Start([&, index, writer = std::shared_ptr(Connect(1))] {
        io::SleepFiber(duration * index / 3);
        while (!is_truncated && clock.GetMonotonicTime() < end_time) {
          EXPECT_EQ(writer->Query("BEGIN"), "OK");
          EXPECT_THAT(writer->Query(fmt::format("REPLACE INTO events (id) VALUES ({})", index)),
                      StartsWith("OK"));
          io::SleepFiber(duration);
          EXPECT_EQ(writer->Query("COMMIT"), "OK");
        }
      });
    }
    cluster_->RunFor(duration);
    const MonotonicTime start_time = clock.GetMonotonicTime();
    const auto has_running_job = [&] {
      return !Query("SHOW SCHEMA JOBS WHERE state = 'running'").empty();
    };
    StartQuery(*administrator_, "TRUNCATE events");
    while (has_running_job()) cluster_->RunFor(duration / 10);
    EXPECT_LT(clock.GetMonotonicTime() - start_time, 4 * duration);
    EXPECT_EQ(administrator_->ReadAnswer(), "OK");
    is_truncated = true;
    cluster_->RunFor(2 * duration);
    ASSERT_EQ(fibers.size(), 0);
  }
}

TEST_F(CutoverTest, ACancelledTruncationDelaysNoWriter) {
  // The job's fence waits for the first writer, its measurement for the second, and its lock for
  // the third.
  const std::array writers = {Connect(1), Connect(1), Connect(1)};
  for (size_t index = 0; index < writers.size(); ++index) {
    ASSERT_EQ(writers[index]->Query("BEGIN"), "OK");
    ASSERT_THAT(writers[index]->Query(fmt::format("REPLACE INTO events (id) VALUES ({})", index)),
                StartsWith("OK"));
    if (index == 0) {
      StartQuery(*administrator_, "TRUNCATE events");
    } else {
      ASSERT_EQ(writers[index - 1]->Query("COMMIT"), "OK");
    }
    cluster_->RunFor(index == 1 ? 60s : 1s);
  }
  const std::unique_ptr<TestClient> queued_writer = Connect(1);
  StartQuery(*queued_writer, "REPLACE INTO events (id) VALUES (3)");
  cluster_->RunFor(1s);
  ASSERT_EQ(Query("SELECT COUNT(*) FROM events WHERE id = 3"), "0");
  const io::Clock& clock = *cluster_->client_environment().clock;
  const MonotonicTime start_time = clock.GetMonotonicTime();
  Execute("CANCEL SCHEMA JOB " +
          Query("SELECT job_id FROM information_schema.schema_jobs WHERE state = 'running'"));
  EXPECT_THAT(queued_writer->ReadAnswer(), StartsWith("OK"));
  EXPECT_LT(clock.GetMonotonicTime() - start_time, 2s);
  EXPECT_EQ(writers.back()->Query("COMMIT"), "OK");
  EXPECT_THAT(administrator_->ReadAnswer(), StartsWith("ERROR 1317"));
}

TEST_F(CutoverTest, AFullCatalogStillAcceptsADrop) {
  constexpr size_t kMaxCatalogSize = size_t{16} << 20;
  Execute(fmt::format("ALTER TABLE events COMMENT '{}'", std::string(2000, 'x')));
  topology::MapChange change;
  const topology::CatalogState& state = GetState().catalog();
  change.mutable_catalog()->set_expected_version(state.version());
  (*change.mutable_catalog()->mutable_puts())["padding"].resize(kMaxCatalogSize -
                                                                state.ByteSizeLong() - 20);
  ASSERT_EQ(cluster_->SubmitChange(cluster_->GetMaster(), change), OkStatus());
  ASSERT_THAT(Query("CREATE TABLE other (id INT)"), testing::HasSubstr("exceed its limit"));
  EXPECT_EQ(Query("DROP TABLE events"), "OK");
}

class NewChildTest : public CutoverTest, public testing::WithParamInterface<std::string_view> {};

TEST_P(NewChildTest, ADeletionThatWaitsForALockLeavesNoOrphan) {
  Execute("ALTER TABLE events UNSHARDED");
  Execute(kCreateChild);
  ASSERT_THAT(administrator_->Query("BACKUP DATABASE shop TO 'first'"), StartsWith("OK"));
  Execute("DROP TABLE orders");
  if (GetParam().starts_with("ALTER")) Execute("CREATE TABLE orders (id INT PRIMARY KEY)");
  const auto lock_holder = OpenWriter("UPDATE events SET a = 5 WHERE id = 1");
  const auto deleter = Connect(1);
  StartQuery(*deleter, "DELETE FROM events");
  ASSERT_EQ(administrator_->Query("SET foreign_key_checks = 0"), "OK");
  administrator_->SendQuery(GetParam());
  cluster_->RunFor(2s);
  // A row that precedes an unvalidated key may lack its parent.
  const bool has_key = Query("SHOW CREATE TABLE orders").find("FOREIGN KEY") != std::string::npos;
  if (has_key) StartQuery(*client_, "INSERT INTO orders VALUES (2)");
  ASSERT_EQ(lock_holder->Query("COMMIT"), "OK");
  EXPECT_EQ(deleter->ReadAnswer(), "OK 2");
  EXPECT_THAT(administrator_->ReadAnswer(), StartsWith("OK"));
  if (!has_key) client_->SendQuery("INSERT INTO orders VALUES (2)");
  EXPECT_THAT(client_->ReadAnswer(), StartsWith("ERROR 1452"));
  EXPECT_EQ(CountOrphans(), "0");
}

INSTANTIATE_TEST_SUITE_P(
    Changes, NewChildTest,
    testing::Values(kCreateChild, "RESTORE TABLE shop.orders FROM 'first'",
                    "ALTER TABLE orders ADD FOREIGN KEY (id) REFERENCES events (id)"));

TEST_F(CutoverTest, AWriterOfTheParentDoesNotWaitForItself) {
  const auto writer = OpenWriter("INSERT INTO events (id) VALUES (3)");
  StartQuery(*administrator_, kCreateChild);
  EXPECT_EQ(Query("SELECT COUNT(*) FROM orders"), "0");
  EXPECT_EQ(Query("DELETE FROM events WHERE id = 1"), "OK 1");
  EXPECT_THAT(writer->Query("INSERT INTO orders VALUES (3)"), StartsWith("ERROR 1213"));
  EXPECT_EQ(administrator_->ReadAnswer(), "OK");
}

TEST_F(CutoverTest, ATransactionThatHasOnlyCheckedTheParentDoesNotDeadlockWithANewChild) {
  Execute("CREATE TABLE notes (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES events (id))");
  const auto writer = OpenWriter("INSERT INTO notes VALUES (1)");
  StartQuery(*administrator_, kCreateChild);
  ASSERT_EQ(Query("SET innodb_lock_wait_timeout = 5"), "OK");
  StartQuery(*client_, "INSERT INTO orders VALUES (2)");
  ASSERT_THAT(writer->Query("INSERT INTO orders VALUES (1)"), StartsWith("ERROR 1213"));
  EXPECT_EQ(client_->ReadAnswer(), "OK 1");
  EXPECT_EQ(administrator_->ReadAnswer(), "OK");
}

TEST_F(CutoverTest, ACancelledLoadLeavesNoAggregatorWithAStaleView) {
  Execute("CREATE MATERIALIZED VIEW total AS SELECT COUNT(*) AS row_count FROM next");
  cluster_->RunFor(6s);
  std::string file;
  for (int id = 1; id <= 20; ++id) file += fmt::format("{}\t{}\n", id, std::string(1 << 20, 'x'));
  administrator_->SetLocalFile(file);
  const std::string connection_id = administrator_->Query("SELECT CONNECTION_ID()");
  const auto writer = Connect(0);
  io::FiberGroup fibers(cluster_->client_environment().loop);
  fibers.Start([&] {
    EXPECT_THAT(administrator_->Query("LOAD DATA LOCAL INFILE 'f' REPLACE INTO TABLE next "
                                      "(id, @padding) SET a = SLEEP(1)"),
                StartsWith("ERROR 1317"));
  });
  ASSERT_TRUE(cluster_->WaitUntil([&] {
    return Query("SHOW SCHEMA JOBS WHERE state = 'running'").find("LOAD DATA") != std::string::npos;
  }));
  BlockMasterLink();
  ASSERT_EQ(writer->Query("KILL QUERY " + connection_id), "OK");
  for (int row_count = 1; row_count <= 100; ++row_count) {
    cluster_->RunFor(20ms);
    ASSERT_EQ(writer->Query(fmt::format("INSERT INTO next (id) VALUES ({})", -row_count)), "OK 1");
    ASSERT_THAT(Query("SELECT COUNT(*) FROM next"),
                AnyOf(std::to_string(row_count), StartsWith("ERROR 1213")));
  }
  EXPECT_TRUE(cluster_->WaitUntil([&] { return fibers.size() == 0; }));
}

}  // namespace
}  // namespace twinleaf::aggregator
