#include "tests/support/simulated_io/service_times.h"

#include <cstdint>

namespace twinleaf::simulated_io {
namespace {

thread_local const ServiceTimeScope* current_scope = nullptr;

}  // namespace

ServiceTimeScope::ServiceTimeScope(Scheduler* scheduler, const ServiceTimes& service_times)
    : scheduler_(scheduler), service_times_(service_times) {
  current_scope = this;
}

ServiceTimeScope::~ServiceTimeScope() { current_scope = nullptr; }

void ChargeServiceTime(Duration ServiceTimes::*kind, size_t count) {
  if (current_scope == nullptr) return;
  current_scope->scheduler_->AddThreadTime(current_scope->service_times_.*kind *
                                           static_cast<int64_t>(count));
}

}  // namespace twinleaf::simulated_io
