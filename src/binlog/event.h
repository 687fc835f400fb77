#ifndef TWINLEAF_BINLOG_EVENT_H_
#define TWINLEAF_BINLOG_EVENT_H_

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"
#include "base/time.h"
#include "mysql/constants.h"
#include "spill/spilled_bytes.h"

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

// The settings of a session that precede the text of a kQuery event.
enum class StatusVariable : uint8_t {
  kFlags = 0,
  kSqlMode = 1,
  kAutoIncrement = 3,
  kCharacterSets = 4,
  kTimeZone = 5,
  kCatalog = 6,
  kTimeNameLocale = 7,
  kDatabaseCollation = 8,
  kInvoker = 11,
  kUpdatedDatabases = 12,
  kMicroseconds = 13,
  kExplicitDefaultsForTimestamp = 16,
  kSchemaChangeXid = 17,
  kDefaultUtf8mb4Collation = 18,
};

// The optional fields of a kTableMap event.
enum class MetadataField : uint8_t {
  kSignedness = 1,
  kDefaultCollation = 2,
  kColumnCollations = 3,
  kColumnNames = 4,
  kSetMembers = 5,
  kEnumMembers = 6,
  kPrimaryKey = 8,
  kPrimaryKeyWithPrefixes = 9,
  kMemberCollations = 11,
};

// The flags for foreign_key_checks = 0, of StatusVariable::kFlags and of a row event.
inline constexpr uint32_t kQuerySkipsForeignKeys = 1U << 26;
inline constexpr uint16_t kRowsSkipForeignKeys = 2;

// NO_AUTO_VALUE_ON_ZERO in StatusVariable::kSqlMode.
inline constexpr uint64_t kNoAutoValueOnZero = 1 << 19;

inline constexpr size_t kEventHeaderSize = 19;
inline constexpr size_t kChecksumSize = 4;
// The offset of a file's first event, which follows a magic number.
inline constexpr uint64_t kFirstEventOffset = 4;

struct SpilledRange {
  Status VisitPieces(spill::SpilledBytes::PieceVisitor visit) const {
    return spill::SpilledBytes::Reader(bytes.get()).VisitRange(offset, size, visit);
  }

  std::shared_ptr<const spill::SpilledBytes> bytes;
  uint64_t offset = 0;
  uint64_t size = 0;
};

struct Event {
  size_t GetSize() const {
    size_t size = kEventHeaderSize + body.size() + kChecksumSize;
    for (const auto& [offset, part] : spilled_parts) size += part.size;
    return size;
  }

  EventType type{};
  std::string body;
  std::optional<WallTime> time;  // Replaces the commit time in the header.
  // The statement creates, alters or drops its database, so no USE may precede it.
  bool suppresses_use = false;
  // Each belongs before this offset of `body`. In order.
  std::vector<std::pair<size_t, SpilledRange>> spilled_parts;
};

struct EventHeader {
  WallTime time;
  uint32_t server_id = 0;
  uint64_t end_offset = 0;     // In the file. Only the low 32 bits are sent.
  bool is_artificial = false;  // The event is in no file.
  bool has_checksum = true;
};

// `event` has no spilled parts.
void WriteEvent(const EventHeader& header, const Event& event, ByteWriter& writer);
// Passes the same bytes of any event with a checksum to `visit`. It needs a fiber.
Status VisitEventBytes(const EventHeader& header, const Event& event,
                       spill::SpilledBytes::PieceVisitor visit);

uint32_t ComputeCrc32(std::string_view bytes);

// The first bit of `bitmap` is the lowest of its first byte.
inline void SetBit(size_t index, std::string& bitmap) {
  bitmap[index / 8] = static_cast<char>(bitmap[index / 8] | 1 << index % 8);
}

// Writes the low `size` bytes of `value`.
void WriteLittleEndian(uint64_t value, size_t size, ByteWriter& writer);
void WriteBigEndian(uint64_t value, size_t size, ByteWriter& writer);
// These write MySQL's length-encoded forms.
void WritePackedInteger(uint64_t value, ByteWriter& writer);
void WritePackedString(std::string_view text, ByteWriter& writer);

Event MakeFormatDescriptionEvent();
Event MakeRotateEvent(std::string_view file_name, uint64_t offset);

struct QuerySettings {
  uint64_t sql_mode_flags = 0;
  std::string time_zone = "+00:00";
  uint16_t connection_collation_id = mysql::kDefaultCollationId;
  std::optional<WallTime> time;  // The default is the commit time.
  bool suppresses_use = false;   // See Event.
};
// The statement is in utf8mb4, and runs without foreign key checks.
Event MakeQueryEvent(std::string_view database, std::string_view statement,
                     const QuerySettings& settings = {});
Event MakeCommitEvent(uint64_t transaction_id);

using EventVisitor = absl::FunctionRef<Status(const Event&)>;

// The events of a transaction that follow its GTID event. They need not fit in memory.
struct TransactionEvents {
  bool is_statement = false;
  uint64_t size = 0;  // The sum of Event::GetSize().
  absl::FunctionRef<Status(EventVisitor)> visit_events;
};

struct GtidDescription {
  std::string_view uuid;
  uint64_t number = 0;
  uint64_t number_in_file = 0;  // From 1.
  WallTime commit_time;
};
Event MakeGtidEvent(const GtidDescription& gtid, const TransactionEvents& events);

}  // namespace twinleaf::binlog

#endif  // TWINLEAF_BINLOG_EVENT_H_
