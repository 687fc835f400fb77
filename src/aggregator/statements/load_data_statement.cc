#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "aggregator/delimited_reader.h"
#include "aggregator/statements/handlers.h"
#include "aggregator/statements/planned_statement.h"
#include "aggregator/statements/record_batch.h"
#include "aggregator/statements/run_loader.h"
#include "aggregator/statements/staged_loader.h"
#include "base/errors.h"
#include "mysql/row_format.h"

namespace twinleaf::aggregator {
namespace {

// A file with fewer batches is loaded in one transaction.
constexpr size_t kMinJobBatchCount = 16;

// A batch is one parallel write to all partitions. It gives each of them a few hundred rows.
size_t ChooseBatchSize(const catalog::Table& table, uint32_t partition_count) {
  constexpr size_t kSizePerPartition = size_t{32} << 10;
  if (table.is_reference) return kSizePerPartition;
  return kSizePerPartition * std::clamp<size_t>(partition_count, 32, 128);
}

// The file that a client sends, which an empty message ends.
class LocalFile {
 public:
  LocalFile(ClientChannel* channel, bool is_latin1) : channel_(channel), is_latin1_(is_latin1) {}

  StatusOr<std::string_view> ReadPart() {
    TL_RETURN_IF_ERROR(channel_->ReadMessage(&part_));
    is_finished_ = part_.empty();
    if (is_latin1_) part_ = DecodeLatin1(part_);
    return std::string_view(part_);
  }

  // The client reads an error only after it has sent everything.
  void DiscardRest() {
    while (!is_finished_ && ReadPart().ok()) {
    }
  }

 private:
  ClientChannel* channel_;
  bool is_latin1_;
  bool is_finished_ = false;
  std::string part_;
};

Status ValidateStatement(const sql::LoadDataStatement& statement, uint32_t capabilities) {
  if (!statement.is_local) return MakeUnsupportedError("LOAD DATA without LOCAL");
  if ((capabilities & mysql::capability::kLocalFiles) == 0) {
    return MakeError(errors::kLocalFilesDisabled,
                     "Loading local data is disabled; enable local_infile in the client");
  }
  if (statement.field_terminator.empty() || statement.line_terminator.empty()) {
    return MakeUnsupportedError("LOAD DATA with an empty terminator");
  }
  if (statement.enclosure.size() > 1 || statement.escape.size() > 1) {
    return MakeError(errors::kInvalidFileFormat,
                     "ENCLOSED BY and ESCAPED BY take at most one character");
  }
  if (statement.character_set.empty()) return OkStatus();
  return FindDefaultCollation(statement.character_set).status();
}

std::vector<std::string> GetFieldNames(const sql::LoadDataStatement& statement,
                                       const catalog::Table& table) {
  std::vector<std::string> names;
  for (const sql::ExpressionPointer& field : statement.fields) names.push_back(field->name);
  if (!names.empty()) return names;
  for (const catalog::Column& column : table.columns) {
    if (!column.is_hidden) names.push_back(column.name);
  }
  return names;
}

std::vector<DateField> FindDateFields(const sql::LoadDataStatement& statement,
                                      const catalog::Table& table) {
  const std::vector<std::string> names = GetFieldNames(statement, table);
  std::vector<DateField> fields;
  for (size_t i = 0; i < names.size(); ++i) {
    const bool is_column =
        statement.fields.empty() || statement.fields[i]->kind == sql::Expression::Kind::kColumn;
    const std::optional<uint32_t> position = table.FindColumn(names[i]);
    if (is_column && position && table.columns[*position].type.HasDate())
      fields.push_back({i, names[i]});
  }
  return fields;
}

Status WriteBatches(const sql::Statement& statement, RecordBatchReader& batches,
                    const Request& request, execution::StatementResult& total) {
  Session& session = request.session;
  RecordBatch batch;
  while (true) {
    TL_RETURN_IF_ERROR(batches.ReadBatch(batch));
    if (batch.empty()) return OkStatus();
    const Status status = session.RunWithCurrentMetadata([&]() -> Status {
      TL_ASSIGN_OR_RETURN(const PlanPointer plan,
                          BuildPlan(statement, MakePlanContext(session, request.parameters)));
      TL_ASSIGN_OR_RETURN(const execution::StatementResult outcome,
                          ExecutePlan(*plan, request, nullptr, &batch));
      AddBatchResult(outcome, total);
      return OkStatus();
    });
    if (!status.ok()) return batch.AddLineNumber(status);
  }
}

// Makes the batches that `load` writes one atomic statement.
Status RunAtomically(access::DataSession& data, absl::FunctionRef<Status()> load) {
  if (data.IsInTransaction()) {
    const uint64_t savepoint = data.CreateSavepoint();
    Status status = load();
    if (!status.ok() && data.IsInTransaction()) {
      TL_RETURN_IF_ERROR(data.RollbackToSavepoint(savepoint));
    }
    return status;
  }
  data.BeginTransaction(access::Isolation::kReadCommitted);
  Status status = load();
  if (status.ok()) return data.Commit();
  if (data.IsInTransaction()) data.Rollback();
  return status;
}

Status LoadRecords(const sql::Statement& statement, const catalog::TablePointer& table,
                   RecordBatchReader& batches, const Request& request) {
  Session& session = request.session;
  std::optional<execution::StatementResult> total;
  bool lacks_master = false;
  const auto& load = std::get<sql::LoadDataStatement>(statement.node);
  if (!session.transaction().IsOpen() &&
      (table->foreign_keys.empty() || !session.settings().checks_foreign_keys)) {
    TL_ASSIGN_OR_RETURN(const bool is_large, batches.ReadAhead(kMinJobBatchCount));
    const auto run_job = load.is_ignore || load.is_replace ? LoadThroughStaging : LoadThroughRuns;
    if (is_large) {
      const auto result = run_job(statement, table, batches, request);
      lacks_master = HasErrorCode(result.status(), errors::kNoMaster) &&
                     batches.unread_batch_count() == kMinJobBatchCount;
      if (!lacks_master) {
        TL_ASSIGN_OR_RETURN(total, result);
      }
    }
  }
  if (!total) {
    const Status status = RunAtomically(session.transaction().data(), [&] {
      return WriteBatches(statement, batches, request, total.emplace());
    });
    if (lacks_master && HasErrorCode(status, errors::kTransactionTooLarge)) {
      return MakeError(
          errors::kNoMaster,
          "The cluster has no master, and the file is too large for one transaction: {}",
          GetMessage(status));
    }
    TL_RETURN_IF_ERROR(status);
  }
  const bool is_replace = load.is_replace;
  if (total->generated_id != 0) session.SetLastInsertId(total->generated_id);
  request.result.affected_row_count = total->affected_rows;
  request.result.last_insert_id = total->generated_id;
  fmt::format_to(fmt::appender(request.result.information),
                 "Records: {}  Deleted: {}  Skipped: {}  Warnings: {}", total->matched_rows,
                 is_replace ? total->changed_rows : 0, is_replace ? 0 : total->changed_rows,
                 session.evaluation().warnings.count());
  return OkStatus();
}

}  // namespace

Status ExecuteStatement(const sql::LoadDataStatement& statement, const Request& request) {
  Session& session = request.session;
  session.set_shape(nullptr, StatementClass::kWrite);
  TL_RETURN_IF_ERROR(ValidateStatement(statement, request.result.capabilities()));
  TL_ASSIGN_OR_RETURN(const catalog::TablePointer table,
                      OpenTable(statement.table, privilege::kInsert, session));
  TL_RETURN_IF_ERROR(session.transaction().PrepareStatement(/*is_write=*/true));
  ClientChannel& channel = request.result.channel();
  channel.Send(mysql::WriteLocalFileRequest, statement.file_name);
  LocalFile file(&channel, statement.character_set == "latin1");
  DelimitedReader reader(&statement, GetFieldNames(statement, *table),
                         session.thread().options().max_allowed_packet,
                         [&file] { return file.ReadPart(); });
  RecordBatchReader batches(
      &reader, FindDateFields(statement, *table),
      ChooseBatchSize(*table, session.thread().data_client().GetPartitionCount()), &session);
  Status status = LoadRecords({statement}, table, batches, request);
  file.DiscardRest();
  return status;
}

}  // namespace twinleaf::aggregator
