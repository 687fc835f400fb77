#include "logical/format.h"

#include <fmt/format.h>

#include <string_view>
#include <utility>

namespace twinleaf::logical {
namespace {

class QueryFormatter {
 public:
  explicit QueryFormatter(const LogicalStatement& statement) : statement_(statement) {}

  std::vector<std::string> Format(const LogicalQuery& query) {
    AddQuery(0, "Query", query);
    for (size_t next = 0; next < subquery_indexes_.size();) {
      const uint32_t index = subquery_indexes_[next++];
      const LogicalSubquery& subquery = statement_.subqueries[index];
      const std::string value = subquery.value ? " " + FormatItem(subquery.value) : "";
      AddQuery(0, fmt::format("Subquery {} {}{}", index, GetKindName(subquery.kind), value),
               *subquery.query);
    }
    return std::move(lines_);
  }

 private:
  std::string FormatItem(Slot slot) const {
    return fmt::format("{}#{}", statement_.slots.GetName(slot), slot);
  }

  std::string FormatItem(const Expression& value) {
    const auto add_id = [&](const Expression& node) {
      if (node->kind() == ExpressionKind::kSubquery &&
          listed_subqueries_.insert(node->index()).second)
        subquery_indexes_.push_back(node->index());
      if (!IsColumn(node)) return Expression();
      return expression::MakeColumn(node->index(), node->type(), FormatItem(node->index()),
                                    node->coercibility());
    };
    return expression::FormatExpression(*expression::Rewrite(value, add_id).value_or(value));
  }

  std::string FormatItem(const OrderKey& key) {
    return FormatItem(key.value) + (key.is_descending ? " desc" : "");
  }

  std::string FormatItem(const plan::Computation& computation) {
    const auto& [slot, value] = computation;
    if (IsColumn(value) && value->index() == slot) return FormatItem(slot);
    return FormatItem(slot) + " := " + FormatItem(value);
  }

  std::string FormatItem(const Output& output) {
    return FormatItem(plan::Computation{output.slot, output.value});
  }

  std::string FormatItem(const plan::AggregateOutput& aggregate) {
    return FormatCall(aggregate.slot, aggregate.function->call().arguments);
  }

  std::string FormatItem(const plan::WindowFunction& function) {
    return FormatCall(function.slot, function.aggregate ? function.aggregate->call().arguments
                                                        : function.arguments);
  }

  // The name of the slot `result` has that of the function.
  std::string FormatCall(Slot result, const ExpressionList& arguments) {
    return FormatItem(result) + (arguments.empty() ? "" : " of (" + FormatList(arguments) + ")");
  }

  template <typename Items>
  std::string FormatList(const Items& items) {
    std::string text;
    for (const auto& item : items) text.append(text.empty() ? "" : ", ").append(FormatItem(item));
    return text;
  }

  void AddLine(size_t depth, std::string_view text) {
    lines_.push_back(std::string(2 * depth, ' ').append(text));
  }

  template <typename Items>
  void AddClause(size_t depth, std::string_view name, const Items& items) {
    if (!items.empty()) AddLine(depth, fmt::format("{} {}", name, FormatList(items)));
  }

  void AddQuery(size_t depth, std::string_view title, const LogicalQuery& query) {
    AddLine(depth++, title);
    AddGroup(depth, query.from);
    if (query.rollup) AddClause(depth, "Compute", query.rollup->inputs);
    AddClause(depth, "Group", query.group_keys);
    if (query.rollup) AddClause(depth, "Rollup", query.rollup->keys);
    AddClause(depth, "Aggregate", query.aggregates);
    AddClause(depth, "Having", expression::SplitConjunction(query.having));
    for (const LogicalWindow& window : query.windows) {
      AddClause(depth, "Window", window.functions);
      AddClause(depth + 1, "Partition", window.partition_keys);
      AddClause(depth + 1, "Order", window.order_keys);
      AddClause(depth + 1, "Tie breakers", window.tie_breakers);
    }
    AddClause(depth, query.is_distinct ? "Select distinct" : "Select", query.outputs);
    AddClause(depth, "Order", query.order);
    if (const auto& limit = query.limit ? query.limit : query.counting_limit) {
      AddLine(depth, "Limit " + FormatItem(limit->count) +
                         (limit->offset ? " offset " + FormatItem(limit->offset) : ""));
    }
  }

  void AddGroup(size_t depth, const JoinGroup& group) {
    for (const SourcePointer& source : group.sources) AddSource(depth, *source);
    AddClause(depth, "Where", group.conditions);
  }

  void AddBranches(size_t depth, std::string_view title, const std::vector<Branch>& branches) {
    for (const Branch& branch : branches)
      AddQuery(depth, fmt::format("{} {}", title, FormatList(branch.computations)), *branch.query);
  }

  void AddSource(size_t depth, const Source& source) {
    std::string properties;
    if (!source.alias.empty() && (source.table == nullptr || source.table->name != source.alias))
      properties += " as " + source.alias;
    if (!source.lateral_slots.empty()) properties += " lateral";
    if (source.is_read_once) properties += " once";
    switch (source.kind) {
      case Source::Kind::kTable:
      case Source::Kind::kVirtual:
        if (source.lock) properties += " lock=" + FormatRowLock(*source.lock);
        return AddLine(depth, "Table " + source.table->name + properties);
      case Source::Kind::kDerived:
        return AddQuery(depth, (source.is_subquery ? "SemiJoin" : "Derived") + properties,
                        *source.query);
      case Source::Kind::kJsonTable:
        return AddLine(depth, "JsonTable" + properties);
      case Source::Kind::kOuterJoin:
        AddLine(depth, "LeftJoin");
        return AddGroup(depth + 1, source.group);
      case Source::Kind::kAppend:
        AddLine(depth, "Append");
        return AddBranches(depth + 1, "Branch", source.branches);
      case Source::Kind::kRecursion:
        AddClause(depth, source.is_distinct ? "Recursion distinct" : "Recursion",
                  source.previous_slots);
        AddBranches(depth + 1, "Anchor", source.branches);
        return AddBranches(depth + 1, "Step", source.steps);
    }
  }

  const LogicalStatement& statement_;
  std::vector<std::string> lines_;
  std::vector<uint32_t> subquery_indexes_;  // In the order of their first use.
  std::set<uint32_t> listed_subqueries_;
};

}  // namespace

std::vector<std::string> FormatQuery(const LogicalQuery& query, const LogicalStatement& statement) {
  return QueryFormatter(statement).Format(query);
}

std::string_view GetKindName(plan::Subquery::Kind kind) {
  constexpr std::string_view kNames[] = {"scalar", "exists", "any"};
  return kNames[static_cast<int>(kind)];
}

std::string FormatRowLock(const plan::RowLock& lock) {
  constexpr std::string_view kWaitNames[] = {"", " nowait", " skip locked"};
  return fmt::format("{}{}", lock.mode == access::LockMode::kShared ? "shared" : "exclusive",
                     kWaitNames[static_cast<int>(lock.wait)]);
}

}  // namespace twinleaf::logical
