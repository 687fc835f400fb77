#include "storage/entry_tree.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <map>
#include <random>
#include <string>
#include <thread>
#include <vector>

#include "base/bytes.h"

namespace twinleaf::storage {
namespace {

// Entries with keys that share long prefixes, are prefixes of each other, or have many versions.
class EntryTreeTest : public testing::Test {
 protected:
  static constexpr size_t kEntryCount = 100000;

  EntryTreeTest() {
    std::mt19937_64 random(1);
    std::map<std::pair<std::string, int64_t>, const char*> ordered;
    for (int64_t sequence = 1; entries.size() < kEntryCount; ++sequence) {
      std::string key(random() % 3 * 11, 'p');
      for (uint64_t size = random() % 8; size > 0; --size) key += "\0a\xff"[random() % 3];
      std::string internal_key = key;
      ByteWriter(&internal_key).WriteFixed(sequence);
      ByteWriter(&entries.emplace_back()).WriteString(internal_key);
      ordered[{key, -sequence}] = entries.back().data();
    }
    for (const auto& [key, entry] : ordered) {
      ranks[entry] = sorted_entries.size();
      sorted_entries.push_back(entry);
    }
  }

  std::deque<std::string> entries;
  std::vector<const char*> sorted_entries;
  std::map<const char*, size_t> ranks;
  std::deque<std::vector<char>> nodes;
  EntryTree tree{[this](size_t size) { return nodes.emplace_back(size).data(); }};
};

TEST_F(EntryTreeTest, IteratesAndSeeksInKeyOrder) {
  EntryTree::Iterator iterator(&tree);
  const std::string max_key(30, '\xff');
  const InternalKey limit(max_key, 0);
  iterator.SeekBefore(limit);
  EXPECT_FALSE(iterator.is_valid());
  const std::deque<std::string> replaced_entries = entries;
  for (const std::string& entry : replaced_entries) tree.Insert(entry.data());
  for (const std::string& entry : entries) tree.Insert(entry.data());

  std::vector<const char*> visited;
  for (iterator.SeekBefore(limit); iterator.is_valid(); iterator.Previous()) {
    visited.push_back(iterator.entry());
  }
  std::ranges::reverse(visited);
  EXPECT_TRUE(visited == sorted_entries);
  for (size_t rank = 1; rank < kEntryCount; ++rank) {
    iterator.SeekBefore(InternalKey(sorted_entries[rank]));
    ASSERT_EQ(iterator.entry(), sorted_entries[rank - 1]);
    iterator.Next();
    ASSERT_EQ(iterator.entry(), sorted_entries[rank]);
  }
}

TEST_F(EntryTreeTest, ReaderSeesAllEarlierInsertsWhileTheWriterContinues) {
  std::atomic<size_t> inserted_count = 0;
  std::vector<size_t> insert_indexes(kEntryCount);
  for (size_t i = 0; i < kEntryCount; ++i) insert_indexes[ranks[entries[i].data()]] = i;
  const std::jthread writer([&] {
    for (const std::string& entry : entries) {
      tree.Insert(entry.data());
      ++inserted_count;
    }
  });
  std::mt19937_64 random(2);
  for (size_t count = 0; count < kEntryCount;) {
    count = inserted_count;
    const size_t first_rank = random() % (kEntryCount - 200);
    EntryTree::Iterator iterator(&tree);
    iterator.Seek(InternalKey(sorted_entries[first_rank]));
    for (size_t rank = first_rank; rank < first_rank + 200; ++rank) {
      const bool is_found = iterator.is_valid() && iterator.entry() == sorted_entries[rank];
      ASSERT_TRUE(is_found || insert_indexes[rank] >= count) << rank;
      if (is_found) iterator.Next();
    }
  }
}

}  // namespace
}  // namespace twinleaf::storage
