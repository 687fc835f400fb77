#ifndef TWINLEAF_BINDER_BINDER_H_
#define TWINLEAF_BINDER_BINDER_H_

#include "binder/common_table_binder.h"
#include "binder/expression_binder.h"
#include "binder/from_binder.h"
#include "binder/function_binder.h"
#include "binder/query_binder.h"
#include "binder/set_operation_binder.h"
#include "binder/subquery_binder.h"
#include "binder/variable_binder.h"
#include "binder/window_binder.h"

namespace twinleaf::binder {

// Turns the syntax tree of one statement into a logical plan: resolves its names and types its
// expressions. The parts call each other as the syntax nests. They are not used after an error.
class Binder {
 public:
  Binder(const PlanContext& context, LogicalStatement& statement, StatementProperties& properties)
      : state_{context, statement, properties} {}
  Binder(const Binder&) = delete;
  Binder& operator=(const Binder&) = delete;

  // Declares that the whole statement comes from the catalog.
  void MarkAsStored() { ++state_.stored_expression_depth; }

  BindingState& state() { return state_; }
  QueryBinder& queries() { return queries_; }
  FromBinder& tables() { return tables_; }
  const FromBinder& tables() const { return tables_; }
  CommonTableBinder& common_tables() { return common_tables_; }
  ExpressionBinder& expressions() { return expressions_; }
  VariableBinder& variables() { return variables_; }

 private:
  BindingState state_;
  QueryBinder queries_{state_, &set_operations_, &tables_, &common_tables_, &expressions_};
  SetOperationBinder set_operations_{state_, &queries_};
  FromBinder tables_{state_, &queries_, &common_tables_, &expressions_};
  CommonTableBinder common_tables_{state_, &queries_, &set_operations_, &tables_};
  ExpressionBinder expressions_{state_, &variables_, &subqueries_, &functions_};
  VariableBinder variables_{state_, &expressions_};
  SubqueryBinder subqueries_{state_, &queries_, &set_operations_, &expressions_};
  FunctionBinder functions_{state_, &expressions_, &variables_, &windows_};
  WindowBinder windows_{state_, &expressions_, &functions_};
};

}  // namespace twinleaf::binder

#endif  // TWINLEAF_BINDER_BINDER_H_
