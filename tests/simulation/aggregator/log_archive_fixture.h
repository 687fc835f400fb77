#ifndef TWINLEAF_TESTS_SIMULATION_AGGREGATOR_LOG_ARCHIVE_FIXTURE_H_
#define TWINLEAF_TESTS_SIMULATION_AGGREGATOR_LOG_ARCHIVE_FIXTURE_H_

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "catalog/catalog.h"
#include "tests/simulation/aggregator/cluster_fixture.h"
#include "tests/simulation/harness/stored_entries.h"
#include "tests/support/simulated_io/simulated_bucket.h"

namespace twinleaf::aggregator {

// A cluster that archives its logs, with a bank whose balances are counters.
class LogArchiveFixture : public ClusterFixture {
 protected:
  void StartArchivedCluster(simulation::ClusterOptions options) {
    options.server.storage.s3_disk = bucket_;
    StartSqlCluster(options);
    Execute("SET GLOBAL log_archive = 's3://bucket/log'");
  }

  void TearDown() override {
    transfer_fibers_.reset();
    ClusterFixture::TearDown();
  }

  void CreateBank() {
    Execute("CREATE TABLE accounts (id INT PRIMARY KEY, balance BIGINT NOT NULL)");
    Execute(
        "CREATE TABLE transfers (id INT PRIMARY KEY, source INT, target INT, amount INT, GLOBAL "
        "KEY (amount))");
    Execute("INSERT INTO accounts VALUES (0, 0), (1, 0), (2, 0), (3, 0)");
  }

  // Runs concurrent transfers through all aggregators but the first, until StopTransfers().
  void StartTransfers(Duration max_pause, int client_count = 4) {
    are_transfers_stopped_ = false;
    transfer_fibers_.emplace(cluster_->client_environment().loop);
    cluster_->client_environment().loop->Post([this, max_pause, client_count] {
      for (int i = 0; i < client_count; ++i) {
        transfer_fibers_->Start([this, i, max_pause] { RunTransfers(1 + i % 2, max_pause); });
      }
    });
    EXPECT_TRUE(cluster_->WaitUntil([this] { return transfer_fibers_->size() != 0; }));
  }

  void StopTransfers() {
    are_transfers_stopped_ = true;
    EXPECT_TRUE(cluster_->WaitUntil([this] { return transfer_fibers_->size() == 0; }));
  }

  // Returns the ids of the accounts whose balances differ from their transfers.
  std::string ListWrongBalances(std::string_view database) {
    return Query(fmt::format(
        "SELECT id FROM {0}.accounts a WHERE balance <> (SELECT COALESCE(SUM(amount * ((target = "
        "a.id) - (source = a.id))), 0) FROM {0}.transfers)",
        database));
  }

  // Returns the columns, the indexes and the rows of all tables and views.
  std::string DumpDatabase(std::string_view database) {
    std::string dump;
    for (const char* source : {"column_type FROM information_schema.columns",
                               "index_name FROM information_schema.statistics"}) {
      dump += Query(fmt::format(
          "SELECT table_name, column_name, {} WHERE table_schema = '{}' ORDER BY 1, 2, 3", source,
          database));
    }
    Query(fmt::format("SHOW TABLES FROM {}", database));
    for (const TestClient::TextRow& row : std::vector(client_->rows().value())) {
      const std::string rows =
          Query(fmt::format("SELECT * FROM {}.{} ORDER BY 1", database, row[0].value()));
      dump += fmt::format(" {} rows, hash {}", client_->rows().value().size(),
                          std::hash<std::string>()(rows));
    }
    return dump;
  }

  // Returns a statement that is large enough to load the ids below 1,000 through sorted runs.
  std::string PrepareLoad(std::string_view table) {
    std::string file;
    for (int id = 0; id < 1000; ++id) file += fmt::format("{}\t{:20000}\n", id, id);
    client_->SetLocalFile(file);
    return fmt::format("LOAD DATA LOCAL INFILE 'f' INTO TABLE {} (id, @text)", table);
  }

  // Returns the sorted paths that contain `text`.
  std::vector<std::string> ListArchiveFiles(std::string_view text) {
    std::vector<std::string> paths = bucket_->disk().ListFiles();
    std::erase_if(paths, [&](const auto& path) { return path.find(text) == std::string::npos; });
    std::ranges::sort(paths);
    return paths;
  }

  // Afterwards, the archive also has the log of all earlier statements.
  void WaitForBaseCopies() {
    ASSERT_TRUE(cluster_->WaitUntil([this] {
      return ListArchiveFiles("/copy-").size() == cluster_->options().partition_count;
    }));
    cluster_->RunFor(std::chrono::milliseconds(1100));
  }

  void DeleteBaseCopies() {
    for (const std::string& path : ListArchiveFiles("/copy-")) {
      ASSERT_EQ(bucket_->RemoveFile(path), OkStatus());
    }
  }

  void ExpectConsistentEntries(int aggregator_index) {
    const catalog::CatalogPointer catalog = catalog::Catalog::Decode(GetState().catalog()).value();
    const auto check = [&](access::DataClient& client) {
      return simulation::CheckStoredEntries(client, *catalog);
    };
    EXPECT_EQ(cluster_->RunClient(cluster_->GetAggregator(aggregator_index), check), OkStatus());
  }

  // In microseconds since 1970.
  int64_t ReadTime() {
    return std::stoll(Query("SELECT CAST(UNIX_TIMESTAMP(NOW(6)) * 1000000 AS SIGNED)"));
  }

  std::string FormatTime(int64_t time) {
    return Query(fmt::format("SELECT FROM_UNIXTIME({}.{:06})", time / 1000000, time % 1000000));
  }

  void BackUp(std::string_view name = "base") {
    Execute(fmt::format("BACKUP DATABASE shop TO 's3://bucket/{}'", name));
  }

  size_t CountArchivedRanges() {
    Query("SHOW LOG ARCHIVE");
    return client_->rows().value().size();
  }

  // Moves all partitions of the two `leaves` to two new ones, which it returns.
  std::vector<simulation::SimulatedNode*> ReplacePair(
      const std::vector<simulation::SimulatedNode*>& leaves) {
    std::vector new_leaves = {&cluster_->AddLeaf(/*is_spare=*/false),
                              &cluster_->AddLeaf(/*is_spare=*/false)};
    for (simulation::SimulatedNode* leaf : new_leaves) cluster_->StartNode(*leaf);
    cluster_->RunFor(std::chrono::seconds(2));
    Execute(fmt::format("REMOVE LEAF '{}', '{}'", leaves[0]->name(), leaves[1]->name()));
    return new_leaves;
  }

  // Replaces the database `copy`, and returns the answer.
  std::string RestoreCopy(int64_t time, std::string_view backup = "base") {
    Execute("DROP DATABASE IF EXISTS copy");
    return Query(fmt::format("RESTORE DATABASE copy FROM 's3://bucket/{}' UNTIL '{}'", backup,
                             FormatTime(time)));
  }

  std::shared_ptr<simulated_io::SimulatedBucket> bucket_ =
      std::make_shared<simulated_io::SimulatedBucket>();
  int acknowledged_transfer_count_ = 0;
  int started_transfer_count_ = 0;
  // By the id of the transfer.
  std::map<int, Duration> transfer_start_times_;
  std::map<int, Duration> acknowledgement_times_;

 private:
  void RunTransfers(int aggregator_index, Duration max_pause) {
    const simulation::SimulatedCluster& cluster = *cluster_;
    const std::unique_ptr<TestClient> client = Connect(aggregator_index);
    auto& random = *cluster.client_environment().random;
    const auto execute = [&](const std::string& text) {
      return client->Query(text).starts_with("OK");
    };
    const auto add_to_balance = [&](uint64_t id, int amount) {
      return execute(
          fmt::format("UPDATE accounts SET balance = balance + {} WHERE id = {}", amount, id));
    };
    while (!are_transfers_stopped_) {
      const uint64_t source = random() % 2;
      const uint64_t target = 2 + random() % 2;
      const int id = ++started_transfer_count_;
      transfer_start_times_[id] = cluster.now();
      const bool is_committed =
          execute("BEGIN") && add_to_balance(source, -id) && add_to_balance(target, id) &&
          execute(fmt::format("INSERT INTO transfers VALUES ({0}, {1}, {2}, {0})", id, source,
                              target)) &&
          execute("COMMIT");
      if (is_committed) acknowledgement_times_[id] = cluster.now();
      acknowledged_transfer_count_ += is_committed ? 1 : 0;
      if (!is_committed) execute("ROLLBACK");
      io::SleepFiber(Duration(random() % max_pause.count()));
    }
  }

  std::optional<io::FiberGroup> transfer_fibers_;
  bool are_transfers_stopped_ = false;
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_TESTS_SIMULATION_AGGREGATOR_LOG_ARCHIVE_FIXTURE_H_
