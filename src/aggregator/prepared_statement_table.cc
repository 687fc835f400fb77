#include "aggregator/prepared_statement_table.h"

#include <utility>

#include "aggregator/statements/dispatch.h"
#include "base/errors.h"

namespace twinleaf::aggregator {

Status PreparedStatementTable::Reserve(size_t text_size, const ServerOptions& options) {
  TL_RETURN_IF_ERROR(CheckPreparedLimits(statements_.size(), text_size_ + text_size, options));
  return ResizeMemory(text_size);
}

uint32_t PreparedStatementTable::Add(Statement statement) {
  while (statements_.contains(next_id_)) ++next_id_;
  text_size_ += statement.prepared->text().size();
  statements_.emplace(next_id_, std::move(statement));
  return next_id_++;
}

StatusOr<PreparedStatementTable::Statement*> PreparedStatementTable::Find(uint32_t id) {
  const auto found = statements_.find(id);
  if (found != statements_.end()) return &found->second;
  return MakeError(errors::kUnknownStatement, "Unknown prepared statement handler ({})", id);
}

void PreparedStatementTable::Remove(uint32_t id) {
  if (auto entry = statements_.extract(id)) {
    text_size_ -= entry.mapped().prepared->text().size();
    ClearLongData(entry.mapped());
  }
}

void PreparedStatementTable::Clear() {
  statements_.clear();
  long_data_size_ = text_size_ = 0;
  statement_memory_.Release();
}

void PreparedStatementTable::AppendLongData(std::string_view arguments, size_t max_size) {
  mysql::MessageReader reader(arguments);
  const StatusOr<Statement*> statement = Find(reader.ReadFixed<uint32_t>());
  const auto index = reader.ReadFixed<uint16_t>();
  if (!statement.ok()) return;
  Status& status = (*statement)->long_data_status;
  if (!reader.ok() || index >= (*statement)->parameters.count ||
      long_data_size_ + reader.remaining().size() > max_size) {
    status =
        MakeError(errors::kPacketTooLarge,
                  "Long data was sent for no parameter, or exceeds 'max_allowed_packet' bytes");
  }
  if (status.ok()) status = ResizeMemory(reader.remaining().size());
  if (!status.ok()) return;
  long_data_size_ += reader.remaining().size();
  (*statement)->parameters.long_data[index].append(reader.remaining());
}

void PreparedStatementTable::ClearLongData(Statement& statement) {
  for (const auto& [index, data] : statement.parameters.long_data) long_data_size_ -= data.size();
  statement.parameters.long_data.clear();
  statement.long_data_status = OkStatus();
  ResizeMemory(0).IgnoreError();
}

Status PreparedStatementTable::ResizeMemory(size_t added_size) {
  return statement_memory_.Resize(text_size_ + statements_.size() * kPreparedStatementOverhead +
                                  long_data_size_ + added_size);
}

}  // namespace twinleaf::aggregator
