#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "aggregator/statements/delimited_reader.h"
#include "aggregator/statements/generated_tables.h"
#include "aggregator/statements/handlers.h"
#include "aggregator/statements/planned_statement.h"
#include "aggregator/statements/record_batch.h"
#include "aggregator/statements/run_loader.h"
#include "aggregator/statements/staged_loader.h"
#include "base/errors.h"
#include "base/node_memory.h"
#include "ddl/definitions/cutover_steps.h"
#include "ddl/parallel.h"
#include "execution/maintenance/schema_version_check.h"
#include "mysql/row_format.h"

namespace twinleaf::aggregator {
namespace {

// A file with fewer batches is loaded in one transaction.
constexpr size_t kMinJobBatchCount = 16;
// The batches that are read ahead take an eighth of a small memory budget.
constexpr size_t kBatchesPerMemoryBudget = 8 * kMinJobBatchCount;
constexpr Duration kLoadElectionTimeout = std::chrono::seconds(10);

// A batch is one parallel write to all partitions. It gives each of them a few hundred rows.
size_t ChooseBatchSize(const catalog::Table& table, uint32_t partition_count) {
  constexpr size_t kSizePerPartition = size_t{32} << 10;
  if (!table.IsSharded()) return kSizePerPartition;
  const size_t size =
      std::min(kSizePerPartition * partition_count, GetMemoryBudget() / kBatchesPerMemoryBudget);
  return std::clamp(size, 32 * kSizePerPartition, 128 * kSizePerPartition);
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

// Returns null if `field` is a variable or names no column.
const DataType* FindFieldType(const sql::Expression& field, const catalog::Table& table) {
  const std::optional<uint32_t> position = table.FindColumn(field.name);
  if (field.kind != sql::Expression::Kind::kColumn || !position) return nullptr;
  return &table.columns[*position].type;
}

std::vector<DateField> FindDateFields(const sql::ExpressionList& fields,
                                      const catalog::Table& table) {
  std::vector<DateField> date_fields;
  for (size_t i = 0; i < fields.size(); ++i) {
    const DataType* type = FindFieldType(*fields[i], table);
    if (type != nullptr && type->HasDate()) date_fields.push_back({i, fields[i]->name});
  }
  return date_fields;
}

std::vector<bool> FindBinaryFields(const sql::LoadDataStatement& statement,
                                   const catalog::Table& table) {
  std::vector<bool> is_binary;
  for (const sql::ExpressionPointer& field : statement.fields) {
    const DataType* type = FindFieldType(*field, table);
    is_binary.push_back(
        (statement.character_set == "binary" && (type == nullptr || type->IsString())) ||
        (type != nullptr && (type->IsBinaryString() || type->id == TypeId::kBit)));
  }
  return is_binary;
}

// Tells `batches` whether the rows of `statement` can all get generated AUTO_INCREMENT values.
void DescribeIdField(const sql::LoadDataStatement& statement, const catalog::Table& table,
                     RecordBatchReader& batches) {
  const std::optional<uint32_t> position = table.FindAutoIncrementColumn();
  if (!position || table.is_temporary) return;
  const auto is_id = [&](const sql::ExpressionPointer& node) {
    return node->kind == sql::Expression::Kind::kColumn && table.FindColumn(node->name) == position;
  };
  std::optional<size_t> field_index;
  for (size_t i = 0; i < statement.fields.size(); ++i) {
    if (is_id(statement.fields[i])) field_index = i;
  }
  for (const sql::Assignment& assignment : statement.assignments) {
    if (!is_id(assignment.column)) continue;
    const sql::Expression& value = *assignment.value;
    const bool is_null = value.kind == sql::Expression::Kind::kLiteral &&
                         value.literal_kind == sql::LiteralKind::kNull;
    if (!is_null && (value.kind != sql::Expression::Kind::kDefault || !value.arguments.empty()))
      return;
    field_index.reset();
  }
  batches.ExpectGeneratedIds(field_index);
}

// `current` has the name of `table` in a later catalog, or is null.
Status CheckColumnNames(const catalog::Table& table, const catalog::TablePointer& current) {
  if (current == nullptr || current->id != table.id ||
      !ddl::HasReassignedColumnName(table, *current)) {
    return OkStatus();
  }
  return MakeError(errors::kRetryable, "Columns of table '{}' were renamed during LOAD DATA",
                   table.name);
}

// Returns `statement` with a column list, so that later versions of `table` map the fields alike.
sql::LoadDataStatement AddColumnList(sql::LoadDataStatement statement,
                                     const catalog::Table& table) {
  if (!statement.fields.empty()) return statement;
  for (std::string& name : GetFieldNames(statement, table)) {
    statement.fields.push_back(std::make_shared<const sql::Expression>(
        sql::Expression{.kind = sql::Expression::Kind::kColumn, .name = std::move(name)}));
  }
  return statement;
}

Status WriteBatches(const sql::Statement& statement, const catalog::Table& table,
                    RecordBatchReader& batches, const Request& request,
                    execution::StatementResult& total) {
  Session& session = request.session;
  GeneratedTableReader generated_tables(&session);
  TL_RETURN_IF_ERROR(batches.CountGeneratedIds([&] { return session.CheckInterrupt(); }));
  for (RecordBatch batch;;) {
    TL_RETURN_IF_ERROR(batches.ReadBatch(batch));
    if (batch.empty()) return OkStatus();
    const Status status = session.RunWithCurrentMetadata([&]() -> Status {
      TL_RETURN_IF_ERROR(CheckColumnNames(
          table, session.metadata().catalog->FindTable(table.database, table.name)));
      TL_ASSIGN_OR_RETURN(const PlanPointer plan,
                          BuildPlan(statement, MakePlanContext(session, request.parameters)));
      // A subquery of the table would see the rows of earlier batches.
      if (table.is_temporary ? !std::get<sql::LoadDataStatement>(statement.node).assignments.empty()
                             : plan->write_only_table_ids.empty()) {
        TL_RETURN_IF_ERROR(batches.AppendRemainingBatches(batch));
      }
      LoadTableReader tables(&batch, &generated_tables);
      TL_ASSIGN_OR_RETURN(const execution::StatementResult outcome,
                          ExecutePlan(*plan, request, nullptr, &tables));
      AddBatchResult(outcome, total);
      return OkStatus();
    });
    if (!status.ok()) return batch.AddLineNumber(status);
  }
}

// Returns nothing if the file must be loaded in one transaction. After errors::kNoMaster, it still
// can be.
StatusOr<std::optional<execution::StatementResult>> LoadAsJob(const sql::Statement& statement,
                                                              const catalog::TablePointer& table,
                                                              RecordBatchReader& batches,
                                                              const Request& request) {
  Session& session = request.session;
  const auto& load = std::get<sql::LoadDataStatement>(statement.node);
  const auto run_job = load.is_ignore || load.is_replace ? LoadThroughStaging : LoadThroughRuns;
  MonotonicTime election_deadline = MonotonicTime::max();
  bool is_large = false;
  for (catalog::TablePointer current = table;
       !session.transaction().IsOpen() && !table->is_temporary &&
       (current->foreign_keys.empty() || !session.settings().checks_foreign_keys);) {
    if (!is_large) {
      TL_ASSIGN_OR_RETURN(is_large, batches.ReadAhead(kMinJobBatchCount));
      if (!is_large) break;
    }
    auto total = run_job(statement, current, batches, request);
    if (HasErrorCode(total.status(), errors::kNoMaster) && !batches.has_returned_batch()) {
      const MonotonicTime now = session.thread().GetTime();
      election_deadline = std::min(election_deadline, now + kLoadElectionTimeout);
      if (now < election_deadline &&
          !session.thread().control().GetMap()->state().settings().is_election_manual()) {
        TL_RETURN_IF_ERROR(session.Sleep(ddl::kRetryDelay));
        continue;
      }
    }
    if (!total.ok() || total->has_value()) return total;
    // The job may have waited for a schema change.
    session.SynchronizeMetadata();
    const catalog::TablePointer previous =
        std::exchange(current, session.metadata().catalog->FindTable(table->database, table->name));
    if (current == nullptr ||
        (current->id == previous->id && current->version == previous->version)) {
      break;
    }
    TL_RETURN_IF_ERROR(CheckColumnNames(*table, current));
  }
  return std::nullopt;
}

Status LoadRecords(const sql::Statement& statement, const catalog::TablePointer& table,
                   RecordBatchReader& batches, const Request& request) {
  Session& session = request.session;
  const auto& load = std::get<sql::LoadDataStatement>(statement.node);
  const auto job_outcome = LoadAsJob(statement, table, batches, request);
  const bool lacks_master = HasErrorCode(job_outcome.status(), errors::kNoMaster);
  if (!lacks_master || batches.has_returned_batch()) TL_RETURN_IF_ERROR(job_outcome.status());
  std::optional<execution::StatementResult> total = job_outcome.value_or(std::nullopt);
  if (!total) {
    const Status status = session.transaction().RunAtomically(
        [&] { return WriteBatches(statement, *table, batches, request, total.emplace()); });
    if (lacks_master && HasErrorCode(status, errors::kTransactionTooLarge)) {
      return MakeError(errors::kNoMaster,
                       "There is no master, and the file is too large for one transaction: {}",
                       GetMessage(status));
    }
    TL_RETURN_IF_ERROR(status);
  }
  const bool is_replace = load.is_replace;
  if (total->generated_id != 0) session.SetLastInsertId(total->generated_id);
  request.result.affected_row_count = total->affected_rows;
  session.thread().server().table_statistics.CountChangedRows(table->id, total->affected_rows);
  request.result.last_insert_id = total->generated_id;
  fmt::format_to(fmt::appender(request.result.information),
                 "Records: {}  Deleted: {}  Skipped: {}  Warnings: {}", total->matched_rows,
                 is_replace ? total->changed_rows : 0, is_replace ? 0 : total->changed_rows,
                 session.evaluation().warnings.count());
  return OkStatus();
}

// A load that runs as a job executes no plan through ExecutePlan().
Status AdmitLoad(const sql::LoadDataStatement& statement, const catalog::Table& table,
                 Session& session) {
  if (table.is_temporary) return OkStatus();
  const planner::TableUse uses[] = {{table.database, table.name, planner::TableOperation::kInsert}};
  // The load reports an error of planning itself.
  const auto plan = BuildPlan({AddColumnList(statement, table)}, MakePlanContext(session, {}));
  locking::ResourceSet accesses = plan.ok() ? (*plan)->table_accesses : locking::ResourceSet();
  accesses.Add(table.id, locking::Mode::kWrite);
  session.table_locks().ExpectDefinitionChange();
  return session.table_locks().AdmitStatement(uses, accesses);
}

}  // namespace

Status ExecuteStatement(const sql::LoadDataStatement& statement, const Request& request) {
  Session& session = request.session;
  if (const auto collation = session.settings().database_collation;
      collation && statement.character_set.empty()) {
    sql::LoadDataStatement completed = statement;
    completed.character_set = GetCollationInfo(*collation).character_set_name;
    return ExecuteStatement(completed, request);
  }
  session.set_shape(nullptr, StatementClass::kWrite);
  TL_RETURN_IF_ERROR(ValidateStatement(statement, request.result.capabilities()));
  catalog::TablePointer table;
  TL_RETURN_IF_ERROR(session.RunWithCurrentMetadata([&]() -> Status {
    TL_ASSIGN_OR_RETURN(table, OpenTable(statement.table, privilege::kInsert, session));
    TL_RETURN_IF_ERROR(AdmitLoad(statement, *table, session));
    return execution::CheckSchemaVersions(
        session.thread().data_client(),
        {{table->id, table->version},
         {access::kReadOnlyBarrierId, session.thread().GetMetadata()->version()}});
  }));
  TL_RETURN_IF_ERROR(session.transaction().PrepareStatement(/*is_write=*/true));
  ClientChannel& channel = request.result.channel();
  channel.Send(mysql::WriteLocalFileRequest, statement.file_name);
  LocalFile file(&channel, statement.character_set == "latin1");
  DelimitedReader reader(&statement, GetFieldNames(statement, *table),
                         session.thread().options().max_allowed_packet,
                         [&file] { return file.ReadPart(); });
  const sql::LoadDataStatement resolved = AddColumnList(statement, *table);
  RecordBatchReader batches(
      &reader, FindDateFields(resolved.fields, *table),
      ChooseBatchSize(*table, session.thread().data_client().GetPartitionCount()), &session);
  batches.AddOmittedColumns(*table, resolved.fields);
  DescribeIdField(resolved, *table, batches);
  const std::vector<bool> is_binary_field = FindBinaryFields(resolved, *table);
  if (is_binary_field.back()) reader.KeepCarriageReturns();
  std::vector<RecordBatchReader::Transcoder> transcoders(resolved.fields.size());
  for (size_t i = 0; i < transcoders.size(); ++i) {
    // Both keep the bytes of the file: all text, also that of a latin1 column, is held as UTF-8.
    const DataType* type = FindFieldType(*resolved.fields[i], *table);
    if (statement.character_set == "latin1" && is_binary_field[i]) {
      transcoders[i] = EncodeLatin1;
    } else if (statement.character_set == "binary" && type != nullptr && type->IsString() &&
               GetCollationInfo(type->collation).character_set_name == "latin1") {
      transcoders[i] = DecodeLatin1;
    }
  }
  batches.set_transcoders(std::move(transcoders));
  Status status = LoadRecords({resolved}, table, batches, request);
  file.DiscardRest();
  return status;
}

}  // namespace twinleaf::aggregator
