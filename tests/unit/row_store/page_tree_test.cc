#include "storage/row_cache/page_tree.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <atomic>
#include <map>
#include <random>
#include <thread>

namespace twinleaf::storage {
namespace {

using Lookup = PageTree::Lookup;
using OrderedRows = std::map<std::string, std::string, std::less<>>;

const KeyRange kAllKeys{"", "z"};

void FillRange(PageTree& tree, const OrderedRows& rows, const KeyRange& range,
               PageTree::Version version) {
  std::vector<PageTree::Entry> entries;
  for (auto row = rows.lower_bound(range.begin); row != rows.lower_bound(range.end); ++row) {
    entries.push_back({row->first, row->second});
  }
  tree.Fill(range, entries, version);
}

// Returns the number of batches in `range`, or nothing if a part of it is not cached.
std::optional<size_t> CountBatches(const PageTree& tree, KeyRange range) {
  size_t count = 0;
  for (PageTree::Batch batch; range.begin < range.end; ++count) {
    if (tree.ReadBatch(&range, ScanDirection::kForward, 1, SIZE_MAX, &batch) != Lookup::kHit) {
      return std::nullopt;
    }
  }
  return count;
}

TEST(PageTreeTest, ReadSkipsOnlyNewerPages) {
  PageTree tree(0);
  tree.Fill({"a", "b"}, {}, 1);
  tree.Fill({"c", "d"}, {}, 1);
  for (const char* key : {"c1", "c2", "c3", "c4"})
    tree.Update(key, std::string(Page::kMaxValueSize, 'v'), 1);
  tree.Update("a1", "new", 2);
  bool exists = true;
  std::string value;
  EXPECT_EQ(tree.Get("a2", 1, &exists, &value), Lookup::kChanged);
  EXPECT_EQ(tree.Get("b", 2, &exists, &value), Lookup::kNotCached);
  EXPECT_EQ(tree.Get("c5", 1, &exists, &value), Lookup::kHit);
  EXPECT_FALSE(exists);
  EXPECT_EQ(tree.Get("a1", 2, &exists, &value), Lookup::kHit);
  EXPECT_EQ(value, "new");
}

TEST(PageTreeTest, LargeRowEvictsNoLowerKey) {
  PageTree tree(0);
  tree.Fill(kAllKeys, {}, 1);
  tree.Update("m", "small", 1);
  tree.Update("m", std::string(Page::kMaxValueSize + 1, 'v'), 1);
  bool exists = false;
  std::string value;
  EXPECT_EQ(tree.Get("l", 1, &exists, &value), Lookup::kHit);
  EXPECT_EQ(tree.Get("m", 1, &exists, &value), Lookup::kNotCached);
}

TEST(PageTreeTest, FrequentRowsOutlastRowsThatAreReadOnce) {
  PageTree tree(1 << 20);
  std::mt19937_64 random(1);
  const auto read_row = [&](uint64_t number) {
    const std::string key = fmt::format("{:08}", number);
    bool exists = false;
    std::string value;
    if (tree.Get(key, 1, &exists, &value) == Lookup::kHit) return true;
    tree.FillRow({key, std::string(40, 'v')}, 1);
    return false;
  };
  int hit_count = 0;
  for (int i = 0; i < 200'000; ++i) {
    hit_count += read_row(random() % 3000 * 1000) ? 1 : 0;
    read_row(random() % 3'000'000);
  }
  EXPECT_GT(hit_count, 180'000);
}

TEST(PageTreeTest, AscendingInsertionsFillTheirPages) {
  PageTree tree(4 << 20);
  tree.Fill(kAllKeys, {}, 1);
  tree.Update("y", "a row of the next table", 1);
  for (int i = 0; i < 10000; ++i) tree.Update(fmt::format("{:06}", i), std::string(86, 'v'), 1);
  EXPECT_LT(CountBatches(tree, kAllKeys).value_or(SIZE_MAX), size_t{10000} * 110 / Page::kCapacity);
}

TEST(PageTreeTest, QueueLeavesNoEmptyPagesBehind) {
  PageTree tree(16 << 20);
  OrderedRows rows;
  tree.Fill(kAllKeys, {}, 1);
  for (int i = 0; i < 50000; ++i) {
    const std::string key = fmt::format("{:0100}", i);
    tree.Update(key, rows[key] = std::string(500, 'v'), 1);
    if (rows.size() < 1000) continue;
    tree.Update(rows.begin()->first, std::nullopt, 1);
    rows.erase(rows.begin());
    if (i % 100 == 0) FillRange(tree, rows, kAllKeys, 1);
  }
  FillRange(tree, rows, kAllKeys, 1);
  EXPECT_LT(CountBatches(tree, {"", rows.begin()->first}).value_or(SIZE_MAX), 10);
}

// The parameter selects the capacity, and the key size and so the height of the tree.
class PageTreeModelTest : public testing::TestWithParam<int> {
 protected:
  std::string DrawKey() {
    const size_t suffix_size = GetParam() % 2 == 0 ? 0 : 250;
    const uint64_t number = random() % 20000;
    return std::to_string(number).append(number * 7 % (suffix_size + 1), '\0').substr(0, 254);
  }

  KeyRange DrawRange(size_t prefix_size) {
    const std::string key = DrawKey();
    return {key, GetPrefixSuccessor(key.substr(0, prefix_size))};
  }

  void CheckScan() {
    KeyRange range = DrawRange(2);
    const bool is_forward = random() % 2 == 0;
    auto begin = rows.lower_bound(range.begin);
    auto end = rows.lower_bound(range.end);
    for (PageTree::Batch batch; range.begin < range.end; ++hit_count) {
      const auto direction = is_forward ? ScanDirection::kForward : ScanDirection::kBackward;
      if (tree.ReadBatch(&range, direction, 1, 1 + random() % 100, &batch) != Lookup::kHit) return;
      for (const PageTree::Entry& entry : batch.entries) {
        ASSERT_TRUE(begin != end);
        const auto& [key, value] = is_forward ? *begin++ : *--end;
        ASSERT_EQ(entry.key, key);
        ASSERT_EQ(entry.value, value);
      }
    }
    ASSERT_TRUE(begin == end);
  }

  void RunStep() {
    const std::string key = DrawKey();
    const uint64_t action = random() % 1000;
    if (action < 450) {
      const size_t size = random() % (action < 20 ? Page::kMaxValueSize + 1 : 30);
      tree.Update(key, rows[key] = std::string(size, static_cast<char>(random())), 1);
    } else if (action < 700) {
      tree.Update(key, std::nullopt, 1);
      rows.erase(key);
    } else if (action < 900) {
      bool exists = false;
      std::string value;
      if (tree.Get(key, 1, &exists, &value) != Lookup::kHit) {
        if (rows.contains(key)) tree.FillRow({key, rows[key]}, 1);
        return;
      }
      ASSERT_EQ(exists, rows.contains(key));
      ASSERT_EQ(value, exists ? rows[key] : "");
    } else if (action < 980) {
      CheckScan();
    } else if (action < 998) {
      FillRange(tree, rows, DrawRange(2 + random() % 2), 1);
    } else if (const KeyRange range = DrawRange(2); action == 998) {
      tree.DeleteRange(range, 1);
      rows.erase(rows.lower_bound(range.begin), rows.lower_bound(range.end));
    } else {
      tree.Evict(range);
    }
  }

  std::mt19937_64 random{static_cast<uint64_t>(GetParam())};
  PageTree tree{GetParam() < 2 ? size_t{0} : size_t{64} << 20};
  OrderedRows rows;
  size_t hit_count = 0;
};

TEST_P(PageTreeModelTest, AgreesWithAnOrderedMap) {
  tree.Fill(kAllKeys, {}, 1);
  for (int step = 0; step < 200000; ++step) ASSERT_NO_FATAL_FAILURE(RunStep()) << "step " << step;
  EXPECT_GT(hit_count, 1000);
}

INSTANTIATE_TEST_SUITE_P(Shapes, PageTreeModelTest, testing::Range(0, 4));

// The even keys always exist, and each value repeats one byte as often as the byte says.
TEST(PageTreeTest, ConcurrentReaderSeesWholePages) {
  constexpr uint64_t kKeyCount = 6000;
  const auto format_key = [](uint64_t number) { return fmt::format("{:05}", number); };
  PageTree tree(0);
  std::atomic<bool> is_finished = false;
  std::atomic<PageTree::Version> finished_version = 0;
  std::thread reader([&] {
    std::mt19937_64 random(1);
    for (PageTree::Batch batch; !is_finished;) {
      uint64_t next_even_key = random() % kKeyCount / 2 * 2;
      KeyRange range{format_key(next_even_key), "z"};
      if (tree.ReadBatch(&range, ScanDirection::kForward, finished_version, 50, &batch) !=
          Lookup::kHit)
        continue;
      for (const auto& [key, value] : batch.entries) {
        ASSERT_EQ(value, std::string(value.size(), static_cast<char>(value.size())));
        if (key == format_key(next_even_key - 1)) continue;
        ASSERT_EQ(key, format_key(next_even_key));
        next_even_key += 2;
      }
    }
  });
  std::mt19937_64 random(2);
  OrderedRows rows;
  for (uint64_t number = 0; number < kKeyCount; number += 2) rows[format_key(number)] = "";
  for (PageTree::Version version = 1; version < 500000; finished_version = version++) {
    const uint64_t number = random() % kKeyCount;
    const std::string key = format_key(number);
    if (number % 2 == 1 && random() % 2 == 0) {
      tree.Update(key, std::nullopt, version);
      rows.erase(key);
    } else {
      const size_t size = random() % 120;
      tree.Update(key, rows[key] = std::string(size, static_cast<char>(size)), version);
    }
    if (version % 100 == 0) FillRange(tree, rows, {key, format_key(number + 200)}, version);
  }
  is_finished = true;
  reader.join();
}

}  // namespace
}  // namespace twinleaf::storage
