#ifndef TWINLEAF_CLI_MEMORY_CONFIGURATION_H_
#define TWINLEAF_CLI_MEMORY_CONFIGURATION_H_

#include <cstddef>

#include "io/event_loop.h"
#include "transaction/participant/options.h"

namespace twinleaf::cli {

// Return the part of a node's `memory_limit` that its statements share (base/node_memory.h). The
// rest is for the program, caches, connections and the allocator's fragmentation.
size_t GetLeafMemoryBudget(size_t memory_limit, size_t shard_count);
size_t GetAggregatorMemoryBudget(size_t memory_limit);

// Makes the allocator return freed pages at once if `memory_limit` has no room for keeping them.
void ConfigureAllocator(size_t memory_limit);

// Shortens the turns of large transactions under such a limit, where each copy gets new pages.
void FitTimeSlicesToAllocator(size_t memory_limit, transaction::EngineOptions& options);

// Sets the budget, and lets `workers` return what statements have released to the system.
void ConfigureMemoryBudget(size_t budget, io::WorkerPool* workers);

// Makes `timer` take from an aggregator's budget what its other memory needs beyond its share of
// `memory_limit`. Call it after ConfigureMemoryBudget().
void MonitorMemoryOverhead(size_t memory_limit, io::Timer& timer);

}  // namespace twinleaf::cli

#endif  // TWINLEAF_CLI_MEMORY_CONFIGURATION_H_
