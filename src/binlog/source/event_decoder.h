#ifndef TWINLEAF_BINLOG_SOURCE_EVENT_DECODER_H_
#define TWINLEAF_BINLOG_SOURCE_EVENT_DECODER_H_

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "binlog/event.h"
#include "binlog/source/source_statement.h"
#include "binlog/source/value_decoding.h"
#include "catalog/table.h"

namespace twinleaf::binlog {

struct SourceTable {
  std::string database;
  std::string name;
  std::vector<SourceColumn> columns;
};

// The results of ReadLiteral() for the visible columns. It is empty for an absent row.
using LiteralRow = std::vector<std::string>;

struct SourceRowChange {
  LiteralRow old_row;
  LiteralRow new_row;
};

struct SourceRowsEvent {
  // Fails unless the rows are complete, and `target` has visible columns that store the source's
  // values exactly.
  StatusOr<std::vector<SourceRowChange>> DecodeRows(const catalog::Table& target) const;

  EventType type{};
  std::shared_ptr<const SourceTable> table;
  bool checks_foreign_keys = true;
  std::string body;  // From the number of columns on.
};

// Only CREATE TABLE ... SELECT has both a `statement` and `row_events`.
struct SourceTransaction {
  std::string uuid;  // Followed by the tag.
  uint64_t number = 0;
  WallTime time;
  std::vector<SourceRowsEvent> row_events;
  std::optional<SourceStatement> statement;
};

// Returns whether the source has sent `event` because it has nothing else to send.
bool IsHeartbeat(std::string_view event);

// Assembles the events of another server's binary log, which are untrusted input, into
// transactions. It performs no I/O.
class EventDecoder {
 public:
  // Returns the transaction that `event` completes, if any. Fails with errors::kCorruption, or with
  // error 1235 if the source's settings produce events that Twinleaf cannot apply.
  StatusOr<std::optional<SourceTransaction>> AddEvent(std::string_view event);

  // Its number is zero between two transactions.
  const SourceTransaction& incomplete_transaction() const { return transaction_; }
  // Of the row events of the incomplete transaction.
  size_t buffered_size() const { return buffered_size_; }

 private:
  // These return whether the event completes the transaction.
  StatusOr<bool> AddTransactionEvent(EventType type, WallTime time, std::string_view body);
  StatusOr<bool> AddQuery(WallTime time, std::string_view body);
  Status AddTableMap(std::string_view body);
  Status AddRows(EventType type, std::string_view body);

  bool has_checksums_ = false;
  bool has_begun_ = false;
  size_t buffered_size_ = 0;
  SourceTransaction transaction_;
  std::map<uint64_t, std::shared_ptr<const SourceTable>> tables_;
};

}  // namespace twinleaf::binlog

#endif  // TWINLEAF_BINLOG_SOURCE_EVENT_DECODER_H_
