// The work that the fills of snapshots and large evictions cause on the event loop.

#include "storage/row_cache/row_cache.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <memory>
#include <string>

#include "tests/unit/row_store/row_store_helpers.h"

namespace twinleaf::storage {
namespace {

constexpr PartitionId kPartition = 1;

// Every key exists for lookups, and every scan is empty.
class CountingSource final : public RowSource {
 public:
  explicit CountingSource(int* lookup_count) : lookup_count_(lookup_count) {}

  StatusOr<bool> Get(std::string_view /*key*/, ReadMode /*mode*/,
                     std::string* value) const override {
    ++*lookup_count_;
    *value = "stored";
    return true;
  }

 private:
  class EmptyCursor final : public Cursor {
    bool Next() override { return false; }
  };

  std::unique_ptr<Cursor> CreateCursor(const KeyRange& /*range*/, ScanDirection /*direction*/,
                                       ReadMode /*mode*/, bool /*is_speculative*/) const override {
    return std::make_unique<EmptyCursor>();
  }

  int* lookup_count_;
};

class RowCacheTest : public testing::Test {
 protected:
  void WriteRows(std::string_view key_prefix, int row_count) {
    for (int i = 0; i < row_count; ++i) {
      const std::string key = fmt::format("{}{}", key_prefix, i);
      cache.HandleMutation(kPartition, {.key = key, .value = "stored"},
                           EncodeStoreKey(kPartition, key));
    }
  }

  static void LookUpRows(RowReader& reader, std::string_view key_prefix, int row_count) {
    std::string value;
    for (int i = 0; i < row_count; ++i) {
      const std::string key = fmt::format("{}{}", key_prefix, i);
      ASSERT_TRUE(reader.Get(kPartition, key, ReadMode::kBlocking, &value).value());
    }
  }

  ManualLoop loop;
  int lookup_count = 0;  // Of the latest rows of the engine.
  int snapshot_lookup_count = 0;
  RowCache cache{std::make_unique<CountingSource>(&lookup_count),
                 [this] { return std::make_unique<CountingSource>(&snapshot_lookup_count); },
                 [] { return OkStatus(); },
                 {.loop = &loop},
                 size_t{256} << 20};
};

TEST_F(RowCacheTest, FillsOfAnOldSnapshotReadFewRowsInOneIteration) {
  const std::shared_ptr<RowReader> snapshot = cache.CreateSnapshot();
  WriteRows("changed", 60);
  for (int i = 0; i < 5000; ++i) EXPECT_EQ(ReadRows(*snapshot, kPartition), Rows());
  loop.RunPostedTasks();
  EXPECT_LT(lookup_count, 5000);
  EXPECT_EQ(ReadRows(cache, kPartition).size(), 60);
}

// A search that visited the other writes would exceed the limit of steps, and drop the fills.
TEST_F(RowCacheTest, FillsOfAnOldSnapshotVisitNoWriteToOtherKeys) {
  const std::shared_ptr<RowReader> snapshot = cache.CreateSnapshot();
  WriteRows("other", 80'000);
  LookUpRows(*snapshot, "unchanged", 5000);
  loop.RunPostedTasks();
  LookUpRows(cache, "unchanged", 5000);
  EXPECT_EQ(lookup_count, 0);
}

// The source has no rows, and the cache has 80 MB that it has seen being written.
class LargeRowCacheTest : public RowCacheTest, public testing::WithParamInterface<bool> {
 protected:
  static constexpr int kRowCount = 160'000;

  static std::string MakeKey(int index) { return fmt::format("row{:06}", index); }

  void SetUp() override {
    ASSERT_EQ(ReadRows(cache, kPartition), Rows());
    const std::string value(500, 'v');
    for (int i = 0; i < kRowCount; ++i) {
      const std::string key = MakeKey(i);
      cache.HandleMutation(kPartition, {.key = key, .value = value},
                           EncodeStoreKey(kPartition, key));
    }
    ASSERT_FALSE(IsOtherRowCached());
    ASSERT_TRUE(IsOtherRowCached());
  }

  bool IsOtherRowCached() {
    const int previous_count = lookup_count;
    std::string value;
    EXPECT_TRUE(cache.Get(kPartition + 1, "other", ReadMode::kBlocking, &value).value());
    return lookup_count == previous_count;
  }
};

TEST_P(LargeRowCacheTest, RemovalTakesSeveralIterationsAndShowsNoObsoleteRow) {
  if (GetParam()) {
    cache.InvalidatePartition(kPartition);
  } else {
    cache.HandleMutation(kPartition, {Mutation::Kind::kDeleteRange, "row", "rox"},
                         EncodeStoreKey(kPartition, "row"));
  }
  const std::shared_ptr<RowReader> snapshot = cache.CreateSnapshot();
  int iteration_count = 0;
  for (bool is_complete = false; !is_complete; ++iteration_count) {
    ASSERT_LT(iteration_count, 100);
    is_complete = IsOtherRowCached();
    for (RowReader* reader : {static_cast<RowReader*>(&cache), snapshot.get()}) {
      const KeyRange last_rows{MakeKey(kRowCount - 10), MakeKey(kRowCount)};
      EXPECT_FALSE(reader->Scan(kPartition, last_rows, ScanDirection::kForward, ReadMode::kBlocking)
                       ->Next());
    }
    loop.RunPostedTasks();
  }
  EXPECT_GT(iteration_count, 4);
  EXPECT_EQ(ReadRows(cache, kPartition), Rows());
}

INSTANTIATE_TEST_SUITE_P(DeletionAndInvalidation, LargeRowCacheTest, testing::Bool());

}  // namespace
}  // namespace twinleaf::storage
