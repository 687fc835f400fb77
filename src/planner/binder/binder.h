#ifndef TWINLEAF_PLANNER_BINDER_BINDER_H_
#define TWINLEAF_PLANNER_BINDER_BINDER_H_

#include <map>
#include <set>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "expression/coercion/parameter_derivation.h"
#include "planner/binder/bound_query.h"
#include "planner/binder/scope.h"
#include "planner/planner.h"
#include "sql/ast_query.h"

namespace twinleaf::planner {

// A FROM clause or a part of it.
struct BoundFrom {
  JoinGroup group;
  Namespace columns;
  std::vector<sql::TableName> aliases;
};

// Resolves the names of one statement and types its expressions. It is not used after an error.
class Binder {
 public:
  // Makes the tables of a WITH clause visible while it exists.
  class CommonTables {
   public:
    CommonTables(Binder& binder, const sql::WithClause& with, Scope* outer);
    CommonTables(const CommonTables&) = delete;
    CommonTables& operator=(const CommonTables&) = delete;
    ~CommonTables() { binder_.common_tables_ = parent_; }

   private:
    friend class Binder;

    Binder& binder_;
    CommonTables* parent_;
    const sql::WithClause& with_;
    Scope* outer_;
    size_t visible_count_;
    std::set<size_t> used_volatile_tables_;  // Indexes into `with_`.
    std::map<size_t, BoundQueryPointer> first_uses_;
  };

  // Records table uses and the other properties of the statement in `result`.
  Binder(const PlanContext& context, PlanningState& state, StatementPlan& result)
      : context_(context), state_(state), result_(result), database_(context.database) {}

  // bind_query.cc. `outer` may be null.
  StatusOr<BoundQueryPointer> BindQuery(const sql::Query& query, Scope* outer);
  Status BindWhere(const sql::ExpressionPointer& condition, Scope& scope);
  Status BindOrderAndLimit(const std::vector<sql::OrderItem>& order, const sql::Limit& limit,
                           Scope& scope);
  // Adds a select item to `query`, whose FROM clause has the slots `own_slots`.
  void AddOutput(Expression value, ResultColumn column, const SlotSet& own_slots,
                 BoundQuery& query);

  // bind_from.cc
  StatusOr<BoundFrom> BindFrom(const sql::TableReference& reference, Scope* outer,
                               bool is_nullable = false);
  BoundFrom BindTable(const catalog::TablePointer& table, const std::string& alias,
                      Source::Kind kind);
  StatusOr<sql::TableName> QualifyName(const sql::TableName& name) const;
  void RecordTableUse(const sql::TableName& name, TableOperation operation);
  // The tables that expression subqueries name outside derived tables, for error 1093.
  const std::vector<TableId>& subquery_tables() const { return subquery_tables_; }
  // Those of them that have no alias.
  const std::set<TableId>& unaliased_subquery_tables() const { return unaliased_subquery_tables_; }
  struct TableRead {
    SourcePointer source;
    bool is_in_derived_table = false;  // Or in a view or common table.
  };
  // Every stored table of a FROM clause, in the order of binding.
  const std::vector<TableRead>& table_reads() const { return table_reads_; }

  // bind_expression.cc
  StatusOr<Expression> BindExpression(const sql::Expression& node, Scope& scope);
  // Binds the value that a statement gives to a column of type `column`.
  StatusOr<Expression> BindColumnValue(const sql::Expression& node, const DataType& column,
                                       Scope& scope);
  // Makes the select items of `query` values of `columns`, as BindColumnValue() does.
  void SetTargetColumns(const sql::Query& query, std::span<const DataType> columns);
  // Gives the outputs of `query` the extra digits of their quotients, which slots of their types
  // would round: those that a column would get if `is_stored`, else enough for a DOUBLE. Returns
  // the previous types.
  std::vector<DataType> KeepQuotientDigits(BoundQuery& query, bool is_stored);
  // Binds the condition of WHERE, ON or HAVING.
  StatusOr<Expression> BindCondition(const sql::Expression& node, Scope& scope,
                                     bool is_below_or = false);
  // Binds SQL text from the catalog.
  StatusOr<Expression> BindStoredExpression(std::string_view text, Scope& scope);
  // Declares that the whole statement comes from the catalog.
  void MarkAsStored() { ++stored_expression_depth_; }
  // Binds the value of a column that a statement does not give. `row` has the table's columns.
  StatusOr<Expression> BindDefault(const catalog::Column& column, Scope& row);
  // Makes a NOT NULL column without a default take the zero value of its type, as IGNORE does.
  void AllowImplicitDefaults() { allows_implicit_defaults_ = true; }
  // Makes a variable that is NULL yield to the types of the other results of IF, COALESCE and their
  // relatives. That is valid only if the statement turns out to assign no variable.
  void EnableNullVariableFolding() { folds_null_variables_ = true; }
  bool HasInvalidFolding() const { return has_folded_variable_ && state_.assigns_variables; }
  // Makes @`name` stand for `value`, a field of LOAD DATA.
  void SubstituteUserVariable(const std::string& name, Expression value) {
    substituted_variables_[name] = std::move(value);
  }
  // Makes VALUES(column) read the slots from `first_slot` on.
  void SetProposedRow(const Source* target, Slot first_slot) {
    insert_target_ = target;
    first_proposed_slot_ = first_slot;
  }

 private:
  // The common table whose recursive part is being bound.
  struct RecursiveTable {
    const sql::CommonTable* definition = nullptr;
    std::vector<ScopeColumn> columns;  // The previous row. Empty while the anchor is bound.
    int depth = 0;                     // Of the query block that may refer to it.
    int reference_count = 0;
  };

  // Runs `bind` one level deeper. Views nest beyond what the parser has seen of the statement.
  template <typename Bind>
  std::invoke_result_t<Bind> Nest(int level_count, Bind bind) {
    TL_RETURN_IF_ERROR(EnterLevels(level_count));
    auto result = bind();
    nesting_ -= level_count;
    return result;
  }

  // Returns whether the text that is being bound comes from the catalog.
  bool IsStored() const { return view_depth_ > 0 || stored_expression_depth_ > 0; }

  // bind_query.cc
  Status EnterLevels(int level_count);
  StatusOr<BoundQueryPointer> BindQueryBlock(const sql::Query& query, Scope* outer);
  Status BindBody(const sql::Query& query, Scope& scope);
  Status BindSelect(const sql::Select& select, Scope& scope);
  Status BindSelectItem(const sql::SelectItem& item, const SlotSet& own_slots, Scope& scope);
  Status BindGroupBy(const sql::Select& select, Scope& scope);
  StatusOr<Expression> BindSortKey(const sql::Expression& node, Scope& scope, bool prefers_alias);
  void SelectAll(BoundFrom from, Scope& scope);
  // Gives `query` the order of its only derived table, which a join with a subquery could lose.
  void InheritOrder(BoundQuery& query);
  Status ApplyLocking(const sql::LockingClause& locking, BoundQuery& query);

  // bind_set_operation.cc
  StatusOr<BoundFrom> BindSetOperation(const sql::SetOperation& operation, Scope* outer);
  StatusOr<BoundFrom> BindAppend(const std::vector<BoundQueryPointer>& operands);
  Status MatchOperands(const sql::SetOperation& operation, BoundFrom& from);
  StatusOr<BoundQueryPointer> BindRecursion(const sql::CommonTable& table, Scope* outer);

  // bind_from.cc
  StatusOr<BoundFrom> BindNamedTable(const sql::TableReference& reference, Scope* outer,
                                     bool is_nullable);
  StatusOr<BoundFrom> BindCommonTable(CommonTables& tables, size_t index, const std::string& alias,
                                      Scope* outer, bool is_nullable);
  StatusOr<BoundFrom> BindView(const catalog::View& view, const std::string& alias,
                               bool is_nullable);
  StatusOr<BoundQueryPointer> BindDerivedQuery(const sql::Query& query, Scope* outer);
  StatusOr<BoundFrom> BindDerived(BoundQueryPointer query, const std::string& alias,
                                  const std::vector<std::string>& names, bool is_nullable);
  StatusOr<BoundFrom> BindJoin(const sql::TableReference& join, Scope* outer, bool is_nullable);

  // bind_expression.cc
  // Like BindExpression(), but leaves the types of parameter markers for the caller to derive. So
  // do BindList() and BindRow().
  StatusOr<Expression> BindOperand(const sql::Expression& node, Scope& scope);
  // Like BindExpression(), with `context` as the type of parameter markers that get no other.
  StatusOr<Expression> BindInContext(const sql::Expression& node, const ParameterType& context,
                                     Scope& scope);
  StatusOr<Expression> BindNode(const sql::Expression& node, Scope& scope);
  StatusOr<Expression> BindLiteral(const sql::Expression& node);
  StatusOr<Expression> BindParameter(const sql::Expression& node);
  StatusOr<Expression> BindVariable(const sql::Expression& node, Scope& scope);
  void FoldNullVariables(std::string_view function_name, ExpressionList& arguments);
  StatusOr<Expression> BindColumnFunction(const sql::Expression& node, Scope& scope);
  StatusOr<Expression> BindOperator(const sql::Expression& node, Scope& scope);
  StatusOr<Expression> BindIn(const sql::Expression& node, Scope& scope);
  StatusOr<Expression> BindCast(const sql::Expression& node, Scope& scope);
  StatusOr<Expression> BindCall(std::string_view name, const sql::Expression& node, Scope& scope);
  StatusOr<ExpressionList> BindList(const sql::ExpressionList& nodes, Scope& scope);
  // Returns the fields of a row or row subquery, or the only value of any other expression.
  StatusOr<ExpressionList> BindRow(const sql::Expression& node, Scope& scope);
  // In JSON, only a predicate itself gives true or false, not the column, subquery or aggregate
  // that returns it. `arguments` are the bound `nodes`.
  static void ConvertStoredPredicates(const sql::ExpressionList& nodes,
                                      std::span<Expression> arguments);
  // Makes each execution check the literals among the `arguments` of the function `name`.
  Status AddLiteralChecks(std::string_view name, const ExpressionList& arguments);
  // Returns BindRow() of each operand of a comparison or IN.
  StatusOr<std::vector<ExpressionList>> BindComparedRows(const sql::ExpressionList& nodes,
                                                         Scope& scope);
  StatusOr<BoundSubquery> BindSubquery(const sql::Query& query, Scope& scope);
  StatusOr<Expression> BindQuantified(const sql::Expression& node, Scope& scope);
  Expression AddSubquery(BoundSubquery subquery, const DataType& type);
  // A comparison can evaluate a field many times. So this moves the volatile ones among `fields`
  // into a query of one row, which it returns. Returns null if there are none.
  BoundQueryPointer ExtractVolatileFields(ExpressionList& fields);
  // Returns `value`, which reads the result of ExtractVolatileFields(), as a subquery over that.
  Expression AttachVolatileFields(BoundQueryPointer fields, Expression value);

  // bind_function.cc
  // Gives `value`, which has all digits of a quotient, the DECIMAL type that it has in SQL.
  static StatusOr<Expression> MakeQuotient(Expression value, const DataType& type);
  StatusOr<Expression> BindFunction(const sql::Expression& node, Scope& scope);
  StatusOr<expression::AggregatePtr> BindAggregateCall(const sql::Expression& node, Scope& scope);
  StatusOr<Expression> BindAggregate(const sql::Expression& node, Scope& scope);
  StatusOr<Expression> BindWindowFunction(const sql::Expression& node, Scope& scope);
  StatusOr<DataType> BindWindowCall(const sql::Expression& node, Scope& scope,
                                    plan::WindowFunction& function);
  StatusOr<plan::FrameBound> BindFrameBound(const sql::FrameBound& bound, bool is_range,
                                            const BoundWindow& window);

  const PlanContext& context_;
  PlanningState& state_;
  StatementPlan& result_;
  std::string_view database_;  // That of the view while one is bound.
  // Of literals and casts. An expression from the catalog does not depend on the connection.
  Collation collation_ = context_.settings.connection_collation;
  std::vector<ParameterType> null_parameter_types_;  // Derived again if other values do not fit.
  expression::ParameterDerivation derivation_{context_.parameter_stage == ParameterStage::kUntyped
                                                  ? &result_.parameter_types
                                                  : &null_parameter_types_,
                                              collation_};
  bool parameters_fit_ = FitDerivedTypes(context_.parameter_types, context_.parameters);
  std::map<const sql::Expression*, DataType> target_columns_;  // By select item.
  CommonTables* common_tables_ = nullptr;
  std::vector<RecursiveTable*> recursive_tables_;
  std::vector<TableId> subquery_tables_;
  std::set<TableId> unaliased_subquery_tables_;
  std::vector<TableRead> table_reads_;
  // By alias, the tables and views that the current query block names, and the last completed one.
  std::multimap<std::string, sql::TableName> block_tables_;
  std::multimap<std::string, sql::TableName> last_block_tables_;
  std::map<std::string, Expression> substituted_variables_;
  bool allows_implicit_defaults_ = !context_.settings.is_strict;
  bool folds_null_variables_ = false;
  bool has_folded_variable_ = false;
  const Source* insert_target_ = nullptr;
  Slot first_proposed_slot_ = 0;
  int depth_ = 0;  // Of query blocks.
  int derived_depth_ = 0;
  int view_depth_ = 0;
  int stored_expression_depth_ = 0;
  int expansion_depth_ = 0;  // Of views and common tables, which are bound again for each use.
  int nesting_ = 0;
};

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_BINDER_BINDER_H_
