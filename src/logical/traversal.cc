#include "logical/traversal.h"

namespace twinleaf::logical {
namespace {

struct QueryWalker {
  void VisitValue(const Expression& value) const {
    if (value != nullptr) VisitNodes(*value, visit);
  }

  void VisitAggregate(const expression::AggregatePtr& function) const {
    if (function == nullptr) return;
    for (const Expression& argument : function->call().arguments) VisitValue(argument);
    for (const auto& key : function->call().order_by) VisitValue(key.expression);
  }

  void VisitGroup(const JoinGroup& group) const {
    for (const Expression& condition : group.conditions) VisitValue(condition);
    for (const SourcePointer& source : group.sources) {
      if (!should_enter(*source)) continue;
      VisitGroup(source->group);
      VisitValue(source->json_table.document);
      if (source->query != nullptr) VisitQuery(*source->query);
      for (const Branch& branch : source->branches) VisitQuery(*branch.query);
      for (const Branch& step : source->steps) VisitQuery(*step.query);
    }
  }

  void VisitWindow(const LogicalWindow& window) const {
    for (const Expression& key : window.partition_keys) VisitValue(key);
    for (const OrderKey& key : window.order_keys) VisitValue(key.value);
    for (const plan::WindowFunction& function : window.functions) {
      VisitAggregate(function.aggregate);
      for (const Expression& argument : function.arguments) VisitValue(argument);
    }
  }

  void VisitQuery(const LogicalQuery& query) const {
    VisitGroup(query.from);
    if (query.rollup) {
      for (const plan::Computation& input : query.rollup->inputs) VisitValue(input.value);
    }
    for (const Expression& key : query.group_keys) VisitValue(key);
    for (const plan::AggregateOutput& output : query.aggregates) VisitAggregate(output.function);
    VisitValue(query.having);
    for (const LogicalWindow& window : query.windows) VisitWindow(window);
    for (const Output& output : query.outputs) VisitValue(output.value);
    for (const OrderKey& key : query.order) VisitValue(key.value);
  }

  NodeVisitor visit;
  SourceFilter should_enter;
};

}  // namespace

void VisitQueryNodes(const LogicalQuery& query, NodeVisitor visit, SourceFilter should_enter) {
  QueryWalker{visit, should_enter}.VisitQuery(query);
}

void VisitAllNodes(const LogicalQuery& query, NodeVisitor visit) {
  VisitQueryNodes(query, visit, [](Source&) { return true; });
}

std::vector<Source*> ListTables(const LogicalQuery& query) {
  std::vector<Source*> tables;
  const auto add_table = [&](Source& source) {
    if (source.kind == Source::Kind::kTable) tables.push_back(&source);
    return true;
  };
  VisitQueryNodes(
      query, [](const expression::Expression&) {}, add_table);
  return tables;
}

std::vector<LogicalQuery*> ListNestedBlocks(const LogicalQuery& query) {
  std::vector<LogicalQuery*> blocks;
  const auto add_blocks = [&](Source& source) {
    if (source.query != nullptr) blocks.push_back(source.query.get());
    for (const Branch& branch : source.branches) blocks.push_back(branch.query.get());
    return true;
  };
  VisitQueryNodes(
      query, [](const expression::Expression&) {}, add_blocks);
  return blocks;
}

}  // namespace twinleaf::logical
