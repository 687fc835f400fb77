#include "transaction/coordinator/read_merger.h"

#include <absl/cleanup/cleanup.h>
#include <absl/hash/hash.h>

#include <algorithm>
#include <boost/intrusive/list.hpp>
#include <chrono>
#include <utility>

#include "base/check.h"
#include "io/phase_timer.h"
#include "transaction/coordinator/request_batch.h"
#include "transaction/timed_wait.h"

namespace twinleaf::transaction {
namespace {

// A key is hot once this many reads have overlapped without a gap. Merging can add a round trip, so
// reads that meet by chance do without it.
constexpr uint32_t kMinHotOverlapCount = 16;
// A group waits at most this long for the previous call of its key.
constexpr Duration kMaxGroupDelay = std::chrono::milliseconds(20);
// It also waits for as long as the clients would hardly notice, but at most this long. Otherwise
// the calls of a few threads with a short round trip would still keep the leaf busy.
constexpr Duration kMaxCollectionTime = std::chrono::milliseconds(2);

class SharedResult final : public access::CallResult {
 public:
  explicit SharedResult(std::shared_ptr<const ReadMerger::Chunks> chunks)
      : chunks_(std::move(chunks)) {}

  size_t GetStreamCount() const override { return 1; }
  StatusOr<std::string_view> ReadChunk(size_t /*stream_index*/) override {
    return next_index_ < chunks_->size() ? (*chunks_)[next_index_++] : std::string_view();
  }

 private:
  std::shared_ptr<const ReadMerger::Chunks> chunks_;
  size_t next_index_ = 0;
};

}  // namespace

// Lives on the fiber of its leader, which makes the call.
struct ReadMerger::Group {
  struct Follower : boost::intrusive::list_base_hook<
                        boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    io::FiberEvent* event = nullptr;
    std::shared_ptr<const Chunks> output;
  };

  ~Group() {
    followers.clear_and_dispose([this](Follower* follower) {
      follower->output = output;
      follower->event->Notify();
    });
  }

  const Read& read;
  boost::intrusive::list<Follower, boost::intrusive::constant_time_size<false>> followers;
  std::shared_ptr<const Chunks> output;
};

StatusOr<std::unique_ptr<access::CallResult>> ReadMerger::RunRead(const Read& read) {
  const size_t hash = absl::HashOf(read.key);
  KeyState& state = keys_[hash];  // Valid until the first wait.
  const bool has_overlap = state.read_count++ != 0;
  const absl::Cleanup end_read = [&] {
    const auto entry = keys_.find(hash);
    if (--entry->second.read_count == 0) keys_.erase(entry);
  };
  if (has_overlap && !state.has_long_output) [[unlikely]] {
    state.overlap_count = read.is_leaf_overloaded
                              ? kMinHotOverlapCount
                              : std::min(state.overlap_count + 1, kMinHotOverlapCount);
    if (state.overlap_count == kMinHotOverlapCount && state.open_group == nullptr)
      return LeadGroup(hash, read);
    if (state.open_group != nullptr && state.open_group->read.key == read.key) {
      if (auto output = JoinGroup(*state.open_group, *read.waiter))
        return std::make_unique<SharedResult>(std::move(output));
      TL_RETURN_IF_ERROR(read.waiter->interruption);
    }
  }
  TL_RETURN_IF_ERROR(read.admit());
  return SendCall(hash, read);
}

StatusOr<std::unique_ptr<access::CallResult>> ReadMerger::SendCall(size_t hash, const Read& read) {
  ++keys_.at(hash).sent_count;
  const absl::Cleanup end_call = [&] {
    KeyState& state = keys_.at(hash);
    if (--state.sent_count == 0 && state.open_group != nullptr)
      state.open_group->read.waiter->event.Notify();
  };
  return read.send();
}

StatusOr<std::unique_ptr<access::CallResult>> ReadMerger::LeadGroup(size_t hash, const Read& read) {
  Group group{read};
  {
    keys_.at(hash).open_group = &group;
    const absl::Cleanup close_group = [&] {
      TL_CHECK(keys_.at(hash).open_group == &group);
      keys_.at(hash).open_group = nullptr;
    };
    {
      const io::PhaseScope phase(Phase::kAggregatorQueue);
      const Duration delay = std::min(loop_->GetDelayAllowance().delay, kMaxCollectionTime);
      if (delay >= kMaxCollectionTime / 8) io::SleepFiber(delay);
      WaitUntil(loop_, read.waiter->event, kMaxGroupDelay,
                [&] { return keys_.at(hash).sent_count == 0 || !read.waiter->interruption.ok(); });
    }
    TL_RETURN_IF_ERROR(read.waiter->interruption);
    TL_RETURN_IF_ERROR(read.admit());
  }
  StatusOr<std::unique_ptr<access::CallResult>> result = SendCall(hash, read);
  if (result.ok() && !group.followers.empty()) {
    group.output = read.copy_output(**result);
    keys_.at(hash).has_long_output |= group.output == nullptr;
  }
  return result;
}

std::shared_ptr<const ReadMerger::Chunks> ReadMerger::JoinGroup(Group& group,
                                                                StatementWaiter& waiter) {
  Group::Follower follower{.event = &waiter.event};
  group.followers.push_back(follower);
  const io::PhaseScope phase(Phase::kAggregatorQueue);
  while (follower.is_linked() && waiter.interruption.ok()) waiter.event.Wait();
  return std::move(follower.output);
}

}  // namespace twinleaf::transaction
