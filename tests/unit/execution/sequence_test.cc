#include <fmt/format.h>
#include <gtest/gtest.h>

#include <chrono>
#include <deque>
#include <random>
#include <set>

#include "execution/maintenance/schema_change.h"
#include "io/fiber.h"
#include "tests/unit/execution/test_database.h"

namespace twinleaf::execution {
namespace {

class SequenceTest : public testing::Test {
 protected:
  void CreateTable(TypeId type = TypeId::kInt) {
    database_.PutTable(TableBuilder("t")
                           .AddColumn("id", DataType::Integer(type))
                           .AddColumn("v")
                           .SetAutoIncrement("id")
                           .SetPrimaryKey({"id"}));
  }

  // Returns the generated value, or 0 after an error.
  static uint64_t Generate(TestSession& session) {
    return session.Run("INSERT INTO t (v) VALUES (0)") == "ok 1" ? session.result().generated_id
                                                                 : 0;
  }

  TestDatabase database_{16};
  TestSession first_{&database_};
  TestSession second_{&database_};
};

TEST_F(SequenceTest, OneSessionGetsDenseValuesWithFewClaims) {
  CreateTable();
  std::string sql = "INSERT INTO t VALUES (0, 0)";
  for (int i = 1; i < 300; ++i) sql += ", (NULL, 0)";
  for (uint64_t i = 0; i < 10; ++i) {
    ASSERT_EQ(first_.Run(sql), "ok 300");
    EXPECT_EQ(first_.result().generated_id, 1 + 300 * i);
  }
  const uint64_t call_count = database_.client().call_count();
  for (uint64_t id = 3001; id <= 4000; ++id) ASSERT_EQ(Generate(first_), id);
  EXPECT_LT(database_.client().call_count() - call_count, 1020);
}

TEST_F(SequenceTest, ContinuesAfterExplicitValues) {
  CreateTable();
  EXPECT_EQ(first_.Run("INSERT INTO t (id) VALUES (NULL), (100000), (NULL), (50), (0), (-5)"),
            "ok 6");
  EXPECT_EQ(first_.Run("SELECT id FROM t ORDER BY id"), "-5;1;50;100000;100001;100002");
  EXPECT_GT(Generate(second_), 100002);
  EXPECT_EQ(first_.Run("UPDATE t SET id = 900000 WHERE id = 1"), "ok 1");
  EXPECT_EQ(Generate(first_), 900001);
}

TEST_F(SequenceTest, SkipsExplicitValuesInsideTheBlockOfAnotherAggregator) {
  CreateTable();
  for (const std::string_view sql :
       {"INSERT INTO t (v) VALUES (2)", "REPLACE INTO t (v) VALUES (2)",
        "INSERT IGNORE INTO t (v) VALUES (2)",
        "INSERT INTO t (v) VALUES (2) ON DUPLICATE KEY UPDATE v = 3"}) {
    uint64_t last_id = 0;
    for (int i = 0; i < 20; ++i) last_id = Generate(first_);
    ASSERT_EQ(second_.Run(fmt::format("INSERT INTO t VALUES ({}, 1)", last_id + 1)), "ok 1");
    EXPECT_EQ(first_.Run(sql), "ok 1") << sql;
  }
  EXPECT_EQ(first_.Run("SELECT v, COUNT(*) FROM t GROUP BY v ORDER BY v"), "0,80;1,4;2,4");
}

TEST_F(SequenceTest, ExplicitValuesReachAllocatorsThatHaveLostTheirState) {
  CreateTable();
  ASSERT_EQ(first_.Run("INSERT INTO t VALUES (500, 0)"), "ok 1");
  const KeyRange allocators = GetStorageRange(database_.GetTable("t")->columns[0].sequence_id);
  ASSERT_EQ(database_.RunOnFiber([&] {
    return database_.client().RaiseTableBarrier({}, {&allocators, 1});
  }),
            OkStatus());
  first_.context().sequences->DiscardAllBlocks();
  ASSERT_EQ(first_.Run("INSERT INTO t VALUES (400, 0)"), "ok 1");
  EXPECT_GT(Generate(second_), 400);
  EXPECT_GT(Generate(first_), 500);
}

TEST_F(SequenceTest, AgedBlockFollowsOtherAggregators) {
  CreateTable();
  for (int i = 0; i < 20; ++i) Generate(first_);
  ASSERT_EQ(second_.Run("INSERT INTO t VALUES (5000, 1)"), "ok 1");
  database_.simulator().RunFor(std::chrono::seconds(2));
  EXPECT_GT(Generate(first_), 5000);
}

TEST_F(SequenceTest, UsesEveryValueOfASmallType) {
  CreateTable(TypeId::kTinyInt);
  for (uint64_t id = 1; id <= 127; ++id) ASSERT_EQ(Generate(id % 3 == 0 ? first_ : second_), id);
  EXPECT_EQ(first_.Run("INSERT INTO t (v) VALUES (0)"), "error 1467");
}

TEST_F(SequenceTest, GeneratesUniqueValuesWhileAnyPartitionsAreUnavailable) {
  CreateTable();
  const Sequence sequence{*database_.GetTable("t"), 0};
  std::set<uint64_t> values;
  for (PartitionId available = 0; available < 64; ++available) {
    for (PartitionId id = 0; id < 16; ++id) {
      database_.client().SetPartitionAvailable(id,
                                               id % 2 == available % 2 || id / 8 == available % 3);
    }
    SequenceCache cache(database_.environment().clock);
    StatusOr<uint64_t> first;
    const auto generate_values = [&] {
      return (first = cache.Generate(database_.client(), sequence, 3)).status();
    };
    ASSERT_EQ(database_.RunOnFiber(generate_values), OkStatus());
    for (uint64_t i = 0; i < 3; ++i) ASSERT_TRUE(values.insert(*first + i).second);
  }
}

TEST_F(SequenceTest, AllocatorThatHasMissedAnExplicitValueHandsOutNoLowerOne) {
  CreateTable();
  const Sequence sequence{*database_.GetTable("t"), 0};
  access::DataClient& client = database_.client();
  uint64_t explicit_id = 0;
  for (const PartitionId lost_half : {0, 1, 0, 1}) {
    explicit_id += 1'000'000;
    SequenceCache importer(database_.environment().clock);
    SequenceCache generator(database_.environment().clock);
    for (PartitionId id = 0; id < 16; ++id) {
      database_.client().SetPartitionAvailable(id, id / 8 != lost_half);
    }
    ASSERT_EQ(
        database_.RunOnFiber([&] { return importer.AdvancePast(client, sequence, explicit_id); }),
        OkStatus());
    for (PartitionId id = 0; id < 16; ++id) database_.client().SetPartitionAvailable(id, true);
    database_.simulator().RunFor(std::chrono::seconds(1));
    StatusOr<uint64_t> generated_id;
    ASSERT_EQ(database_.RunOnFiber([&] {
      return (generated_id = generator.Generate(client, sequence, 1)).status();
    }),
              OkStatus());
    EXPECT_GT(*generated_id, explicit_id);
  }
}

TEST_F(SequenceTest, CheckSeesTheGeneratedValue) {
  CreateTable();
  database_.PutTable(TableBuilder(*database_.GetTable("t")).AddCheck("v <> id"));
  EXPECT_EQ(first_.Run("INSERT INTO t VALUES (NULL, 1)"), "error 3819");
  EXPECT_EQ(first_.Run("INSERT INTO t VALUES (NULL, 1)"), "ok 1");
}

TEST_F(SequenceTest, UpsertThatInsertsNothingGeneratesNoId) {
  CreateTable();
  database_.PutTable(TableBuilder(*database_.GetTable("t")).AddUniqueIndex({"v"}));
  ASSERT_EQ(Generate(first_), 1);
  EXPECT_EQ(first_.Run("INSERT INTO t (v) VALUES (0) ON DUPLICATE KEY UPDATE v = 1"), "ok 2");
  EXPECT_EQ(first_.result().generated_id, 0);
  EXPECT_EQ(first_.result().last_insert_id, 1);
}

// The AUTO_INCREMENT column has no unique key of its own.
class LeasedSequenceTest : public SequenceTest {
 protected:
  LeasedSequenceTest() {
    database_.PutTable(
        TableBuilder("t").AddColumn("id").AddColumn("v").SetAutoIncrement("id").SetPrimaryKey(
            {"v", "id"}));
  }

  // Runs each of `tasks` on a fiber until all have ended.
  void RunFibers(std::vector<Task> tasks) {
    io::FiberGroup fibers(database_.environment().loop);
    for (Task& task : tasks) fibers.Start(std::move(task));
    while (fibers.size() > 0) database_.simulator().RunFor(std::chrono::milliseconds(1));
  }

  void RunFiber(Task task) {
    std::vector<Task> tasks;
    tasks.push_back(std::move(task));
    RunFibers(std::move(tasks));
  }

  MonotonicTime GetTime() { return database_.environment().clock->GetMonotonicTime(); }
};

TEST_F(LeasedSequenceTest, NeverRepeatsAnExplicitValueOfAnotherAggregator) {
  RunFiber([&] {
    for (int round = 0; round < 5; ++round) {
      uint64_t last_id = 0;
      for (int i = 0; i < 20; ++i) last_id = Generate(first_);
      EXPECT_EQ(second_.Run(fmt::format("INSERT INTO t VALUES ({}, 1)", last_id + 1)), "ok 1");
      EXPECT_GT(Generate(first_), last_id + 1);
    }
  });
}

TEST_F(LeasedSequenceTest, WaitsOnlyForTheLeasesOfOtherAggregators) {
  RunFiber([&] {
    // A wait for a lease would take 110 ms.
    const auto insert_without_waiting = [this](TestSession& session, uint64_t id) {
      const MonotonicTime start_time = GetTime();
      EXPECT_EQ(session.Run(fmt::format("INSERT INTO t VALUES ({}, 1)", id)), "ok 1");
      EXPECT_LT(GetTime() - start_time, std::chrono::milliseconds(100));
    };
    for (uint64_t id = 1; id <= 100; ++id) {
      TestSession& session = id % 2 == 0 ? first_ : second_;
      insert_without_waiting(session, id * 100);
    }
    for (uint64_t id = 100'000; id < 110'000; id += 1000) {
      insert_without_waiting(first_, id);
      insert_without_waiting(first_, 0);
      EXPECT_EQ(first_.result().generated_id, id + 1);
    }
  });
}

TEST_F(LeasedSequenceTest, GeneratesAboveAValueThatNoAvailableAllocatorHasSeen) {
  const Sequence sequence{*database_.GetTable("t"), 0};
  const auto keep_only_pair = [&](uint32_t pair) {
    for (PartitionId id = 0; id < 16; ++id) {
      database_.client().SetPartitionAvailable(id, id / 4 == pair);
    }
  };
  RunFiber([&] {
    const io::Clock* clock = database_.environment().clock;
    keep_only_pair(0);
    EXPECT_EQ(SequenceCache(clock).AdvancePast(database_.client(), sequence, 5000), OkStatus());
    keep_only_pair(1);
    EXPECT_GT(SequenceCache(clock).Generate(database_.client(), sequence, 1).value_or(0), 5000);
  });
}

TEST_F(LeasedSequenceTest, GeneratesAboveAcknowledgedValuesWhileAllocatorsFail) {
  constexpr int kAggregatorCount = 4;
  const Sequence sequence{*database_.GetTable("t"), 0};
  std::mt19937 random(1);
  std::deque<SequenceCache> caches;
  for (int i = 0; i < kAggregatorCount; ++i) caches.emplace_back(database_.environment().clock);
  std::set<uint64_t> generated_values = {0};
  uint64_t highest_explicit_value = 0;
  const auto run_step = [&](SequenceCache& cache) {
    // For each of the concurrent steps, any of four pairs are unavailable, but not all.
    simulation::InstrumentedDataClient client(&database_.client());
    const uint32_t failed_pair_mask = random() % 15;
    for (PartitionId id = 0; id < 16; ++id) {
      client.SetPartitionAvailable(id, (failed_pair_mask >> (id / 4) & 1) == 0);
    }
    if (random() % 50 == 0) {
      const uint64_t value = *generated_values.rbegin() + 1 + random() % 20;
      ASSERT_EQ(cache.AdvancePast(client, sequence, value), OkStatus());
      highest_explicit_value = std::max(highest_explicit_value, value);
      return;
    }
    const uint64_t floor = highest_explicit_value;
    const StatusOr<uint64_t> value = cache.Generate(client, sequence, 1);
    ASSERT_TRUE(value.ok()) << value.status();
    ASSERT_GT(*value, floor);
    ASSERT_TRUE(generated_values.insert(*value).second);
  };
  std::vector<Task> tasks;
  tasks.reserve(size_t{2} * kAggregatorCount);
  for (int i = 0; i < 2 * kAggregatorCount; ++i) {
    tasks.emplace_back([&, i] {
      for (int step = 0; step < 2000 && !HasFatalFailure(); ++step) {
        run_step(caches[i % kAggregatorCount]);
        io::SleepFiber(std::chrono::milliseconds(random() % 10));
      }
    });
  }
  RunFibers(std::move(tasks));
}

}  // namespace
}  // namespace twinleaf::execution
