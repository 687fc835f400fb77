#include "aggregator/session/prepared_statement_table.h"

#include <utility>

#include "aggregator/statements/dispatch.h"
#include "base/errors.h"

namespace twinleaf::aggregator {
namespace {

// The map node of one parameter's long data.
constexpr size_t kLongDataOverhead = 80;

size_t GetStateSize(const PreparedStatementTable::Statement& statement) {
  return kPreparedStatementOverhead + statement.settings.database.size() +
         statement.parameters.count * (sizeof(mysql::ParameterType) + sizeof(uint32_t));
}

}  // namespace

Status PreparedStatementTable::CheckLimits(size_t text_size, const ServerOptions& options) const {
  return CheckPreparedLimits(statements_.size(), text_size_ + text_size, options);
}

Status PreparedStatementTable::Reserve(const Statement& statement) {
  const size_t text_size = statement.prepared->text().size();
  TL_RETURN_IF_ERROR(ResizeMemory(GetStateSize(statement), text_size));
  return statement.prepared->ReserveMemory(state_size_ + text_size_ + text_size);
}

uint32_t PreparedStatementTable::Add(Statement statement) {
  while (statements_.contains(next_id_)) ++next_id_;
  text_size_ += statement.prepared->text().size();
  state_size_ += GetStateSize(statement);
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
    state_size_ -= GetStateSize(entry.mapped());
    ClearLongData(entry.mapped());
    if (statements_.capacity() > 8 * (statements_.size() + 8)) statements_.rehash(0);
  }
}

void PreparedStatementTable::Clear() {
  statements_.clear();
  long_data_size_ = state_size_ = text_size_ = 0;
  ResizeMemory(0).IgnoreError();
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
  const size_t overhead =
      (*statement)->parameters.long_data.contains(index) ? 0 : kLongDataOverhead;
  if (status.ok()) status = ResizeMemory(overhead + reader.remaining().size());
  if (!status.ok()) return;
  state_size_ += overhead;
  long_data_size_ += reader.remaining().size();
  (*statement)->parameters.long_data[index].append(reader.remaining());
}

void PreparedStatementTable::ClearLongData(Statement& statement) {
  for (const auto& [index, data] : statement.parameters.long_data) long_data_size_ -= data.size();
  state_size_ -= statement.parameters.long_data.size() * kLongDataOverhead;
  statement.parameters.long_data.clear();
  statement.long_data_status = OkStatus();
  ResizeMemory(0).IgnoreError();
}

Status PreparedStatementTable::ResizeMemory(size_t added_size, size_t added_text_size) {
  const size_t size = state_size_ + long_data_size_ + added_size;
  return statement_memory_.Resize(size, size + text_size_ + added_text_size);
}

}  // namespace twinleaf::aggregator
