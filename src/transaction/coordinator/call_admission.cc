#include "transaction/coordinator/call_admission.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/check.h"
#include "base/cluster_version.h"
#include "io/phase_timer.h"

namespace twinleaf::transaction {
namespace {

using namespace std::chrono_literals;

constexpr Duration kAdmissionTickPeriod = 5ms;
// How long a statement waits for a shard that is not overloaded. Under overload, a new statement
// waits just long enough to use a gap and to slow down a client that retries at once.
constexpr Duration kBurstWaitTimeout = 5s;
constexpr Duration kNewWaitTimeout = 10ms;
constexpr Duration kFirstContactWaitTimeout = 100ms;
constexpr Duration kAdmittedWaitTimeout = 1s;
// A burst of new statements is refused beyond this many windows, which take about a second.
constexpr size_t kMaxWaitingWindowCount = 4;
constexpr size_t kMinBurstWaiterCount = 256;
// An overload that no reply has confirmed for this time has ended.
constexpr Duration kOverloadReportLifetime = 1s;
// A link is a bottleneck only if nine of ten transactions call it, so that few are refused
// needlessly. Those that wait for it end in bursts, so the sample must be much larger than one.
constexpr int kMinBottleneckCallCount = 16;
constexpr int kMinBottleneckCallsPerMiss = 9;
constexpr int kMaxBottleneckSampleSize = 8192;
constexpr size_t kMaxBottleneckCount = 1024;

bool IsOverloaded(const CallWindow& permission) {
  return permission.limit != 0 && !permission.allows_burst;
}

}  // namespace

FlowWindow& LinkWindows::LookUp(FlowId flow) {
  if (windows_.size() >= next_purge_size_) {
    absl::erase_if(windows_, [](const auto& entry) {
      const FlowWindow& window = entry.second;
      return window.sent_count_ == 0 && window.granted_count_ == 0 && !window.is_watched_;
    });
    next_purge_size_ = std::max(kMinPurgeSize, 2 * windows_.size());
  }
  last_window_ = &windows_[flow];
  last_window_->link_ = this;
  last_window_->flow_ = flow;
  return *last_window_;
}

bool LinkWindows::HasAdmittedWaiters(FlowId flow) const {
  flow.is_admitted = true;
  const auto entry = windows_.find(flow);
  return entry != windows_.end() && entry->second.HasWaiters();
}

// A shard of release 0.4.1 reports no start of a call, so its waiters would fill an initial window.
uint32_t CallAdmission::GetLimit(const FlowWindow& window) const {
  if (window.permission_.pause_microseconds != 0) return 0;
  if (window.permission_.limit != 0) return window.permission_.limit;
  return transport_->GetClusterVersion() >= cluster_version::kPeakLoad ? kInitialLimit : UINT32_MAX;
}

bool CallAdmission::HasRoom(const FlowWindow& window) const {
  if (window.sent_count_ + window.granted_count_ >= GetLimit(window)) return false;
  if (window.flow_.is_admitted || !IsOverloaded(window.permission_)) return true;
  // No transaction starts while admitted ones of its kind wait for this shard.
  return !window.link_->HasAdmittedWaiters(window.flow_);
}

void CallAdmission::ExpirePermission(FlowWindow& window, MonotonicTime now) {
  const Duration age = now - window.update_time_;
  if (age >= std::chrono::microseconds(window.permission_.pause_microseconds))
    window.permission_.pause_microseconds = 0;
  if (age >= kOverloadReportLifetime && IsOverloaded(window.permission_)) window.permission_ = {};
}

AdmissionResult CallAdmission::WaitForRoom(LinkWindows& link, AdmissionRequest& request) {
  FlowWindow& window = link.FindOrCreateWindow(request.flow);
  if (HasRoom(window)) [[likely]] {
    return AdmissionResult::kAdmitted;
  }
  const MonotonicTime now = clock_->GetMonotonicTime();
  ExpirePermission(window, now);
  if (window.permission_.allows_burst && !request.flow.is_admitted &&
      window.waiters_.size() >=
          std::max(kMinBurstWaiterCount, kMaxWaitingWindowCount * window.permission_.limit)) {
    return AdmissionResult::kRefused;
  }
  if (!request.wait_start_time) request.wait_start_time = now;

  FlowWindow::Waiter waiter{.request = &request};
  auto& waiters = request.is_first_contact ? window.first_contacts_ : window.waiters_;
  waiters.push_back(waiter);
  const absl::Cleanup end_wait = [&] {
    if (waiter.is_linked()) waiters.erase(waiters.iterator_to(waiter));
    if (waiter.result == AdmissionResult::kAdmitted) --window.granted_count_;
  };
  if (!std::exchange(window.is_watched_, true)) watched_windows_.push_back(&window);
  if (!timer_.is_pending()) timer_.Start(kAdmissionTickPeriod, [this] { Tick(); });
  AdmitWaiters(window);
  const io::PhaseScope phase(Phase::kAggregatorQueue);
  while (!waiter.result && request.interruption->ok()) request.event->Wait();
  return waiter.result.value_or(AdmissionResult::kUndecided);
}

FlowWindow* CallAdmission::AddCall(LinkWindows& link, FlowId flow) {
  FlowWindow& window = link.FindOrCreateWindow(flow);
  ++window.sent_count_;
  return &window;
}

void CallAdmission::RemoveCall(FlowWindow& window, const CallWindow* permission,
                               MonotonicTime now) {
  TL_CHECK(window.sent_count_ > 0);
  --window.sent_count_;
  if (permission != nullptr) {
    window.permission_ = *permission;
    window.update_time_ = now;
    if (permission->limit != 0) window.link_->is_overloaded_ = !permission->allows_burst;
  }
  AdmitWaiters(window);
}

// In FIFO order, every new statement that an overloaded shard serves would wait the whole timeout.
void CallAdmission::AdmitWaiters(FlowWindow& window) {
  while (window.HasWaiters() && HasRoom(window)) {
    const bool is_lifo = IsOverloaded(window.permission_) && !window.flow_.is_admitted;
    auto& waiters = window.waiters_.empty() ? window.first_contacts_ : window.waiters_;
    ++window.granted_count_;
    EndWait(waiters, is_lifo ? waiters.back() : waiters.front(), AdmissionResult::kAdmitted);
  }
}

void CallAdmission::EndWait(FlowWindow::WaiterList& waiters, FlowWindow::Waiter& waiter,
                            AdmissionResult result) {
  waiters.erase(waiters.iterator_to(waiter));
  waiter.result = result;
  waiter.request->event->Notify();
}

void CallAdmission::RecordTransaction(FlowId flow,
                                      std::span<const LinkWindows* const> called_links) {
  flow.is_admitted = false;
  const auto entry = bottlenecks_.empty() ? bottlenecks_.end() : bottlenecks_.find(flow);
  if (entry == bottlenecks_.end()) [[likely]] {
    const auto link = std::ranges::find_if(called_links, &LinkWindows::is_overloaded);
    if (link == called_links.end()) return;
    if (bottlenecks_.size() == kMaxBottleneckCount) bottlenecks_.clear();
    bottlenecks_[flow] = {.link = *link, .call_count = 1};
    return;
  }
  auto& [link, call_count, miss_count] = entry->second;
  ++(std::ranges::count(called_links, link) != 0 ? call_count : miss_count);
  const bool is_sample_full = call_count + miss_count == kMaxBottleneckSampleSize;
  if (!link->is_overloaded() || (is_sample_full && miss_count > 3 * call_count)) {
    bottlenecks_.erase(entry);
  } else if (is_sample_full) {
    call_count /= 2;
    miss_count /= 2;
  }
}

bool CallAdmission::IsBottleneckFull(FlowId flow) const {
  const auto entry = bottlenecks_.find(flow);
  if (entry == bottlenecks_.end()) return false;
  const auto& [link, call_count, miss_count] = entry->second;
  return call_count >= std::max(kMinBottleneckCallCount, kMinBottleneckCallsPerMiss * miss_count) &&
         link->is_overloaded() && link->HasAdmittedWaiters(flow);
}

bool CallAdmission::AdmitTransaction(FlowId flow) const {
  if (bottlenecks_.empty() || !IsBottleneckFull(flow)) [[likely]] {
    return true;
  }
  const io::PhaseScope phase(Phase::kAggregatorQueue);
  io::SleepFiber(kNewWaitTimeout);
  return !IsBottleneckFull(flow);
}

void CallAdmission::ReleaseWaiters() {
  for (FlowWindow* window : watched_windows_) {
    for (auto* waiters : {&window->waiters_, &window->first_contacts_}) {
      while (!waiters->empty()) EndWait(*waiters, waiters->front(), AdmissionResult::kUndecided);
    }
  }
}

void CallAdmission::Tick() {
  const MonotonicTime now = clock_->GetMonotonicTime();
  std::erase_if(watched_windows_, [&](FlowWindow* window) {
    ExpirePermission(*window, now);
    AdmitWaiters(*window);
    const auto refuse_after = [&](FlowWindow::WaiterList& waiters, Duration overloaded_timeout) {
      const Duration timeout =
          IsOverloaded(window->permission_) ? overloaded_timeout : kBurstWaitTimeout;
      while (!waiters.empty() && now - *waiters.front().request->wait_start_time >= timeout) {
        EndWait(waiters, waiters.front(), AdmissionResult::kRefused);
      }
    };
    refuse_after(window->waiters_,
                 window->flow_.is_admitted ? kAdmittedWaitTimeout : kNewWaitTimeout);
    refuse_after(window->first_contacts_, kFirstContactWaitTimeout);
    window->is_watched_ = window->HasWaiters();
    return !window->is_watched_;
  });
  if (!watched_windows_.empty()) timer_.Start(kAdmissionTickPeriod, [this] { Tick(); });
}

}  // namespace twinleaf::transaction
