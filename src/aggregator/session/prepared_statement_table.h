#ifndef TWINLEAF_AGGREGATOR_SESSION_PREPARED_STATEMENT_TABLE_H_
#define TWINLEAF_AGGREGATOR_SESSION_PREPARED_STATEMENT_TABLE_H_

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "aggregator/aggregator_server.h"
#include "aggregator/connection/message_memory.h"
#include "aggregator/connection/result_cursor.h"
#include "aggregator/session/session.h"
#include "aggregator/statements/statement_cache.h"
#include "mysql/parameters.h"

namespace twinleaf::aggregator {

// The statements that one connection has prepared with COM_STMT_PREPARE, by id. Keeps their texts,
// long data and cursors within the limits.
class PreparedStatementTable {
 public:
  struct Statement {
    std::shared_ptr<const PreparedText> prepared;
    PreparedSettings settings;
    mysql::ParameterState parameters;
    bool has_converted_text = false;
    // COM_STMT_SEND_LONG_DATA has no answer, so the next execution reports this error.
    Status long_data_status;
    std::unique_ptr<ResultCursor> cursor;
  };

  // Fails if a statement of `text_size` bytes would exceed a limit of `options`.
  Status CheckLimits(size_t text_size, const ServerOptions& options) const;
  // Counts the memory of `statement`. Add() or CancelReservation() must follow.
  Status Reserve(const Statement& statement);
  void CancelReservation() { ResizeMemory(0).IgnoreError(); }

  // Returns the statement's id.
  uint32_t Add(Statement statement);

  // The pointer is valid until the next Add(), Remove() or Clear().
  StatusOr<Statement*> Find(uint32_t id);

  // Ignores an unknown `id`.
  void Remove(uint32_t id);
  void Clear();

  // Handles the `arguments` of COM_STMT_SEND_LONG_DATA. All long data can total `max_size` bytes.
  void AppendLongData(std::string_view arguments, size_t max_size);
  void ClearLongData(Statement& statement);

  // The cursor must not outlive the table.
  std::unique_ptr<ResultCursor> CreateCursor() {
    return std::make_unique<ResultCursor>(&cursor_memory_);
  }

 private:
  // Accounts for the state and long data of all statements, and for `added_size` more bytes.
  Status ResizeMemory(size_t added_size, size_t added_text_size = 0);

  MessageMemory cursor_memory_;
  PreparedMemory statement_memory_;  // The texts are shared, and account for themselves.
  absl::flat_hash_map<uint32_t, Statement> statements_;
  uint32_t next_id_ = 1;
  // The totals of all statements.
  size_t text_size_ = 0;
  size_t state_size_ = 0;
  size_t long_data_size_ = 0;
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_SESSION_PREPARED_STATEMENT_TABLE_H_
