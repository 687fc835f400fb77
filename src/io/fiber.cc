#include "io/fiber.h"

#include <sys/mman.h>

#include <atomic>
#include <boost/context/detail/fcontext.hpp>
#include <cstdint>
#include <cstring>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/node_memory.h"
#include "io/cpu_scheduler.h"
#include "io/fiber_buffers.h"
#include "io/phase_timer.h"

#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/asan_interface.h>
#endif
#ifdef __SANITIZE_THREAD__
#include <sanitizer/tsan_interface.h>
#endif

namespace twinleaf::io {
namespace {

namespace context = boost::context::detail;

#ifdef __SANITIZE_ADDRESS__
// The sanitizer pads every local variable.
constexpr size_t kStackSize = FiberGroup::kStackSize * 8;
#else
constexpr size_t kStackSize = FiberGroup::kStackSize;
#endif
constexpr size_t kGuardSize = size_t{64} << 10;
// Ordinary statements stay below this depth. Their stacks are reused as they are.
constexpr size_t kMinDeepStackSize = size_t{64} << 10;
constexpr size_t kPageSize = 4096;
constexpr size_t kRedZoneSize = 128;
constexpr size_t kMaxIdleFiberCount = 1024;
constexpr size_t kMaxIdleFiberCountNearLimit = 4;

// Thrown at a cancelled fiber's suspension point to run the destructors on its stack.
struct FiberCancellation {};

// Tells the sanitizers about switches between a fiber's stack and that of its resumer.
class SanitizerAnnotations {
 public:
#if defined(__SANITIZE_ADDRESS__)
  void BeforeResume(const char* stack) {
    __sanitizer_start_switch_fiber(&resumer_state_, stack, kStackSize);
  }
  void AfterResume() { __sanitizer_finish_switch_fiber(resumer_state_, nullptr, nullptr); }
  void BeforeSuspend() { __sanitizer_start_switch_fiber(&state_, resumer_stack_, resumer_size_); }
  void AfterSuspend() { __sanitizer_finish_switch_fiber(state_, &resumer_stack_, &resumer_size_); }
  void ReleaseStack(char* stack) { __asan_unpoison_memory_region(stack, kStackSize); }

 private:
  void* state_ = nullptr;
  void* resumer_state_ = nullptr;
  const void* resumer_stack_ = nullptr;
  size_t resumer_size_ = 0;
#elif defined(__SANITIZE_THREAD__)
  // Inlined, because a function must return on the fiber on which it was entered.
  [[gnu::always_inline]] void BeforeResume(const char*) {
    resumer_ = __tsan_get_current_fiber();
    __tsan_switch_to_fiber(fiber_, 0);
  }
  void AfterResume() {}
  [[gnu::always_inline]] void BeforeSuspend() { __tsan_switch_to_fiber(resumer_, 0); }
  void AfterSuspend() {}
  void ReleaseStack(char*) { __tsan_destroy_fiber(fiber_); }

 private:
  void* fiber_ = __tsan_create_fiber(0);
  void* resumer_ = nullptr;
#else
  void BeforeResume(const char*) {}
  void AfterResume() {}
  void BeforeSuspend() {}
  void AfterSuspend() {}
  void ReleaseStack(char*) {}
#endif
};

thread_local Fiber* current_fiber = nullptr;
thread_local std::vector<std::shared_ptr<Fiber>> idle_fibers;
std::atomic<size_t> stack_count = 0;
std::atomic<size_t> stack_limit = SIZE_MAX;

// Idle stacks count towards the limit, and other threads cannot use them.
size_t GetMaxIdleFiberCount() {
  if (stack_count >= stack_limit / 4 * 3) return kMaxIdleFiberCountNearLimit;
  // Each can keep kMinDeepStackSize resident, outside the memory budget.
  return std::clamp(GetMemoryBudget() / 4 / kMinDeepStackSize, kMaxIdleFiberCount / 4,
                    kMaxIdleFiberCount);
}

}  // namespace

// A stack that runs one task after another. Pending wake-ups share its ownership, so they can
// outlive a cancellation.
class Fiber {
 public:
  Fiber() {
    void* mapping = mmap(nullptr, kGuardSize + kStackSize, PROT_READ | PROT_WRITE,
                         MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK | MAP_NORESERVE, -1, 0);
    TL_CHECK(mapping != MAP_FAILED && mprotect(mapping, kGuardSize, PROT_NONE) == 0,
             "cannot map a fiber stack; vm.max_map_count may be too low");
    ++stack_count;
    stack_ = static_cast<char*>(mapping) + kGuardSize;
    // Different offsets keep the top frames of different fibers in different cache sets.
    static thread_local size_t created_count = 0;
    const size_t size = kStackSize - created_count++ % 16 * 256;
    context_ = context::make_fcontext(stack_ + size, size, &Fiber::RunTasks);
  }
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;
  ~Fiber() {
    annotations_.ReleaseStack(stack_);
    munmap(stack_ - kGuardSize, kGuardSize + kStackSize);
    --stack_count;
  }

  static Fiber& GetCurrent() {
    TL_CHECK(current_fiber != nullptr, "a call that waits was made outside a fiber");
    return *current_fiber;
  }

  // See FiberBufferSize.
  const std::shared_ptr<std::atomic<size_t>>& GetBufferTotal() {
    if (buffer_total_ == nullptr) buffer_total_ = std::make_shared<std::atomic<size_t>>();
    return buffer_total_;
  }

  static void Start(FiberGroup* group, Task task) {
    if (idle_fibers.empty()) idle_fibers.push_back(std::make_shared<Fiber>());
    Fiber* fiber = idle_fibers.back().get();
    fiber->self_ = std::move(idle_fibers.back());
    idle_fibers.pop_back();
    fiber->task_ = std::move(task);
    fiber->work_class.reset();
    fiber->run_clock_ = nullptr;
    fiber->phase_timer = nullptr;
    fiber->JoinGroup(group);
    fiber->Resume();
  }

  void Suspend() {
    if (is_cancelled_) throw FiberCancellation();
    const MonotonicTime start_time = run_clock_ ? run_clock_->GetMonotonicTime() : MonotonicTime();
    SwitchToResumer();
    if (is_cancelled_) throw FiberCancellation();
    if (run_clock_) run_start_time_ += run_clock_->GetMonotonicTime() - start_time;
  }

  Duration MeasureRunTime(const Clock& clock, MonotonicTime now) {
    if (std::exchange(run_clock_, &clock) == nullptr) run_start_time_ = now;
    return now - run_start_time_;
  }

  void WaitFor(FiberEvent* event) {
    event_ = event;
    event->waiter_ = this;
    Suspend();
  }

  void DetachFromEvent() {
    if (event_ != nullptr) std::exchange(event_, nullptr)->waiter_ = nullptr;
  }

  void Cancel() {
    is_cancelled_ = true;
    DetachFromEvent();
    Resume();
  }

  // Returns the task that ends the present suspension.
  Task MakeWakeUpTask() const {
    if (!work_class) [[likely]] {
      return MakeResumeTask();
    }
    return [&loop = loop(), work_class = *work_class, fiber = self_] {
      if (!fiber->is_cancelled_) loop.GetScheduler().Submit(work_class, fiber->EnterQueue());
    };
  }

  // The same, regardless of `work_class`.
  Task MakeResumeTask() const {
    return [fiber = self_] {
      if (!fiber->is_cancelled_) fiber->Resume();
    };
  }

  // Like MakeResumeTask(), and counts the time until that task runs as a wait in the node's queue.
  Task EnterQueue() const {
    if (phase_timer == nullptr) return MakeResumeTask();
    const Phase phase =
        phase_timer->SwitchPhase(phase_timer->queue_phase(), phase_timer->GetTime());
    return [fiber = self_, phase] {
      if (fiber->is_cancelled_) return;
      fiber->phase_timer->SwitchPhase(phase, fiber->phase_timer->GetTime());
      fiber->Resume();
    };
  }

  EventLoop& loop() const { return *group_->loop_; }
  const char* stack() const { return stack_; }

  std::optional<WorkClass> work_class;
  PhaseTimer* phase_timer = nullptr;

 private:
  static void RunTasks(context::transfer_t transfer) {
    auto* fiber = static_cast<Fiber*>(transfer.data);
    fiber->resumer_context_ = transfer.fctx;
    fiber->annotations_.AfterSuspend();
    for (;;) {
      try {
        fiber->task_();
      } catch (const FiberCancellation&) {  // NOLINT(bugprone-empty-catch)
      }
      fiber->task_ = nullptr;
      fiber->SwitchToResumer();
    }
  }

  void SwitchToResumer() {
    annotations_.BeforeSuspend();
    resumer_context_ = context::jump_fcontext(resumer_context_, nullptr).fctx;
    annotations_.AfterSuspend();
  }

  void Resume() {
    Fiber* resumer = std::exchange(current_fiber, this);
    is_running_ = true;
    annotations_.BeforeResume(stack_);
    context_ = context::jump_fcontext(context_, this).fctx;
    annotations_.AfterResume();
    is_running_ = false;
    current_fiber = resumer;
    if (HasUsedDeepStack() || stack_memory_.size() != 0) [[unlikely]] {
      TrimStack();
    }
    if (task_) return;
    LeaveGroup();
    std::shared_ptr<Fiber> self = std::move(self_);
    if (!is_cancelled_ && idle_fibers.size() < GetMaxIdleFiberCount()) {
      idle_fibers.push_back(std::move(self));
    }
  }

  // Tests one page, which every recursion of that depth has written.
  bool HasUsedDeepStack() const {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
    return false;
#else
    static constexpr char kZeros[kPageSize] = {};
    return std::memcmp(stack_ + kStackSize - kMinDeepStackSize, kZeros, kPageSize) != 0;
#endif
  }

  // Frees the pages below the frames of the suspended fiber, and counts the others.
  void TrimStack() {
    const size_t unused_size =
        (static_cast<char*>(context_) - stack_ - kRedZoneSize) / getpagesize() * getpagesize();
    madvise(stack_, unused_size, MADV_DONTNEED);
    const size_t used_size = kStackSize - unused_size;
    stack_memory_.ForceResize(task_ ? used_size : 0);
  }

  void JoinGroup(FiberGroup* group) {
    group_ = group;
    previous_ = nullptr;
    next_ = std::exchange(group->first_, this);
    if (next_ != nullptr) next_->previous_ = this;
    ++group->size_;
  }

  void LeaveGroup() {
    (previous_ != nullptr ? previous_->next_ : group_->first_) = next_;
    if (next_ != nullptr) next_->previous_ = previous_;
    --group_->size_;
    if (!group_->queued_tasks_.empty() && !group_->queue_timer_.is_pending()) [[unlikely]] {
      group_->queue_timer_.Start(Duration::zero(), [group = group_] { group->StartQueuedTasks(); });
    }
  }

  friend class FiberGroup;

  char* stack_;
  context::fcontext_t context_;
  context::fcontext_t resumer_context_ = nullptr;
  Task task_;
  MemoryReservation stack_memory_;
  std::shared_ptr<Fiber> self_;  // Set while the fiber has a task.
  FiberGroup* group_ = nullptr;
  Fiber* previous_ = nullptr;
  Fiber* next_ = nullptr;
  FiberEvent* event_ = nullptr;
  const Clock* run_clock_ = nullptr;  // Null unless the run time is measured.
  MonotonicTime run_start_time_;      // Moves forward by each wait.
  bool is_running_ = false;
  bool is_cancelled_ = false;
  [[no_unique_address]] SanitizerAnnotations annotations_;
  std::shared_ptr<std::atomic<size_t>> buffer_total_;
};

FiberGroup::~FiberGroup() {
  while (first_ != nullptr) {
    TL_CHECK(!first_->is_running_, "a fiber destroyed its own group");
    first_->Cancel();
  }
}

void FiberGroup::Start(Task task) { Fiber::Start(this, std::move(task)); }

void FiberGroup::StartOrQueue(Task task) {
  if (CanStartAtOnce()) [[likely]] {
    return Start(std::move(task));
  }
  queued_tasks_.push_back(std::move(task));
}

// An empty group has no fiber whose end would start a queued task.
bool FiberGroup::HasCapacity() const {
  return size_ == 0 || (size_ < max_size_ && CanStartFibers(1));
}

void FiberGroup::StartQueuedTasks() {
  while (!queued_tasks_.empty() && HasCapacity()) {
    Task task = std::move(queued_tasks_.front());
    queued_tasks_.pop_front();
    Start(std::move(task));
  }
}

void SetFiberLimit(size_t count) { stack_limit = count; }

bool CanStartFibers(size_t count) {
  return count <= idle_fibers.size() || stack_count + (count - idle_fibers.size()) <= stack_limit;
}

void FiberEvent::Wait() {
  if (std::exchange(is_notified_, false)) return;
  TL_CHECK(waiter_ == nullptr, "two fibers wait for one event");
  Fiber::GetCurrent().WaitFor(this);
}

void FiberEvent::Notify() {
  if (waiter_ == nullptr) {
    is_notified_ = true;
    return;
  }
  waiter_->loop().Defer(waiter_->MakeWakeUpTask());
  waiter_->DetachFromEvent();
}

void YieldFiber() {
  Fiber& fiber = Fiber::GetCurrent();
  if (fiber.work_class) return YieldFiber(*fiber.work_class);
  fiber.loop().Post(fiber.MakeResumeTask());
  fiber.Suspend();
}

void YieldFiber(WorkClass work_class) {
  Fiber& fiber = Fiber::GetCurrent();
  fiber.loop().GetScheduler().SubmitSlice(work_class, fiber.EnterQueue());
  fiber.Suspend();
}

std::optional<WorkClass> SetFiberWorkClass(std::optional<WorkClass> work_class) {
  return std::exchange(Fiber::GetCurrent().work_class, work_class);
}

Duration MeasureFiberRunTime(const Clock& clock, MonotonicTime now) {
  return current_fiber == nullptr ? Duration() : current_fiber->MeasureRunTime(clock, now);
}

void SleepFiber(Duration delay) {
  Fiber& fiber = Fiber::GetCurrent();
  fiber.loop().StartTimer(delay, fiber.MakeWakeUpTask());
  fiber.Suspend();
}

void RunOnWorker(WorkerPool& pool, Task task) {
  Fiber& fiber = Fiber::GetCurrent();
  pool.Submit([&task, &loop = fiber.loop(), wake_up = fiber.MakeWakeUpTask()]() mutable {
    task();
    loop.Post(std::move(wake_up));
  });
  fiber.Suspend();
}

void FiberBufferSize::GrowTo(size_t size) {
  // Short scans stay below it, and so need no atomic operation.
  constexpr size_t kMinCountedSize = 32 << 10;
  if (size < kMinCountedSize || size <= size_ || current_fiber == nullptr) return;
  if (total_ == nullptr) total_ = current_fiber->GetBufferTotal();
  *total_ += size - std::exchange(size_, size);
}

size_t SumFiberBufferSizes() {
  return current_fiber == nullptr ? 0 : current_fiber->GetBufferTotal()->load();
}

PhaseTimer* FindPhaseTimer() {
  return current_fiber == nullptr ? nullptr : current_fiber->phase_timer;
}

PhaseTimer* ExchangePhaseTimer(PhaseTimer* timer) {
  return current_fiber == nullptr ? nullptr : std::exchange(current_fiber->phase_timer, timer);
}

size_t GetRemainingStackSize() {
  if (current_fiber == nullptr) return SIZE_MAX;
  return static_cast<const char*>(__builtin_frame_address(0)) - current_fiber->stack();
}

size_t GetUsedStackSize() { return kStackSize - std::min(kStackSize, GetRemainingStackSize()); }

}  // namespace twinleaf::io
