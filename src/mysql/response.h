#ifndef TWINLEAF_MYSQL_RESPONSE_H_
#define TWINLEAF_MYSQL_RESPONSE_H_

#include <cstdint>
#include <string>
#include <string_view>

#include "base/status.h"
#include "mysql/constants.h"
#include "mysql/packet.h"

// The server's messages in the command phase, except rows.
namespace twinleaf::mysql {

// How a statement ended.
struct Completion {
  uint64_t affected_row_count = 0;
  uint64_t last_insert_id = 0;
  uint16_t status_flags = 0;
  uint16_t warning_count = 0;
  std::string_view information;
  // Only for a client with capability::kSessionTrack.
  std::string_view state_changes;
};

// These add one entry to the `state_changes` of a Completion.
void AppendSchemaChange(std::string_view database, std::string* state_changes);
void AddStateChangeFlag(std::string* state_changes);
void AppendVariableChange(std::string_view name, std::string_view value,
                          std::string* state_changes);

struct ColumnDefinition {
  std::string_view database;
  std::string_view table;
  std::string_view original_table;
  std::string_view name;
  std::string_view original_name;
  uint16_t collation_id = kBinaryCollationId;
  uint32_t length = 0;
  FieldType type = FieldType::kVarString;
  uint16_t flags = 0;
  uint8_t decimals = 0;
  // Whether the names, which are UTF-8 here, are sent as latin1.
  bool has_latin1_names = false;
};

void WriteOk(const Completion& completion, MessageWriter& writer);
void WriteError(const Status& status, MessageWriter& writer);
void WriteEof(const Completion& completion, MessageWriter& writer);

// Ends a result set in the form that a client with `capabilities` expects.
void WriteEndOfRows(const Completion& completion, uint32_t capabilities, MessageWriter& writer);

void WriteColumnDefinition(const ColumnDefinition& column, MessageWriter& writer);
void WritePrepareOk(uint32_t statement_id, uint16_t column_count, uint16_t parameter_count,
                    MessageWriter& writer);

// Asks the client to send the file at `path`.
void WriteLocalFileRequest(std::string_view path, MessageWriter& writer);

}  // namespace twinleaf::mysql

#endif  // TWINLEAF_MYSQL_RESPONSE_H_
