#ifndef TWINLEAF_BINLOG_DUMP_H_
#define TWINLEAF_BINLOG_DUMP_H_

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/gtid_set.h"
#include "binlog/event.h"
#include "binlog/stream.h"

// COM_BINLOG_DUMP and COM_BINLOG_DUMP_GTID, with which a client reads the binary log.
namespace twinleaf::binlog {

struct DumpRequest {
  // The start. An empty name stands for the oldest file.
  std::string file_name;
  uint64_t offset = kFirstEventOffset;
  // These transactions are omitted. Without a file name, they also determine the start.
  std::optional<GtidSet> known_gtids;
  bool ends_at_present = false;

  // These two come from the session's user variables.
  Duration heartbeat_period{};  // Zero means none.
  bool expects_initial_checksum = true;
};

// `arguments` follow the command's code.
StatusOr<DumpRequest> ParseDumpRequest(std::string_view arguments, bool has_gtids);

class EventSink {
 public:
  virtual ~EventSink() = default;

  // Waits while the client is behind.
  virtual Status SendEvent(const EventHeader& header, const Event& event) = 0;
};

// Returns only after an error, unless `request.ends_at_present`. A start that is not part of the
// retained log gives errors::kBinaryLogUnreadable.
Status DumpLog(const ReaderContext& context, const Stream& stream, const DumpRequest& request,
               EventSink& sink);

}  // namespace twinleaf::binlog

#endif  // TWINLEAF_BINLOG_DUMP_H_
