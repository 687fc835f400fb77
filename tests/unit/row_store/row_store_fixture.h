#ifndef TWINLEAF_TESTS_UNIT_ROW_STORE_ROW_STORE_FIXTURE_H_
#define TWINLEAF_TESTS_UNIT_ROW_STORE_ROW_STORE_FIXTURE_H_

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <map>
#include <mutex>
#include <random>
#include <thread>

#include "io/linux/file_descriptor.h"
#include "io/linux/linux_runtime.h"
#include "storage/lsm_row_store.h"
#include "storage/write_batch.h"

namespace twinleaf::storage {

using Rows = std::map<std::string, std::string>;

inline const std::string kMetadataKey("\0m", 2);

inline std::string MakePut(std::string_view key, std::string_view value) {
  std::string batch;
  AppendMutation({Mutation::Kind::kPut, key, value}, &batch);
  return batch;
}

inline Rows ReadRows(RowReader& reader, PartitionId partition, const KeyRange& range = {},
                     ScanDirection direction = ScanDirection::kForward, size_t limit = SIZE_MAX) {
  Rows rows;
  const auto cursor = reader.Scan(partition, range, direction, ReadMode::kBlocking);
  while (rows.size() < limit && cursor->Next()) {
    const auto row = rows.emplace(cursor->key(), cursor->value()).first;
    EXPECT_EQ(row, direction == ScanDirection::kForward ? std::prev(rows.end()) : rows.begin());
  }
  EXPECT_EQ(cursor->status(), OkStatus());
  return rows;
}

// Removes the files of `directory` from the operating system's cache.
inline void EvictFiles(const std::string& directory) {
  for (const auto& file : std::filesystem::directory_iterator(directory)) {
    const io::FileDescriptor descriptor(open(file.path().c_str(), O_RDONLY));
    posix_fadvise(descriptor.get(), 0, 0, POSIX_FADV_DONTNEED);
  }
}

// Makes the test's thread the store's loop.
class ManualLoop final : public io::EventLoop {
 public:
  void Post(Task task) override {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
  }
  void Defer(Task task) override { Post(std::move(task)); }
  void DeferFlush(Task task) override { Post(std::move(task)); }
  TimerId StartTimer(Duration delay, Task task) override {
    timers_[++last_timer_id_] = {std::chrono::steady_clock::now() + delay, std::move(task)};
    return last_timer_id_;
  }
  void CancelTimer(TimerId id) override { timers_.erase(id); }

  void RunPostedTasks() {
    const auto due_timer = std::ranges::find_if(timers_, [](const auto& timer) {
      return timer.second.first <= std::chrono::steady_clock::now();
    });
    if (due_timer != timers_.end()) timers_.extract(due_timer).mapped().second();
    std::unique_lock lock(mutex_);
    std::vector<Task> tasks = std::exchange(tasks_, {});
    lock.unlock();
    for (Task& task : tasks) task();
  }

  // Returns whether `condition` holds within a minute.
  bool RunUntil(absl::FunctionRef<bool()> condition) {
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(1);
    for (; !condition(); RunPostedTasks()) {
      if (std::chrono::steady_clock::now() > deadline) return false;
      std::this_thread::sleep_for(std::chrono::microseconds(200));
    }
    return true;
  }

 private:
  std::map<TimerId, std::pair<std::chrono::steady_clock::time_point, Task>> timers_;
  TimerId last_timer_id_ = 0;
  std::mutex mutex_;
  std::vector<Task> tasks_;
};

class LsmRowStoreTest : public testing::Test {
 protected:
  void SetUp() override {
    environment.loop = &loop;
    runtime.Start();
    Reopen();
  }

  void TearDown() override {
    runtime.Stop();
    store.reset();
    std::filesystem::remove_all(directory);
  }

  // Loses everything since the last flush, as a crash does, and starts with a cold cache.
  void Reopen() {
    store.reset();
    store = LsmStoreFactory(32 << 20, 16).OpenStore(directory, environment).value();
  }

  void Checkpoint() { ASSERT_EQ(TryCheckpoint(), OkStatus()); }

  Status TryCheckpoint() {
    std::optional<Status> result;
    store->Checkpoint([&](const Status& status) { result = status; });
    loop.RunUntil([&] { return result.has_value(); });
    return result.value();
  }

  void Apply(PartitionId partition, const std::string& batch) {
    ASSERT_EQ(store->Apply(partition, {1, ++last_lsn}, batch), OkStatus());
  }

  std::string ExportCache(PartitionId partition, int min_hit_count) {
    std::string ranges;
    std::string position;
    do {
      ranges += store->GetCache().ExportRanges(partition, min_hit_count, &position);
    } while (!position.empty());
    return ranges;
  }

  // Returns a batch of `row_count` rows of 4 KiB that cannot be compressed.
  static std::string MakeLargeRows(std::string_view key_prefix, int row_count) {
    std::mt19937 random(1);
    std::string batch;
    std::string value(4096, 0);
    for (int i = 0; i < row_count; ++i) {
      std::ranges::generate(value, [&] { return static_cast<char>(random()); });
      batch += MakePut(fmt::format("{}{:06}", key_prefix, i), value);
    }
    return batch;
  }

  // Returns whether the table files shrink to `max_size` bytes within a minute.
  bool WaitForFileSize(size_t max_size) {
    return loop.RunUntil([&] {
      size_t size = 0;
      for (const auto& file : std::filesystem::directory_iterator(directory)) {
        std::error_code error;
        const size_t file_size = file.path().extension() == ".sst" ? file.file_size(error) : 0;
        size += error ? 0 : file_size;
      }
      return size <= max_size;
    });
  }

  ManualLoop loop;
  io::LinuxRuntime runtime;
  io::Environment environment = runtime.CreateLoop("test", io::Runtime::Priority::kNormal);
  const std::string directory = "row_store_test_" + std::to_string(getpid());
  std::unique_ptr<RowStore> store;
  Lsn last_lsn = 0;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_TESTS_UNIT_ROW_STORE_ROW_STORE_FIXTURE_H_
