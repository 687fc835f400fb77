#ifndef TWINLEAF_DDL_DEFINITIONS_CHANGE_BUILDER_H_
#define TWINLEAF_DDL_DEFINITIONS_CHANGE_BUILDER_H_

#include <cstdint>
#include <functional>
#include <string_view>
#include <utility>
#include <vector>

#include "base/status.h"
#include "catalog/catalog.h"
#include "ddl/context.h"
#include "ddl/jobs/job.h"
#include "expression/evaluation_context.h"
#include "sql/ast_query.h"

namespace twinleaf::ddl {

// The state of planning one statement as a job, against one snapshot. Performs no I/O.
class ChangeBuilder {
 public:
  // `snapshot` and `session` must outlive this object. `replaced_job` is null, or a job of
  // `snapshot` whose tables and priority the new one takes over.
  ChangeBuilder(const CatalogSnapshot& snapshot, const SessionContext& session, WallTime now,
                const Job* replaced_job = nullptr);

  const CatalogSnapshot& snapshot() const { return snapshot_; }
  const catalog::Catalog& catalog() const { return *snapshot_.catalog; }
  const SessionContext& session() const { return session_; }
  expression::EvaluationContext& evaluation() { return evaluation_; }
  // The change that starts the job. Planning uses it only to allocate ids.
  catalog::CatalogEditor& editor() { return editor_; }
  // A job without steps is not started.
  Job& job() { return job_; }
  StatementResult& result() { return result_; }

  // Without a probe, no table is large.
  using SizeProbe = std::function<bool(const catalog::Table&)>;
  void set_size_probe(SizeProbe probe) { size_probe_ = std::move(probe); }
  bool IsTableLarge(const catalog::Table& table) const { return size_probe_ && size_probe_(table); }

  uint32_t AllocateId() { return editor_.AllocateId(); }
  // Sets what SHOW SCHEMA JOBS reports.
  void DescribeJob(std::string_view operation, const sql::TableName& object);

  // Fills in the session's database if `name` has none.
  StatusOr<sql::TableName> Qualify(sql::TableName name) const;
  // Fails with errors::kUnknownDatabase instead of returning null.
  StatusOr<const catalog::Database*> GetDatabase(std::string_view name) const;
  // Returns whether a table or a view has the qualified `name`.
  bool IsNameTaken(const sql::TableName& name) const;
  // Call it before reporting that the qualified `name` is taken. It fails like LockTable() while
  // another job is changing that name. Without a table name, it concerns the database.
  Status CheckNameIsStable(const sql::TableName& name) const;

  // Reserve a table for the job. While another job has it, they fail with errors::kLockWaitTimeout,
  // and the statement is planned again later. It queues for all tables that it has asked for.
  // `name` is qualified.
  Status LockTable(const catalog::Table& table);
  StatusOr<catalog::TablePointer> LockTableIfExists(const sql::TableName& name);
  // Fails unless `name`, which need not be qualified, is a base table.
  StatusOr<catalog::TablePointer> LockExistingTable(const sql::TableName& name);

  // Lets the job publish definitions with defects, because a refusal would lose their rows.
  void AcceptDefects() { accepts_defects_ = true; }
  // Every job passes through this after planning. It validates the job's Publication, marks its
  // cutovers, reserves its names, and locks all tables that get new versions. A table's owner
  // relies on its version, which a change of a view or of a related table raises too.
  Status FinishJob();

  // Gives the parents of the foreign keys of `child` new versions in `step`, so that no statement
  // on a parent runs without knowing the child's definition.
  void AddParentVersions(const catalog::Table& child, Step& step) const;

  // With `is_tolerated`, as for IF EXISTS, makes `problem` a note and returns OK; else returns it.
  Status ReportProblem(Status problem, bool is_tolerated);

 private:
  const CatalogSnapshot& snapshot_;
  const SessionContext& session_;
  const Job* replaced_job_;
  expression::EvaluationContext evaluation_;
  catalog::CatalogEditor editor_;
  Job job_;
  StatementResult result_;
  SizeProbe size_probe_;
  bool accepts_defects_ = false;
};

Status MakeTableExistsError(const sql::TableName& name);
// `expected_kind` is "BASE TABLE" or "VIEW".
Status MakeWrongKindError(const sql::TableName& name, std::string_view expected_kind);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_DEFINITIONS_CHANGE_BUILDER_H_
