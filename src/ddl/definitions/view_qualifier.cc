#include "ddl/definitions/view_qualifier.h"

#include <algorithm>
#include <deque>
#include <string>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "expression/aggregates/aggregate.h"

namespace twinleaf::ddl {
namespace {

using catalog::AreNamesEqual;
using ExpressionKind = sql::Expression::Kind;
using Names = std::vector<std::string>;

struct VisibleColumn {
  std::string database;
  std::string table;
  std::string name;
};

struct Namespace {
  std::vector<VisibleColumn> qualified;
  std::vector<VisibleColumn> unqualified;  // In the order of `*`, with each column of USING once.
};

// Whether a name can denote an item of the select list, as binder::ResolveColumn() decides it.
enum class AliasRule : uint8_t { kHidden, kOnlyInSubqueries, kAfterColumns, kHaving };

struct Scope {
  const Scope* parent = nullptr;
  const Namespace* columns = nullptr;
  const Names* aliases = nullptr;
  const sql::Select* select = nullptr;
  AliasRule alias_rule = AliasRule::kHidden;
};

bool HasName(const Names& names, std::string_view name) {
  return std::ranges::any_of(names, [&](const auto& other) { return AreNamesEqual(other, name); });
}

const VisibleColumn* FindColumn(const Namespace& columns, std::string_view name) {
  const auto found = std::ranges::find_if(columns.unqualified, [&](const VisibleColumn& column) {
    return AreNamesEqual(column.name, name);
  });
  return found == columns.unqualified.end() ? nullptr : &*found;
}

bool IsUnqualifiedName(const sql::Expression& node) {
  return node.kind == ExpressionKind::kColumn && node.table.empty();
}

sql::ExpressionPointer MakeReference(const VisibleColumn& column, const Namespace& columns) {
  const bool needs_database =
      std::ranges::any_of(columns.qualified, [&](const VisibleColumn& other) {
        return other.table == column.table && other.database != column.database;
      });
  return std::make_shared<const sql::Expression>(
      sql::Expression{.kind = ExpressionKind::kColumn,
                      .name = column.name,
                      .table = column.table,
                      .database = needs_database ? column.database : ""});
}

sql::ExpressionPointer QualifyName(const sql::ExpressionPointer& node, const Scope& scope) {
  // Such a name is looked up among the group keys and the selected items, which never change.
  if (scope.alias_rule == AliasRule::kHaving) return node;
  for (const Scope* owner = &scope; owner != nullptr; owner = owner->parent) {
    const AliasRule rule = owner->alias_rule;
    const bool is_alias = rule != AliasRule::kHidden &&
                          (rule != AliasRule::kOnlyInSubqueries || owner != &scope) &&
                          HasName(*owner->aliases, node->name);
    const VisibleColumn* column = FindColumn(*owner->columns, node->name);
    const auto is_column = [&](const sql::ExpressionPointer& key) {
      return key->kind == ExpressionKind::kColumn && AreNamesEqual(key->name, node->name);
    };
    if (rule == AliasRule::kHaving) {
      const auto key = std::ranges::find_if(owner->select->group_by, is_column);
      if (key != owner->select->group_by.end()) return *key;
    }
    if (column != nullptr && !(is_alias && rule == AliasRule::kHaving)) {
      return MakeReference({column->database, column->table, node->name}, *owner->columns);
    }
    if (!is_alias) continue;
    // A column with another name could be hidden by a table of the subquery.
    const auto item = std::ranges::find_if(owner->select->items, [&](const sql::SelectItem& other) {
      return AreNamesEqual(other.name, node->name);
    });
    return is_column(item->expression) ? item->expression : node;
  }
  return node;
}

// Replaces the USING clause of `join` with a condition, unless a column is unknown.
void ReplaceUsing(const Namespace& first, const Namespace& second, sql::TableReference& join) {
  if (join.columns.empty()) return;
  Namespace both{first.qualified};
  std::ranges::copy(second.qualified, std::back_inserter(both.qualified));
  const auto make_operator = [](sql::Operator op, sql::ExpressionList arguments) {
    return std::make_shared<const sql::Expression>(sql::Expression{
        .kind = ExpressionKind::kOperator, .op = op, .arguments = std::move(arguments)});
  };
  sql::ExpressionList equalities;
  for (const std::string& name : join.columns) {
    const VisibleColumn* left = FindColumn(first, name);
    const VisibleColumn* right = FindColumn(second, name);
    if (left == nullptr || right == nullptr) return;
    equalities.push_back(make_operator(sql::Operator::kEqual,
                                       {MakeReference(*left, both), MakeReference(*right, both)}));
  }
  join.columns.clear();
  join.condition =
      equalities.size() == 1 ? equalities[0] : make_operator(sql::Operator::kAnd, equalities);
}

class ViewQualifier {
 public:
  ViewQualifier(const planner::PlanContext& context, bool qualifies_tables)
      : context_(context), qualifies_tables_(qualifies_tables) {}

  // The planner does not limit the common tables that are never used.
  bool is_too_large() const { return column_count_ > context_.max_work; }

  // Nor does it check whether the user may see their tables.
  const Status& visibility_status() const { return visibility_status_; }

  // Sets `names` to those of the result's columns as soon as they are known, because the later
  // operands of a recursive table refer to them.
  sql::QueryPointer RewriteQuery(const sql::Query& original, const Scope* outer, Names& names,
                                 bool keeps_stars = false) {
    auto query = std::make_shared<sql::Query>(original);
    const size_t common_table_count = common_tables_.size();
    for (sql::CommonTable& table : query->with.tables) {
      CommonTable& entry = common_tables_.emplace_back();
      entry = {query->with.is_recursive ? table.name : "", table.columns};
      Names replaced_names;
      table.query =
          RewriteQuery(*table.query, outer, table.columns.empty() ? entry.columns : replaced_names);
      entry.name = table.name;
    }
    if (auto* select = std::get_if<sql::Select>(&query->body)) {
      RewriteSelect(*select, query->order_by, outer, keeps_stars, names);
    } else if (auto* nested = std::get_if<sql::QueryPointer>(&query->body)) {
      *nested = RewriteQuery(**nested, outer, names);
    } else {
      for (sql::QueryPointer& operand : std::get<sql::SetOperation>(query->body).operands) {
        Names later_names;
        operand = RewriteQuery(*operand, outer, names.empty() ? names : later_names);
      }
    }
    common_tables_.resize(common_table_count);
    return query;
  }

 private:
  struct CommonTable {
    std::string name;
    Names columns;
  };

  void RewriteSelect(sql::Select& select, std::vector<sql::OrderItem>& order, const Scope* outer,
                     bool keeps_stars, Names& names) {
    const Namespace columns = select.from ? RewriteFrom(select.from, outer) : Namespace();
    keeps_stars = keeps_stars && select.group_by.empty() && !select.having && order.empty();
    if (!keeps_stars) ExpandStars(columns, select.items);
    for (const sql::SelectItem& item : select.items) names.push_back(item.name);
    Scope scope{outer, &columns, &names, &select};
    Rewrite(select.where, scope);
    scope.alias_rule = AliasRule::kOnlyInSubqueries;
    for (sql::SelectItem& item : select.items) Rewrite(item.expression, scope);
    for (sql::NamedWindow& window : select.windows) Rewrite(window.specification, scope);
    scope.alias_rule = AliasRule::kAfterColumns;
    for (sql::ExpressionPointer& key : select.group_by) {
      Rewrite(key, scope);
      if (!IsUnqualifiedName(*key)) continue;
      // A new column would take precedence over the alias.
      const auto is_alias = [&](const std::string& name) { return AreNamesEqual(name, key->name); };
      if (std::ranges::count_if(names, is_alias) != 1) continue;
      key = std::make_shared<const sql::Expression>(sql::Expression{
          .literal_kind = sql::LiteralKind::kInteger,
          .text = std::to_string(std::ranges::find_if(names, is_alias) - names.begin() + 1)});
    }
    for (sql::OrderItem& item : order) {
      if (IsUnqualifiedName(*item.expression) && HasName(names, item.expression->name)) continue;
      Rewrite(item.expression, scope);
    }
    scope.alias_rule = AliasRule::kHaving;
    Rewrite(select.having, scope);
  }

  void ExpandStars(const Namespace& columns, std::vector<sql::SelectItem>& items) {
    for (const sql::SelectItem& item : std::exchange(items, {})) {
      const sql::Expression& star = *item.expression;
      const size_t earlier_count = items.size();
      for (const VisibleColumn& column :
           star.table.empty() ? columns.unqualified : columns.qualified) {
        if (star.kind != ExpressionKind::kStar || is_too_large()) break;
        if ((!star.table.empty() && star.table != column.table) ||
            (!star.database.empty() && star.database != column.database)) {
          continue;
        }
        items.push_back({MakeReference(column, columns), column.name});
        ++column_count_;
      }
      if (items.size() == earlier_count) items.push_back(item);
    }
  }

  void Rewrite(sql::WindowSpecification& window, Scope scope) {
    scope.alias_rule = AliasRule::kAfterColumns;
    for (sql::ExpressionPointer& key : window.partition_by) Rewrite(key, scope);
    for (sql::OrderItem& item : window.order_by) Rewrite(item.expression, scope);
  }

  void Rewrite(sql::ExpressionPointer& pointer, Scope scope) {
    if (pointer == nullptr) return;
    if (IsUnqualifiedName(*pointer)) {
      pointer = QualifyName(pointer, scope);
      return;
    }
    auto node = std::make_shared<sql::Expression>(*pointer);
    if (scope.alias_rule == AliasRule::kHaving && node->kind == ExpressionKind::kFunction &&
        expression::IsAggregateName(node->name)) {
      scope.alias_rule = AliasRule::kAfterColumns;
    }
    for (sql::ExpressionPointer& argument : node->arguments) Rewrite(argument, scope);
    for (sql::OrderItem& item : node->order_by) Rewrite(item.expression, scope);
    if (node->window != nullptr) {
      auto window = std::make_shared<sql::WindowSpecification>(*node->window);
      Rewrite(*window, scope);
      node->window = std::move(window);
    }
    if (node->query != nullptr) {
      Names names;
      node->query =
          RewriteQuery(*node->query, &scope, names, node->kind == ExpressionKind::kExists);
    }
    pointer = std::move(node);
  }

  static void ListJsonTableColumns(const sql::JsonTableColumn& column, Names& names) {
    if (column.columns.empty()) names.push_back(column.name);
    for (const sql::JsonTableColumn& child : column.columns) ListJsonTableColumns(child, names);
  }

  // `lateral` adds the preceding tables to `outer`, if there are any.
  Namespace RewriteFrom(sql::TableReferencePointer& pointer, const Scope* outer,
                        const Scope* lateral = nullptr) {
    if (lateral == nullptr) lateral = outer;
    const auto reference = std::make_shared<sql::TableReference>(*pointer);
    pointer = reference;
    if (reference->kind == sql::TableReference::Kind::kJoin)
      return RewriteJoin(*reference, outer, lateral);
    Names names;
    std::string database;
    if (reference->kind == sql::TableReference::Kind::kJsonTable) {
      const Namespace no_columns;
      Rewrite(reference->document, {lateral, &no_columns});
      ListJsonTableColumns(*reference->json_table, names);
    } else if (reference->kind == sql::TableReference::Kind::kDerived) {
      reference->query =
          RewriteQuery(*reference->query, reference->is_lateral ? lateral : outer, names);
      if (!reference->columns.empty()) names = reference->columns;
    } else {
      names = ListColumnNames(reference->table, database);
      if (qualifies_tables_) reference->table.database = database;
    }
    Namespace columns;
    column_count_ += names.size();
    if (is_too_large()) return columns;
    const std::string& alias = reference->alias.empty() ? reference->table.name : reference->alias;
    for (const std::string& name : names) columns.qualified.push_back({database, alias, name});
    columns.unqualified = columns.qualified;
    return columns;
  }

  Namespace RewriteJoin(sql::TableReference& join, const Scope* outer, const Scope* lateral) {
    Namespace first = RewriteFrom(join.left, outer, lateral);
    const Scope left_scope{lateral, &first};
    Namespace second = RewriteFrom(join.right, outer,
                                   join.join_kind == sql::JoinKind::kRight ? lateral : &left_scope);
    if (std::exchange(join.is_natural, false)) {
      for (const VisibleColumn& column : first.unqualified) {
        if (FindColumn(second, column.name) != nullptr) join.columns.push_back(column.name);
      }
      if (join.columns.empty()) {
        join.condition = std::make_shared<const sql::Expression>(
            sql::Expression{.literal_kind = sql::LiteralKind::kBoolean, .text = "1"});
      }
    }
    if (!join.columns.empty() && join.join_kind == sql::JoinKind::kRight) std::swap(first, second);
    const Names merged_names = join.columns;
    ReplaceUsing(first, second, join);
    const auto is_merged = [&](const VisibleColumn& column) {
      return HasName(merged_names, column.name);
    };
    std::ranges::stable_partition(first.unqualified, is_merged);
    std::erase_if(second.unqualified, is_merged);
    std::ranges::move(second.unqualified, std::back_inserter(first.unqualified));
    std::ranges::move(second.qualified, std::back_inserter(first.qualified));
    Rewrite(join.condition, {outer, &first});
    return first;
  }

  // Sets `database` unless `name` is a common table. Returns no names for an unknown table.
  Names ListColumnNames(const sql::TableName& name, std::string& database) {
    for (auto table = common_tables_.rbegin(); table != common_tables_.rend(); ++table) {
      if (name.database.empty() && table->name == name.name) return table->columns;
    }
    database = name.database.empty() ? context_.database : name.database;
    if (context_.visibility != nullptr) {
      visibility_status_.Update(context_.visibility->CheckVisible({database, name.name}));
    }
    if (const catalog::View* view = context_.catalog->FindView(database, name.name)) {
      return view->column_names;
    }
    catalog::TablePointer table = context_.catalog->FindTable(database, name.name);
    if (table == nullptr && context_.find_virtual_table != nullptr) {
      table = context_.find_virtual_table(database, name.name);
    }
    Names names;
    if (table == nullptr) return names;
    for (const catalog::Column& column : table->columns) {
      if (!column.is_hidden) names.push_back(column.name);
    }
    return names;
  }

  const planner::PlanContext& context_;
  const bool qualifies_tables_;
  std::deque<CommonTable> common_tables_;  // Those in scope, innermost last.
  size_t column_count_ = 0;
  Status visibility_status_;
};

}  // namespace

StatusOr<sql::QueryPointer> QualifyView(const sql::Query& query,
                                        const planner::PlanContext& context,
                                        bool qualifies_tables) {
  ViewQualifier qualifier(context, qualifies_tables);
  Names names;
  sql::QueryPointer qualified = qualifier.RewriteQuery(query, nullptr, names);
  TL_RETURN_IF_ERROR(qualifier.visibility_status());
  if (!qualifier.is_too_large()) return qualified;
  return MakeError(errors::kStatementTooLarge, "The tables of the view have more than {} columns",
                   context.max_work);
}

}  // namespace twinleaf::ddl
