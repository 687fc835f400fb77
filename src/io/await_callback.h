#ifndef TWINLEAF_IO_AWAIT_CALLBACK_H_
#define TWINLEAF_IO_AWAIT_CALLBACK_H_

#include <utility>

#include "io/fiber.h"

namespace twinleaf::io {

// Passes a callback to `start`, suspends the fiber until it has run, and returns its argument.
template <typename Result, typename Start>
Result AwaitCallback(Start start) {
  Result result{};
  FiberEvent event;
  start([&](Result value) {
    result = std::move(value);
    event.Notify();
  });
  event.Wait();
  return result;
}

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_AWAIT_CALLBACK_H_
