#include "tests/support/simulated_io/turn_work.h"

#include <algorithm>
#include <cstdlib>
#include <new>
#include <utility>

#include "base/check.h"
#include "tests/support/simulated_io/service_times.h"

namespace twinleaf::simulated_io {
namespace {

constexpr size_t kBytesPerUnit = 1024;
constexpr uint64_t kUnitsPerBlockingRead = 100;

thread_local TurnWork current_work;
thread_local TurnWork max_work;

}  // namespace

void RunBoundedTurn(absl::FunctionRef<void()> run) {
  current_work = {};
  run();
  TL_CHECK(current_work.unit_count <= kMaxTurnWork,
           "a turn of a leaf's loop has done {} units of work, with {} blocking reads",
           current_work.unit_count, current_work.blocking_read_count);
  max_work = {std::max(max_work.unit_count, current_work.unit_count),
              std::max(max_work.blocking_read_count, current_work.blocking_read_count)};
}

TurnWork TakeMaxTurnWork() { return std::exchange(max_work, {}); }

void CountRowWork(size_t byte_count) {
  current_work.unit_count += 1 + byte_count / kBytesPerUnit;
  ChargeServiceTime(&ServiceTimes::row);
  ChargeServiceTime(&ServiceTimes::byte, byte_count);
}

void CountBlockingRead() {
  ++current_work.blocking_read_count;
  current_work.unit_count += kUnitsPerBlockingRead;
}

void RunUncounted(absl::FunctionRef<void()> run) {
  const TurnWork earlier_work = current_work;
  run();
  current_work = earlier_work;
}

}  // namespace twinleaf::simulated_io

// The sanitizers define these operators.
#ifndef TWINLEAF_HAS_SANITIZERS
void* operator new(size_t size) {
  ++twinleaf::simulated_io::current_work.unit_count;
  void* const memory = std::malloc(size);
  if (memory == nullptr) throw std::bad_alloc();
  return memory;
}
void operator delete(void* memory) noexcept { std::free(memory); }
void operator delete(void* memory, size_t /*size*/) noexcept { std::free(memory); }
#endif
