#ifndef TWINLEAF_EXECUTION_STATEMENT_H_
#define TWINLEAF_EXECUTION_STATEMENT_H_

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <span>

#include "access/data_session.h"
#include "base/cluster_version.h"
#include "base/status.h"
#include "catalog/catalog.h"
#include "execution/operator_measurement.h"
#include "execution/output_row.h"
#include "execution/sequences/sequence_cache.h"
#include "expression/evaluation_context.h"
#include "io/long_work.h"
#include "plan/statement.h"
#include "types/value.h"

// Runs plans on an aggregator.
namespace twinleaf::execution {

// A view of one row of a result. It is valid during ResultSink::AddRow().
class ResultRow {
 public:
  ResultRow(RowView values, std::span<const plan::Slot> slots) : values_(values), slots_(slots) {}

  size_t size() const { return slots_.size(); }
  size_t GetHeapSize() const { return SumHeapSizes(values_, slots_); }
  const Value& operator[](size_t index) const { return values_[slots_[index]]; }

 private:
  RowView values_;
  std::span<const plan::Slot> slots_;
};

class ResultSink {
 public:
  virtual ~ResultSink() = default;

  // May suspend the fiber while the client is behind. An error ends the statement.
  virtual Status AddRow(const ResultRow& row) = 0;
};

// The AUTO_INCREMENT values of a LOAD DATA file that gives none, which all its batches share.
struct ReservedIds {
  uint64_t row_count = 0;  // Of the file.
  // Once this is nonzero, that sequence has reserved a value for each row from `first_row_index`
  // on.
  catalog::StorageId sequence_id = 0;
  uint64_t first_row_index = 0;
  uint64_t first_id = 0;
  uint64_t next_id = 0;  // After those that the last batch has used.
};

struct BatchIds {
  ReservedIds* ids = nullptr;  // Null if each batch generates its own.
  uint64_t row_index = 0;      // Of the batch's first row in the file.
};

// Supplies the rows of plan::VirtualScan: information_schema, or a batch of a LOAD DATA file.
class VirtualTableReader {
 public:
  virtual ~VirtualTableReader() = default;

  // Calls `consume` with all columns of each row, and returns its first error unchanged. One
  // statement can scan a table several times.
  virtual Status Scan(const catalog::Table& table, absl::FunctionRef<Status(RowView)> consume) = 0;

  // Scan() can leave out columns that are expensive. CompleteRow() then adds them to the rows that
  // need them.
  virtual bool IsDeferredColumn(const catalog::Table& /*table*/, uint32_t /*position*/) const {
    return false;
  }
  virtual Status CompleteRow(const catalog::Table& /*table*/, Row& /*row*/) { return OkStatus(); }

  virtual BatchIds GetBatchIds() const { return {}; }
};

// A row of an INSERT that has the expressions of the plan's row `row_index`, with each parameter
// index increased by `parameter_offset`.
struct RowInstance {
  uint32_t row_index = 0;
  uint32_t parameter_offset = 0;
};

// Takes the rows of an INSERT without IGNORE or a duplicate clause, which then writes nothing.
class BulkWriter {
 public:
  virtual ~BulkWriter() = default;

  // Calls `convert`, which reads and converts the rows. With `is_self_contained` it may run on
  // another thread, if StatementContext::check_interrupt and `long_work` are null. Ids are
  // generated afterwards.
  virtual Status ConvertRows(bool is_self_contained, absl::FunctionRef<Status()> convert) = 0;

  // `values` has all columns of one row after the other.
  virtual Status WriteRows(RowView values) = 0;
};

struct StatementResult {
  // As in MySQL's OK packet. For a query, the number of rows.
  uint64_t affected_rows = 0;
  // "Rows matched" of UPDATE, "Records" of INSERT, or the count of SQL_CALC_FOUND_ROWS.
  uint64_t matched_rows = 0;
  // "Changed" of UPDATE, or "Duplicates" of INSERT.
  uint64_t changed_rows = 0;
  // The first generated AUTO_INCREMENT value that was inserted, or 0. If it is nonzero, it becomes
  // the session's LAST_INSERT_ID().
  uint64_t generated_id = 0;
  // For the OK packet: `generated_id`, else the AUTO_INCREMENT value of the last written row.
  uint64_t last_insert_id = 0;
  // Counts each partition once for each call that it was a target of.
  uint64_t partition_access_count = 0;
  uint64_t call_count = 0;
  // The index entries that scans examined. A stream that a limit left unread counts as one.
  uint64_t read_row_count = 0;
};

class CallChannel;

// What a statement runs with. It owns none of its pointers, and a session can reuse it.
struct StatementContext {
  access::DataClient* client = nullptr;
  access::DataSession* session = nullptr;
  SequenceCache* sequences = nullptr;
  // Holds the parameters and settings, and receives the warnings. The caller sets `strict`.
  expression::EvaluationContext* evaluation = nullptr;
  VirtualTableReader* virtual_tables = nullptr;  // Needed only by plans that scan one.
  // Optional. Called regularly during long computations that do not use `session`; it may yield
  // the fiber, and returns an error if the statement was killed or has timed out.
  absl::AnyInvocable<Status()> check_interrupt;
  // Optional. Called before the statement runs again, to undo what its functions have changed in
  // the session. An error ends the statement.
  absl::AnyInvocable<Status()> undo_side_effects;
  // Optional. Called after the last attempt. It can return errors::kStaleSchema instead of an
  // outcome that has sent no row and written nothing.
  absl::AnyInvocable<Status(const StatusOr<StatementResult>&)> check_outcome;
  io::LongWorkScheduler* long_work = nullptr;    // Optional. Runs the steps that cannot yield.
  BulkWriter* bulk_writer = nullptr;             // Optional.
  OperatorMeasurements* measurements = nullptr;  // Optional. For the nodes that have an id.
  // Unless it is empty, an INSERT with VALUES inserts these rows instead of those of its plan.
  std::span<const RowInstance> row_instances;

  // Its functions can run statements that use tables. While it runs, `channel` is that of its
  // attempt.
  bool encloses_statements = false;
  CallChannel* channel = nullptr;
  // Set if it runs inside the statement of this channel, whose snapshot and commit it shares. It is
  // then not repeated: each access::RetryReason is left to that statement.
  CallChannel* enclosing_channel = nullptr;

  ClusterVersion active_version = cluster_version::kBaseline;
  Duration timeout = Duration::max();
  Duration lock_wait_timeout = std::chrono::seconds(50);
  bool foreign_key_checks = true;
  // Foreign key checks do what planner::PlanContext::locks_former_keys says.
  bool locks_former_keys = false;
  bool no_auto_value_on_zero = false;
  // Generated values are the offset plus a multiple of the increment.
  uint16_t auto_increment_increment = 1;
  uint16_t auto_increment_offset = 1;
  // The client set CLIENT_FOUND_ROWS, so an unchanged row counts as affected.
  bool count_found_rows = false;
  uint32_t max_recursion_depth = 1000;  // cte_max_recursion_depth
  // The number of the first inserted row in error messages.
  uint64_t first_row_number = 1;
};

// Immutable, so threads share it.
class CompiledStatement {
 public:
  virtual ~CompiledStatement() = default;

  // Runs the statement, from DataSession::BeginStatement() to EndStatement(), and again for as long
  // as access::NeedsRestart(). Must be called on a fiber. Only a query uses `sink`. After an error
  // for which access::NeedsNewPlan(), `sink` has got no row, and all effects of the statement are
  // undone.
  virtual StatusOr<StatementResult> Execute(StatementContext& context, ResultSink* sink) const = 0;
};

using CompiledStatementPointer = std::shared_ptr<const CompiledStatement>;

// `catalog` is the version that `statement` was planned for; it supplies the foreign keys. The
// result holds no reference to either argument.
StatusOr<CompiledStatementPointer> CompileStatement(const plan::Statement& statement,
                                                    const catalog::Catalog& catalog);

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_STATEMENT_H_
