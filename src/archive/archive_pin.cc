#include "archive/archive_pin.h"

#include <chrono>

namespace twinleaf::archive {
namespace {

constexpr Duration kRenewalPeriod = std::chrono::minutes(1);
constexpr Duration kLeaseDuration = std::chrono::minutes(5);
// An inventory shows that the log is complete from a timestamp on only if an earlier object exists.
constexpr uint64_t kMarginMicroseconds = 10'000'000;

}  // namespace

ArchivePin::ArchivePin(const io::Environment& environment, const topology::ControlClient& control,
                       io::FiberGroup& fibers, const ArchiveFiles& files, uint64_t timestamp)
    : renewal_timer_(environment.loop) {
  const auto renew = [clock = environment.clock, &control, &fibers, files, timestamp] {
    const WallTime end_time = control.CorrectWallTime(clock->GetWallTime()) + kLeaseDuration;
    fibers.Start([files, timestamp, end_time] {
      files.WritePin(timestamp - kMarginMicroseconds, end_time).IgnoreError();
    });
  };
  renew();
  renewal_timer_.StartPeriodic(kRenewalPeriod, renew);
}

}  // namespace twinleaf::archive
