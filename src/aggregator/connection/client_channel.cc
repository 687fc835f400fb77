#include "aggregator/connection/client_channel.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "io/phase_timer.h"
#include "mysql/response.h"

namespace twinleaf::aggregator {
namespace {

// An idle connection keeps a message buffer up to this size.
constexpr size_t kMaxIdleCapacity = 2048;

}  // namespace

ClientChannel::ClientChannel(std::unique_ptr<io::Stream> stream, Handler* handler)
    : stream_(std::move(stream)), handler_(handler) {
  stream_->SetHandler(this);
}

size_t ClientChannel::HandleInput(std::string_view input) {
  size_t consumed_size = 0;
  while (consumed_size < input.size() && !is_closed_) {
    if (is_in_exchange_ && awaited_message_ == nullptr) {
      SetInputPaused(true);
      break;
    }
    const std::string_view remainder = input.substr(consumed_size);
    const size_t size = large_message_ ? ReceiveLargeMessage(remainder) : ReceiveMessage(remainder);
    if (size == 0) break;
    consumed_size += size;
  }
  return is_closed_ ? input.size() : consumed_size;
}

size_t ClientChannel::ReceiveMessage(std::string_view input) {
  const auto frame = mysql::FindFrame(input, sequence_, max_message_size_);
  if (!frame.ok()) [[unlikely]] {
    if (HasErrorCode(frame.status(), errors::kPacketTooLarge) &&
        max_message_size_ != kMaxLoginMessageSize) {
      return ReceiveLargeMessage(input);
    }
    ++sequence_;
    CloseWithError(frame.status());
    return 0;
  }
  const size_t received_size = frame->has_value() ? (*frame)->input_size : input.size();
  if (received_size > kMaxBufferedInputSize || !ReserveInputMemory(received_size).ok())
      [[unlikely]] {
    return ReceiveLargeMessage(input);
  }
  if (!frame->has_value()) return 0;
  (*frame)->CopyPayload(input, GetMessageDestination());
  sequence_ = (*frame)->next_sequence;
  DeliverMessage();
  return received_size;
}

size_t ClientChannel::ReceiveLargeMessage(std::string_view input) {
  if (!large_message_) large_message_ = std::make_unique<LargeMessage>(sequence_);
  mysql::PayloadScanner& scanner = large_message_->scanner;
  const StatusOr<size_t> size =
      scanner.Scan(input, [this](std::string_view part) { AppendLargePayload(part); });
  sequence_ = scanner.next_sequence();
  if (!size.ok()) {
    CloseWithError(size.status());
    return 0;
  }
  if (!scanner.is_complete()) return *size;
  const std::unique_ptr<LargeMessage> message = std::move(large_message_);
  if (message->refusal.ok()) {
    *GetMessageDestination() = std::move(message->payload);
    DeliverMessage();
  } else {
    CloseWithError(message->refusal);
  }
  return *size;
}

void ClientChannel::AppendLargePayload(std::string_view part) {
  auto& [scanner, payload, refusal] = *large_message_;
  if (!refusal.ok()) return;
  refusal = scanner.announced_size() > max_message_size_
                ? mysql::MakeMessageSizeError(max_message_size_)
                : ReserveInputMemory(payload.size() + part.size());
  if (!refusal.ok()) {
    std::string().swap(payload);
    memory_.Release();
    return;
  }
  // Growth would copy the payload. Unused capacity is never touched, so it is not resident.
  if (payload.empty()) {
    payload.reserve(scanner.is_in_last_packet()
                        ? scanner.announced_size()
                        : std::min(max_message_size_, MessageMemory::GetMaxSize()));
  }
  payload.append(part);
}

Status ClientChannel::ReserveInputMemory(size_t received_size) {
  // An ordinary login is shorter. A client without one gets no uncounted buffer beyond that.
  if (max_message_size_ == kMaxLoginMessageSize && received_size > kMaxIdleCapacity) {
    received_size = std::max(2 * received_size, kUncountedInputSize + 1);
  }
  TL_RETURN_IF_ERROR(memory_.Resize((is_in_exchange_ ? message_.size() : 0) + received_size));
  if (memory_.is_counted()) ++progress_count_;
  return OkStatus();
}

void ClientChannel::DeliverMessage() {
  ++progress_count_;
  if (std::exchange(awaited_message_, nullptr) != nullptr) {
    event_.Notify();
  } else {
    is_in_exchange_ = true;
    handler_->HandleExchange();
  }
}

void ClientChannel::HandleOutputDrained() {
  ++progress_count_;
  if (is_awaiting_space_) event_.Notify();
}

void ClientChannel::HandleClose(const Status& /*reason*/) { Close(); }

Status ClientChannel::ReadMessage(std::string* message) {
  awaited_message_ = message;
  SetInputPaused(false);
  const io::PhaseScope phase(Phase::kClientWait);
  while (awaited_message_ != nullptr && !is_closed_) event_.Wait();
  awaited_message_ = nullptr;
  return CheckOpen();
}

Status ClientChannel::WaitForOutputSpace() {
  MemoryReservation output_memory;
  output_memory.ForceResize(stream_->GetPendingOutputSize());
  is_awaiting_space_ = true;
  const io::PhaseScope phase(Phase::kClientWait);
  while (IsOutputFull() && !is_closed_) event_.Wait();
  is_awaiting_space_ = false;
  return CheckOpen();
}

void ClientChannel::FinishExchange() {
  is_in_exchange_ = false;
  sequence_ = 0;
  if (message_.capacity() > kMaxIdleCapacity) std::string().swap(message_);
  memory_.Release();
  SetInputPaused(false);
}

void ClientChannel::StartTls(io::TlsContext& context, io::EventLoop* loop,
                             io::HandshakeQueue* handshake_queue) {
  // Leaves HandleInput() first, so that the stream knows how much clear text was consumed.
  SetInputPaused(true);
  io::YieldFiber();
  if (is_closed_) return;
  SetInputPaused(false);
  stream_ =
      context.WrapStream(std::move(stream_), io::TlsContext::Role::kServer, loop, handshake_queue);
  stream_->SetHandler(this);
}

void ClientChannel::Close() {
  if (std::exchange(is_closed_, true)) return;
  event_.Notify();
  handler_->HandleDisconnect();
}

void ClientChannel::CloseWithError(const Status& error) {
  if (is_closed_) return;
  Send(mysql::WriteError, error);
  Close();
}

void ClientChannel::SetInputPaused(bool is_paused) {
  if (std::exchange(is_input_paused_, is_paused) != is_paused && !is_closed_) {
    stream_->SetInputPaused(is_paused);
  }
}

Status ClientChannel::CheckOpen() const {
  return is_closed_ ? MakeError(errors::kNetwork, "The client connection has closed") : OkStatus();
}

}  // namespace twinleaf::aggregator
