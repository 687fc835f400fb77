#include "aggregator/connection/command_queue.h"

#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <memory>
#include <utility>

namespace twinleaf::aggregator {
namespace {

constexpr size_t kMaxHashedTextSize = 256;
constexpr size_t kShapeCountTableSize = 4093;  // A prime.
// More than the quick retries of one statement.
constexpr uint32_t kMinFrequentShapeCount = 16;
// An overload starts if the queue has stayed long for this time, and is within a tenth of its peak.
constexpr Duration kOverloadInterval = std::chrono::milliseconds(500);
constexpr Duration kMaxCommandDelay = std::chrono::milliseconds(100);
// A refusal costs about a third of a short statement, mostly in system calls. At this rate they
// take about a seventh of the thread. Without a limit, a threefold overload would leave no time to
// serve.
constexpr Duration kMinRefusalInterval = std::chrono::microseconds(64);
constexpr Duration kMaxRefusalBurst = std::chrono::milliseconds(5);

}  // namespace

uint32_t HashStatementShape(std::string_view text) {
  uint32_t hash = 0;
  char quote = 0;
  bool is_in_word = false;
  bool is_escaped = false;
  bool is_in_number = false;
  for (const char character : text.substr(0, kMaxHashedTextSize)) {
    if (quote != 0) {
      if (!is_escaped && character == quote) quote = 0;
      is_escaped = !is_escaped && character == '\\';
      continue;
    }
    const bool was_in_word =
        std::exchange(is_in_word, absl::ascii_isalnum(character) || character == '_');
    if (!was_in_word) is_in_number = absl::ascii_isdigit(character);
    if (character == '\'' || character == '"') quote = character;
    if (is_in_word && !is_in_number) hash = hash * 31 + character;
  }
  return hash;
}

CommandQueue::CommandQueue(io::EventLoop* loop, const io::Clock* clock)
    : WorkQueue(&loop->GetScheduler(), io::WorkClass::kStatement), loop_(loop), clock_(clock) {}

CommandQueue::~CommandQueue() {
  while (queue_.HasRunnableItem()) {
    const std::unique_ptr<Entry> entry(static_cast<Entry*>(&queue_.GetFront()));
    queue_.PopFront();
  }
}

void CommandQueue::CountDirectStart() {
  if (direct_count_++ > 0) return;
  loop_->DeferFlush([this] {
    direct_count_ = 0;
    SetReady(queue_.HasRunnableItem());
  });
}

// A frequent shape keeps its entry against rare ones.
bool CommandQueue::CountShape(uint32_t shape) {
  shape_counts_.resize(kShapeCountTableSize);
  ShapeCount& entry = shape_counts_[shape % kShapeCountTableSize];
  if (entry.count == 0) entry.shape = shape;
  if (entry.shape != shape) {
    --entry.count;
    return false;
  }
  entry.count = std::min(entry.count + 1, 2 * kMinFrequentShapeCount);
  return entry.count >= kMinFrequentShapeCount;
}

void CommandQueue::Push(io::FlowId flow, Starter start) {
  if (!CountShape(flow.shape)) flow.shape = 0;
  auto entry = std::make_unique<Entry>();
  entry->flow_id = flow;
  entry->arrival_time = clock_->GetMonotonicTime();
  entry->start = std::move(start);
  queue_.Push(queue_.FindOrCreateFlow(flow), *entry.release());
  SetReady(true);
}

void CommandQueue::DetectOverload(MonotonicTime now) {
  const size_t count = queue_.backlog().count;
  if (count <= kAlwaysAdmittedCount / 2) {
    if (refusal_count_ != 0)
      spdlog::info("shedding ended: cause=aggregator_queue refusal_count={}", refusal_count_);
    is_overloaded_ = false;
    peak_count_ = refusal_count_ = 0;
    return;
  }
  if (peak_count_ == 0) interval_start_time_ = now;
  peak_count_ = std::max(peak_count_, count);
  if (is_overloaded_ || now - interval_start_time_ < kOverloadInterval) return;
  is_overloaded_ = count >= peak_count_ - peak_count_ / 10;
  peak_count_ = 0;
}

bool CommandQueue::ShouldRefuse(const Entry& entry, MonotonicTime now) {
  if (!is_overloaded_ || queue_.backlog().count <= kAlwaysAdmittedCount ||
      now - entry.arrival_time < kMaxCommandDelay || now < next_refusal_time_) {
    return false;
  }
  if (refusal_count_++ == 0) {
    spdlog::warn(
        "shedding started: cause=aggregator_queue (a SQL thread gets more commands than it can "
        "serve)");
  }
  next_refusal_time_ = std::max(next_refusal_time_, now - kMaxRefusalBurst) + kMinRefusalInterval;
  return true;
}

void CommandQueue::RunNextUnit() {
  const MonotonicTime now = clock_->GetMonotonicTime();
  DetectOverload(now);
  const std::unique_ptr<Entry> entry(static_cast<Entry*>(&queue_.GetFront()));
  const bool is_refused = ShouldRefuse(*entry, now);
  queue_.PopFront();
  // While open transactions fill the iterations, further ones would only prolong their locks.
  SetReady(queue_.HasRunnableItem() && direct_count_ <= 2 * kMaxDirectCount);
  running_flow_id_ = entry->flow_id;
  entry->start(is_refused);
}

void CommandQueue::HandleUnitCost(Duration cost) {
  queue_.RecordCost(queue_.FindOrCreateFlow(running_flow_id_), cost);
}

}  // namespace twinleaf::aggregator
