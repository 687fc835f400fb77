#ifndef TWINLEAF_TRANSACTION_PROTOCOL_CHANNEL_H_
#define TWINLEAF_TRANSACTION_PROTOCOL_CHANNEL_H_

#include <string>

#include "rpc/transport.h"
#include "transaction/protocol/protocol.h"

namespace twinleaf::transaction {

// Sends messages to one endpoint, in order. A send system call and the wake-up of its receiver
// cost more than a whole request, so messages that nobody waits for are deferred.
class Channel {
 public:
  // Each payload starts with the present contents of `header`, unless that is null.
  Channel(rpc::Transport* transport, rpc::Endpoint endpoint, rpc::Service service,
          const std::string* header = nullptr)
      : transport_(transport), endpoint_(endpoint), service_(service), header_(header) {}

  template <typename Message>
  void Send(const Message& message) {
    transport_->Send(endpoint_, service_, [&](ByteWriter& writer) {
      WritePrefix(writer);
      EncodeMessage(message, writer);
    });
    DropDeferred();
  }

  // Sends `message` before the next other message, or after a few calls of Tick().
  template <typename Message>
  void DeferMessage(const Message& message) {
    ByteWriter writer(&deferred_);
    EncodeMessage(message, writer);
    is_flush_due_ = true;
  }

  // Returns whether deferred messages remain.
  bool Tick() {
    if (is_flush_due_ && ++deferred_tick_count_ >= kMaxDeferredTickCount) {
      transport_->Send(endpoint_, service_, [&](ByteWriter& writer) { WritePrefix(writer); });
      DropDeferred();
    }
    return is_flush_due_;
  }

  // Replaces the deferred messages with Reset. That alone causes no send, because the endpoint may
  // be gone for good.
  void Restart() {
    DropDeferred();
    DeferMessage(Reset{});
    is_flush_due_ = false;
  }

  rpc::Endpoint endpoint() const { return endpoint_; }

 private:
  static constexpr int kMaxDeferredTickCount = CountTicks(std::chrono::milliseconds(300));
  static constexpr size_t kMaxIdleCapacity = 1024;

  void WritePrefix(ByteWriter& writer) const {
    if (header_ != nullptr && !header_->empty()) writer.WriteRaw(*header_);
    if (!deferred_.empty()) writer.WriteRaw(deferred_);
  }

  void DropDeferred() {
    deferred_.clear();
    if (deferred_.capacity() > kMaxIdleCapacity) deferred_.shrink_to_fit();
    is_flush_due_ = false;
    deferred_tick_count_ = 0;
  }

  rpc::Transport* transport_;
  rpc::Endpoint endpoint_;
  rpc::Service service_;
  const std::string* header_;
  std::string deferred_;
  bool is_flush_due_ = false;
  int deferred_tick_count_ = 0;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PROTOCOL_CHANNEL_H_
