#include "transaction/client/read_result.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "io/long_work.h"

namespace twinleaf::transaction {
namespace {

// A row is received, decoded and encoded for the client. The last two account for themselves.
constexpr size_t kRowCopyCount = 3;
constexpr size_t kMaxShortResultSize = size_t{256} << 10;

// The window, and the chunk that is being read.
size_t GetStreamMemorySize(size_t window_size) { return window_size * kMaxChunkOvershootFactor; }

// After the first chunk, the call cannot be repeated.
Status TranslateLateError(const Status& status) {
  if (!HasErrorCode(status, errors::kInDoubt) && !HasErrorCode(status, errors::kRestartStatement)) {
    return status;
  }
  return MakeError(errors::kRetryable, "a read could not be completed: {}; try again",
                   GetMessage(status));
}

}  // namespace

StatusOr<std::string_view> ReadResult::ReadChunk(size_t stream_index) {
  Request& request = batch_.requests()[stream_index];
  if (streams_.empty()) {
    TL_RETURN_IF_ERROR(ReceiveChunk(stream_index));
    return request.current_chunk;
  }
  Stream& stream = streams_[stream_index];
  std::string().swap(request.current_chunk);
  stream.joined_chunk_memory.ForceResize(0);
  if (!std::exchange(stream.is_being_read, true)) ++active_stream_count_;
  TL_RETURN_IF_ERROR(ReceiveChunk(stream_index));
  if (request.split_chunk_size != 0) TL_RETURN_IF_ERROR(JoinChunkParts(stream_index));
  if (request.current_chunk.empty()) {
    stream.is_being_read = false;
    --active_stream_count_;
    TryReserve(stream, 0);
  }
  return request.current_chunk;
}

Status ReadResult::ReserveWindows(size_t window_size) {
  const auto get_size = [&](const Request& request) {
    size_t size = 0;
    for (const std::string& chunk : request.outputs) size += chunk.size();
    return request.is_in_flight() ? GetStreamMemorySize(window_size) : size;
  };
  size_t total_size = 0;
  bool is_complete = true;
  for (const Request& request : batch_.requests()) {
    total_size += get_size(request);
    is_complete &= !request.is_in_flight() && request.split_chunk_size == 0;
  }
  if (is_complete && total_size <= kMaxShortResultSize) return OkStatus();
  TL_RETURN_IF_ERROR(stream_memory_.Resize(total_size));
  streams_.reserve(GetStreamCount());
  for (const Request& request : batch_.requests())
    streams_.push_back({window_size, get_size(request)});
  return OkStatus();
}

Status ReadResult::JoinChunkParts(size_t stream_index) {
  Request& request = batch_.requests()[stream_index];
  const size_t size = std::exchange(request.split_chunk_size, 0);
  MemoryReservation& memory = streams_[stream_index].joined_chunk_memory;
  TL_RETURN_IF_ERROR(io::WaitForMemory("Receiving a large row", size * kRowCopyCount, memory));
  std::string chunk = std::move(request.current_chunk);
  chunk.reserve(size);
  while (chunk.size() < size) {
    TL_RETURN_IF_ERROR(ReceiveChunk(stream_index));
    if (request.current_chunk.empty())
      return MakeError(errors::kInternal, "a stream ended within a chunk");
    chunk.append(request.current_chunk);
  }
  request.current_chunk = std::move(chunk);
  memory.ForceResize(size);
  return OkStatus();
}

Status ReadResult::ReceiveChunk(size_t stream_index) {
  Request& request = batch_.requests()[stream_index];
  request.current_chunk.clear();
  for (StatementWaiter& waiter = session_->waiter;; waiter.event.Wait()) {
    TL_RETURN_IF_ERROR(waiter.interruption);
    if (!request.status.ok()) return session_->NoteFailure(TranslateLateError(request.status));
    if (!request.outputs.empty()) break;
    if (!request.is_in_flight()) return OkStatus();
  }
  request.current_chunk = std::move(request.outputs.front());
  request.outputs.erase(request.outputs.begin());
  if (request.is_in_flight()) {
    Stream& stream = streams_[stream_index];
    GrowWindow(stream);
    request.link->channel.Send(AcknowledgeChunk{request.id, stream.window_size});
  }
  return OkStatus();
}

void ReadResult::GrowWindow(Stream& stream) {
  const size_t size = std::min(2 * stream.window_size, ChooseWindowSize(active_stream_count_));
  if (size > stream.window_size && TryReserve(stream, GetStreamMemorySize(size)))
    stream.window_size = size;
}

bool ReadResult::TryReserve(Stream& stream, size_t size) {
  if (!stream_memory_.TryResize(stream_memory_.size() - stream.reserved_size + size)) return false;
  stream.reserved_size = size;
  return true;
}

}  // namespace twinleaf::transaction
