#include <sys/resource.h>

#include <atomic>
#include <csignal>

#include "base/errors.h"
#include "tests/unit/row_store/row_store_fixture.h"

namespace twinleaf::storage {
namespace {

TEST_F(LsmRowStoreTest, RestartsAtTheCheckpoint) {
  Apply(3, MakePut("a", "1") + MakePut(kMetadataKey, "x"));
  Checkpoint();
  Apply(3, MakePut("b", "2") + MakePut(kMetadataKey, "y"));
  Reopen();
  EXPECT_EQ(store->GetAppliedPositions().at(3).lsn, 1);
  EXPECT_EQ(store->GetMetadata(3).at(kMetadataKey), "x");
  EXPECT_EQ(ReadRows(*store, 3), (Rows{{"a", "1"}}));
}

TEST_F(LsmRowStoreTest, KeepsItsTablesIfAnotherFileIsLost) {
  Apply(3, MakePut("a", "1"));
  Checkpoint();
  store.reset();
  for (const std::string& path : {directory + "/format", directory + "/tables"}) {
    std::filesystem::rename(path, path + ".lost");
    const auto opened = LsmStoreFactory(32 << 20, 1).OpenStore(directory, environment);
    EXPECT_TRUE(HasErrorCode(opened.status(), errors::kCorruption));
    std::filesystem::rename(path + ".lost", path);
  }
  Reopen();
  EXPECT_EQ(ReadRows(*store, 3), (Rows{{"a", "1"}}));
}

TEST_F(LsmRowStoreTest, FrequentRowsStayCachedBesideRepeatedScansAndRareRows) {
  const auto make_key = [](uint64_t number) { return fmt::format("{:06}", number); };
  for (int i = 0; i < 50'000; ++i) Apply(1, MakePut(make_key(i), std::string(40, 'v')));
  for (int i = 0; i < 5000; ++i) Apply(2, MakePut(make_key(i), std::string(40, 'v')));
  Checkpoint();
  Reopen();
  std::mt19937_64 random(1);
  std::string value;
  int hit_count = 0;
  for (int i = 0; i < 20'000; ++i) {
    if (i % 100 == 0) ReadRows(*store, 2);
    const std::string key = make_key(random() % 1000 * 50);
    hit_count += store->Get(1, key, ReadMode::kCacheOnly, &value).ok() ? 1 : 0;
    ASSERT_TRUE(*store->Get(1, key, ReadMode::kBlocking, &value));
    ASSERT_TRUE(*store->Get(1, make_key(random() % 50'000), ReadMode::kBlocking, &value));
  }
  EXPECT_GT(hit_count, 17'000);
}

TEST_F(LsmRowStoreTest, CheckpointFailsWithAnErrorIfNoFileCanGrow) {
  Apply(3, MakePut("a", "1"));
  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &original_limit), 0);
  const rlimit zero_limit{0, original_limit.rlim_max};
  const auto original_handler = std::signal(SIGXFSZ, SIG_IGN);
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &zero_limit), 0);
  const Status status = TryCheckpoint();
  store.reset();
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &original_limit), 0);
  std::ignore = std::signal(SIGXFSZ, original_handler);
  EXPECT_FALSE(status.ok());
}

TEST_F(LsmRowStoreTest, CacheOnlyReadNeverGuesses) {
  for (int i = 0; i < 5000; ++i)
    Apply(1, MakePut("key" + std::to_string(i), std::string(100, 'v')));
  Apply(1, MakePut("empty", ""));
  Checkpoint();
  Reopen();
  std::string value;
  EXPECT_TRUE(HasErrorCode(store->Get(1, "key3000", ReadMode::kCacheOnly, &value).status(),
                           errors::kCacheMiss));
  const auto cursor =
      store->Scan(1, MakePrefixRange("key4"), ScanDirection::kForward, ReadMode::kCacheOnly);
  EXPECT_FALSE(cursor->Next());
  EXPECT_TRUE(HasErrorCode(cursor->status(), errors::kCacheMiss));
  for (const ReadMode mode : {ReadMode::kBlocking, ReadMode::kCacheOnly}) {
    EXPECT_EQ(store->Get(1, "empty", mode, &value), StatusOr<bool>(true));
    EXPECT_EQ(store->Get(1, "key3000", mode, &value), StatusOr<bool>(true));
    EXPECT_EQ(value, std::string(100, 'v'));
  }
}

TEST_F(LsmRowStoreTest, NonBlockingReadTakesALimitedNumberOfCachedBlocks) {
  Apply(1, MakeLargeRows("key", 200));
  Checkpoint();
  Reopen();
  int row_count = 0;
  Status status;
  const auto missing_block = store->RunNonBlockingRead([&] {
    const auto cursor = store->Scan(1, {}, ScanDirection::kForward, ReadMode::kCacheOnly);
    while (cursor->Next()) ++row_count;
    status = cursor->status();
  });
  EXPECT_GT(row_count, 10);
  EXPECT_TRUE(HasErrorCode(status, errors::kCacheMiss));
  EXPECT_FALSE(missing_block.has_value());
}

TEST_F(LsmRowStoreTest, LoaderReplacesOnePartitionDurably) {
  Apply(1, MakePut("old", "1"));
  Apply(2, MakePut("other", "2"));
  std::string value;
  ASSERT_TRUE(*store->Get(1, "old", ReadMode::kBlocking, &value));
  auto loader = store->CreateLoader(1).value();
  ASSERT_EQ(loader->AddRows(MakePut("a", "1") + MakePut("b", "2")), OkStatus());
  ASSERT_EQ(loader->Finish({{kMetadataKey, "x"}}, {4, 40}), OkStatus());
  loader.reset();
  store->InstallPartition(1, {{kMetadataKey, "x"}}, {4, 40});
  EXPECT_FALSE(*store->Get(1, "old", ReadMode::kBlocking, &value));
  EXPECT_EQ(ReadRows(*store, 2), (Rows{{"other", "2"}}));
  Reopen();
  EXPECT_EQ(store->GetAppliedPositions().at(1), (LogPosition{4, 40}));
  EXPECT_EQ(ReadRows(*store, 1), (Rows{{"a", "1"}, {"b", "2"}}));
}

TEST_F(LsmRowStoreTest, LoaderReplacesTheRowsOfAnAbandonedLoader) {
  for (const char* key : {"abandoned", "installed"}) {
    auto loader = store->CreateLoader(1).value();
    ASSERT_EQ(loader->AddRows(MakePut(key, "1")), OkStatus());
    ASSERT_EQ(loader->Finish({}, {4, 40}), OkStatus());
  }
  store->InstallPartition(1, {}, {4, 40});
  EXPECT_EQ(ReadRows(*store, 1), (Rows{{"installed", "1"}}));
}

TEST_F(LsmRowStoreTest, DeletedRangeFreesItsFilesAfterItsLastSnapshot) {
  Apply(1, MakeLargeRows("dropped", 2000) + MakePut("kept", "1"));
  Apply(2, MakeLargeRows("moved", 2000));
  Checkpoint();
  std::shared_ptr<RowReader> snapshot = store->CreateSnapshot();
  std::string deletion;
  AppendMutation({Mutation::Kind::kDeleteRange, "d", "e"}, &deletion);
  Apply(1, deletion + MakePut("dropped000007", "new"));
  ASSERT_EQ(store->DropPartition(2), OkStatus());
  Checkpoint();
  EXPECT_EQ(ReadRows(*snapshot, 1).size(), 2001);
  EXPECT_EQ(ReadRows(*snapshot, 2).size(), 2000);
  snapshot.reset();
  EXPECT_TRUE(WaitForFileSize(100'000));
  Reopen();
  EXPECT_EQ(ReadRows(*store, 1), (Rows{{"dropped000007", "new"}, {"kept", "1"}}));
  EXPECT_FALSE(store->GetAppliedPositions().contains(2));
}

TEST_F(LsmRowStoreTest, DeletedRangeFreesItsFilesWithoutAnyLaterCall) {
  Apply(1, MakeLargeRows("dropped", 2000));
  Checkpoint();
  std::string deletion;
  AppendMutation({Mutation::Kind::kDeleteRange, "d", "e"}, &deletion);
  Apply(1, deletion);
  EXPECT_TRUE(WaitForFileSize(100'000));
}

TEST_F(LsmRowStoreTest, RestartFreesTheFilesOfAnEarlierDeletion) {
  Apply(2, MakeLargeRows("moved", 2000));
  Checkpoint();
  {
    const std::shared_ptr<RowReader> snapshot = store->CreateSnapshot();
    ASSERT_EQ(store->DropPartition(2), OkStatus());
    Checkpoint();
  }
  Reopen();
  EXPECT_TRUE(WaitForFileSize(100'000));
}

TEST_F(LsmRowStoreTest, ScanPassesALongRunOfDeletionsOnlyOnce) {
  Apply(1, MakePut("z", "1"));
  Checkpoint();
  Reopen();
  // It keeps compactions from dropping the deletions.
  const std::shared_ptr<RowReader> snapshot = store->CreateSnapshot();
  std::string deletions;
  for (int i = 0; i < 10'000; ++i) {
    AppendMutation({Mutation::Kind::kDelete, fmt::format("job{}", i)}, &deletions);
  }
  Apply(1, deletions);
  const auto has_cached_row = [&] {
    return store->Scan(1, {}, ScanDirection::kForward, ReadMode::kCacheOnly)->Next();
  };
  EXPECT_FALSE(has_cached_row());
  EXPECT_EQ(ReadRows(*store, 1), (Rows{{"z", "1"}}));
  EXPECT_TRUE(has_cached_row());
}

TEST_F(LsmRowStoreTest, LongScanOfASnapshotFillsTheCache) {
  for (int i = 0; i < 1000; ++i) Apply(1, MakePut("key" + std::to_string(i), "old"));
  Checkpoint();
  Reopen();
  {
    const std::shared_ptr<RowReader> snapshot = store->CreateSnapshot();
    Apply(1, MakePut("key500", "new") + MakePut("key5000", "new"));
    EXPECT_EQ(ReadRows(*snapshot, 1).at("key500"), "old");
    loop.RunPostedTasks();
    EXPECT_EQ(ReadRows(*snapshot, 1).size(), 1000);
  }
  const Rows rows = ReadRows(*store, 1);
  EXPECT_EQ(rows.at("key500"), "new");
  EXPECT_EQ(rows.size(), 1001);
}

TEST_F(LsmRowStoreTest, SnapshotOnAnotherThreadIgnoresLaterWrites) {
  std::mt19937_64 random(1);
  Rows rows;
  const auto write_row = [&] {
    const std::string key = std::to_string(random() % 6000);
    std::string batch;
    if (random() % 4 == 0) {
      AppendMutation({Mutation::Kind::kDelete, key}, &batch);
      rows.erase(key);
    } else {
      batch = MakePut(key, rows[key] = std::to_string(random()) + std::string(random() % 150, 'v'));
    }
    Apply(1, batch);
  };
  for (int i = 0; i < 10000; ++i) write_row();
  for (int round = 0; round < 40; ++round) {
    std::atomic<bool> is_finished = false;
    std::thread reader([&, snapshot = store->CreateSnapshot(), expected = rows] {
      const auto direction = round % 2 == 0 ? ScanDirection::kForward : ScanDirection::kBackward;
      EXPECT_TRUE(ReadRows(*snapshot, 1, {}, direction) == expected) << round;
      is_finished = true;
    });
    for (int write_count = 0; !is_finished; ++write_count) {
      if (write_count < 10 * round) write_row();
      loop.RunPostedTasks();
    }
    reader.join();
    ASSERT_TRUE(ReadRows(*store, 1) == rows) << round;
  }
}

TEST_F(LsmRowStoreTest, ColdCacheTakesOverTheRowsAndRangesThatHadHits) {
  for (const PartitionId partition : {1, 2}) {
    Apply(partition, MakePut("cold", "1") + MakePut("hot", "2") + MakePut("range1", "3"));
  }
  Checkpoint();
  Reopen();
  std::string value;
  for (const PartitionId partition : {1, 2}) {
    for (const char* key : {"cold", "hot", "hot"}) {
      ASSERT_TRUE(*store->Get(partition, key, ReadMode::kBlocking, &value));
      ReadRows(*store, partition, MakePrefixRange("range"));
    }
  }
  EXPECT_GT(store->GetCache().GetFilledSize(), 0);
  const std::string ranges = ExportCache(1, 1);
  Reopen();
  store->GetCache().ImportRanges(1, ranges);
  const auto read_cache = [&](PartitionId partition, std::string_view key) -> std::string {
    const uint64_t filled_size = store->GetCache().GetFilledSize();
    const Rows rows = ReadRows(*store, partition, {std::string(key), std::string(key) + '\0'});
    if (store->GetCache().GetFilledSize() != filled_size) return "miss";
    return rows.empty() ? "absent" : rows.begin()->second;
  };
  EXPECT_EQ(read_cache(1, "hot"), "2");
  EXPECT_EQ(read_cache(1, "range1"), "3");
  EXPECT_EQ(read_cache(1, "range0"), "absent");
  EXPECT_EQ(read_cache(1, "cold"), "miss");
  EXPECT_EQ(read_cache(2, "hot"), "miss");
}

// Compares the store and its snapshots with ordered maps, under random operations.
class RowStoreModelTest : public LsmRowStoreTest, public testing::WithParamInterface<int> {
 protected:
  static constexpr PartitionId kPartitionCount = 2;
  static constexpr std::string_view kIntegerPartHead = "indx\x82";

  using Partitions = std::array<Rows, kPartitionCount>;

  struct Snapshot {
    std::shared_ptr<RowReader> reader;
    Partitions expected;
  };

  bool HasPrefixes() const { return GetParam() >= 6; }

  KeyRange MakeDigitRange(const std::string& key, size_t digit_count) const {
    return MakePrefixRange(
        key.substr(0, (HasPrefixes() ? kIntegerPartHead.size() : 0) + digit_count));
  }

  // Depending on the seed, the rows fit into the cache or not, and some keys are very long.
  std::string DrawKey() {
    std::string key = std::to_string(random() % (GetParam() % 2 == 0 ? 1500 : 9000));
    // An index, and an integer key part of the first two digits, so that the key has a prefix.
    if (HasPrefixes()) key.insert(0, kIntegerPartHead);
    if (GetParam() % 3 == 0 && random() % 8 == 0) key.append(random() % 260, '\0');
    return key;
  }

  std::string DrawValue() {
    const size_t max_size = GetParam() % 4 == 1 && random() % 30 == 0 ? 5000 : 200;
    return std::to_string(random()) + std::string(random() % max_size, 'v');
  }

  KeyRange DrawRange() {
    const std::string key = DrawKey();
    if (random() % 16 == 0) return {random() % 2 == 0 ? key : "", ""};
    return random() % 2 == 0 ? MakeDigitRange(key, 1 + random() % 4) : KeyRange{key, key + "5"};
  }

  void Write(PartitionId partition) {
    std::string batch;
    for (uint64_t count = 1 + random() % 3; count > 0; --count) {
      const std::string key = DrawKey();
      const uint64_t action = random() % 2000;
      if (action < 1500) {
        batch += MakePut(key, expected[partition][key] = DrawValue());
      } else if (action < 1999) {
        AppendMutation({Mutation::Kind::kDelete, key}, &batch);
        expected[partition].erase(key);
      } else {
        const KeyRange range = MakeDigitRange(key, 2);
        AppendMutation({Mutation::Kind::kDeleteRange, range.begin, range.end}, &batch);
        std::erase_if(expected[partition],
                      [&](const auto& row) { return range.Contains(row.first); });
      }
    }
    Apply(partition, batch);
  }

  void CheckGet(RowReader& reader, PartitionId partition, const Rows& rows, ReadMode mode) {
    const std::string key = DrawKey();
    std::string value;
    const StatusOr<bool> exists = reader.Get(partition, key, mode, &value);
    if (mode == ReadMode::kCacheOnly && HasErrorCode(exists.status(), errors::kCacheMiss)) return;
    ASSERT_EQ(exists, StatusOr<bool>(rows.contains(key)));
    ASSERT_EQ(value, *exists ? rows.at(key) : "");
  }

  // Other reads and the installation of pages happen between the steps of the cursor.
  void CheckScan(RowReader& reader, PartitionId partition, const Rows& rows, ReadMode mode) {
    const KeyRange range = DrawRange();
    const bool is_forward = random() % 2 == 0;
    auto begin = rows.lower_bound(range.begin);
    auto end = range.end.empty() ? rows.end() : rows.lower_bound(range.end);
    const auto cursor = reader.Scan(
        partition, range, is_forward ? ScanDirection::kForward : ScanDirection::kBackward, mode);
    for (uint64_t limit = random() % 8 == 0 ? UINT64_MAX : random() % 16; limit > 0; --limit) {
      if (!cursor->Next()) {
        if (mode == ReadMode::kCacheOnly && HasErrorCode(cursor->status(), errors::kCacheMiss)) {
          return;
        }
        ASSERT_EQ(cursor->status(), OkStatus());
        ASSERT_TRUE(begin == end) << "missing " << begin->first;
        return;
      }
      if (!is_non_blocking && random() % 500 == 0) {
        ReadRows(*store, partition, DrawRange(), ScanDirection::kForward, 50);
        loop.RunPostedTasks();
        if (&reader != store.get()) Write(partition);
      }
      ASSERT_TRUE(begin != end) << "unexpected " << cursor->key();
      const auto& [key, value] = is_forward ? *begin++ : *--end;
      ASSERT_EQ(cursor->key(), key);
      ASSERT_EQ(cursor->value(), value);
    }
  }

  void Read(PartitionId partition) {
    const size_t index = random() % (2 * snapshots.size());
    const bool is_snapshot = index < snapshots.size() && snapshots[index].reader != nullptr;
    RowReader& reader = is_snapshot ? *snapshots[index].reader : *store;
    const Rows& rows = (is_snapshot ? snapshots[index].expected : expected)[partition];
    const ReadMode mode = random() % 2 == 0 ? ReadMode::kBlocking : ReadMode::kCacheOnly;
    const auto check_read = [&] {
      random() % 2 == 0 ? CheckGet(reader, partition, rows, mode)
                        : CheckScan(reader, partition, rows, mode);
    };
    is_non_blocking = mode == ReadMode::kCacheOnly && random() % 2 == 0;
    is_non_blocking ? static_cast<void>(store->RunNonBlockingRead(check_read)) : check_read();
  }

  void ReplacePartition(PartitionId partition) {
    expected[partition].clear();
    if (random() % 2 == 0) {
      ASSERT_EQ(store->DropPartition(partition), OkStatus());
      return;
    }
    for (int i = 0; i < 2000; ++i) expected[partition][DrawKey()] = DrawValue();
    const auto loader = store->CreateLoader(partition).value();
    ReadRows(*store, partition);
    for (const auto& [key, value] : expected[partition]) {
      ASSERT_EQ(loader->AddRows(MakePut(key, value)), OkStatus());
    }
    ASSERT_EQ(loader->Finish({}, {1, ++last_lsn}), OkStatus());
    store->InstallPartition(partition, {}, {1, last_lsn});
  }

  // The importing cache has other parts of the same rows.
  void TransferCache(PartitionId partition) {
    const std::string ranges = ExportCache(partition, static_cast<int>(random() % 3));
    snapshots = {};
    Checkpoint();
    Reopen();
    for (int i = 0; i < 20; ++i) Read(partition);
    store->GetCache().ImportRanges(partition, ranges);
  }

  void RunStep() {
    if (random() % 5000 == 0) TransferCache(random() % kPartitionCount);
    const PartitionId partition = random() % kPartitionCount;
    const uint64_t action = random() % 20000;
    if (action < 10000) {
      Write(partition);
    } else if (action < 19500) {
      Read(partition);
    } else if (action < 19900) {
      loop.RunPostedTasks();
    } else if (action < 19960) {
      EvictFiles(directory);
      snapshots[random() % snapshots.size()] = {store->CreateSnapshot(), expected};
    } else if (action < 19994) {
      snapshots[random() % snapshots.size()] = {};
    } else if (action < 19999) {
      Checkpoint();
      if (action % 2 == 0) return;
      snapshots = {};
      Reopen();
    } else {
      ReplacePartition(partition);
    }
  }

  void TearDown() override {
    snapshots = {};
    LsmRowStoreTest::TearDown();
  }

  std::mt19937_64 random{static_cast<uint64_t>(GetParam())};
  bool is_non_blocking = false;
  Partitions expected;
  std::array<Snapshot, 2> snapshots;
};

TEST_P(RowStoreModelTest, AgreesWithOrderedMaps) {
  for (int step = 0; step < 25000; ++step) ASSERT_NO_FATAL_FAILURE(RunStep()) << "step " << step;
  for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
    EXPECT_EQ(ReadRows(*store, partition), expected[partition]);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RowStoreModelTest, testing::Range(0, 10));

}  // namespace
}  // namespace twinleaf::storage
