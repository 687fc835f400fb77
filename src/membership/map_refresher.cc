#include "membership/map_refresher.h"

namespace twinleaf::membership {
namespace {

// An ordinary election ends before the first poll.
constexpr int kPollTickCount = 10;
// All aggregators poll, so a poll waits that long once more for each this many nodes.
constexpr int kNodeCountPerPollDelay = 100;

}  // namespace

void MapRefresher::HandleTick(int node_count) {
  // A login needs a master's confirmation or a poll. Before the first one, the map's addresses can
  // all be outdated, and a failed dial also closes the connection that the peer has just opened.
  if (link_->confirmation_time() == MonotonicTime::min() && !poller_->has_polled()) return;
  idle_tick_count_ = link_->IsMasterLost() && !is_polling_ ? idle_tick_count_ + 1 : 0;
  if (idle_tick_count_ < kPollTickCount * (1 + node_count / kNodeCountPerPollDelay)) return;
  is_polling_ = true;
  poller_->FetchNewestMap([this](VersionPoller::Result result) {
    is_polling_ = result.majority_version == 0;
    if (!is_polling_) return;
    // An answer with a newer version starts the fetch.
    collector_->Query([this](const topology::ClusterStatus&) { is_polling_ = false; });
  });
}

}  // namespace twinleaf::membership
