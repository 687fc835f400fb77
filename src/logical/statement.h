#ifndef TWINLEAF_LOGICAL_STATEMENT_H_
#define TWINLEAF_LOGICAL_STATEMENT_H_

#include <cstddef>
#include <deque>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/status.h"
#include "logical/query.h"

namespace twinleaf::logical {

// The index of a subquery expression refers to one of these until the planner replaces it.
struct LogicalSubquery {
  plan::Subquery::Kind kind = plan::Subquery::Kind::kScalar;
  LogicalQueryPointer query;
  Expression value;
  SlotSet outer_slots;         // Those that `query` reads.
  ExpressionList in_operands;  // The left side of IN, one for each output.
  bool is_deterministic = true;
  std::set<std::string> read_variables = {};
  bool is_read_in_advance = false;  // See plan::Statement::advance_reads.
};

// A query block in the definition of a common table. Each reference to the table has its own copy,
// with its own slots. All copies must agree on the rows that they return.
struct CommonBlock {
  std::vector<LogicalQueryPointer> copies;
  bool is_correlated = false;
  bool skips_locked_rows = false;
};

// The part of a logical plan that all query blocks of a statement share.
struct LogicalStatement {
  // Counts `units` of work, and fails once views, common tables or nested subqueries have
  // multiplied it beyond a limit.
  Status ChargeWork(size_t units);

  // Counts one more use of `value` as work, because a shared tree is evaluated and sent for each.
  Status ChargeCopy(const Expression& value);

  SlotTable slots;
  std::deque<LogicalSubquery> subqueries;     // It grows while its elements are being planned.
  std::optional<plan::RowLock> default_lock;  // For the tables without Source::lock.
  std::vector<CommonBlock> common_blocks;     // Those that the optimizer has not handled yet.
  std::vector<std::string> variable_reads;  // The names of user variables, in the order of binding.
  bool is_select = false;
  bool assigns_variables = false;
  size_t volatile_call_count = 0;
  size_t work = 0;
  size_t max_work = 0;
};

}  // namespace twinleaf::logical

#endif  // TWINLEAF_LOGICAL_STATEMENT_H_
