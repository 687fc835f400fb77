#ifndef TWINLEAF_PLAN_STATEMENT_H_
#define TWINLEAF_PLAN_STATEMENT_H_

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "plan/node.h"
#include "types/data_type.h"

namespace twinleaf::plan {

// For each row of `root`, the client gets the values of `outputs`.
struct Query {
  NodePointer root;
  Slots outputs;
  // For SQL_CALC_FOUND_ROWS. `root` writes it once, even if it has no rows.
  std::optional<Slot> found_row_count = {};
};

struct Assignment {
  uint32_t column = 0;  // Position in the table.
  Expression value;     // Not yet converted to the column's type.
};

struct Check {
  std::string name;
  Expression condition;  // Violated if false; NULL passes.
};

// A table that a statement writes. The expressions read the row from `row`.
struct WriteTarget {
  // Returns whether `assignments` or `automatic_assignments` write the column at `position`.
  bool AssignsColumn(uint32_t position) const {
    return std::ranges::count(assignments, position, &Assignment::column) > 0 ||
           std::ranges::count(automatic_assignments, position, &Assignment::column) > 0;
  }

  TablePointer table;
  Slots row;  // One slot for each column, hidden ones included.
  // For UPDATE and ON DUPLICATE KEY UPDATE. Applied to `row` in order, so that each sees the
  // converted results of the earlier ones.
  std::vector<Assignment> assignments;
  // ON UPDATE CURRENT_TIMESTAMP, then the affected generated columns: applied only if `assignments`
  // changed the row.
  std::vector<Assignment> automatic_assignments;
  // The hidden columns of a running schema change. Applied in order to every new row image, before
  // `checks`.
  std::vector<Assignment> generated_columns;
  std::vector<Check> checks;
  // In an UPDATE of a join, `assignments` do not see the results of the earlier ones.
  bool reads_old_values = false;
  // There, they see the values that are assigned to the statement's first target.
  bool reads_first_target = false;
  // The tables with a running schema change that foreign key actions can reach from this one. Each
  // has the `generated_columns` and `checks` of its change, and column `i` in slot `i` of its own.
  // So has a table whose generated columns read a foreign key: they are its
  // `automatic_assignments`.
  std::vector<WriteTarget> cascade_targets = {};
};

struct Insert {
  enum class OnDuplicate : uint8_t { kFail, kReplace, kUpdate };

  // Writes `proposed_row`, with defaults filled in and NULL for an omitted AUTO_INCREMENT or hidden
  // key column. The values are not yet converted to the column types. A VALUES list is a Values
  // node, whose expressions read the converted values before them from `target.row`. Any other
  // source must be read to its end before the first write.
  NodePointer source;
  Slots proposed_row;  // One slot for each column.
  // For kUpdate, the assignments see the existing row in `target.row` and the converted new row in
  // `proposed_row`.
  WriteTarget target;
  OnDuplicate on_duplicate = OnDuplicate::kFail;
  bool is_ignore = false;
  // How subqueries of the assignments read the target table.
  enum class TargetRead : uint8_t {
    kNone,
    kLatest,   // With all earlier rows of the statement.
    kFirst,    // As it was at the first duplicate.
    kInitial,  // As it was before the statement.
  };
  TargetRead target_read = TargetRead::kNone;
  // A user variable that the source assigns and the assignments read. `slot` carries the value
  // that it has after each source row.
  struct RowVariable {
    std::string name;
    Slot slot = 0;
  };
  std::vector<RowVariable> row_variables = {};
  // For each row of VALUES: the positions of all columns, in the order of evaluation. An element is
  // empty if the order is ascending.
  std::vector<std::vector<uint32_t>> evaluation_orders = {};
  // For another source: the steps that fill `target.row`, or none if `proposed_row` is complete. A
  // null value stands for the column's slot of `proposed_row`. Any other reads the source's slots,
  // and the converted results of the earlier steps.
  std::vector<Assignment> row_steps = {};
  Slots file_variables = {};            // The fields of LOAD DATA that are read into variables.
  bool converts_stored_values = false;  // See PlanContext.
  bool keeps_zero_ids = false;
  // The source has no order, and its rows can reference each other.
  bool writes_parents_first = false;
  // The table's generated columns, in order. They are computed from the converted row in
  // `target.row`.
  std::vector<Assignment> generated_values = {};
};

// UPDATE or DELETE. `source` returns rows that are locked exclusively and current, in each target's
// `row`. If it is a Remote, there is one target and the assignments contain no subquery, then the
// write can be done inside the fragment. In a statement with joins, a target row can appear several
// times, and is written once; or be all NULL, after an outer join, and is skipped.
struct Modify {
  NodePointer source;
  std::vector<WriteTarget> targets;
  bool is_delete = false;
  bool is_ignore = false;
  bool has_joins = false;
};

struct Statement {
  std::variant<Query, Insert, Modify> body;
  std::vector<DataType> slot_types;
  std::vector<Subquery> subqueries;  // Indexed by subquery expressions.
  // Evaluated first, only for their errors. An invalid literal must fail the statement even if its
  // key range is empty, so that no row is compared with it.
  std::vector<Expression> literal_checks = {};
  // Each execution reports these.
  WarningList warnings = {};
  // Uncorrelated subqueries that are evaluated before the first write. Later uses get that result.
  std::vector<Expression> advance_reads = {};
  // The plan assumes that each of these is one instant in the session's time zone. A null element
  // stands for values that are known only while the statement runs.
  std::vector<Expression> assumed_local_times = {};
  // Set if there are such times. It replaces this plan unless the assumption is certain.
  std::shared_ptr<const Statement> repeated_time_plan = {};
};

}  // namespace twinleaf::plan

#endif  // TWINLEAF_PLAN_STATEMENT_H_
