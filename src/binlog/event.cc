#include "binlog/event.h"

#include <zlib.h>

#include <chrono>

namespace twinleaf::binlog {
namespace {

// The sizes of the fixed parts of the event types 1 to 41, as in MySQL 8.0.
constexpr uint8_t kPostHeaderSizes[] = {0,  13, 0,  8,  0,  0,  0, 0,  4,  0, 4,  0,  0, 0,
                                        98, 0,  4,  26, 8,  0,  0, 0,  8,  8, 8,  2,  0, 0,
                                        0,  10, 10, 10, 42, 42, 0, 18, 52, 0, 10, 40, 0};
// Clients choose their decoders by this version. It is part of the log's bytes, so it does not
// follow the server's version.
constexpr std::string_view kWriterVersion = "8.0.36-Twinleaf";
constexpr uint32_t kWriterVersionNumber = 80036;

std::string EncodeStatusVariables(const QuerySettings& settings) {
  std::string bytes;
  ByteWriter writer(&bytes);
  writer.WriteFixed(StatusVariable::kFlags);
  writer.WriteFixed(kQuerySkipsForeignKeys);
  writer.WriteFixed(StatusVariable::kSqlMode);
  writer.WriteFixed(settings.sql_mode_flags);
  writer.WriteFixed(StatusVariable::kCharacterSets);  // Of the client, connection and server.
  writer.WriteFixed(mysql::kDefaultCollationId);
  writer.WriteFixed(settings.connection_collation_id);
  writer.WriteFixed(mysql::kDefaultCollationId);
  writer.WriteFixed(StatusVariable::kTimeZone);
  writer.WriteString(settings.time_zone);
  writer.WriteFixed(StatusVariable::kExplicitDefaultsForTimestamp);
  writer.WriteBool(true);
  writer.WriteFixed(StatusVariable::kDefaultUtf8mb4Collation);
  writer.WriteFixed(mysql::kDefaultCollationId);
  return bytes;
}

size_t GetPackedIntegerSize(uint64_t value) {
  if (value < 0xfb) return 1;
  return value <= 0xffff ? 3 : value <= 0xffffff ? 4 : 9;
}

void WriteHeader(const EventHeader& header, const Event& event, ByteWriter& writer) {
  constexpr uint16_t kSuppressUseFlag = 0x8;
  constexpr uint16_t kArtificialFlag = 0x20;
  writer.WriteFixed<uint32_t>(header.time.time_since_epoch() / std::chrono::seconds(1));
  writer.WriteFixed(event.type);
  writer.WriteFixed(header.server_id);
  writer.WriteFixed<uint32_t>(event.GetSize() - (header.has_checksum ? 0 : kChecksumSize));
  writer.WriteFixed<uint32_t>(header.end_offset);
  writer.WriteFixed<uint16_t>((header.is_artificial ? kArtificialFlag : 0) |
                              (event.suppresses_use ? kSuppressUseFlag : 0));
}

}  // namespace

void WriteEvent(const EventHeader& header, const Event& event, ByteWriter& writer) {
  const size_t start = writer.output()->size();
  WriteHeader(header, event, writer);
  writer.WriteRaw(event.body);
  if (!header.has_checksum) return;
  writer.WriteFixed(ComputeCrc32(std::string_view(*writer.output()).substr(start)));
}

Status VisitEventBytes(const EventHeader& header, const Event& event,
                       spill::SpilledBytes::PieceVisitor visit) {
  uint32_t checksum = 0;
  const auto add_piece = [&](std::string_view piece) {
    checksum = crc32_z(checksum, reinterpret_cast<const Bytef*>(piece.data()), piece.size());
    return visit(piece);
  };
  std::string bytes;
  ByteWriter writer(&bytes);
  WriteHeader(header, event, writer);
  TL_RETURN_IF_ERROR(add_piece(bytes));
  const std::string_view body = event.body;
  size_t start = 0;
  for (const auto& [offset, part] : event.spilled_parts) {
    TL_RETURN_IF_ERROR(add_piece(body.substr(start, offset - start)));
    TL_RETURN_IF_ERROR(part.VisitPieces(add_piece));
    start = offset;
  }
  TL_RETURN_IF_ERROR(add_piece(body.substr(start)));
  bytes.clear();
  writer.WriteFixed(checksum);
  return visit(bytes);
}

uint32_t ComputeCrc32(std::string_view bytes) {
  return crc32_z(0, reinterpret_cast<const Bytef*>(bytes.data()), bytes.size());
}

void WriteLittleEndian(uint64_t value, size_t size, ByteWriter& writer) {
  writer.WriteRaw({reinterpret_cast<const char*>(&value), size});
}

void WriteBigEndian(uint64_t value, size_t size, ByteWriter& writer) {
  const uint64_t swapped = __builtin_bswap64(value);
  writer.WriteRaw({reinterpret_cast<const char*>(&swapped) + sizeof(value) - size, size});
}

void WritePackedInteger(uint64_t value, ByteWriter& writer) {
  const size_t size = GetPackedIntegerSize(value);
  if (size == 1) return writer.WriteFixed<uint8_t>(value);
  writer.WriteFixed<uint8_t>(size == 3 ? 0xfc : size == 4 ? 0xfd : 0xfe);
  WriteLittleEndian(value, size - 1, writer);
}

void WritePackedString(std::string_view text, ByteWriter& writer) {
  WritePackedInteger(text.size(), writer);
  writer.WriteRaw(text);
}

Event MakeFormatDescriptionEvent() {
  constexpr uint16_t kFormatVersion = 4;
  constexpr size_t kVersionFieldSize = 50;
  constexpr uint8_t kCrc32Algorithm = 1;
  Event event{EventType::kFormatDescription};
  ByteWriter writer(&event.body);
  writer.WriteFixed(kFormatVersion);
  writer.WriteRaw(kWriterVersion);
  event.body.append(kVersionFieldSize - kWriterVersion.size(), '\0');
  writer.WriteFixed<uint32_t>(0);  // Any other creation time would report a restart.
  writer.WriteFixed<uint8_t>(kEventHeaderSize);
  for (const uint8_t size : kPostHeaderSizes) writer.WriteFixed(size);
  writer.WriteFixed(kCrc32Algorithm);
  return event;
}

Event MakeRotateEvent(std::string_view file_name, uint64_t offset) {
  Event event{EventType::kRotate};
  ByteWriter(&event.body).WriteFixed(offset);
  event.body.append(file_name);
  return event;
}

Event MakeQueryEvent(std::string_view database, std::string_view statement,
                     const QuerySettings& settings) {
  const std::string variables = EncodeStatusVariables(settings);
  Event event{
      .type = EventType::kQuery, .time = settings.time, .suppresses_use = settings.suppresses_use};
  ByteWriter writer(&event.body);
  writer.WriteFixed<uint64_t>(0);  // The connection id and the duration.
  writer.WriteFixed<uint8_t>(database.size());
  writer.WriteFixed<uint16_t>(0);  // The error code.
  writer.WriteFixed<uint16_t>(variables.size());
  event.body.append(variables).append(database).append(1, '\0').append(statement);
  return event;
}

Event MakeCommitEvent(uint64_t transaction_id) {
  Event event{EventType::kCommit};
  ByteWriter(&event.body).WriteFixed(transaction_id);
  return event;
}

Event MakeGtidEvent(const GtidDescription& gtid, const TransactionEvents& events) {
  constexpr uint8_t kLogicalClockTypeCode = 2;
  constexpr size_t kCommitTimeSize = 7;
  Event event{EventType::kGtid};
  ByteWriter writer(&event.body);
  writer.WriteBool(events.is_statement);
  writer.WriteRaw(gtid.uuid);
  writer.WriteFixed(gtid.number);
  writer.WriteFixed(kLogicalClockTypeCode);
  writer.WriteFixed(gtid.number_in_file - 1);  // It depends on its predecessor.
  writer.WriteFixed(gtid.number_in_file);
  WriteLittleEndian(gtid.commit_time.time_since_epoch() / std::chrono::microseconds(1),
                    kCommitTimeSize, writer);
  // The size of the transaction includes its own encoding.
  const uint64_t size = event.GetSize() + sizeof(kWriterVersionNumber) + events.size;
  size_t field_size = 1;
  while (GetPackedIntegerSize(size + field_size) != field_size) ++field_size;
  WritePackedInteger(size + field_size, writer);
  writer.WriteFixed(kWriterVersionNumber);
  return event;
}

}  // namespace twinleaf::binlog
