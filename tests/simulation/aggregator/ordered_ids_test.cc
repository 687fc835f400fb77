// The table option AUTO_INCREMENT_MODE.

#include <fmt/ranges.h>

#include <algorithm>
#include <random>
#include <set>
#include <vector>

#include "io/fiber.h"
#include "tests/simulation/aggregator/cluster_fixture.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::StartsWith;

// One acknowledged INSERT.
struct IdInsertion {
  Duration start_time{};
  Duration end_time{};
  uint64_t first_id = 0;
  uint64_t last_id = 0;
  bool is_explicit = false;
  bool has_warning = false;
};

class OrderedIdsTest : public ClusterFixture {
 protected:
  static constexpr int kAccountCount = 16;

  // From 262,144 on, the modes have different stripes.
  void CreateTable(bool is_unique, uint64_t start = 1) {
    Execute(fmt::format(
        "CREATE TABLE t (id BIGINT AUTO_INCREMENT, account INT, {}) AUTO_INCREMENT = {}",
        is_unique ? "PRIMARY KEY (id)" : "PRIMARY KEY (account, id), KEY (id), SHARD KEY (account)",
        start));
  }

  std::optional<IdInsertion> Insert(TestClient& client, int account, uint64_t row_count = 1,
                                    uint64_t explicit_id = 0) {
    const std::string row = fmt::format("({}, {})", explicit_id, account);
    IdInsertion insertion{.start_time = cluster_->now(), .is_explicit = explicit_id != 0};
    if (!client
             .Query(fmt::format("INSERT INTO t VALUES {}",
                                fmt::join(std::vector(row_count, row), ", ")))
             .starts_with("OK")) {
      return std::nullopt;
    }
    insertion.end_time = cluster_->now();
    client.Query("SELECT LAST_INSERT_ID(), @@warning_count");
    if (!client.rows()) return std::nullopt;
    const TestClient::TextRow& result = client.rows()->front();
    insertion.first_id = insertion.is_explicit ? explicit_id : std::stoull(*result[0]);
    insertion.last_id = insertion.first_id + row_count - 1;
    insertion.has_warning = result[1] != "0";
    return insertion;
  }

  uint64_t GenerateId(TestClient& client, int account = 0) {
    return Insert(client, account).value_or(IdInsertion()).first_id;
  }

  // Returns an account whose row is neither on `leaf` nor on its partner.
  int FindAccountOutsidePair(simulation::SimulatedNode& leaf) {
    for (int account = 0;; ++account) {
      const std::string plan =
          Query(fmt::format("EXPLAIN SELECT * FROM t WHERE account = {}", account));
      const simulation::SimulatedNode& primary =
          cluster_->GetPrimary(std::stoul(plan.substr(plan.find("partitions=") + 11)));
      if (&primary != &leaf && &primary != cluster_->FindPartner(leaf)) return account;
    }
  }

  // Runs six clients while `disturb` runs, and returns their insertions by ascending end time.
  std::vector<IdInsertion> RunClients(std::mt19937& random, bool has_explicit_ids,
                                      absl::FunctionRef<void()> disturb) {
    std::vector<std::unique_ptr<TestClient>> clients(6);
    for (size_t i = 0; i < clients.size(); ++i) clients[i] = Connect(static_cast<int>(i % 3));
    std::vector<IdInsertion> history;
    bool is_stopped = false;
    io::FiberGroup fibers(cluster_->client_environment().loop);
    for (const std::unique_ptr<TestClient>& client : clients) {
      fibers.Start([&, session = client.get()] {
        for (io::SleepFiber(1ms); !is_stopped; io::SleepFiber(1ms * (random() % 40))) {
          const bool is_explicit = has_explicit_ids && !history.empty() && random() % 30 == 0;
          const uint64_t row_count = is_explicit || random() % 10 != 0 ? 1 : 1 + random() % 60;
          const uint64_t id = is_explicit ? history.back().last_id + 1 + random() % 9000 : 0;
          const int account = static_cast<int>(random() % kAccountCount);
          if (const auto insertion = Insert(*session, account, row_count, id))
            history.push_back(*insertion);
        }
      });
    }
    cluster_->RunFor(300ms);
    disturb();
    cluster_->RunFor(300ms);
    is_stopped = true;
    EXPECT_TRUE(cluster_->WaitUntil([&] { return fibers.size() == 0; }));
    std::ranges::stable_sort(history, {}, &IdInsertion::end_time);
    EXPECT_GT(history.size(), 100);
    return history;
  }

  static void ExpectUniqueIds(const std::vector<IdInsertion>& history) {
    std::set<uint64_t> ids;
    for (const IdInsertion& insertion : history) {
      for (uint64_t id = insertion.first_id; id <= insertion.last_id && !insertion.is_explicit;
           ++id)
        ASSERT_TRUE(ids.insert(id).second) << id;
    }
  }

  // The insertions with a warning are exempt.
  static void ExpectOrderedIds(const std::vector<IdInsertion>& history) {
    std::vector<uint64_t> highest_ids = {0};  // Of each prefix of `history`.
    for (const IdInsertion& insertion : history) {
      highest_ids.push_back(
          std::max(highest_ids.back(), insertion.has_warning ? 0 : insertion.last_id));
    }
    for (const IdInsertion& insertion : history) {
      if (insertion.is_explicit || insertion.has_warning) continue;
      const auto later =
          std::ranges::upper_bound(history, insertion.start_time, {}, &IdInsertion::end_time);
      ASSERT_GT(insertion.first_id, highest_ids[later - history.begin()]);
    }
  }

  // Pauses, kills or stalls one random leaf for up to two seconds.
  void FailOneLeaf(std::mt19937& random) {
    simulation::SimulatedNode& leaf = *cluster_->leaves()[random() % cluster_->leaves().size()];
    const uint32_t fault = random() % 3;
    leaf.SetPaused(fault == 0);
    leaf.disk().SetStalled(fault == 1);
    if (fault == 2) leaf.LosePower();
    cluster_->RunFor(1ms * (100 + random() % 1900));
    leaf.SetPaused(false);
    leaf.disk().SetStalled(false);
    cluster_->StartNode(leaf);
    ExpectHealthy();
  }
};

TEST_F(OrderedIdsTest, OneClientGetsDenseIdsThroughAllAggregators) {
  for (const bool is_unique : {true, false}) {
    StartSqlCluster({.partition_count = is_unique ? 16U : 3U, .shard_count = 2});
    CreateTable(is_unique);
    const std::unique_ptr<TestClient> clients[] = {Connect(0), Connect(1), Connect(2)};
    std::mt19937 random(1);
    for (uint64_t expected_id = 1; expected_id < 600'000;) {
      const uint64_t explicit_id = random() % 10 == 0 ? expected_id + random() % expected_id : 0;
      const uint64_t row_count = explicit_id == 0 && random() % 8 == 0 ? 1 + random() % 300 : 1;
      const auto insertion = Insert(*clients[random() % 3], 0, row_count, explicit_id);
      ASSERT_TRUE(insertion.has_value());
      ASSERT_EQ(insertion->first_id, std::max(expected_id, explicit_id));
      ASSERT_FALSE(insertion->has_warning);
      expected_id = insertion->last_id + 1;
    }
    client_.reset();
  }
}

TEST_F(OrderedIdsTest, IdsAreOrderedWhileLeavesFail) {
  for (uint32_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    StartSqlCluster({.seed = seed,
                     .leaf_count = seed % 4 < 2 ? 4 : 6,
                     .partition_count = 24,
                     .shard_count = 2});
    CreateTable(/*is_unique=*/seed % 2 == 0, seed <= 4 ? 1 : 3'000'000);
    std::mt19937 random(seed);
    const std::vector<IdInsertion> history = RunClients(random, /*has_explicit_ids=*/true, [&] {
      for (int i = 0; i < 3; ++i) FailOneLeaf(random);
    });
    ExpectUniqueIds(history);
    ExpectOrderedIds(history);
    EXPECT_LT(std::ranges::count(history, true, &IdInsertion::has_warning), history.size() / 20);
  }
}

TEST_F(OrderedIdsTest, IdsNeverRepeatWhileTheModeChangesAndPairsFail) {
  for (uint32_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    StartSqlCluster({.seed = seed, .partition_count = 16});
    CreateTable(/*is_unique=*/false, 20'000'000 + 700'000 * seed);
    std::mt19937 random(seed);
    ExpectUniqueIds(RunClients(random, /*has_explicit_ids=*/false, [&] {
      for (const char* mode : {"UNORDERED", "ORDERED", "UNORDERED", "ORDERED"}) {
        client_->SendQuery(fmt::format("ALTER TABLE t AUTO_INCREMENT_MODE = {}", mode));
        cluster_->RunFor(1ms * (random() % 20));
        simulation::SimulatedNode& leaf = cluster_->GetLeaf(static_cast<int>(random() % 4));
        const std::array pair = {&leaf, cluster_->FindPartner(leaf)};
        for (simulation::SimulatedNode* node : pair) node->Kill();
        cluster_->RunFor(1s);
        for (simulation::SimulatedNode* node : pair) cluster_->StartNode(*node);
        ExpectHealthy();
        EXPECT_THAT(client_->ReadAnswer(), StartsWith("OK"));
        cluster_->RunFor(300ms);
      }
    }));
    const uint64_t highest_id = std::stoull(Query("SELECT MAX(id) FROM t"));
    EXPECT_GT(GenerateId(*client_), highest_id);
  }
}

// The starts are in the large stripes of all eight allocators.
TEST_F(OrderedIdsTest, EachModeContinuesAboveTheIdsOfTheOther) {
  StartSqlCluster({.partition_count = 16});
  const std::unique_ptr<TestClient> clients[] = {Connect(0), Connect(1)};
  for (uint64_t stripe = 16; stripe < 24; ++stripe) {
    for (const auto& [old_mode, new_mode] :
         {std::pair("ORDERED", "UNORDERED"), std::pair("UNORDERED", "ORDERED")}) {
      Execute(
          fmt::format("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, account INT) "
                      "AUTO_INCREMENT = {} AUTO_INCREMENT_MODE = {}",
                      (stripe << 20) + 20'000, old_mode));
      const uint64_t deleted_id = GenerateId(*clients[0]);
      Execute("DELETE FROM t");
      Execute(fmt::format("ALTER TABLE t AUTO_INCREMENT_MODE = {}", new_mode));
      EXPECT_EQ(GenerateId(*clients[1]), deleted_id + 1) << stripe << " " << new_mode;
      Execute("DROP TABLE t");
    }
  }
}

TEST_F(OrderedIdsTest, AFrozenLeafBrieflyDelaysOtherPairsAndKeepsTheOrder) {
  for (int run = 0; run < 10; ++run) {
    SCOPED_TRACE(run);
    const int leaf_count = run < 4 ? 4 : 6;
    StartSqlCluster({.leaf_count = leaf_count, .partition_count = 24});
    CreateTable(/*is_unique=*/false);
    simulation::SimulatedNode& leaf = cluster_->GetLeaf(run % leaf_count);
    const int account = FindAccountOutsidePair(leaf);
    const std::unique_ptr<TestClient> clients[] = {Connect(0), Connect(1)};
    uint64_t last_id = GenerateId(*client_, account);
    leaf.SetPaused(true);
    for (const Duration end_time = cluster_->now() + 1500ms; cluster_->now() < end_time;) {
      const auto insertion = Insert(*clients[last_id % 2], account);
      ASSERT_TRUE(insertion.has_value());
      ASSERT_GT(insertion->first_id, std::exchange(last_id, insertion->first_id));
      EXPECT_LT(insertion->end_time - insertion->start_time, 300ms);
      // One of two pairs is no read quorum.
      EXPECT_FALSE(insertion->has_warning && leaf_count == 6);
      cluster_->RunFor(20ms);
    }
  }
}

TEST_F(OrderedIdsTest, WithoutAQuorumAnInsertWarnsAndTheOrderResumesAboveIt) {
  StartSqlCluster({.partition_count = 16});
  CreateTable(/*is_unique=*/false);
  simulation::SimulatedNode& leaf = cluster_->GetLeaf(0);
  const int account = FindAccountOutsidePair(leaf);
  ASSERT_EQ(GenerateId(*client_, account), 1);
  const std::array pair = {&leaf, cluster_->FindPartner(leaf)};
  for (simulation::SimulatedNode* node : pair) node->SetPaused(true);
  cluster_->RunFor(2s);
  IdInsertion last;
  for (int i = 0; i < 100; ++i) {
    const auto insertion = Insert(*client_, account);
    ASSERT_TRUE(insertion.has_value());
    ASSERT_TRUE(insertion->has_warning);
    ASSERT_GT(insertion->first_id, last.first_id);
    last = *insertion;
    EXPECT_LT(last.end_time - last.start_time, i == 0 ? 300ms : 100ms);
  }
  Execute(fmt::format("INSERT INTO t VALUES (NULL, {})", account));
  EXPECT_THAT(Query("SHOW WARNINGS"), HasSubstr("'shop.t' are unique but may be out of order"));
  EXPECT_EQ(CountEvents("auto_increment_unordered"), 1);
  for (simulation::SimulatedNode* node : pair) node->SetPaused(false);
  ExpectHealthy();
  for (const std::unique_ptr<TestClient>& client : {Connect(0), Connect(2)}) {
    const auto insertion = Insert(*client, account);
    ASSERT_TRUE(insertion.has_value());
    EXPECT_FALSE(insertion->has_warning);
    EXPECT_GT(insertion->first_id, std::exchange(last, *insertion).first_id);
  }
}

TEST_F(OrderedIdsTest, AStallOfAllAllocatorsLeavesNoGap) {
  StartSqlCluster({.partition_count = 16});
  CreateTable(/*is_unique=*/true);
  ASSERT_EQ(GenerateId(*client_), 1);
  for (simulation::SimulatedNode* leaf : cluster_->leaves()) leaf->disk().SetExtraLatency(230ms);
  for (uint64_t id = 2; id <= 5; ++id) EXPECT_EQ(GenerateId(*client_), id);
}

TEST_F(OrderedIdsTest, ConcurrentStatementsShareTheirClaims) {
  StartSqlCluster({.aggregator_count = 1, .shard_count = 2, .instruments_calls = true});
  CreateTable(/*is_unique=*/true, 1'000'000);
  std::vector<std::unique_ptr<TestClient>> clients(200);
  for (std::unique_ptr<TestClient>& client : clients) client = Connect(0);
  const auto count_calls = [&] {
    uint64_t count = 0;
    for (const auto& client : cluster_->GetAggregator(0).data_clients())
      count += client.call_count();
    return count;
  };
  const uint64_t earlier_count = count_calls();
  for (const auto& client : clients) client->SendQuery("INSERT INTO t (account) VALUES (1)");
  for (const auto& client : clients) EXPECT_EQ(client->ReadAnswer(), "OK 1");
  EXPECT_LT(count_calls() - earlier_count, clients.size() + 40);
  EXPECT_EQ(Query("SELECT MIN(id), MAX(id) FROM t"), "1000000,1000199");
}

TEST_F(OrderedIdsTest, ALargeStatementGetsConsecutiveIdsBesideOtherInserts) {
  StartSqlCluster({.partition_count = 16});
  CreateTable(/*is_unique=*/true, 1000);
  std::mt19937 random(1);
  ExpectOrderedIds(RunClients(random, /*has_explicit_ids=*/false, [&] {
    for (int account = 100; account < 104; ++account)
      EXPECT_TRUE(Insert(*client_, account, 5000).has_value());
  }));
  EXPECT_EQ(Query("SELECT DISTINCT MAX(id) - MIN(id) FROM t WHERE account >= 100 GROUP BY account"),
            "4999");
}

TEST_F(OrderedIdsTest, ConcurrentStatementsUseUpASmallType) {
  StartSqlCluster({.aggregator_count = 1});
  Execute("CREATE TABLE t (id TINYINT AUTO_INCREMENT PRIMARY KEY)");
  EXPECT_THAT(Query(fmt::format("INSERT INTO t VALUES {}",
                                fmt::join(std::vector<std::string>(128, "()"), ","))),
              StartsWith("ERROR 1467"));
  std::vector<std::unique_ptr<TestClient>> clients(140);
  for (std::unique_ptr<TestClient>& client : clients) client = Connect(0);
  for (const auto& client : clients) client->SendQuery("INSERT INTO t VALUES ()");
  int refused_count = 0;
  for (const auto& client : clients)
    refused_count += client->ReadAnswer().starts_with("ERROR 1467");
  EXPECT_EQ(refused_count, 13);
  EXPECT_EQ(Query("SELECT COUNT(*) FROM t"), "127");
}

TEST_F(OrderedIdsTest, ExistingTablesStayUnorderedUntilTheyAreAltered) {
  StartSqlCluster({.cluster_version = cluster_version::kPeakLoad - 1});
  CreateTable(/*is_unique=*/true, 20'000'000);
  EXPECT_THAT(Query("SHOW CREATE TABLE t"), Not(HasSubstr("AUTO_INCREMENT_MODE")));
  EXPECT_THAT(Query("ALTER TABLE t AUTO_INCREMENT_MODE = ORDERED"), StartsWith("ERROR 1235"));
  Execute("FINALIZE UPGRADE");
  Execute("ALTER TABLE t MODIFY id BIGINT UNSIGNED AUTO_INCREMENT");
  Execute("CREATE TABLE copy LIKE t");
  const std::string dump = Query("SHOW CREATE TABLE copy");
  EXPECT_THAT(dump, HasSubstr(" AUTO_INCREMENT_MODE=UNORDERED */"));
  Execute("DROP TABLE copy");
  Execute(dump.substr(dump.find("CREATE TABLE")));
  EXPECT_EQ(Query("SHOW CREATE TABLE copy"), dump);

  const std::unique_ptr<TestClient> clients[] = {Connect(0), Connect(1)};
  uint64_t last_id = 0;
  for (int i = 0; i < 40; ++i) last_id = std::max(last_id, GenerateId(*clients[i % 2]));
  Execute("DELETE FROM t");
  Execute("ALTER TABLE t AUTO_INCREMENT_MODE = ORDERED, ADD KEY (account)");
  EXPECT_THAT(Query("SHOW CREATE TABLE t"), Not(HasSubstr("AUTO_INCREMENT_MODE")));
  EXPECT_GT(GenerateId(*client_), last_id);
  last_id = GenerateId(*client_);
  for (int i = 0; i < 40; ++i) ASSERT_EQ(GenerateId(*clients[i % 2]), ++last_id);

  Execute("DELETE FROM t");
  Execute("BACKUP DATABASE shop TO 'ids'");
  Execute("DROP DATABASE shop");
  Execute("RESTORE DATABASE shop FROM 'ids'");
  for (int i = 0; i < 40; ++i) ASSERT_EQ(GenerateId(*clients[i % 2]), ++last_id);
  EXPECT_THAT(Query("CREATE TABLE shop.plain (id INT) AUTO_INCREMENT_MODE = ORDERED"),
              HasSubstr("needs an AUTO_INCREMENT column"));
}

}  // namespace
}  // namespace twinleaf::aggregator
