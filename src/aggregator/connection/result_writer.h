#ifndef TWINLEAF_AGGREGATOR_CONNECTION_RESULT_WRITER_H_
#define TWINLEAF_AGGREGATOR_CONNECTION_RESULT_WRITER_H_

#include <fmt/format.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "aggregator/connection/client_channel.h"
#include "aggregator/connection/result_cursor.h"
#include "execution/statement.h"
#include "io/long_work.h"
#include "mysql/constants.h"
#include "mysql/response.h"
#include "mysql/row_format.h"
#include "planner/planner.h"

namespace twinleaf::aggregator {

// The columns of a result. It keeps their latest encoding, so it is not thread-safe.
class ResultColumns {
 public:
  ResultColumns() = default;
  explicit ResultColumns(std::vector<planner::ResultColumn> columns);

  size_t size() const { return types_.size(); }
  const std::vector<DataType>& types() const { return types_; }

  // Sends one definition for each column.
  void SendDefinitions(std::optional<Collation> result_collation, ClientChannel& channel) const;

 private:
  std::vector<planner::ResultColumn> columns_;
  std::vector<DataType> types_;
  mutable std::string packets_;
  mutable std::optional<Collation> packet_collation_;
  mutable uint8_t first_sequence_ = 0;
  mutable uint8_t next_sequence_ = 0;
};

// The names of the result refer to `column`.
mysql::ColumnDefinition DescribeResultColumn(const planner::ResultColumn& column,
                                             std::optional<Collation> result_collation);

// Sends the result of one statement straight into the channel's output: rows, OK or an error.
class ResultWriter final : public execution::ResultSink {
 public:
  ResultWriter(ClientChannel* channel, io::LongWorkScheduler* long_work, uint32_t capabilities,
               const mysql::RowFormat& format)
      : channel_(channel), long_work_(long_work), capabilities_(capabilities), format_(format) {}

  // Returns the writer of a result that precedes this one's, as those of a procedure do. Its
  // messages have `status_flags` in addition to the session's.
  ResultWriter CreateNested(std::optional<Collation> result_collation, TimeZone time_zone,
                            uint16_t status_flags = mysql::server_status::kMoreResults) const {
    ResultWriter nested(channel_, long_work_, capabilities_,
                        {format_.is_binary, result_collation, time_zone});
    nested.nested_status_flags_ = status_flags;
    return nested;
  }

  // Makes the rows go to `cursor`. If they exceed its limit, they are all sent at once instead, as
  // the protocol allows.
  void set_cursor(std::unique_ptr<ResultCursor> cursor) { cursor_ = std::move(cursor); }
  // Returns the cursor if a successful statement has filled it, and else null.
  std::unique_ptr<ResultCursor> TakeCursor() {
    return has_sent_columns_ ? std::move(cursor_) : nullptr;
  }

  // Makes the result a result set. Nothing is sent before the first row, so a statement that fails
  // earlier can start again. `columns` must stay valid until EndRows().
  void BeginRows(const ResultColumns* columns, uint16_t status_flags);
  // Waits while the client is behind.
  Status AddRow(const execution::ResultRow& row) override;
  void EndRows();

  // Sends a whole result set. Columns are strings unless their first value is an integer.
  Status SendTable(const std::vector<std::string>& names, const std::vector<Row>& rows);

  // Sends the final message.
  void Finish(const Status& status, uint16_t status_flags, uint64_t warning_count);

  void set_time_zone(TimeZone time_zone) { format_.time_zone = time_zone; }

  ClientChannel& channel() const { return *channel_; }
  uint32_t capabilities() const { return capabilities_; }
  bool has_rows() const { return has_sent_columns_; }
  uint64_t row_count() const { return row_count_; }

  // What FOUND_ROWS() returns next, if not row_count().
  std::optional<uint64_t> found_row_count;

  // What the OK message reports.
  uint64_t affected_row_count = 0;
  uint64_t last_insert_id = 0;
  fmt::basic_memory_buffer<char, 96> information;
  std::string state_changes;

 private:
  // Encodes the row on a compute worker, into a buffer that `memory` covers, and sends it in parts.
  Status SendLargeRow(absl::FunctionRef<void(mysql::MessageWriter&)> write_row,
                      MemoryReservation& memory);
  void SendColumns();
  void SendColumnsEnd();

  ClientChannel* channel_;
  io::LongWorkScheduler* long_work_;
  uint32_t capabilities_;
  mysql::RowFormat format_;
  const ResultColumns* columns_ = nullptr;
  std::unique_ptr<ResultCursor> cursor_;
  uint64_t row_count_ = 0;
  uint16_t status_flags_ = 0;
  uint16_t nested_status_flags_ = 0;
  bool has_sent_columns_ = false;
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_CONNECTION_RESULT_WRITER_H_
