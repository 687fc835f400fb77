#include "cli/memory_configuration.h"

#include <algorithm>

#include "base/node_memory.h"

// Null in sanitizer builds, which do not link jemalloc.
// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" [[gnu::weak]] int mallctl(const char*, void*, size_t*, void*, size_t);

namespace twinleaf::cli {
namespace {

// So that the multi-row statements of a dump fit under any memory limit.
constexpr size_t kMinBudgetPerShard = size_t{32} << 20;
// The program, its threads and their caches.
constexpr size_t kFixedAggregatorMemory = size_t{96} << 20;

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

void ConfigureMemoryBudget(size_t budget, io::WorkerPool* workers) {
  SetMemoryBudget(budget);
  if (mallctl != nullptr) SetMemoryReleaseHandler([workers] { workers->Submit(PurgeAllocator); });
}

}  // namespace twinleaf::cli
