#ifndef TWINLEAF_IO_BUFFERED_STREAM_H_
#define TWINLEAF_IO_BUFFERED_STREAM_H_

#include <string>
#include <string_view>

#include "base/weak_pointer.h"
#include "io/event_loop.h"
#include "io/network.h"

namespace twinleaf::io {

// The input half of a Stream: keeps unconsumed input and calls the handler by the rules of
// StreamHandler. The Deliver functions may destroy the stream.
class BufferedStream : public Stream {
 public:
  void SetHandler(StreamHandler* handler) final;
  void SetInputPaused(bool is_paused) override;

 protected:
  // Output above this size is always followed by HandleOutputDrained().
  static constexpr size_t kDrainReportSize = size_t{16} << 10;

  BufferedStream(EventLoop* loop, std::string unconsumed_input);

  // Returns false if the handler has destroyed the stream.
  bool DeliverInput(std::string_view input);
  void DeliverOutputDrained();
  // Delivers in the next iteration, so that a producer of much output cannot starve the loop.
  void ScheduleOutputDrained() {
    loop_->Post(BindWeakly<BufferedStream, &BufferedStream::DeliverOutputDrained>());
  }
  void DeliverClose(const Status& reason);

  // Returns whether the source holds input that it did not deliver while the stream was paused.
  virtual bool HasWithheldInput() const { return false; }
  // Runs as a deferred task when the stream accepts input again.
  virtual void DeliverWithheldInput() {}

  void PrefetchHandlerState() const {
    weak_factory_.PrefetchState();
    if (is_accepting_input()) handler_->PrefetchState();
  }

  bool is_accepting_input() const { return handler_ != nullptr && !is_paused_ && !is_closed_; }
  bool is_closed() const { return is_closed_; }
  std::string TakeUnconsumedInput() { return std::move(unconsumed_input_); }
  WeakPointer<BufferedStream> GetWeakPointer() const { return weak_factory_.GetPointer(); }

  // Returns a task that calls `Method` on this stream, of class `Derived`, if it still exists.
  template <typename Derived, void (Derived::*Method)()>
  Task BindWeakly() const {
    return [self = GetWeakPointer()] {
      if (self) (static_cast<Derived*>(self.get())->*Method)();
    };
  }

 private:
  void ResumeDelivery();
  void Redeliver();

  EventLoop* loop_;
  StreamHandler* handler_ = nullptr;
  std::string unconsumed_input_;
  // A failure that occurred before there was a handler.
  Status undelivered_close_reason_;
  bool is_paused_ = false;
  bool is_closed_ = false;
  bool is_delivering_ = false;
  bool was_resumed_during_delivery_ = false;
  WeakPointerFactory<BufferedStream> weak_factory_{this};
};

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_BUFFERED_STREAM_H_
