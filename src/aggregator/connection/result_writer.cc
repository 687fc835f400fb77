#include "aggregator/connection/result_writer.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace twinleaf::aggregator {
namespace {

// About 2 ms of copying into new pages.
constexpr size_t kMaxInlineRowSize = size_t{2} << 20;
constexpr size_t kRowPartSize = size_t{256} << 10;
constexpr std::string_view kRowSubject = "A row of the result";

}  // namespace

ResultColumns::ResultColumns(std::vector<planner::ResultColumn> columns)
    : columns_(std::move(columns)) {
  for (const planner::ResultColumn& column : columns_) types_.push_back(column.type);
}

void ResultColumns::SendDefinitions(std::optional<Collation> result_collation,
                                    ClientChannel& channel) const {
  if (packets_.empty() || packet_collation_ != result_collation ||
      first_sequence_ != channel.sequence()) [[unlikely]] {
    packets_.clear();
    packet_collation_ = result_collation;
    first_sequence_ = next_sequence_ = channel.sequence();
    for (const planner::ResultColumn& column : columns_) {
      mysql::MessageWriter writer(&packets_, &next_sequence_);
      mysql::WriteColumnDefinition(DescribeResultColumn(column, result_collation), writer);
    }
  }
  channel.SendPackets(packets_, next_sequence_);
}

mysql::ColumnDefinition DescribeResultColumn(const planner::ResultColumn& column,
                                             std::optional<Collation> result_collation) {
  mysql::ColumnDefinition definition = mysql::DescribeColumn(column.type, result_collation);
  definition.name = column.name;
  definition.table = column.table_alias;
  if (column.table == nullptr) return definition;
  const catalog::Table& table = *column.table;
  const logical::ViewColumn* view = column.view_column.get();
  definition.database = view != nullptr ? view->database : table.database;
  definition.original_table = view != nullptr ? view->view : table.name;
  definition.original_name = view != nullptr ? view->name : table.columns[column.position].name;
  if (table.columns[column.position].sequence_id != 0) {
    definition.flags |= mysql::column_flag::kAutoIncrement;
  }
  if (!table.indexes.empty() && std::ranges::count(table.GetPrimaryIndex().columns, column.position,
                                                   &catalog::IndexColumn::position) > 0) {
    definition.flags |= mysql::column_flag::kPrimaryKey;
  }
  return definition;
}

void ResultWriter::BeginRows(const ResultColumns* columns, uint16_t status_flags) {
  columns_ = columns;
  status_flags_ = status_flags | nested_status_flags_;
}

Status ResultWriter::AddRow(const execution::ResultRow& row) {
  const auto write_row = [&](mysql::MessageWriter& message) {
    mysql::RowWriter writer(format_, row.size(), &message);
    for (size_t i = 0; i < row.size(); ++i) writer.WriteValue(row[i], columns_->types()[i]);
  };
  const size_t size = row.GetHeapSize();
  if (size > execution::kMaxUnreservedRowSize) [[unlikely]] {
    // The channel takes over the reservation when it waits for the client.
    MemoryReservation memory;
    TL_RETURN_IF_ERROR(io::WaitForMemory(kRowSubject, 2 * size, memory));
    io::YieldFiber(io::WorkClass::kStatement);
    if (size > kMaxInlineRowSize && !cursor_) return SendLargeRow(write_row, memory);
  }
  ++row_count_;
  if (!has_sent_columns_) SendColumns();
  if (cursor_) [[unlikely]] {
    if (cursor_->AddRow(write_row)) return OkStatus();
    SendColumnsEnd();
    return std::exchange(cursor_, nullptr)->SendRows(UINT64_MAX, *channel_);
  }
  channel_->Send(write_row);
  return channel_->IsOutputFull() ? channel_->WaitForOutputSpace() : OkStatus();
}

Status ResultWriter::SendLargeRow(absl::FunctionRef<void(mysql::MessageWriter&)> write_row,
                                  MemoryReservation& memory) {
  ++row_count_;
  if (!has_sent_columns_) SendColumns();
  std::string packets;
  uint8_t sequence = channel_->sequence();
  TL_RETURN_IF_ERROR(long_work_->RunStep(kRowSubject, 0, [&] {
    packets.reserve(memory.size());
    mysql::MessageWriter message(&packets, &sequence);
    write_row(message);
  }));
  memory.ForceResize(packets.size());
  for (size_t offset = 0; offset < packets.size(); offset += kRowPartSize) {
    channel_->SendPackets(std::string_view(packets).substr(offset, kRowPartSize), sequence);
    TL_RETURN_IF_ERROR(channel_->WaitForOutputSpace());
  }
  return long_work_->RunStep(kRowSubject, 0, [&] { std::string().swap(packets); });
}

void ResultWriter::EndRows() {
  if (!has_sent_columns_) SendColumns();
}

Status ResultWriter::SendTable(const std::vector<std::string>& names,
                               const std::vector<Row>& rows) {
  constexpr uint32_t kTextColumnLength = 1024;
  std::vector<planner::ResultColumn> definitions;
  for (size_t i = 0; i < names.size(); ++i) {
    const ValueKind kind = rows.empty() ? ValueKind::kNull : rows[0][i].kind();
    definitions.push_back({names[i], kind == ValueKind::kInt || kind == ValueKind::kUint
                                         ? DataType::BigInt(kind == ValueKind::kUint)
                                         : DataType::Varchar(kTextColumnLength)});
  }
  const ResultColumns columns(std::move(definitions));
  std::vector<plan::Slot> slots(names.size());
  std::iota(slots.begin(), slots.end(), 0);
  BeginRows(&columns, 0);
  for (const Row& row : rows) TL_RETURN_IF_ERROR(AddRow({row, slots}));
  EndRows();
  return OkStatus();
}

void ResultWriter::Finish(const Status& status, uint16_t status_flags, uint64_t warning_count) {
  if (!status.ok()) {
    cursor_.reset();
    return channel_->Send(mysql::WriteError, status);
  }
  status_flags |= nested_status_flags_;
  if (cursor_ && has_sent_columns_) status_flags |= mysql::server_status::kCursorExists;
  mysql::Completion completion{
      .status_flags = status_flags,
      .warning_count = static_cast<uint16_t>(std::min<uint64_t>(warning_count, UINT16_MAX))};
  if (has_sent_columns_) return channel_->Send(mysql::WriteEndOfRows, completion, capabilities_);
  completion.affected_row_count = affected_row_count;
  completion.last_insert_id = last_insert_id;
  completion.information = {information.data(), information.size()};
  if (capabilities_ & mysql::capability::kSessionTrack) completion.state_changes = state_changes;
  channel_->Send(mysql::WriteOk, completion);
}

void ResultWriter::SendColumns() {
  has_sent_columns_ = true;
  channel_->BeginMessage().WriteLengthEncodedInteger(columns_->size());
  columns_->SendDefinitions(format_.result_collation, *channel_);
  // With a cursor, the final message ends the columns.
  if (!cursor_) SendColumnsEnd();
}

void ResultWriter::SendColumnsEnd() {
  if ((capabilities_ & mysql::capability::kDeprecateEof) == 0) {
    channel_->Send(mysql::WriteEof, mysql::Completion{.status_flags = status_flags_});
  }
}

}  // namespace twinleaf::aggregator
