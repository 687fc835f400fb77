#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include <memory>
#include <ostream>
#include <set>
#include <string>
#include <vector>

#include "tests/simulation/aggregator/cluster_fixture.h"
#include "tests/simulation/harness/metered_program.h"
#include "tests/simulation/overload/simulated_load.h"

// Failures and floods at 80% utilization. A leaf serves about 1,000 statements/s, and would need
// 3.3 s for one statement of each connection, like a leaf of 7,500 statements/s with 25,000.
namespace twinleaf::simulation {
namespace {

using namespace std::chrono_literals;
using bench::RetryMode;
using Statements = SimulatedLoad::Statements;

constexpr size_t kConnectionCount = 3300;
constexpr int kItemCount = 2000;
constexpr double kUtilization = 0.8;
// The operations on the busy pair.
const std::set<std::string> kPairOperations = {"read", "update", "checkout"};

struct Clients {
  const char* name;
  RetryMode retry_mode;
  uint32_t immediate_retry_count = 0;
};

void PrintTo(const Clients& clients, std::ostream* output) { *output << clients.name; }

class OverloadTest : public aggregator::ClusterFixture,
                     public testing::WithParamInterface<Clients> {
 protected:
  static void SetUpTestSuite() {
    spdlog::set_level(spdlog::level::critical);
    spdlog::cfg::load_env_levels();
  }

  void TearDown() override {
    if (load_) {
      const std::string timeline = load_->FormatTimeline(start_time_);
      spdlog::info("goodput and share of successes:{}", timeline);
      EXPECT_FALSE(HasFailure()) << "goodput and share of successes:" << timeline;
    }
    load_.reset();
    ClusterFixture::TearDown();
  }

  // Only these clients keep the pool free for the healthy pair, and leave no backlog.
  static bool HasBudget() { return GetParam().retry_mode == RetryMode::kBudget; }

  SimulatedNode& GetLeaf() { return cluster_->GetLeaf(0); }

  void StartShop() {
    client_.reset();
    StartSqlCluster({.aggregator_count = 4,
                     .partition_count = 16,
                     .replication = {},
                     .engine = {},
                     .program_loader = LoadMeteredProgram});
    Execute("CREATE TABLE items (id INT PRIMARY KEY, title TEXT, views INT, sold INT)");
    Execute("CREATE TABLE orders (item INT, id BIGINT, PRIMARY KEY (item, id), SHARD KEY (item))");
    leaf_items_ = pair_items_ = other_items_ = {};
    std::vector<std::string> rows;
    for (int id = 0; id < kItemCount; ++id) {
      rows.push_back(fmt::format("({}, 'item', 0, 0)", id));
      const std::string plan = Query(fmt::format("EXPLAIN SELECT * FROM items WHERE id = {}", id));
      const SimulatedNode* primary =
          &cluster_->GetPrimary(std::stoi(plan.substr(plan.find("partitions=") + 11)));
      if (primary == &GetLeaf()) leaf_items_.push_back(id);
      const bool is_in_pair = primary == &GetLeaf() || primary == cluster_->FindPartner(GetLeaf());
      (is_in_pair ? pair_items_ : other_items_).push_back(id);
    }
    Execute(fmt::format("INSERT INTO items VALUES {}", fmt::join(rows, ",")));
    for (SimulatedNode* leaf : cluster_->leaves()) leaf->host().SetServiceTimes(service_times_);
  }

  static int DrawItem(const std::vector<int>& items, std::mt19937_64& random) {
    return items[random() % items.size()];
  }

  static std::string FormatRead(int item) {
    return fmt::format("SELECT title FROM items WHERE id = {}", item);
  }

  // Of 100 statements, 75 are reads, 12 are updates, and 13 belong to checkouts.
  void StartPairSources(SimulatedLoad& load, double statements_per_second) {
    load.StartSource("read", 0.75 * statements_per_second, [this](auto& random) {
      return Statements{FormatRead(DrawItem(pair_items_, random))};
    });
    load.StartSource("update", 0.12 * statements_per_second, [this](auto& random) {
      return Statements{fmt::format("UPDATE items SET views = views + 1 WHERE id = {}",
                                    DrawItem(pair_items_, random))};
    });
    load.StartSource("checkout", 0.13 / 4 * statements_per_second, [this](auto& random) {
      const int item = DrawItem(pair_items_, random);
      const int other_item = DrawItem(pair_items_, random);
      return Statements{"BEGIN",
                        FormatRead(other_item),
                        FormatRead(item),
                        fmt::format("UPDATE items SET sold = sold + 1 WHERE id = {}", item),
                        fmt::format("INSERT INTO orders VALUES ({}, {})", other_item, random() / 2),
                        "COMMIT"};
    });
  }

  // Returns the statements/s that would keep the running leaves of the pair fully busy.
  double MeasureCapacity(const std::vector<SimulatedNode*>& leaves) {
    const auto get_cpu_time = [&] {
      Duration cpu_time{};
      for (const SimulatedNode* leaf : leaves) cpu_time += leaf->GetCpuTime();
      return cpu_time / leaves.size();
    };
    SimulatedLoad load(cluster_.get(), 64, {RetryMode::kImmediate, 0});
    StartPairSources(load, 0.6s / service_times_.request * static_cast<double>(leaves.size()));
    cluster_->RunFor(500ms);
    const Duration start_time = cluster_->now();
    const Duration start_cpu_time = get_cpu_time();
    cluster_->RunFor(1s);
    const std::chrono::duration<double> cpu_time = get_cpu_time() - start_cpu_time;
    load.Drain();
    return load.Summarize(kPairOperations, start_time, start_time + 1s).statements_per_second /
           cpu_time.count();
  }

  // Measures the capacities on another cluster, and returns after 2 s of load.
  void StartLoad() {
    StartShop();
    SimulatedNode* partner = cluster_->FindPartner(GetLeaf());
    pair_capacity_ = MeasureCapacity({&GetLeaf(), partner});
    GetLeaf().Kill();
    cluster_->RunFor(2s);
    solo_capacity_ = MeasureCapacity({partner});
    spdlog::info("capacity of the pair {:.0f}/s, of one leaf {:.0f}/s", pair_capacity_,
                 solo_capacity_);

    StartShop();
    load_ = std::make_unique<SimulatedLoad>(
        cluster_.get(), kConnectionCount,
        bench::RetryPolicy(GetParam().retry_mode, GetParam().immediate_retry_count));
    start_time_ = cluster_->now();
    StartPairSources(*load_, kUtilization * pair_capacity_);
    load_->StartSource("other pair", 100, [this](auto& random) {
      return Statements{FormatRead(DrawItem(other_items_, random))};
    });
    cluster_->RunFor(2s);
    fault_time_ = cluster_->now();
  }

  // Checks what holds in every case. Only a leaf with a fault may be declared failed.
  void FinishLoad(int expected_failure_count) {
    const Duration end_time = cluster_->now();
    cluster_->RunFor(200ms);
    load_->Drain();
    EXPECT_EQ(CountEvents("leaf_failed"), expected_failure_count);
    EXPECT_EQ(CountEvents("leaf_degraded"), 0);
    EXPECT_EQ(load_->Summarize(kPairOperations, start_time_, fault_time_ - 200ms).success_share, 1);
    if (HasBudget()) {
      EXPECT_EQ(load_->Summarize({"other pair"}, start_time_, end_time).success_share, 1);
    }
    // Error 1213 means that nothing was applied.
    for (SimulatedNode* leaf : cluster_->leaves()) leaf->host().SetServiceTimes({});
    cluster_->RunFor(5s);
    EXPECT_EQ(Query("SELECT SUM(views), SUM(sold), (SELECT COUNT(*) FROM orders) FROM items"),
              fmt::format("{0},{1},{1}", load_->CountSuccesses("update"),
                          load_->CountSuccesses("checkout")));
  }

  double GetPairGoodput(Duration start, Duration end) const {
    return load_->Summarize(kPairOperations, start, end).statements_per_second;
  }

  // Reads with many different parameters raise the load of one leaf to `factor` times its capacity.
  // With a retry budget, the latency is normal `recovery_time` after their end.
  void ExpectFloodIsShed(double factor, Duration recovery_time) {
    StartLoad();
    const double leaf_capacity = pair_capacity_ / 2;
    load_->StartSource("flood", (factor - kUtilization) * leaf_capacity, [this](auto& random) {
      return Statements{fmt::format("SELECT views FROM items WHERE id = {} AND sold < {}",
                                    DrawItem(leaf_items_, random), random() / 2)};
    });
    cluster_->RunFor(4s);
    load_->StopSource("flood");
    const Duration end_time = cluster_->now();
    cluster_->RunFor(recovery_time + 1s);
    FinishLoad(0);
    // The partner serves all of its load.
    std::set<std::string> operations = kPairOperations;
    operations.insert("flood");
    const double goodput =
        load_->Summarize(operations, fault_time_, end_time).statements_per_second;
    if (!HasBudget()) {
      // The flood's operations fill the pool, so the partner's hardly get a connection.
      EXPECT_GE(goodput, 0.9 * leaf_capacity);
      return;
    }
    EXPECT_GE(goodput, (0.9 + kUtilization) * leaf_capacity);
    const auto before = load_->Summarize({"read"}, start_time_, fault_time_ - 200ms);
    const auto after =
        load_->Summarize({"read"}, end_time + recovery_time, end_time + recovery_time + 1s);
    EXPECT_EQ(after.success_share, 1);
    EXPECT_LE(after.p99_latency, 2 * before.p99_latency);
  }

  simulated_io::ServiceTimes service_times_ = {
      .request = 850us, .row = 20us, .message = 15us, .byte = 20ns};
  std::vector<int> leaf_items_;
  std::vector<int> pair_items_;
  std::vector<int> other_items_;
  double pair_capacity_ = 0;
  double solo_capacity_ = 0;
  Duration start_time_{};
  Duration fault_time_{};
  std::unique_ptr<SimulatedLoad> load_;
};

TEST_P(OverloadTest, PairRecoversFromStall) {
  StartLoad();
  GetLeaf().SetPaused(true);
  ASSERT_TRUE(cluster_->WaitUntil([this] { return IsDown(GetLeaf()); }, 2s));
  const Duration failover_time = cluster_->now();
  const Duration wake_up_time = fault_time_ + 4s;
  cluster_->RunFor(wake_up_time - failover_time);
  GetLeaf().SetPaused(false);
  cluster_->RunFor(7s);
  FinishLoad(1);
  EXPECT_GE(GetPairGoodput(failover_time + 1s, wake_up_time), 0.9 * solo_capacity_);
  // The margin covers the variance of the arrivals.
  EXPECT_GE(GetPairGoodput(wake_up_time + 5s, wake_up_time + 7s),
            0.95 * kUtilization * pair_capacity_);
  if (HasBudget()) {
    EXPECT_EQ(load_->Summarize(kPairOperations, wake_up_time + 5s, wake_up_time + 7s).success_share,
              1);
  }
}

TEST_P(OverloadTest, PartnerServesItsCapacityAfterPowerLoss) {
  StartLoad();
  GetLeaf().LosePower();
  cluster_->RunFor(6s);
  FinishLoad(1);
  EXPECT_GE(GetPairGoodput(fault_time_ + 2s, fault_time_ + 4s), 0.9 * solo_capacity_);
  EXPECT_GE(GetPairGoodput(fault_time_ + 4s, fault_time_ + 6s), 0.9 * solo_capacity_);
  if (HasBudget()) {
    EXPECT_GE(load_->Summarize({"checkout"}, fault_time_ + 2s, fault_time_ + 6s).success_share,
              0.99);
  }
}

TEST_P(OverloadTest, LeafServesItsCapacityDuringFlood) {
  // Nearer to a real leaf. The other clients need costly requests, to collapse with this pool.
  if (HasBudget()) service_times_ = {.request = 250us, .row = 6us, .message = 5us, .byte = 6ns};
  ExpectFloodIsShed(2.5, 1s);
}

// An overloaded leaf queues at least 320 calls. At 80% utilization, it needs 1.5 s to catch up with
// that many of these costly requests.
TEST_P(OverloadTest, LeafServesItsCapacityDuringLargeFlood) { ExpectFloodIsShed(8, 2s); }

INSTANTIATE_TEST_SUITE_P(, OverloadTest,
                         testing::Values(Clients{"RetryBudget", RetryMode::kBudget},
                                         Clients{"RetryAll", RetryMode::kAll},
                                         Clients{"ImmediateRetries", RetryMode::kImmediate, 3}),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace twinleaf::simulation
