#ifndef TWINLEAF_BINLOG_EVENT_H_
#define TWINLEAF_BINLOG_EVENT_H_

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"

// The events of MySQL's binary log format, version 4, with CRC32 checksums.
namespace twinleaf::binlog {

enum class EventType : uint8_t {
  kQuery = 2,
  kRotate = 4,
  kFormatDescription = 15,
  kCommit = 16,  // XID_EVENT
  kTableMap = 19,
  kHeartbeat = 27,
  kWriteRows = 30,
  kUpdateRows = 31,
  kDeleteRows = 32,
  kGtid = 33,
  kPreviousGtids = 35,
};

inline constexpr size_t kEventHeaderSize = 19;
inline constexpr size_t kChecksumSize = 4;
// The offset of a file's first event, which follows a magic number.
inline constexpr uint64_t kFirstEventOffset = 4;

struct Event {
  size_t GetSize() const { return kEventHeaderSize + body.size() + kChecksumSize; }

  EventType type{};
  std::string body;
};

struct EventHeader {
  WallTime time;
  uint32_t server_id = 0;
  uint64_t end_offset = 0;     // In the file. Only the low 32 bits are sent.
  bool is_artificial = false;  // The event is in no file.
  bool has_checksum = true;
};

void WriteEvent(const EventHeader& header, const Event& event, ByteWriter& writer);

// Writes the low `size` bytes of `value`.
void WriteLittleEndian(uint64_t value, size_t size, ByteWriter& writer);
void WriteBigEndian(uint64_t value, size_t size, ByteWriter& writer);
// These write MySQL's length-encoded forms.
void WritePackedInteger(uint64_t value, ByteWriter& writer);
void WritePackedString(std::string_view text, ByteWriter& writer);

Event MakeFormatDescriptionEvent();
Event MakeRotateEvent(std::string_view file_name, uint64_t offset);
// The statement runs with utf8mb4, in UTC, without foreign key checks and with an empty sql_mode.
Event MakeQueryEvent(std::string_view database, std::string_view statement);
Event MakeCommitEvent(uint64_t transaction_id);

struct GtidDescription {
  std::string_view uuid;
  uint64_t number = 0;
  uint64_t number_in_file = 0;  // From 1.
  WallTime commit_time;
};
// `events` are the other events of the transaction.
Event MakeGtidEvent(const GtidDescription& gtid, const std::vector<Event>& events);

}  // namespace twinleaf::binlog

#endif  // TWINLEAF_BINLOG_EVENT_H_
