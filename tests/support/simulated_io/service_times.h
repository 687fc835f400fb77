#ifndef TWINLEAF_TESTS_SUPPORT_SIMULATED_IO_SERVICE_TIMES_H_
#define TWINLEAF_TESTS_SUPPORT_SIMULATED_IO_SERVICE_TIMES_H_

#include <cstddef>

#include "base/time.h"
#include "tests/support/simulated_io/scheduler.h"

// The CPU time of simulated threads. Each loop of a host has a core of its own. While it works, its
// clock advances, its input queues and its timers are late. Its output leaves at its own time.
//
// An iteration is still one event, so its writes to shared memory are visible to the process's
// other threads from its start, and a crash or a pause takes effect at its end.
namespace twinleaf::simulated_io {

struct ServiceTimes {
  Duration request{};  // One run of a program from simulation::LoadMeteredProgram().
  Duration row{};      // One row that is read from or written to a row store.
  Duration message{};  // Charged to the sender and to the receiver.
  Duration byte{};     // Of a message or a row.
};

// While it exists, work is charged to the running thread at the prices of `service_times`.
class ServiceTimeScope {
 public:
  ServiceTimeScope(Scheduler* scheduler, const ServiceTimes& service_times);
  ServiceTimeScope(const ServiceTimeScope&) = delete;
  ServiceTimeScope& operator=(const ServiceTimeScope&) = delete;
  ~ServiceTimeScope();

 private:
  friend void ChargeServiceTime(Duration ServiceTimes::*, size_t);

  Scheduler* scheduler_;
  const ServiceTimes service_times_;
};

// Charges `count` units of `kind` to the running thread. Does nothing outside an iteration.
void ChargeServiceTime(Duration ServiceTimes::*kind, size_t count = 1);

}  // namespace twinleaf::simulated_io

#endif  // TWINLEAF_TESTS_SUPPORT_SIMULATED_IO_SERVICE_TIMES_H_
