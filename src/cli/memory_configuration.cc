#include "cli/memory_configuration.h"

#include <fmt/format.h>
#include <sys/types.h>

#include <algorithm>
#include <string>

#include "base/memory_overhead.h"
#include "base/node_memory.h"
#include "io/linux/process_limits.h"

// Null in sanitizer builds, which do not link jemalloc.
// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" [[gnu::weak]] int mallctl(const char*, void*, size_t*, void*, size_t);

namespace twinleaf::cli {
namespace {

// So that the multi-row statements of a dump fit under any memory limit.
constexpr size_t kMinBudgetPerShard = size_t{32} << 20;
// The program, its threads and their caches.
constexpr size_t kFixedAggregatorMemory = size_t{96} << 20;
// Between two purges, a node was measured to keep up to 45 MiB of freed pages.
constexpr size_t kMinMemoryLimitForPageReuse = size_t{256} << 20;
// Below it, the program alone would take half of the budget.
constexpr size_t kMinMonitoredMemoryLimit = size_t{128} << 20;
constexpr Duration kOverheadSamplePeriod = std::chrono::milliseconds(100);

// jemalloc keeps freed pages for ten seconds, in the arena of each thread. 4096 means all arenas.
void PurgeAllocator() { mallctl("arena.4096.purge", nullptr, nullptr, nullptr, 0); }

}  // namespace

size_t GetLeafMemoryBudget(size_t memory_limit, size_t shard_count) {
  return std::max(memory_limit / 4, shard_count * kMinBudgetPerShard);
}

size_t GetAggregatorMemoryBudget(size_t memory_limit) {
  const size_t available_size = memory_limit - std::min(kFixedAggregatorMemory, memory_limit / 2);
  return std::min(memory_limit / 8 * 5, available_size);
}

void ConfigureAllocator(size_t memory_limit) {
  if (mallctl == nullptr || memory_limit >= kMinMemoryLimitForPageReuse) return;
  const auto clear_decay_time = [](const std::string& prefix) {
    ssize_t milliseconds = 0;
    mallctl((prefix + ".dirty_decay_ms").c_str(), nullptr, nullptr, &milliseconds,
            sizeof(milliseconds));
  };
  // This sets the default of new arenas. The loop fails for those that do not exist yet.
  clear_decay_time("arenas");
  unsigned arena_count = 0;
  size_t size = sizeof(arena_count);
  mallctl("arenas.narenas", &arena_count, &size, nullptr, 0);
  for (unsigned i = 0; i < arena_count; ++i) clear_decay_time(fmt::format("arena.{}", i));
}

void FitTimeSlicesToAllocator(size_t memory_limit, transaction::EngineOptions& options) {
  if (memory_limit >= kMinMemoryLimitForPageReuse) return;
  options.max_unstaged_size /= 4;
  options.max_time_slice_size /= 4;
  options.staged_part_size /= 2;
}

void ConfigureMemoryBudget(size_t budget, io::WorkerPool* workers) {
  SetMemoryBudget(budget);
  if (mallctl != nullptr) SetMemoryReleaseHandler([workers] { workers->Submit(PurgeAllocator); });
}

void MonitorMemoryOverhead(size_t memory_limit, io::Timer& timer) {
  // A sanitizer's own memory would take the budget.
  if (mallctl == nullptr || memory_limit < kMinMonitoredMemoryLimit) return;
  timer.StartPeriodic(kOverheadSamplePeriod, [overhead = MemoryOverhead(memory_limit)]() mutable {
    overhead.AddSample(io::ReadResidentSize());
  });
}

}  // namespace twinleaf::cli
