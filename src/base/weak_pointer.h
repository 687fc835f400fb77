#ifndef TWINLEAF_BASE_WEAK_POINTER_H_
#define TWINLEAF_BASE_WEAK_POINTER_H_

#include <cstddef>
#include <utility>

namespace twinleaf {

// A pointer that becomes null when its target's WeakPointerFactory is destroyed. Unlike
// std::weak_ptr it is one word and has no atomic operations, so it stays on one thread.
template <typename T>
class WeakPointer {
 public:
  WeakPointer() = default;
  explicit WeakPointer(T* target) : state_(new State{target, 1}) {}
  WeakPointer(const WeakPointer& other) : state_(other.state_) {
    if (state_ != nullptr) ++state_->reference_count;
  }
  WeakPointer(WeakPointer&& other) noexcept : state_(std::exchange(other.state_, nullptr)) {}
  WeakPointer& operator=(WeakPointer other) noexcept {
    std::swap(state_, other.state_);
    return *this;
  }
  ~WeakPointer() {
    if (state_ != nullptr && --state_->reference_count == 0) Release(state_);
  }

  T* get() const { return state_ == nullptr ? nullptr : state_->target; }
  T* operator->() const { return get(); }
  explicit operator bool() const { return get() != nullptr; }

 private:
  template <typename>
  friend class WeakPointerFactory;

  struct State {
    T* target;
    size_t reference_count;
  };

  // Out of line, because GCC 12 mistakes the inlined reference counting for a use after free.
  [[gnu::noinline]] static void Release(State* state) { delete state; }

  State* state_ = nullptr;
};

// A member of T that lets deferred tasks and callers of handlers detect the destruction of T.
template <typename T>
class WeakPointerFactory {
 public:
  explicit WeakPointerFactory(T* target) : pointer_(target) {}
  WeakPointerFactory(const WeakPointerFactory&) = delete;
  WeakPointerFactory& operator=(const WeakPointerFactory&) = delete;
  ~WeakPointerFactory() { pointer_.state_->target = nullptr; }

  WeakPointer<T> GetPointer() const { return pointer_; }
  [[gnu::always_inline]] void PrefetchState() const { __builtin_prefetch(pointer_.state_); }

 private:
  WeakPointer<T> pointer_;
};

}  // namespace twinleaf

#endif  // TWINLEAF_BASE_WEAK_POINTER_H_
