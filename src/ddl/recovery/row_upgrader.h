#ifndef TWINLEAF_DDL_RECOVERY_ROW_UPGRADER_H_
#define TWINLEAF_DDL_RECOVERY_ROW_UPGRADER_H_

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <deque>
#include <map>
#include <string>
#include <vector>

#include "catalog/table.h"
#include "ddl/jobs/job.pb.h"
#include "execution/table_codec.h"
#include "expression/evaluation_context.h"
#include "expression/expression.h"
#include "io/environment.h"

namespace twinleaf::ddl {

// Repeats the rewrites of a table's schema changes on the rows that have missed them. A value that
// the definition does not allow has missed the write that corrected it, and becomes the nearest
// one.
class RowUpgrader {
 public:
  // Returns the next value of the sequence of a column, or NULL if it has none.
  using NumberGenerator = absl::FunctionRef<StatusOr<Value>(const catalog::Column&)>;

  // Call it for the oldest rewrite first. `definition` is the decoded one of `rewrite`.
  Status AddRewrite(const Rewrite& rewrite, catalog::TablePointer definition,
                    const io::Environment& environment);

  // Returns the row of `codec`, a primary index, for the value of an entry of that or an earlier
  // one. The table of `codec` must outlive this object.
  StatusOr<Row> UpgradeRow(std::string value, const execution::IndexCodec& codec,
                           NumberGenerator generate_number);

 private:
  struct Assignment {
    uint32_t position = 0;
    expression::ExpressionPtr value;  // Null for a column with a sequence.
  };
  struct BoundRewrite {
    catalog::TablePointer definition;
    execution::IndexCodec codec;
    expression::EvaluationContext evaluation;
    std::vector<Assignment> assignments;
  };

  static Status RepeatRewrite(BoundRewrite& rewrite, NumberGenerator generate_number,
                              std::string* value);

  // Computes the generated columns of `row` again, except those that identify it.
  Status ComputeGeneratedValues(const catalog::Table& table, Row& row);

  std::deque<BoundRewrite> rewrites_;
  std::map<const catalog::Table*, std::vector<Assignment>>
      generated_columns_;  // Bound on first use.
};

// Returns whether a value of the primary or shard key of `row` exceeds the type of its column.
// RowUpgrader keeps such a value, because it identifies the row.
bool HasOversizedKey(const catalog::Table& table, const Row& row);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_RECOVERY_ROW_UPGRADER_H_
