#include "aggregator/replication/binary_log.h"

#include <algorithm>
#include <charconv>
#include <chrono>
#include <string>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "binlog/activation.h"
#include "binlog/dump.h"
#include "binlog/file_reader.h"
#include "sql/lexer.h"
#include "topology/change_log_state.h"
#include "types/conversion.h"
#include "types/utf8.h"

namespace twinleaf::aggregator {
namespace {

using binlog::FilePosition;
using binlog::FileStart;
using binlog::ReaderContext;
using binlog::Stream;

// It outlasts a failover.
constexpr Duration kStatementTimeout = std::chrono::seconds(30);

uint32_t GetAccountStreamIndex(const Session& session) {
  constexpr std::string_view kMarker = "_stream_";
  const std::string_view user = session.identity().user;
  const size_t offset = user.rfind(kMarker);
  uint32_t index = 0;
  if (offset == std::string_view::npos) return 0;
  return std::from_chars(user.begin() + offset + kMarker.size(), user.end(), index).ptr ==
                 user.end()
             ? index
             : 0;
}

// `check_interrupt` lets other fibers run.
ReaderContext MakeStatementContext(SqlThread& thread, std::function<Status()> check_interrupt) {
  return {thread.schema_service().resources(), thread.change_log_client(),
          [&thread, check_interrupt = std::move(check_interrupt),
           deadline = thread.GetTime() + kStatementTimeout] {
            if (thread.GetTime() < deadline) return check_interrupt();
            return MakeError(errors::kRetryable,
                             "The binary log needs all partitions, and one is unavailable or has a "
                             "transaction in doubt");
          }};
}

ReaderContext MakeStatementContext(Session& session) {
  return MakeStatementContext(session.thread(), [&session] { return session.CheckInterrupt(); });
}

StatusOr<Stream> FindStream(Session& session) {
  session.SynchronizeMetadata();
  return Stream::Find(*session.thread().control().GetMap(), GetAccountStreamIndex(session));
}

// Without a `snapshot_timestamp`, the position follows all acknowledged commits.
StatusOr<FilePosition> FindCurrentPosition(const ReaderContext& context, const Stream& stream,
                                           binlog::Timestamp snapshot_timestamp) {
  TL_RETURN_IF_ERROR(stream.CheckValidity(*context.GetMap()));
  if (snapshot_timestamp != 0) return FindPosition(context, stream, snapshot_timestamp);
  TL_ASSIGN_OR_RETURN(const auto timestamp, ReadLeafClocks(context, stream.partitions()));
  return FindPosition(context, stream, timestamp);
}

std::string FormatGtidsUpTo(const Stream& stream, uint64_t last_number) {
  GtidSet gtids;
  gtids.AddRange(stream.uuid(), 1, last_number);
  return gtids.Format();
}

// Variables are read while the statement is planned, before the session has its deadline.
MonotonicTime GetPlanningDeadline(const Session& session) {
  const uint64_t timeout_ms =
      std::min<uint64_t>(session.settings().max_execution_time_ms, UINT32_MAX);
  const sql::Token first_token = sql::Lexer(session.statement_text(), {}).ReadToken();
  return timeout_ms != 0 && ToLowerAscii(first_token.text) == "select"
             ? session.start_time() + std::chrono::milliseconds(timeout_ms)
             : MonotonicTime::max();
}

StatusOr<uint64_t> FindLastGtidNumber(bool is_purged, const Stream& stream,
                                      const Session& session) {
  if (io::GetRemainingStackSize() == SIZE_MAX) {
    return MakeUnsupportedError("gtid_executed or gtid_purged in a very long statement");
  }
  io::TimeSlice time_slice;
  const MonotonicTime deadline = GetPlanningDeadline(session);
  const ReaderContext context = MakeStatementContext(session.thread(), [&] {
    return session.GetInterruptStatus(
        time_slice.YieldIfExpired(*session.thread().environment().clock, io::WorkClass::kStatement),
        deadline);
  });
  if (!is_purged) {
    TL_ASSIGN_OR_RETURN(const FilePosition position,
                        FindCurrentPosition(context, stream, session.GetSnapshotTimestamp()));
    return position.last_gtid_number;
  }
  uint64_t number = 0;
  TL_RETURN_IF_ERROR(VisitFiles(context, stream, UINT64_MAX, [&](const FileStart& file) {
    number = file.previous_gtid_number;
    return true;
  }));
  return number;
}

// Returns the user variable with which a replica configures its connection. `name` lacks the
// prefix.
Value GetReplicaSetting(const Session& session, std::string_view name) {
  Value value = session.GetUserVariable(fmt::format("source_{}", name));
  return value.is_null() ? session.GetUserVariable(fmt::format("master_{}", name))
                         : std::move(value);
}

class ChannelSink final : public binlog::EventSink {
 public:
  ChannelSink(SqlThread& thread, ClientChannel& channel) : thread_(thread), channel_(channel) {}

  Status SendEvent(const binlog::EventHeader& header, const binlog::Event& event) override {
    if (!event.spilled_parts.empty()) return SendLargeEvent(header, event);
    {
      mysql::MessageWriter writer = channel_.BeginMessage();
      writer.WriteByte(0);
      WriteEvent(header, event, writer);
    }
    if (event.type == binlog::EventType::kGtid) {
      thread_.statistics().binary_log_lag.Record(
          std::max(thread_.environment().clock->GetWallTime() - header.time, Duration::zero()));
    }
    return channel_.IsOutputFull() ? channel_.WaitForOutputSpace() : OkStatus();
  }

 private:
  Status SendLargeEvent(const binlog::EventHeader& header, const binlog::Event& event) {
    uint64_t unsent_size = 1 + event.GetSize();
    size_t packet_room = 0;
    const auto start_packet = [&] {
      packet_room = std::min<uint64_t>(unsent_size, mysql::kMaxPayloadSize);
      std::string packet_header;
      ByteWriter(&packet_header).WriteFixed<uint32_t>(packet_room | channel_.sequence() << 24);
      channel_.SendPackets(packet_header, channel_.sequence() + 1);
    };
    const auto send_bytes = [&](std::string_view bytes) {
      while (!bytes.empty()) {
        if (packet_room == 0) start_packet();
        const std::string_view part = bytes.substr(0, packet_room);
        channel_.SendPackets(part, channel_.sequence());
        packet_room -= part.size();
        unsent_size -= part.size();
        bytes.remove_prefix(part.size());
      }
      return channel_.IsOutputFull() ? channel_.WaitForOutputSpace() : OkStatus();
    };
    Status status = send_bytes(std::string(1, '\0'));
    if (status.ok()) status = VisitEventBytes(header, event, send_bytes);
    // A message ends with a packet that is not full.
    if (status.ok() && (1 + event.GetSize()) % mysql::kMaxPayloadSize == 0) start_packet();
    // The client would take an error for a part of the event.
    if (!status.ok()) channel_.Close();
    return status;
  }

  SqlThread& thread_;
  ClientChannel& channel_;
};

}  // namespace

Status SetBinaryLogging(bool is_enabled, Session& session) {
  session.SynchronizeMetadata();
  const ReaderContext context = MakeStatementContext(session);
  const uint32_t stream_count =
      session.metadata().global_variables.settings().parallel_stream_count;
  TL_RETURN_IF_ERROR(is_enabled ? StartBinaryLog(context, stream_count) : StopBinaryLog(context));
  session.thread().WaitForAggregators();
  return OkStatus();
}

GtidSet GetImportedGtids(const Metadata& metadata) {
  return GtidSet::Parse(metadata.global_variables.Get(**FindVariable("gtid_purged")).GetString())
      .value_or(GtidSet());
}

Status AddImportedGtids(GtidSet gtids, const Metadata& metadata, ClusterVersion active_version,
                        catalog::CatalogEditor& editor) {
  constexpr size_t kMaxBaselineSize = 4096;
  gtids.AddSet(GetImportedGtids(metadata));
  const Value text = Value::String(gtids.Format());
  if (active_version < cluster_version::kSafetyFixes &&
      (gtids.HasTags() || text.GetString().size() > kMaxBaselineSize)) {
    return MakeUnsupportedError(
        fmt::format("gtid_purged with tags or of more than {} bytes before FINALIZE UPGRADE",
                    kMaxBaselineSize));
  }
  TL_RETURN_IF_ERROR(SystemVariables().Set("gtid_purged", text));
  PutGlobalVariable("gtid_purged", text, editor);
  return OkStatus();
}

StatusOr<std::optional<Value>> FindBinaryLogVariable(std::string_view name,
                                                     const topology::ClusterMap& map,
                                                     const Session& session) {
  constexpr std::string_view kNames[] = {"gtid_executed", "gtid_mode", "gtid_purged",
                                         "log_bin",       "server_id", "server_uuid"};
  if (std::ranges::count(kNames, name) == 0) return std::nullopt;
  const StatusOr<Stream> stream = Stream::Find(map, GetAccountStreamIndex(session));
  if (!stream.ok()) return std::nullopt;
  if (name == "log_bin") return Value::Bool(true);
  if (name == "gtid_mode") return Value::String("ON");
  if (name == "server_id") return Value::Uint(stream->GetServerId());
  if (name == "server_uuid") return Value::String(FormatUuid(stream->uuid()));
  // The other two need all partitions, so the SHOW VARIABLES with which drivers connect skips them.
  const bool is_purged = name == "gtid_purged";
  if (ToLowerAscii(session.statement_text()).find(is_purged ? "_purged" : "_executed") ==
      std::string::npos) {
    return Value::String("");
  }
  TL_ASSIGN_OR_RETURN(const uint64_t number, FindLastGtidNumber(is_purged, *stream, session));
  return Value::String(FormatGtidsUpTo(*stream, number));
}

Status ShowBinaryLogStatus(const Request& request) {
  Session& session = request.session;
  std::vector<Row> rows;
  if (const StatusOr<Stream> stream = FindStream(session); stream.ok()) {
    TL_ASSIGN_OR_RETURN(const FilePosition position,
                        FindCurrentPosition(MakeStatementContext(session), *stream,
                                            session.GetSnapshotTimestamp()));
    rows.push_back({Value::String(stream->FormatFileName(position.file_number)),
                    Value::Uint(position.offset), Value::String(""), Value::String(""),
                    Value::String(FormatGtidsUpTo(*stream, position.last_gtid_number))});
  }
  return request.result.SendTable(
      {"File", "Position", "Binlog_Do_DB", "Binlog_Ignore_DB", "Executed_Gtid_Set"}, rows);
}

Status ShowBinaryLogs(const Request& request) {
  TL_ASSIGN_OR_RETURN(const Stream stream, FindStream(request.session));
  const ReaderContext context = MakeStatementContext(request.session);
  TL_ASSIGN_OR_RETURN(const FilePosition end, FindCurrentPosition(context, stream, 0));
  // By the distance from the last file. The size of a file whose successor is not indexed yet is 0.
  std::vector<uint64_t> sizes = {end.offset};
  uint64_t first_number = end.file_number;
  TL_RETURN_IF_ERROR(VisitFiles(context, stream, end.file_number, [&](const FileStart& file) {
    first_number = file.number;
    sizes.resize(end.file_number - file.number + 1);
    sizes.push_back(file.previous_file_size);
    return true;
  }));
  std::vector<Row> rows;
  for (uint64_t number = first_number; number <= end.file_number; ++number) {
    rows.push_back({Value::String(stream.FormatFileName(number)),
                    Value::Uint(sizes[end.file_number - number]), Value::String("No")});
  }
  return request.result.SendTable({"Log_name", "File_size", "Encrypted"}, rows);
}

Status DumpBinaryLog(std::string_view arguments, bool has_gtids, Session& session,
                     ClientChannel& channel, absl::FunctionRef<Status()> check_connection) {
  SqlThread& thread = session.thread();
  const auto check_privilege = [&] {
    return CheckPrivileges(session.account(), privilege::kReplicationSlave);
  };
  TL_RETURN_IF_ERROR(session.ConfirmAccount());
  StatusOr<Stream> stream = FindStream(session);
  TL_RETURN_IF_ERROR(check_privilege());
  TL_ASSIGN_OR_RETURN(binlog::DumpRequest request, binlog::ParseDumpRequest(arguments, has_gtids));
  if (!stream.ok())
    return MakeErrorFromText(errors::kBinaryLogUnreadable, GetMessage(stream.status()));
  const Value checksum = GetReplicaSetting(session, "binlog_checksum");
  if (checksum.kind() != ValueKind::kString) {
    return MakeError(
        errors::kBinaryLogUnreadable,
        "Events have CRC32 checksums, and the client has not set @source_binlog_checksum");
  }
  request.expects_initial_checksum = ToLowerAscii(checksum.GetString()) == "crc32";
  if (const Value period = GetReplicaSetting(session, "heartbeat_period"); !period.is_null()) {
    request.heartbeat_period = std::chrono::nanoseconds(
        static_cast<int64_t>(std::clamp<Int128>(ConvertToInteger(period), 0, INT64_MAX)));
  }
  const ReaderContext context{
      thread.schema_service().resources(), thread.change_log_client(), [&] {
        if (thread.GetMetadata()->version() != session.metadata().version()) {
          session.PinMetadata();
          TL_RETURN_IF_ERROR(check_privilege());
        }
        TL_RETURN_IF_ERROR(check_connection());
        return session.CheckInterrupt();
      }};
  session.set_statement_text("Binlog Dump");
  ChannelSink sink(thread, channel);
  thread.statistics().binary_log_reader_count.Add();
  Status status = DumpLog(context, *stream, request, sink);
  thread.statistics().binary_log_reader_count.Add(-1);
  return status;
}

}  // namespace twinleaf::aggregator
