#ifndef TWINLEAF_TESTS_SUPPORT_SIMULATED_IO_FIBER_EXHAUSTION_H_
#define TWINLEAF_TESTS_SUPPORT_SIMULATED_IO_FIBER_EXHAUSTION_H_

#include <cstdint>

#include "io/fiber.h"

namespace twinleaf::simulated_io {

// While it exists, the process is at its fiber limit, and the stacks that were idle are in use.
class FiberExhaustion {
 public:
  FiberExhaustion() {
    io::SetFiberLimit(0);
    while (io::CanStartFibers(1)) fibers_.Start([] { io::FiberEvent().Wait(); });
  }
  ~FiberExhaustion() { io::SetFiberLimit(SIZE_MAX); }

 private:
  io::FiberGroup fibers_{/*loop=*/nullptr};
};

}  // namespace twinleaf::simulated_io

#endif  // TWINLEAF_TESTS_SUPPORT_SIMULATED_IO_FIBER_EXHAUSTION_H_
