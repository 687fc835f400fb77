#include "membership/read_probe.h"

#include <chrono>

namespace twinleaf::membership {
namespace {

constexpr Duration kReadProbePeriod = std::chrono::milliseconds(500);
// A series ends at the first of these two limits.
constexpr int kMaxReadCount = 64;
constexpr Duration kMaxReadProbeDuration = std::chrono::milliseconds(300);

}  // namespace

Status ReadProbe::OpenFile(const std::string& path) {
  TL_ASSIGN_OR_RETURN(state_->file,
                      environment_.disk->OpenFile(path, io::Disk::OpenMode::kCreateIfMissing));
  TL_RETURN_IF_ERROR(state_->file->Write(0, std::string(io::kBlockSize, '\1')));
  return state_->file->Sync();
}

void ReadProbe::Start(bool is_series) {
  const MonotonicTime now = environment_.clock->GetMonotonicTime();
  if (state_->file == nullptr || now < start_time_ + kReadProbePeriod ||
      state_->is_running.exchange(true)) {
    return;
  }
  start_time_ = now;
  environment_.workers->Submit([clock = environment_.clock, is_series, state = state_] {
    RunReads(*clock, is_series ? kMaxReadCount : 1, *state);
  });
}

Duration ReadProbe::GetLatency() const {
  const MonotonicTime now = environment_.clock->GetMonotonicTime();
  const MonotonicTime read_start_time = state_->read_start_time;
  return read_start_time < now - kMaxReadProbeDuration ? now - read_start_time
                                                       : state_->latency.load();
}

// The row store reports the errors of its own reads.
void ReadProbe::RunReads(const io::Clock& clock, int max_read_count, State& state) {
  Duration total{};
  int read_count = 0;
  do {
    state.read_start_time = clock.GetMonotonicTime();
    total += state.file->MeasureReadLatency().value_or(Duration::zero());
  } while (++read_count < max_read_count && total < kMaxReadProbeDuration);
  state.latency = total / read_count;
  state.read_start_time = MonotonicTime::max();
  state.is_running = false;
}

}  // namespace twinleaf::membership
