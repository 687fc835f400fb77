#include "mysql/response.h"

#include "types/latin1.h"
#include "types/utf8.h"

namespace twinleaf::mysql {
namespace {

constexpr uint8_t kOkHeader = 0x00;
constexpr uint8_t kLocalFileHeader = 0xfb;
constexpr uint8_t kEofHeader = 0xfe;
constexpr uint8_t kErrorHeader = 0xff;
// The size of the C client library's buffer, without its terminator.
constexpr size_t kMaxErrorMessageSize = 511;

// Returns at most `max_size` bytes, without a partial character.
std::string_view TruncateText(std::string_view text, size_t max_size) {
  size_t size = 0;
  for (size_t end = 0; size < text.size(); size = end) {
    DecodeCharacter(text, &end);
    if (end > max_size) break;
  }
  return text.substr(0, size);
}

void WriteCompletion(uint8_t header, const Completion& completion, MessageWriter& writer) {
  writer.WriteByte(header);
  writer.WriteLengthEncodedInteger(completion.affected_row_count);
  writer.WriteLengthEncodedInteger(completion.last_insert_id);
  const bool has_changes = !completion.state_changes.empty();
  writer.WriteFixed<uint32_t>(completion.status_flags |
                              (has_changes ? server_status::kSessionStateChanged : 0) |
                              uint32_t{completion.warning_count} << 16);
  if (has_changes || !completion.information.empty()) {
    writer.WriteLengthEncodedString(completion.information);
  }
  if (has_changes) writer.WriteLengthEncodedString(completion.state_changes);
}

// Returns `fields`, which must fit one packet, as length-encoded strings.
std::string EncodeFields(std::initializer_list<std::string_view> fields) {
  std::string packet;
  uint8_t sequence = 0;
  MessageWriter writer(&packet, &sequence);
  for (const std::string_view field : fields) writer.WriteLengthEncodedString(field);
  return packet.substr(kPacketHeaderSize);
}

}  // namespace

void AppendSchemaChange(std::string_view database, std::string* state_changes) {
  constexpr char kSchemaType = 1;
  *state_changes += kSchemaType + EncodeFields({EncodeFields({database})});
}

void AddStateChangeFlag(std::string* state_changes) {
  constexpr char kStateChangeType = 2;
  const std::string entry = kStateChangeType + EncodeFields({"1"});
  if (!state_changes->starts_with(entry)) state_changes->insert(0, entry);
}

void AppendVariableChange(std::string_view name, std::string_view value,
                          std::string* state_changes) {
  constexpr char kVariableType = 0;
  *state_changes += kVariableType + EncodeFields({EncodeFields({name, value})});
}

void WriteOk(const Completion& completion, MessageWriter& writer) {
  WriteCompletion(kOkHeader, completion, writer);
}

void WriteError(const Status& status, MessageWriter& writer) {
  const ErrorCode code = GetErrorCode(status);
  writer.WriteByte(kErrorHeader);
  writer.WriteFixed(code.number);
  writer.WriteByte('#');
  writer.WriteRaw(code.GetSqlState());
  writer.WriteRaw(TruncateText(GetMessage(status), kMaxErrorMessageSize));
}

void WriteEof(const Completion& completion, MessageWriter& writer) {
  writer.WriteByte(kEofHeader);
  writer.WriteFixed<uint32_t>(completion.warning_count | uint32_t{completion.status_flags} << 16);
}

void WriteEndOfRows(const Completion& completion, uint32_t capabilities, MessageWriter& writer) {
  if (capabilities & capability::kDeprecateEof) {
    WriteCompletion(kEofHeader, completion, writer);
  } else {
    WriteEof(completion, writer);
  }
}

void WriteColumnDefinition(const ColumnDefinition& column, MessageWriter& writer) {
  constexpr uint8_t kFixedFieldsSize = 12;
  for (const std::string_view text : {std::string_view("def"), column.database, column.table,
                                      column.original_table, column.name, column.original_name}) {
    writer.WriteLengthEncodedString(column.has_latin1_names ? EncodeLatin1(text) : text);
  }
  writer.WriteByte(kFixedFieldsSize);
  writer.WriteFixed(column.collation_id);
  writer.WriteFixed(column.length);
  writer.WriteFixed(column.type);
  writer.WriteFixed(column.flags);
  writer.WriteFixed(column.decimals);
  writer.WriteFixed<uint16_t>(0);
}

void WritePrepareOk(uint32_t statement_id, uint16_t column_count, uint16_t parameter_count,
                    MessageWriter& writer) {
  writer.WriteByte(kOkHeader);
  writer.WriteFixed(statement_id);
  writer.WriteFixed(column_count);
  writer.WriteFixed(parameter_count);
  writer.WriteByte(0);
  writer.WriteFixed<uint16_t>(0);  // The number of warnings.
}

void WriteLocalFileRequest(std::string_view path, MessageWriter& writer) {
  writer.WriteByte(kLocalFileHeader);
  writer.WriteRaw(path);
}

}  // namespace twinleaf::mysql
