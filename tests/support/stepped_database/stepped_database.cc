#include "tests/support/stepped_database/stepped_database.h"

#include <algorithm>
#include <type_traits>
#include <variant>

#include "base/check.h"
#include "base/errors.h"
#include "ddl/definitions/statements.h"
#include "ddl/jobs/row_task.h"
#include "ddl/migrations/view_migration.h"
#include "execution/maintenance/schema_change.h"
#include "execution/statement.h"
#include "execution/write/transitional_columns.h"
#include "planner/planner.h"
#include "sql/parser.h"
#include "types/format.h"

namespace twinleaf::test_support {
namespace {

// Statements without an end, which a fuzzer finds, stop after this many checks for an interrupt.
constexpr int kMaxInterruptCheckCount = 1000;

class TextSink : public execution::ResultSink {
 public:
  explicit TextSink(const std::vector<planner::ResultColumn>& columns) : columns_(columns) {}

  Status AddRow(const execution::ResultRow& row) override {
    std::string& text = rows.emplace_back();
    for (size_t i = 0; i < row.size(); ++i) {
      text += (i == 0 ? "" : ",") + FormatValue(row[i], columns_[i].type);
    }
    return OkStatus();
  }

  std::vector<std::string> rows;

 private:
  const std::vector<planner::ResultColumn>& columns_;
};

void CheckOk(const Status& status) { TL_CHECK(status.ok(), "{}", GetMessage(status)); }

bool IsEndingRowSharing(const catalog::TablePointer& table) {
  return table != nullptr && std::ranges::count(table->checks, execution::kUnsharedRowsCheckName,
                                                &catalog::CheckConstraint::name) != 0;
}

}  // namespace

SteppedDatabase::SteppedDatabase(uint32_t partition_count, access::ProgramLoader loader)
    : data_(partition_count, loader),
      resources_{.environment = data_.environment(),
                 .data_client = &data_.client(),
                 .sequences = &sequences_},
      snapshot_{*catalog::Catalog::Decode(state_)} {
  CheckOk(Run("CREATE DATABASE test").status());
}

StatusOr<std::vector<std::string>> SteppedDatabase::Run(std::string_view text) {
  TL_ASSIGN_OR_RETURN(const sql::Statement statement, sql::ParseStatement(text));
  const auto* change = std::get_if<sql::DdlStatement>(&statement.node);
  if (change == nullptr) return RunWith(*catalog(), text);
  TL_RETURN_IF_ERROR(StartJob(*change));
  while (FindRunningJob() != nullptr) AdvanceJob();
  TL_RETURN_IF_ERROR(GetJobOutcome());
  return std::vector<std::string>();
}

StatusOr<std::vector<std::string>> SteppedDatabase::RunWith(const catalog::Catalog& catalog,
                                                            std::string_view text) {
  TL_ASSIGN_OR_RETURN(const sql::Statement statement, sql::ParseStatement(text));
  if (!std::holds_alternative<sql::SelectStatement>(statement.node) &&
      !std::holds_alternative<sql::InsertStatement>(statement.node) &&
      !std::holds_alternative<sql::UpdateStatement>(statement.node) &&
      !std::holds_alternative<sql::DeleteStatement>(statement.node) &&
      !std::holds_alternative<sql::ExplainStatement>(statement.node)) {
    return MakeUnsupportedError("a statement that needs a session");
  }
  TL_ASSIGN_OR_RETURN(
      const planner::StatementPlan plan,
      planner::PlanStatement(statement, {.catalog = &catalog,
                                         .database = session_.database,
                                         .partition_count = data_.client().GetPartitionCount()}));
  TL_ASSIGN_OR_RETURN(const auto compiled, execution::CompileStatement(plan.statement, catalog));
  const std::unique_ptr<access::DataSession> session = data_.client().CreateSession();
  expression::EvaluationContext evaluation;
  evaluation.time_zone = session_.time_zone;
  evaluation.strict =
      session_.plan_settings.is_strict && !std::holds_alternative<plan::Query>(plan.statement.body);
  evaluation.random_state = random_();
  execution::StatementContext context{&data_.client(), session.get(), &sequences_, &evaluation};
  context.check_interrupt = [check_count = 0]() mutable {
    return ++check_count < kMaxInterruptCheckCount ? OkStatus()
                                                   : MakeError(errors::kInterrupted, "Too long");
  };
  TextSink sink(plan.columns);
  TL_RETURN_IF_ERROR(data_.RunOnFiber([&] { return compiled->Execute(context, &sink).status(); }));
  return std::move(sink.rows);
}

Status SteppedDatabase::StartJob(std::string_view text) {
  TL_ASSIGN_OR_RETURN(const sql::Statement statement, sql::ParseStatement(text));
  return StartJob(std::get<sql::DdlStatement>(statement.node));
}

Status SteppedDatabase::StartJob(const sql::DdlStatement& statement) {
  return StartJob([&](ddl::ChangeBuilder& builder) {
    return std::visit(
        [&]<typename Command>(const Command& command) {
          if constexpr (std::is_same_v<Command, sql::CancelSchemaJob>) {
            return MakeUnsupportedError("CANCEL SCHEMA JOB");
          } else {
            return ddl::PlanChange(command, builder);
          }
        },
        statement.command);
  });
}

Status SteppedDatabase::StartJob(absl::FunctionRef<Status(ddl::ChangeBuilder&)> plan) {
  job_id_ = 0;
  if (const auto migration = ddl::MigrateViews(*catalog(), nullptr)) Apply(*migration);
  ddl::ChangeBuilder builder(snapshot_, session_, {});
  TL_RETURN_IF_ERROR(plan(builder));
  TL_RETURN_IF_ERROR(builder.FinishJob());
  if (builder.job().steps().empty()) return OkStatus();
  const StatusOr<uint64_t> id =
      ddl::JobEditor(snapshot_, builder.editor(), {}).StartJob(builder.job());
  CheckOk(id.status());
  job_id_ = *id;
  Apply(builder.editor());
  // Tests begin with the first version that has parts of the new definition.
  while (IsEndingRowSharing(catalog()->FindTable(builder.job().table_id()))) AdvanceJob();
  return OkStatus();
}

const ddl::Job* SteppedDatabase::FindRunningJob() const {
  const ddl::Job* job = snapshot_.FindJob(job_id_);
  return job == nullptr || ddl::HasEnded(*job) ? nullptr : job;
}

void SteppedDatabase::AdvanceJob() {
  const ddl::Job& job = *FindRunningJob();
  const ddl::Step& step = job.steps(0);
  if (!is_fenced_) {
    for (const ddl::TableChange& change : step.tables()) {
      CheckOk(data_.RunOnFiber([&] { return ddl::RaiseTableBarrier(change, data_.client()); }));
    }
    is_fenced_ = true;
  } else if (!step.tasks().empty() && cursor_.partition() < cursor_.end_partition()) {
    const Status status = data_.RunOnFiber([&] {
      return ddl::RunTaskBatch(resources_, *data_.client().CreateSession(), *catalog(),
                               catalog()->FindTable(GetTaskTableId(job)), step.tasks(0), cursor_,
                               OkStatus);
    });
    if (!status.ok()) RollBackJob(status);
  } else {
    catalog::CatalogEditor editor(*catalog());
    CheckOk(ddl::JobEditor(snapshot_, editor, {}).AdvanceJob(job));
    Apply(editor);
  }
}

void SteppedDatabase::RollBackJob(const Status& reason) {
  TL_CHECK(ddl::IsReversible(*FindRunningJob()), "{}", GetMessage(reason));
  catalog::CatalogEditor editor(*catalog());
  CheckOk(ddl::JobEditor(snapshot_, editor, {}).RollBackJob(*FindRunningJob(), reason));
  Apply(editor);
}

Status SteppedDatabase::GetJobOutcome() const {
  const ddl::Job* job = snapshot_.FindJob(job_id_);
  return job == nullptr || job->error().empty() ? OkStatus() : ddl::DecodeStatus(job->error());
}

void SteppedDatabase::Apply(const catalog::CatalogEditor& editor) {
  for (const auto& [key, value] : editor.change().puts()) (*state_.mutable_entries())[key] = value;
  for (const std::string& key : editor.change().deletes()) state_.mutable_entries()->erase(key);
  state_.set_version(state_.version() + 1);
  const StatusOr<catalog::CatalogPointer> decoded =
      catalog::Catalog::Decode(state_, catalog().get());
  CheckOk(decoded.status());
  snapshot_.catalog = *decoded;
  snapshot_.jobs = *ddl::DecodeJobs(state_);
  is_fenced_ = false;
  cursor_.Clear();
  cursor_.set_end_partition(data_.client().GetPartitionCount());
}

}  // namespace twinleaf::test_support
