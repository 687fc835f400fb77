#ifndef TWINLEAF_TESTS_SUPPORT_SIMULATED_IO_TURN_WORK_H_
#define TWINLEAF_TESTS_SUPPORT_SIMULATED_IO_TURN_WORK_H_

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>

// Bounds the work in one iteration of a leaf thread's loop, which also renews the leaf's leases. It
// counts operations instead of time, so one seed always gives the same result. A unit is one call
// of operator new, or one row or KiB that passes to or from the row store, and takes up to about a
// microsecond. Sanitizer builds do not count allocations.
namespace twinleaf::simulated_io {

// Exceeding it aborts the test.
inline constexpr uint64_t kMaxTurnWork = 200'000;

struct TurnWork {
  uint64_t unit_count = 0;
  uint64_t blocking_read_count = 0;  // Each also counts as the units of a disk read.
};

// Runs one iteration of a leaf thread's loop, and asserts kMaxTurnWork.
void RunBoundedTurn(absl::FunctionRef<void()> run);
// Returns the maximums over those iterations since the previous call.
TurnWork TakeMaxTurnWork();

void CountRowWork(size_t byte_count);
void CountBlockingRead();
// For work that a real store or disk does on another thread, or not at all.
void RunUncounted(absl::FunctionRef<void()> run);

}  // namespace twinleaf::simulated_io

#endif  // TWINLEAF_TESTS_SUPPORT_SIMULATED_IO_TURN_WORK_H_
