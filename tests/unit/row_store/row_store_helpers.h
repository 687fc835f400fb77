#ifndef TWINLEAF_TESTS_UNIT_ROW_STORE_ROW_STORE_HELPERS_H_
#define TWINLEAF_TESTS_UNIT_ROW_STORE_ROW_STORE_HELPERS_H_

#include <absl/functional/function_ref.h>
#include <fcntl.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <chrono>
#include <filesystem>
#include <map>
#include <mutex>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "io/event_loop.h"
#include "io/linux/file_descriptor.h"
#include "storage/storage_engine.h"
#include "storage/write_batch.h"

namespace twinleaf::storage {

using Rows = std::map<std::string, std::string>;

inline constexpr StorageEngine kStorageEngines[] = {StorageEngine::kRocksDb, StorageEngine::kLsm};

inline void PrintTo(StorageEngine engine, std::ostream* stream) {
  *stream << (engine == StorageEngine::kLsm ? "Lsm" : "RocksDb");
}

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

// Removes the files from the operating system's cache.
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
  io::CpuScheduler& GetScheduler() override { std::abort(); }  // A store submits no work.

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

  bool has_timers() const { return !timers_.empty(); }

  // Runs the pending timers at once, whatever their delay.
  void ExpireTimers() {
    for (const TimerId last_id = last_timer_id_;
         !timers_.empty() && timers_.begin()->first <= last_id;) {
      timers_.extract(timers_.begin()).mapped().second();
    }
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

}  // namespace twinleaf::storage

#endif  // TWINLEAF_TESTS_UNIT_ROW_STORE_ROW_STORE_HELPERS_H_
