#include "binlog/source/event_decoder.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <chrono>
#include <utility>

#include "base/errors.h"
#include "base/gtid_set.h"
#include "mysql/packet.h"

namespace twinleaf::binlog {
namespace {

constexpr size_t kTableIdSize = 6;
// STOP, ROTATE, FORMAT_DESCRIPTION, HEARTBEAT, IGNORABLE, ROWS_QUERY, PREVIOUS_GTIDS, HEARTBEAT_V2.
constexpr uint8_t kIgnoredTypeCodes[] = {3, 4, 15, 27, 28, 29, 35, 41};
constexpr EventType kSecondHeartbeatType{41};
constexpr EventType kTaggedGtidType{42};

Status MakeMalformedEventError(EventType type) {
  return MakeError(errors::kCorruption, "The source has sent a malformed event of type {}",
                   static_cast<int>(type));
}

Status MakeSettingError(std::string_view required_setting) {
  return MakeUnsupportedError(fmt::format("a source without {}", required_setting));
}

Status MakeUnsupportedEventError(EventType type) {
  switch (static_cast<int>(type)) {
    case 34:
      return MakeSettingError("gtid_mode = ON");
    case 39:
      return MakeSettingError("binlog_row_value_options = ''");
    case 40:
      return MakeSettingError("binlog_transaction_compression = OFF");
    default:
      return MakeUnsupportedError(
          fmt::format("binary log events of type {}", static_cast<int>(type)));
  }
}

bool GetBit(std::string_view bitmap, size_t index) {
  return index / 8 < bitmap.size() && (bitmap[index / 8] >> index % 8 & 1) != 0;
}

// In MySQL's serialization format, the low one bits of the first byte count the further bytes.
uint64_t ReadPrefixedInteger(ByteReader& reader) {
  const auto first_byte = reader.ReadFixed<uint8_t>();
  const int size = std::countr_one(first_byte);
  const uint64_t rest = ReadLittleEndian(size, reader);
  return size == 8 ? rest : (rest << 8 | first_byte) >> (size + 1);
}

// Returns the UUID with the tag, and the number, which is zero if `body` is malformed.
std::pair<std::string, uint64_t> ReadGtid(EventType type, std::string_view body) {
  ByteReader reader(body);
  if (type == EventType::kGtid) {
    reader.ReadFixed<uint8_t>();
    return {std::string(reader.ReadRaw(kUuidSize)), reader.ReadFixed<uint64_t>()};
  }
  const auto read_field_id = [&](uint64_t expected_id) {
    if (ReadPrefixedInteger(reader) != expected_id) reader.MarkFailed();
  };
  // The format, the size and the last mandatory field precede the flags.
  for (int i = 0; i < 3; ++i) ReadPrefixedInteger(reader);
  read_field_id(0);
  ReadPrefixedInteger(reader);
  read_field_id(1);
  std::string uuid(kUuidSize, '\0');
  for (char& byte : uuid) byte = static_cast<char>(ReadPrefixedInteger(reader));
  read_field_id(2);
  const uint64_t number = ReadPrefixedInteger(reader) / 2;  // The lowest bit is the sign.
  read_field_id(3);
  const std::string_view tag = reader.ReadRaw(ReadPrefixedInteger(reader));
  return {uuid.append(tag), reader.ok() && IsValidGtidTag(tag) ? number : 0};
}

// CREATE TABLE ... SELECT is logged as a definition within the transaction of its rows. The table
// is created before they commit, so the result can be repeated. Returns nothing for other `text`.
std::optional<std::string> ConvertTransactionalCreation(std::string_view text) {
  constexpr std::string_view kSuffix = " START TRANSACTION";
  if (!text.starts_with("CREATE TABLE ") || !text.ends_with(kSuffix)) return std::nullopt;
  text.remove_suffix(kSuffix.size());
  for (const std::string_view prefix : {"CREATE TABLE ", "IF NOT EXISTS "}) {
    if (text.starts_with(prefix)) text.remove_prefix(prefix.size());
  }
  return fmt::format("CREATE TABLE IF NOT EXISTS {}", text);
}

// Returns the type of the column of `target` that takes the values of each column of `source`.
StatusOr<std::vector<const DataType*>> MatchColumns(const SourceTable& source,
                                                    const catalog::Table& target) {
  const size_t visible_count =
      std::ranges::count(target.columns, false, &catalog::Column::is_hidden);
  if (source.columns.size() != visible_count) {
    return MakeError(errors::kInvalidArgument, "Table '{}.{}' has {} columns, but {} at the source",
                     target.database, target.name, visible_count, source.columns.size());
  }
  std::vector<const DataType*> types;
  for (uint32_t position = 0; position < target.columns.size(); ++position) {
    const catalog::Column& column = target.columns[position];
    if (column.is_hidden) continue;
    const SourceColumn& source_column = source.columns[types.size()];
    if (!source_column.name.empty() && source_column.name != column.name &&
        target.FindColumn(source_column.name).value_or(position) != position) {
      return MakeError(errors::kInvalidArgument,
                       "Column '{}' of table '{}.{}' has another position at the source",
                       source_column.name, target.database, target.name);
    }
    if (!source_column.IsStoredExactlyAs(column.type)) {
      return MakeError(errors::kInvalidArgument,
                       "Column '{}' of table '{}.{}' has another type at the source, whose values "
                       "{} cannot store exactly",
                       column.name, target.database, target.name, FormatType(column.type));
    }
    types.push_back(&column.type);
  }
  return types;
}

}  // namespace

bool IsHeartbeat(std::string_view event) {
  ByteReader header(event);
  header.ReadFixed<uint32_t>();
  const auto type = header.ReadFixed<EventType>();
  return type == EventType::kHeartbeat || type == kSecondHeartbeatType;
}

StatusOr<std::vector<SourceRowChange>> SourceRowsEvent::DecodeRows(
    const catalog::Table& target) const {
  TL_ASSIGN_OR_RETURN(const std::vector<const DataType*> types, MatchColumns(*table, target));
  mysql::MessageReader reader(body);
  if (reader.ReadLengthEncodedInteger() != types.size()) return MakeMalformedEventError(type);
  const size_t bitmap_size = (types.size() + 7) / 8;
  for (int image = type == EventType::kUpdateRows ? 2 : 1; image > 0; --image) {
    const std::string_view present_columns = reader.ReadRaw(bitmap_size);
    for (size_t i = 0; i < types.size(); ++i) {
      if (!GetBit(present_columns, i)) return MakeSettingError("binlog_row_image = FULL");
    }
  }
  const auto read_row = [&](LiteralRow& row) -> Status {
    const std::string_view nulls = reader.ReadRaw(bitmap_size);
    for (size_t i = 0; i < types.size(); ++i) {
      std::optional<std::string> literal =
          GetBit(nulls, i) ? "NULL" : ReadLiteral(table->columns[i], *types[i], reader);
      if (!literal) {
        return MakeError(errors::kInvalidArgument,
                         "Column {} of table '{}.{}' has a value at the source that {} cannot "
                         "store exactly",
                         i + 1, target.database, target.name, FormatType(*types[i]));
      }
      row.push_back(*std::move(literal));
    }
    return OkStatus();
  };
  std::vector<SourceRowChange> changes;
  while (!reader.empty()) {
    SourceRowChange& change = changes.emplace_back();
    if (type != EventType::kWriteRows) TL_RETURN_IF_ERROR(read_row(change.old_row));
    if (type != EventType::kDeleteRows) TL_RETURN_IF_ERROR(read_row(change.new_row));
  }
  if (reader.ok()) return changes;
  return MakeError(errors::kCorruption,
                   "A row of '{}.{}' is malformed, or has a type that Twinleaf lacks",
                   target.database, target.name);
}

StatusOr<std::optional<SourceTransaction>> EventDecoder::AddEvent(std::string_view event) {
  ByteReader header(event);
  const WallTime time(std::chrono::seconds(header.ReadFixed<uint32_t>()));
  const auto type = header.ReadFixed<EventType>();
  const bool has_trailer = event.size() >= kEventHeaderSize + kChecksumSize;
  if (type == EventType::kFormatDescription) {
    has_checksums_ = has_trailer && event[event.size() - kChecksumSize - 1] != 0;
  }
  if (std::ranges::count(kIgnoredTypeCodes, static_cast<uint8_t>(type)) != 0) return std::nullopt;
  if (!has_trailer) return MakeMalformedEventError(type);
  if (has_checksums_) {
    ByteReader trailer(event.substr(event.size() - kChecksumSize));
    event.remove_suffix(kChecksumSize);
    if (trailer.ReadFixed<uint32_t>() != ComputeCrc32(event)) return MakeMalformedEventError(type);
  }
  const std::string_view body = event.substr(kEventHeaderSize);
  if (type == EventType::kGtid || type == kTaggedGtidType) {
    auto [uuid, number] = ReadGtid(type, body);
    transaction_ = {std::move(uuid), number, time};
    has_begun_ = false;
    tables_.clear();
    if (transaction_.number == 0 || transaction_.number >= INT64_MAX)
      return MakeMalformedEventError(type);
    return std::nullopt;
  }
  TL_ASSIGN_OR_RETURN(const bool is_complete, AddTransactionEvent(type, time, body));
  if (transaction_.number == 0) return MakeSettingError("gtid_mode = ON");
  if (!is_complete) return std::nullopt;
  buffered_size_ = 0;
  return std::exchange(transaction_, {});
}

StatusOr<bool> EventDecoder::AddTransactionEvent(EventType type, WallTime time,
                                                 std::string_view body) {
  switch (type) {
    case EventType::kQuery:
      return AddQuery(time, body);
    case EventType::kCommit:
      return true;
    case EventType::kTableMap:
      TL_RETURN_IF_ERROR(AddTableMap(body));
      return false;
    case EventType::kWriteRows:
    case EventType::kUpdateRows:
    case EventType::kDeleteRows:
      TL_RETURN_IF_ERROR(AddRows(type, body));
      return false;
    default:
      return MakeUnsupportedEventError(type);
  }
}

StatusOr<bool> EventDecoder::AddQuery(WallTime time, std::string_view body) {
  ByteReader reader(body);
  reader.ReadFixed<uint64_t>();
  const auto database_size = reader.ReadFixed<uint8_t>();
  reader.ReadFixed<uint16_t>();
  const std::string_view variables = reader.ReadRaw(reader.ReadFixed<uint16_t>());
  const std::string_view database = reader.ReadRaw(database_size + 1).substr(0, database_size);
  if (!reader.ok()) return MakeMalformedEventError(EventType::kQuery);
  const std::string_view text = reader.remaining();
  if (text == "COMMIT") {
    // InnoDB commits with a kCommit event, and the other engines run no referential actions.
    for (SourceRowsEvent& rows : transaction_.row_events) rows.checks_foreign_keys = false;
    return true;
  }
  if (text.starts_with("XA ")) return MakeUnsupportedError("replicated XA transactions");
  if (text == "BEGIN" || text.starts_with("SAVEPOINT ")) {
    has_begun_ = true;
    return false;
  }
  const std::optional<std::string> statement =
      has_begun_ ? ConvertTransactionalCreation(text) : std::string(text);
  if (!statement) return MakeSettingError("binlog_format = ROW and only transactional tables");
  transaction_.statement = {std::string(database), *statement, time};
  transaction_.statement->ReadSettings(variables);
  transaction_.statement->EnableVersionedComments();
  return !has_begun_;
}

Status EventDecoder::AddTableMap(std::string_view body) {
  mysql::MessageReader reader(body);
  const auto table = std::make_shared<SourceTable>();
  tables_[ReadLittleEndian(kTableIdSize, reader)] = table;
  reader.ReadFixed<uint16_t>();
  for (std::string* name : {&table->database, &table->name}) {
    *name = reader.ReadRaw(reader.ReadFixed<uint8_t>());
    reader.ReadFixed<uint8_t>();
  }
  const std::string_view type_codes = reader.ReadLengthEncodedString();
  ByteReader parameters(reader.ReadLengthEncodedString());
  for (const char code : type_codes) table->columns.push_back(ReadSourceColumn(code, parameters));
  reader.ReadRaw((type_codes.size() + 7) / 8);  // The nullable columns.
  return reader.ok() && parameters.ok() && !type_codes.empty() &&
                 ReadOptionalMetadata(reader.remaining(), table->columns)
             ? OkStatus()
             : MakeMalformedEventError(EventType::kTableMap);
}

Status EventDecoder::AddRows(EventType type, std::string_view body) {
  ByteReader reader(body);
  const auto table = tables_.find(ReadLittleEndian(kTableIdSize, reader));
  const auto flags = reader.ReadFixed<uint16_t>();
  reader.ReadRaw(reader.ReadFixed<uint16_t>() - sizeof(uint16_t));
  if (!reader.ok() || table == tables_.end()) return MakeMalformedEventError(type);
  transaction_.row_events.push_back(
      {type, table->second, (flags & kRowsSkipForeignKeys) == 0, std::string(reader.remaining())});
  buffered_size_ += body.size();
  return OkStatus();
}

}  // namespace twinleaf::binlog
