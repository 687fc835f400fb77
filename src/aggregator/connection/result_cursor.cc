#include "aggregator/connection/result_cursor.h"

namespace twinleaf::aggregator {
namespace {

constexpr size_t kMaxCursorSize = size_t{64} << 20;

}  // namespace

bool ResultCursor::AddRow(absl::FunctionRef<void(mysql::MessageWriter&)> write) {
  {
    uint8_t sequence = 0;
    mysql::MessageWriter writer(&packets_, &sequence);
    write(writer);
  }
  ++remaining_row_count_;
  if (packets_.size() > kMaxCursorSize ||
      !memory_->Resize(memory_->size() - counted_size_ + packets_.size()).ok()) {
    return false;
  }
  counted_size_ = packets_.size();
  return true;
}

Status ResultCursor::SendRows(uint64_t max_row_count, ClientChannel& channel) {
  std::string row;
  for (uint64_t row_count = 0; row_count < max_row_count && remaining_row_count_ > 0; ++row_count) {
    const std::string_view packets = std::string_view(packets_).substr(sent_size_);
    const mysql::Frame frame = **mysql::FindFrame(packets, 0, SIZE_MAX);
    frame.CopyPayload(packets, &row);
    sent_size_ += frame.input_size;
    --remaining_row_count_;
    channel.BeginMessage().WriteRaw(row);
    if (channel.IsOutputFull()) TL_RETURN_IF_ERROR(channel.WaitForOutputSpace());
  }
  return OkStatus();
}

}  // namespace twinleaf::aggregator
