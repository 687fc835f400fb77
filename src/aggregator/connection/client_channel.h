#ifndef TWINLEAF_AGGREGATOR_CONNECTION_CLIENT_CHANNEL_H_
#define TWINLEAF_AGGREGATOR_CONNECTION_CLIENT_CHANNEL_H_

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <utility>

#include "aggregator/connection/message_memory.h"
#include "base/status.h"
#include "io/fiber.h"
#include "io/network.h"
#include "io/tls_stream.h"
#include "mysql/packet.h"

namespace twinleaf::aggregator {

// Turns a client's stream into exchanges. An exchange starts with one message of the client, runs
// on a fiber, and can send and receive further messages. Pipelined input waits for its end.
class ClientChannel final : public io::StreamHandler {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;

    // An exchange has started with message(). It lasts until FinishExchange().
    virtual void HandleExchange() = 0;
    // The channel has closed; this is called once. An unfinished exchange goes on.
    virtual void HandleDisconnect() = 0;
  };

  // A message that is sent now, such as the greeting, takes the first sequence number.
  ClientChannel(std::unique_ptr<io::Stream> stream, Handler* handler);

  // The message that started the exchange.
  std::string_view message() const { return message_; }
  std::string TakeMessage() { return std::exchange(message_, {}); }

  // Waits for the client's next message of this exchange, and stores it in `*message`.
  Status ReadMessage(std::string* message);

  mysql::MessageWriter BeginMessage() { return {&stream_->GetOutputBuffer(), &sequence_}; }

  // Sends packets that are numbered from sequence() to `next_sequence`, exclusive.
  void SendPackets(std::string_view packets, uint8_t next_sequence) {
    stream_->GetOutputBuffer().append(packets);
    sequence_ = next_sequence;
  }
  uint8_t sequence() const { return sequence_; }

  // Sends the message that `write` produces when it is given `arguments` and a writer.
  template <typename Write, typename... Arguments>
  void Send(Write write, const Arguments&... arguments) {
    mysql::MessageWriter writer = BeginMessage();
    write(arguments..., writer);
  }

  bool HasPendingOutput() const { return stream_->GetPendingOutputSize() > 0; }
  bool IsOutputFull() const { return stream_->GetPendingOutputSize() >= kMaxPendingOutputSize; }

  // Waits until the client has received enough output for more to be added.
  Status WaitForOutputSpace();

  void FinishExchange();

  // Encrypts everything after the current message. Must be called on the exchange's fiber.
  void StartTls(io::TlsContext& context, io::EventLoop* loop, io::HandshakeQueue* handshake_queue);

  // Ignores all further input. Pending output is sent when the channel is destroyed.
  void Close();
  void CloseWithError(const Status& error);

  void set_max_message_size(size_t size) { max_message_size_ = size; }
  bool is_closed() const { return is_closed_; }
  bool is_in_exchange() const { return is_in_exchange_; }
  // Whether an exchange, or the start of a large message, waits for the client to send or receive.
  bool is_waiting() const {
    return awaited_message_ != nullptr || is_awaiting_space_ ||
           (!is_in_exchange_ && memory_.is_counted());
  }
  // Grows with each event that ends a wait, so an unchanged value means a stalled client.
  uint32_t progress_count() const { return progress_count_; }
  std::string GetPeerAddress() const { return stream_->GetPeerAddress(); }
  io::TlsParameters GetTlsParameters() const { return io::GetTlsParameters(*stream_); }

  size_t HandleInput(std::string_view input) override;
  void HandleOutputDrained() override;
  void HandleClose(const Status& reason) override;

 private:
  static constexpr size_t kMaxLoginMessageSize = 65535;
  static constexpr size_t kUncountedInputSize = size_t{16} << 10;
  static constexpr size_t kMaxBufferedInputSize = size_t{1} << 20;
  static constexpr size_t kMaxPendingOutputSize = size_t{256} << 10;

  // A message whose payload is consumed as it arrives, so that no loop iteration copies all of it.
  struct LargeMessage {
    explicit LargeMessage(uint8_t sequence) : scanner(sequence) {}

    mysql::PayloadScanner scanner;
    std::string payload;
    // A client reads an answer only once it has sent its whole message, so one that exceeds a limit
    // is discarded to its end before this error is sent.
    Status refusal;
  };

  // Both return the consumed size of `input`, which is zero if they need more.
  size_t ReceiveMessage(std::string_view input);
  size_t ReceiveLargeMessage(std::string_view input);
  void AppendLargePayload(std::string_view part);
  Status ReserveInputMemory(size_t received_size);
  std::string* GetMessageDestination() { return is_in_exchange_ ? awaited_message_ : &message_; }
  void DeliverMessage();
  void SetInputPaused(bool is_paused);
  Status CheckOpen() const;

  std::unique_ptr<io::Stream> stream_;
  Handler* handler_;
  std::string message_;
  std::string* awaited_message_ = nullptr;
  size_t max_message_size_ = kMaxLoginMessageSize;
  MessageMemory memory_{kUncountedInputSize, MemoryPriority::kShort};
  std::unique_ptr<LargeMessage> large_message_;
  io::FiberEvent event_;
  uint32_t progress_count_ = 0;
  uint8_t sequence_ = 0;
  bool is_in_exchange_ = false;
  bool is_awaiting_space_ = false;
  bool is_input_paused_ = false;
  bool is_closed_ = false;
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_CONNECTION_CLIENT_CHANNEL_H_
