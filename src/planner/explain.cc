#include "planner/explain.h"

#include <fmt/format.h>

#include <optional>
#include <set>
#include <utility>

#include "logical/format.h"
#include "types/key_encoding.h"

namespace twinleaf::planner {
namespace {

constexpr size_t kMaxListedItems = 8;

std::string Format(const Expression& value) { return expression::FormatExpression(*value); }

template <typename Items, typename Formatter>
std::string FormatList(const Items& items, Formatter format_item,
                       std::string_view separator = ", ") {
  std::vector<std::string> texts;
  for (const auto& item : items) {
    if (texts.size() == kMaxListedItems) {
      texts.push_back(fmt::format("{} more", items.size() - kMaxListedItems));
      break;
    }
    texts.push_back(format_item(item));
  }
  return fmt::to_string(fmt::join(texts, separator));
}

// Returns " name=(text)", or nothing if `text` is empty.
std::string FormatProperty(std::string_view name, const std::string& text) {
  return text.empty() ? text : fmt::format(" {}=({})", name, text);
}

std::string FormatCondition(std::string_view name, const Expression& condition) {
  return condition == nullptr ? "" : fmt::format(" {}={}", name, Format(condition));
}

std::string FormatRange(const plan::IndexRange& range, const catalog::Table& table,
                        uint32_t index) {
  const std::vector<catalog::IndexColumn> columns =
      plan::GetKeyColumns(table, table.indexes[index]);
  std::vector<std::string> terms;
  const auto add_term = [&](size_t part, std::string_view op, const Expression& value) {
    terms.push_back(
        fmt::format("{} {} {}", table.columns[columns[part].position].name, op, Format(value)));
  };
  const size_t size = range.prefix.size();
  for (size_t i = 0; i < size; ++i) {
    add_term(i, range.prefix[i].matches_null ? "<=>" : "=", range.prefix[i].value);
  }
  if (range.lower) add_term(size, range.lower->is_inclusive ? ">=" : ">", range.lower->value);
  if (range.upper) add_term(size, range.upper->is_inclusive ? "<=" : "<", range.upper->value);
  for (const Expression& value : range.excluded) {
    add_term(size, value->type().id == TypeId::kNull ? "is not" : "<>", value);
  }
  if (range.guard) terms.push_back(Format(range.guard));
  return fmt::to_string(fmt::join(terms, " and "));
}

std::string FormatRanges(const std::vector<plan::IndexRange>& ranges, const catalog::Table& table,
                         uint32_t index) {
  return FormatList(
      ranges, [&](const plan::IndexRange& range) { return FormatRange(range, table, index); },
      " or ");
}

std::string FormatIndexUnion(const plan::IndexUnion& searches, const catalog::Table& table) {
  const auto format_search = [&](const plan::IndexSearch& search) {
    return table.indexes[search.index].name + ": " +
           FormatRanges(search.ranges, table, search.index);
  };
  return FormatList(searches, format_search, " union ");
}

std::string FormatLimit(const plan::RowLimit& limit) {
  return Format(limit.count) + (limit.offset ? " offset " + Format(limit.offset) : "");
}

class Explainer {
 public:
  Explainer(const SlotTable& slots, const PlanContext& context)
      : slots_(slots), context_(context) {}

  std::vector<PlanLine> Explain(const plan::Statement& statement) {
    std::visit([&](const auto& body) { Describe(body); }, statement.body);
    for (size_t i = 0; i < statement.subqueries.size(); ++i) {
      const plan::Subquery& subquery = statement.subqueries[i];
      is_in_fragment_ = true;  // A fragment can evaluate it.
      AddLine(fmt::format("Subquery {} {}{}", i, logical::GetKindName(subquery.kind),
                          FormatCondition("value", subquery.value)),
              {subquery.root});
    }
    return std::move(lines_);
  }

 private:
  void AddLine(const std::string& text, const std::vector<plan::NodePointer>& inputs = {}) {
    next_line_.text = std::string(2 * depth_, ' ') + text;
    lines_.push_back(std::exchange(next_line_, {}));
    ++depth_;
    for (const plan::NodePointer& input : inputs) DescribeNode(*input);
    --depth_;
  }

  void DescribeNode(const plan::Node& node) {
    if (context_.measures_operators && node.measurement_id == 0 &&
        (!is_in_fragment_ || context_.active_version >= cluster_version::kPeakLoad)) {
      node.measurement_id = ++last_measurement_id_;
    }
    next_line_.measurement_id = node.measurement_id;
    std::visit([&](const auto& operation) { Describe(operation); }, node.operation);
  }

  std::string FormatSlots(const plan::Slots& slots) const {
    return FormatList(slots, [&](Slot slot) { return slots_.GetName(slot); });
  }

  std::string FormatKeys(const std::vector<plan::SortKey>& keys) const {
    return FormatList(keys, [&](const plan::SortKey& key) {
      return slots_.GetName(key.slot) + (key.is_descending ? " desc" : "");
    });
  }

  std::string FormatComputations(const std::vector<plan::Computation>& computations) const {
    return FormatList(computations, [&](const plan::Computation& computation) {
      return slots_.GetName(computation.slot) + " := " + Format(computation.value);
    });
  }

  // Returns nothing if `key` is known only while the statement runs.
  std::optional<uint32_t> FindPartition(const ExpressionList& key,
                                        const std::vector<DataType>& types) const {
    expression::EvaluationContext evaluation;
    evaluation.parameters = context_.parameters;
    std::string encoded;
    for (size_t i = 0; i < key.size(); ++i) {
      Value operand;
      Value converted;
      if (key[i]->HasAny(expression::kUsesColumns | expression::kUsesStatementTime) ||
          !EvaluateIfShort(*key[i], evaluation, &operand).ok() ||
          ConvertToKeyValue(operand, types[i], evaluation, &converted) == KeyMatch::kUnusable) {
        return std::nullopt;
      }
      AppendKeyPart(converted, types[i], SortOrder::kAscending, &encoded);
    }
    return GetPartitionOfHash(HashShardKey(encoded), context_.partition_count);
  }

  std::string FormatRoute(const plan::Route& route) const {
    using enum plan::Route::Kind;
    if (route.lookup != nullptr) return "lookup(" + FormatRoute(route.lookup->entries.route) + ")";
    if (route.kind == kAll) return "all";
    if (route.kind != kKeys) return route.kind == kAny ? "any" : "0";
    std::set<uint32_t> partitions;
    for (const ExpressionList& key : route.keys) {
      const std::optional<uint32_t> partition = FindPartition(key, route.key_types);
      if (!partition) {
        return "by key " + FormatList(route.keys, [](const ExpressionList& values) {
                 return "(" + FormatList(values, Format) + ")";
               });
      }
      partitions.insert(*partition);
    }
    return fmt::to_string(fmt::join(partitions, ","));
  }

  void Describe(const plan::Query& query) { DescribeNode(*query.root); }

  void Describe(const plan::Insert& insert) {
    const catalog::Table& table = *insert.target.table;
    constexpr std::string_view kNames[] = {"Insert", "Replace", "Upsert"};
    plan::Route route = table.IsUnsharded() ? plan::Route::MakeUnsharded() : plan::Route();
    const auto* values = std::get_if<plan::Values>(&insert.source->operation);
    bool is_routed = values != nullptr;
    for (const uint32_t position : table.shard_key) {
      route.kind = plan::Route::Kind::kKeys;
      route.key_types.push_back(table.columns[position].type);
      if (!is_routed) continue;
      route.keys.resize(values->rows.size());
      for (size_t i = 0; i < route.keys.size(); ++i) {
        const Expression& value = values->rows[i][position];
        route.keys[i].push_back(value);
        is_routed &= !value->HasAny(expression::kUsesColumns);
        is_routed &= value->type().id != TypeId::kNull || table.columns[position].sequence_id == 0;
      }
    }
    AddLine(
        fmt::format("{} {} partitions={}", kNames[static_cast<int>(insert.on_duplicate)],
                    table.name, is_routed || !table.IsSharded() ? FormatRoute(route) : "by row"),
        {insert.source});
  }

  void Describe(const plan::Modify& modify) {
    AddLine((modify.is_delete ? "Delete " : "Update ") +
                FormatList(modify.targets,
                           [](const plan::WriteTarget& target) { return target.table->name; }),
            {modify.source});
  }

  void Describe(const plan::Scan& scan) {
    const catalog::Index& index = scan.table->indexes[scan.index];
    std::string text = fmt::format("Scan {} {}index={}", scan.table->name,
                                   index.is_global ? "global " : "", index.name);
    text += FormatProperty("ranges", FormatRanges(scan.ranges, *scan.table, scan.index));
    for (const plan::IndexUnion& alternative : scan.alternatives) {
      text += FormatProperty("alternative", FormatIndexUnion(alternative, *scan.table));
    }
    for (const plan::FulltextSearch& search : scan.fulltext_searches) {
      text += FormatProperty(scan.counts_documents ? "document_counts" : "fulltext",
                             scan.table->indexes[search.index].name + ": " + Format(search.text));
    }
    if (scan.distinct_part_count != 0) text += fmt::format(" loose={}", scan.distinct_part_count);
    if (scan.direction == ScanDirection::kBackward) text += " backward";
    text += FormatCondition("filter", scan.filter);
    text += FormatCondition("last_key", scan.last_key);
    if (scan.lock) {
      text += scan.lock->is_acquired ? " lock=" : " before_lock=";
      text += logical::FormatRowLock(*scan.lock);
    }
    AddLine(text);
  }

  void Describe(const plan::ViewScan& scan) {
    const auto format_requirement = [](const plan::ViewScan::Requirement& required) {
      return Format(required.value) + " = " + Format(required.constant);
    };
    const std::string& name = scan.definition.view().name;
    if (context_.visibility != nullptr &&
        !context_.visibility->CheckVisible({scan.definition.table->database, name}).ok()) {
      return AddLine("ViewScan fallback:", {scan.fallback});
    }
    AddLine("ViewScan " + name +
                FormatProperty("requires", FormatList(scan.requirements, format_requirement)) +
                FormatProperty("ranges",
                               FormatRanges(scan.key_ranges, scan.definition.MakeKeyTable(), 0)) +
                FormatCondition("filter", scan.filter) + " fallback:",
            {scan.fallback});
  }

  void Describe(const plan::VirtualScan& scan) {
    AddLine("VirtualScan " + scan.table->name + FormatCondition("filter", scan.filter));
  }

  void Describe(const plan::JsonTable& table) { AddLine("JsonTable " + Format(table.document)); }

  void Describe(const plan::Values& values) {
    AddLine(fmt::format("Values rows={}", values.rows.size()));
  }

  void Describe(const plan::Filter& filter) {
    AddLine("Filter " + Format(filter.condition), {filter.input});
  }

  void Describe(const plan::Project& project) {
    AddLine("Project " + FormatComputations(project.computations), {project.input});
  }

  void Describe(const plan::Join& join) {
    constexpr std::string_view kNames[] = {"Join", "LeftJoin", "SemiJoin", "AntiJoin",
                                           "SingleJoin"};
    next_line_.calls_leaves = join.batched_left_slots.has_value();
    AddLine(fmt::format("{}{}{}", kNames[static_cast<int>(join.kind)],
                        join.batched_left_slots ? " batched" : "",
                        FormatCondition("on", join.condition)),
            {join.left, join.right});
  }

  void Describe(const plan::Materialize& materialize) {
    AddLine((materialize.is_shared ? "Materialize shared" : "Materialize") +
                FormatProperty(
                    "hash", FormatList(materialize.keys,
                                       [](const plan::HashKey& key) { return Format(key.build); })),
            {materialize.input});
  }

  void Describe(const plan::GroupingSets& grouping) {
    AddLine(fmt::format("GroupingSets keys=({}) sets={}", FormatSlots(grouping.values),
                        grouping.sets.size()),
            {grouping.input});
  }

  void Describe(const plan::Aggregate& aggregate) {
    constexpr std::string_view kPhaseNames[] = {"", " partial", " before join", " after join",
                                                " final"};
    plan::Slots results;
    for (const plan::AggregateOutput& output : aggregate.aggregates) results.push_back(output.slot);
    AddLine(fmt::format("Aggregate{}{}{}", kPhaseNames[static_cast<int>(aggregate.phase)],
                        FormatProperty("keys", FormatSlots(aggregate.keys)),
                        FormatProperty("functions", FormatSlots(results))),
            {aggregate.input});
  }

  void Describe(const plan::Sort& sort) {
    AddLine("Sort" + FormatProperty("keys", FormatKeys(sort.keys)) +
                FormatProperty("top", sort.top ? FormatLimit(*sort.top) : ""),
            {sort.input});
  }

  // It has no cost that a user could influence.
  void Describe(const plan::SortIfSmall& sort) { Describe(plan::Query{sort.input}); }

  void Describe(const plan::Limit& limit) {
    AddLine((limit.is_partial ? "Limit partial " : "Limit ") + FormatLimit(limit.limit) +
                FormatProperty("groups", FormatSlots(limit.group_keys)),
            {limit.input});
  }

  void Describe(const plan::Window& window) {
    AddLine("Window" + FormatProperty("partition", FormatSlots(window.partition_keys)) +
                FormatProperty("order", FormatKeys(window.order_keys)),
            {window.input});
  }

  void Describe(const plan::Append& append) { AddLine("Append", append.inputs); }

  void Describe(const plan::Recursion& recursion) {
    AddLine(recursion.is_distinct ? "Recursion distinct" : "Recursion",
            {recursion.anchor, recursion.step});
  }

  void Describe(const plan::EachPartition& each) { AddLine("EachPartition", {each.input}); }

  void Describe(const plan::Remote& remote) {
    next_line_.calls_leaves = true;
    is_in_fragment_ = true;
    AddLine("Remote partitions=" + FormatRoute(remote.route) +
                (remote.pagination ? " paginated" : "") +
                FormatProperty("merge", FormatKeys(remote.merge_keys)) +
                FormatProperty("bindings", FormatComputations(remote.bindings)),
            {remote.fragment});
    is_in_fragment_ = false;
  }

  const SlotTable& slots_;
  const PlanContext& context_;
  std::vector<PlanLine> lines_;
  PlanLine next_line_;
  uint32_t last_measurement_id_ = 0;
  bool is_in_fragment_ = false;
  size_t depth_ = 0;
};

}  // namespace

std::vector<PlanLine> ExplainPlan(const plan::Statement& statement, const SlotTable& slots,
                                  const PlanContext& context) {
  return Explainer(slots, context).Explain(statement);
}

}  // namespace twinleaf::planner
