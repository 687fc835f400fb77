#include "membership/disk_probe.h"

#include <chrono>
#include <utility>

namespace twinleaf::membership {
namespace {

constexpr Duration kProbePeriod = std::chrono::milliseconds(500);
// A probe ends at the first of these two limits.
constexpr int kMaxWriteCount = 64;
constexpr Duration kMaxProbeDuration = std::chrono::milliseconds(300);

}  // namespace

Status DiskProbe::OpenFile(const std::string& path) {
  TL_ASSIGN_OR_RETURN(file_,
                      environment_.disk->OpenFile(path, io::Disk::OpenMode::kCreateIfMissing));
  return OkStatus();
}

void DiskProbe::Start() {
  if (file_ == nullptr || write_count_ != 0 || GetTime() < start_time_ + kProbePeriod) return;
  start_time_ = GetTime();
  StartWrite();
}

StatusOr<Duration> DiskProbe::GetLatency() const {
  const MonotonicTime now = GetTime();
  if (write_count_ != 0 && now - start_time_ > kMaxProbeDuration) {
    return (now - start_time_) / write_count_;
  }
  return now < result_expiry_time_ ? result_ : Duration::zero();
}

void DiskProbe::StartWrite() {
  ++write_count_;
  file_->WriteDurably(
      0, std::string(io::kBlockSize, '\0'), *environment_.loop, [this](const Status& status) {
        const Duration elapsed = GetTime() - start_time_;
        if (status.ok() && write_count_ < kMaxWriteCount && elapsed < kMaxProbeDuration) {
          return StartWrite();
        }
        result_ = elapsed / std::exchange(write_count_, 0);
        if (!status.ok()) result_ = status;
        result_expiry_time_ = GetTime() + 2 * kProbePeriod;
      });
}

}  // namespace twinleaf::membership
