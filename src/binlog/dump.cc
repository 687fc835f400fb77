#include "binlog/dump.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "binlog/file_reader.h"
#include "binlog/leaf_client.h"

namespace twinleaf::binlog {
namespace {

bool BelongsToTransaction(EventType type) {
  return type != EventType::kFormatDescription && type != EventType::kPreviousGtids &&
         type != EventType::kRotate;
}

class DumpVisitor final : public FileVisitor {
 public:
  // The log had reached the client's start by `present_timestamp`, if that start is valid.
  DumpVisitor(const ReaderContext& context, const Stream& stream, const DumpRequest& request,
              uint64_t first_file_number, Timestamp present_timestamp, EventSink& sink)
      : context_(context),
        stream_(stream),
        request_(request),
        present_timestamp_(present_timestamp),
        sink_(sink),
        file_number_(first_file_number),
        offset_(std::max(request.offset, kFirstEventOffset)) {}

  Status SendPreamble() {
    TL_RETURN_IF_ERROR(SendFileName(request_.expects_initial_checksum));
    if (offset_ == kFirstEventOffset) return OkStatus();
    // With an end offset of zero, the event does not change the client's position.
    return SendEvent({.time = GetCommitTime(present_timestamp_)}, MakeFormatDescriptionEvent());
  }

  Status VisitFile(const FileStart& file) override {
    if (!has_reached_start_) return OkStatus();
    file_number_ = file.number;
    offset_ = kFirstEventOffset;
    return SendFileName(/*has_checksum=*/true);
  }

  Status VisitEvent(const Event& event, Timestamp timestamp,
                    const FilePosition& position) override {
    const uint64_t end_offset = position.offset + event.GetSize();
    if (!has_reached_start_ && std::pair(position.file_number, position.offset) != GetPosition()) {
      const std::pair end(position.file_number, end_offset);
      has_reached_start_ = end == GetPosition();
      return end <= GetPosition() ? OkStatus() : MakePositionError();
    }
    has_reached_start_ = true;
    if (event.type == EventType::kGtid || !BelongsToTransaction(event.type)) {
      const bool was_skipping = is_skipping_;
      is_skipping_ = event.type == EventType::kGtid && request_.known_gtids &&
                     request_.known_gtids->Contains(stream_.uuid(), position.last_gtid_number);
      if (was_skipping && !is_skipping_) TL_RETURN_IF_ERROR(SendHeartbeat());
    }
    offset_ = end_offset;
    if (is_skipping_) return OkStatus();
    return SendEvent(
        {.time = event.time.value_or(GetCommitTime(timestamp)), .end_offset = end_offset}, event);
  }

  Status VisitProgress(const ResumePoint& point, const FilePosition& position) override {
    if (point.timestamp < present_timestamp_) return OkStatus();
    if (!has_reached_start_) return MakePositionError();
    if (request_.known_gtids &&
        request_.known_gtids->GetLastNumber(stream_.uuid()) > position.last_gtid_number) {
      return MakeError(errors::kBinaryLogUnreadable,
                       "The replica has GTIDs of {} beyond the last one of the binary log, {}",
                       FormatUuid(stream_.uuid()), position.last_gtid_number);
    }
    return OkStatus();
  }

  Status SendHeartbeatIfDue() {
    if (request_.heartbeat_period == Duration::zero()) return OkStatus();
    const MonotonicTime now = context_.GetTime();
    if (std::exchange(has_sent_event_, false)) last_event_time_ = now;
    const bool is_due = has_sent_format_ && now - last_event_time_ >= request_.heartbeat_period;
    return is_due ? SendHeartbeat() : OkStatus();
  }

 private:
  std::pair<uint64_t, uint64_t> GetPosition() const { return {file_number_, offset_}; }

  Status MakePositionError() const {
    return MakeError(errors::kBinaryLogUnreadable, "No event starts at position {} of '{}'",
                     offset_, stream_.FormatFileName(file_number_));
  }

  Status SendEvent(EventHeader header, const Event& event) {
    header.server_id = stream_.GetServerId();
    has_sent_event_ = true;
    has_sent_format_ |= event.type == EventType::kFormatDescription;
    return sink_.SendEvent(header, event);
  }

  Status SendFileName(bool has_checksum) {
    return SendEvent({.is_artificial = true, .has_checksum = has_checksum},
                     MakeRotateEvent(stream_.FormatFileName(file_number_), offset_));
  }

  Status SendHeartbeat() {
    return SendEvent({.end_offset = offset_},
                     {EventType::kHeartbeat, stream_.FormatFileName(file_number_)});
  }

  const ReaderContext& context_;
  const Stream& stream_;
  const DumpRequest& request_;
  const Timestamp present_timestamp_;
  EventSink& sink_;
  // The client's position.
  uint64_t file_number_;
  uint64_t offset_;
  bool has_reached_start_ = false;
  bool is_skipping_ = false;  // The client has the current transaction.
  bool has_sent_format_ = false;
  bool has_sent_event_ = false;  // Since `last_event_time_`.
  MonotonicTime last_event_time_;
};

// The changes between two activations are in neither log, so a client needs a later snapshot.
Status CheckIsNotPositionOfEarlierLog(const Stream& stream, const GtidSet& known_gtids) {
  if (known_gtids.GetLastNumber(stream.uuid()) != 0) return OkStatus();
  for (const std::string& uuid : known_gtids.ListUuids()) {
    if (!stream.IsUuidOfEarlierLog(uuid)) continue;
    return MakeError(errors::kBinaryLogUnreadable,
                     "The replica has GTIDs of {}, a binary log that has been turned off, and none "
                     "of the current log {}. Reset its GTIDs, and load a new snapshot",
                     FormatUuid(uuid), FormatUuid(stream.uuid()));
  }
  return OkStatus();
}

StatusOr<FileStart> FindFirstFile(const ReaderContext& context, const Stream& stream,
                                  const DumpRequest& request) {
  if (request.known_gtids && request.file_name.empty()) {
    TL_RETURN_IF_ERROR(CheckIsNotPositionOfEarlierLog(stream, *request.known_gtids));
    const uint64_t number = request.known_gtids->FindFirstMissingNumber(stream.uuid());
    TL_ASSIGN_OR_RETURN(const std::optional<FileStart> file,
                        FindFile(context, stream, UINT64_MAX, [number](const FileStart& candidate) {
                          return candidate.previous_gtid_number < number;
                        }));
    if (file) return *file;
    return MakeError(errors::kBinaryLogUnreadable,
                     "Cannot replicate because the source purged required binary logs: {}:{} has "
                     "expired",
                     FormatUuid(stream.uuid()), number);
  }
  std::optional<FileStart> file;
  const bool needs_oldest = request.file_name.empty();
  if (const auto number = needs_oldest ? UINT64_MAX : stream.ParseFileName(request.file_name)) {
    TL_RETURN_IF_ERROR(VisitFiles(context, stream, *number, [&](const FileStart& candidate) {
      file = candidate;
      return needs_oldest;
    }));
  }
  if (file) return *file;
  return MakeError(errors::kBinaryLogUnreadable,
                   "Could not find first log file name in binary log index file");
}

}  // namespace

StatusOr<DumpRequest> ParseDumpRequest(std::string_view arguments, bool has_gtids) {
  constexpr uint16_t kNonBlockingFlag = 1;
  DumpRequest request;
  ByteReader reader(arguments);
  if (!has_gtids) request.offset = reader.ReadFixed<uint32_t>();
  const auto flags = reader.ReadFixed<uint16_t>();
  const auto client_server_id = reader.ReadFixed<uint32_t>();
  request.ends_at_present = (flags & kNonBlockingFlag) != 0 || client_server_id == 0;
  if (has_gtids) {
    request.file_name = reader.ReadRaw(reader.ReadFixed<uint32_t>());
    request.offset = reader.ReadFixed<uint64_t>();
    const std::string_view gtids = reader.ReadRaw(reader.ReadFixed<uint32_t>());
    TL_ASSIGN_OR_RETURN(request.known_gtids, gtids.empty() ? GtidSet() : GtidSet::Decode(gtids));
  } else {
    request.file_name = reader.remaining();
  }
  if (!reader.ok()) return MakeError(errors::kMalformedPacket, "The dump request is incomplete");
  request.file_name.erase(std::min(request.file_name.find('\0'), request.file_name.size()));
  if (request.known_gtids && request.file_name.empty()) request.offset = kFirstEventOffset;
  return request;
}

Status DumpLog(const ReaderContext& context, const Stream& stream, const DumpRequest& request,
               EventSink& sink) {
  TL_RETURN_IF_ERROR(stream.CheckValidity(*context.GetMap()));
  TL_ASSIGN_OR_RETURN(const FileStart file, FindFirstFile(context, stream, request));
  TL_ASSIGN_OR_RETURN(const Timestamp present_timestamp,
                      ReadLeafClocks(context, stream.partitions()));
  DumpVisitor visitor(context, stream, request,
                      stream.ParseFileName(request.file_name).value_or(file.number),
                      present_timestamp, sink);
  TL_RETURN_IF_ERROR(visitor.SendPreamble());
  const ReaderContext dump_context{context.resources, context.leaves, [&] {
                                     TL_RETURN_IF_ERROR(context.check_interrupt());
                                     return visitor.SendHeartbeatIfDue();
                                   }};
  return ReadFiles(dump_context, stream, file,
                   request.ends_at_present ? present_timestamp : transaction::kMaxTimestamp,
                   visitor)
      .status();
}

}  // namespace twinleaf::binlog
