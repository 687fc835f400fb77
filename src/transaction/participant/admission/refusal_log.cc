#include "transaction/participant/admission/refusal_log.h"

#include <spdlog/spdlog.h>

#include <chrono>

#include "transaction/protocol/protocol.h"

namespace twinleaf::transaction {
namespace {

constexpr int kEndTickCount = CountTicks(std::chrono::seconds(2));

struct CauseText {
  const char* name;
  const char* explanation;
};

// By RefusalCause.
constexpr std::array<CauseText, RefusalLog::kCauseCount> kCauseTexts = {{
    {"queueing_delay", "a leaf thread gets more requests than it can serve"},
    {"lock_queue", "too many transactions wait for one lock"},
    {"write_stall", "compaction is behind"},
    {"waiting_writes", "too many writes wait for locks or for the log"},
    {"waiting_reads", "too many reads wait for the disk or for commits"},
    {"scans", "too many scans are running"},
}};

}  // namespace

void RefusalLog::AddRefusals(RefusalCause cause, uint64_t count) {
  const auto index = static_cast<size_t>(cause);
  CauseState& state = causes_[index];
  if (state.recent_count == 0) {
    spdlog::warn("shedding started: cause={} ({})", kCauseTexts[index].name,
                 kCauseTexts[index].explanation);
  }
  state.total_count += count;
  state.recent_count += count;
  state.quiet_tick_count = 0;
}

bool RefusalLog::Tick() {
  bool is_shedding = false;
  for (size_t i = 0; i < kCauseCount; ++i) {
    CauseState& state = causes_[i];
    if (state.recent_count > 0 && ++state.quiet_tick_count >= kEndTickCount) {
      spdlog::info("shedding ended: cause={} refusal_count={}", kCauseTexts[i].name,
                   state.recent_count);
      state.recent_count = 0;
    }
    is_shedding |= state.recent_count > 0;
  }
  return is_shedding;
}

void RefusalLog::FillLoad(topology::RequestLoad& load) const {
  for (size_t i = 0; i < kCauseCount; ++i) {
    const uint64_t count = causes_[i].total_count;
    if (count == 0) continue;
    (*load.mutable_refusal_counts())[kCauseTexts[i].name] = count;
    load.set_shed_request_count(load.shed_request_count() + count);
  }
}

}  // namespace twinleaf::transaction
