#include "aggregator/client_channel.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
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
    if (!oversize_error_.ok()) [[unlikely]] {
      consumed_size += DiscardMessage(remainder);
      break;
    }
    const auto frame = mysql::FindFrame(remainder, sequence_, max_message_size_);
    if (!frame.ok()) [[unlikely]] {
      if (HasErrorCode(frame.status(), mysql::kPacketTooLarge) &&
          max_message_size_ != kMaxLoginMessageSize) {
        oversize_error_ = frame.status();
        continue;
      }
      ++sequence_;
      CloseWithError(frame.status());
      break;
    }
    const size_t received_size = frame->has_value() ? (*frame)->input_size : remainder.size();
    oversize_error_ = memory_.Resize((is_in_exchange_ ? message_.size() : 0) + received_size);
    if (!oversize_error_.ok()) continue;
    if (memory_.is_counted()) ++progress_count_;
    if (!frame->has_value()) break;
    (*frame)->CopyPayload(remainder, is_in_exchange_ ? awaited_message_ : &message_);
    consumed_size += (*frame)->input_size;
    sequence_ = (*frame)->next_sequence;
    ++progress_count_;
    if (std::exchange(awaited_message_, nullptr) != nullptr) {
      event_.Notify();
    } else {
      is_in_exchange_ = true;
      handler_->HandleExchange();
    }
  }
  return is_closed_ ? input.size() : consumed_size;
}

size_t ClientChannel::DiscardMessage(std::string_view input) {
  memory_.Release();
  ByteReader reader(input);
  while (true) {
    const size_t size = std::min<size_t>(undiscarded_size_, reader.remaining().size());
    undiscarded_size_ -= reader.ReadRaw(size).size();
    if (undiscarded_size_ == 0 && is_discarding_last_packet_) CloseWithError(oversize_error_);
    if (is_closed_ || reader.remaining().size() < mysql::kPacketHeaderSize) break;
    undiscarded_size_ = reader.ReadFixed<uint32_t>() & mysql::kMaxPayloadSize;
    is_discarding_last_packet_ = undiscarded_size_ < mysql::kMaxPayloadSize;
    ++sequence_;
  }
  return input.size() - reader.remaining().size();
}

void ClientChannel::HandleOutputDrained() {
  ++progress_count_;
  if (is_awaiting_space_) event_.Notify();
}

void ClientChannel::HandleClose(const Status& /*reason*/) { Close(); }

Status ClientChannel::ReadMessage(std::string* message) {
  awaited_message_ = message;
  SetInputPaused(false);
  while (awaited_message_ != nullptr && !is_closed_) event_.Wait();
  awaited_message_ = nullptr;
  return CheckOpen();
}

Status ClientChannel::WaitForOutputSpace() {
  MemoryReservation output_memory;
  output_memory.ForceResize(stream_->GetPendingOutputSize());
  is_awaiting_space_ = true;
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

void ClientChannel::StartTls(io::TlsContext& context, io::EventLoop* loop) {
  // Leaves HandleInput() first, so that the stream knows how much clear text was consumed.
  SetInputPaused(true);
  io::YieldFiber();
  if (is_closed_) return;
  SetInputPaused(false);
  stream_ = context.WrapStream(std::move(stream_), io::TlsContext::Role::kServer, loop);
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
