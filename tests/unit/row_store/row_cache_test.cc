// The work that the fills of snapshots cause on the event loop.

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

}  // namespace
}  // namespace twinleaf::storage
