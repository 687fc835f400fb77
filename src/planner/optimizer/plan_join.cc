// Orders joins, and chooses for each where it runs and how it finds matches.

#include <algorithm>
#include <utility>

#include "planner/optimizer/input_requirements.h"
#include "planner/optimizer/key_ranges.h"
#include "planner/optimizer/optimizer.h"
#include "planner/optimizer/row_estimates.h"

namespace twinleaf::planner {
namespace {

using expression::kUsesSubqueries;
using expression::kVolatile;

// A lookup up to this cost is preferred to a hash table however many rows probe it, because it
// needs no memory.
constexpr double kMaxLookupCost = 100;
constexpr double kMaxFanOutLookupCount = 100;
// Planning a derived table a second time, for lookups, doubles the work at each level of nesting.
constexpr int kMaxLookupDepth = 2;
// Breaking ties takes time that is quadratic in the sources of a join.
constexpr size_t kMaxTieBreakSourceCount = 8;

// Returns whether `conjunct` cannot be true if all of `slots` are NULL.
bool RejectsNulls(const Expression& conjunct, const SlotSet& slots) {
  const auto is_null = [&](const Expression& value) {
    return IsColumn(value) && slots.contains(value->index());
  };
  const std::string_view name = conjunct->GetFunctionName();
  const ExpressionList& arguments = conjunct->arguments();
  if (name == "=" || name == "<>" || name == "<" || name == "<=" || name == ">" || name == ">=") {
    return is_null(arguments[0]) || is_null(arguments[1]);
  }
  if (name == "in" || name == "between" || name == "like") return is_null(arguments[0]);
  return name == "not" && arguments[0]->IsCall("is_null") && is_null(arguments[0]->arguments()[0]);
}

// Turns the outer joins whose unmatched rows would be filtered out into inner joins.
void SimplifyOuterJoins(JoinGroup& group) {
  for (size_t i = 0; i < group.sources.size();) {
    const SourcePointer source = group.sources[i];
    if (source->kind != Source::Kind::kOuterJoin ||
        std::ranges::none_of(group.conditions, [&](const Expression& conjunct) {
          return RejectsNulls(conjunct, source->slots);
        })) {
      ++i;
      continue;
    }
    const JoinGroup& inner = source->group;
    group.sources.insert(group.sources.erase(group.sources.begin() + i), inner.sources.begin(),
                         inner.sources.end());
    group.conditions.insert(group.conditions.end(), inner.conditions.begin(),
                            inner.conditions.end());
    i = 0;
  }
}

// Given `a = b` and `a = constant`, adds `b = constant`, so that either table can be read first.
void PropagateConstants(ExpressionList& conjuncts, const SlotSet& own_slots) {
  std::map<Slot, Expression> constants;
  std::vector<std::pair<Expression, Expression>> equal_columns;
  for (const Expression& conjunct : conjuncts) {
    if (!conjunct->IsCall("=") || conjunct->HasAny(kVolatile | kUsesSubqueries)) continue;
    for (size_t side = 0; side < 2; ++side) {
      const Expression& column = conjunct->arguments()[side];
      const Expression& value = conjunct->arguments()[1 - side];
      if (!IsColumn(column) || !own_slots.contains(column->index())) continue;
      if (!ReadsAny(value, own_slots)) {
        if (CanCompareByKey(column, value, false)) constants.emplace(column->index(), value);
      } else if (IsColumn(value) && HaveSameKeyEncoding(column->type(), value->type())) {
        equal_columns.emplace_back(column, value);
      }
    }
  }
  for (size_t previous_size = 0; previous_size != constants.size();) {
    previous_size = constants.size();
    for (const auto& [known, column] : equal_columns) {
      const auto constant = constants.find(known->index());
      if (constant == constants.end() || constants.contains(column->index()) ||
          !CanCompareByKey(column, constant->second, false)) {
        continue;
      }
      constants.emplace(column->index(), constant->second);
      if (auto equality = expression::MakeCall("=", {column, constant->second}); equality.ok()) {
        conjuncts.push_back(*std::move(equality));
      }
    }
  }
}

// Returns whether another table of `group` can be read by a lookup once `source` has been read.
bool EnablesLookup(const JoinGroup& group, const Source& source, const SlotSet& unread_slots) {
  const SlotSet later_slots = Subtract(unread_slots, source.slots);
  return std::ranges::any_of(group.sources, [&](const SourcePointer& other) {
    if (other.get() == &source || other->kind != Source::Kind::kTable ||
        other->table->is_reference) {
      return false;
    }
    const ExpressionList conjuncts =
        FindUsableConjuncts(group.conditions, Subtract(later_slots, other->slots));
    return ChooseAccessPath(*other, conjuncts, {}).cost <= kMaxLookupCost;
  });
}

// Returns the position of the inner-joined source with the fewest matches for each row so far, and
// that number. Outer joins come last, in their written order.
std::pair<size_t, double> ChooseNextSource(const JoinGroup& group, const SlotSet& unread_slots,
                                           const OrderRequest& order) {
  std::optional<std::pair<size_t, double>> best;
  for (size_t i = 0; i < group.sources.size(); ++i) {
    const Source& source = *group.sources[i];
    if (source.kind == Source::Kind::kOuterJoin ||
        !Intersect(source.earlier_slots, unread_slots).empty()) {
      continue;
    }
    const double rows = EstimateRows(
        source, FindUsableConjuncts(group.conditions, Subtract(unread_slots, source.slots)), order);
    // Of two whole tables, the one with the foreign key goes first if that key has no index.
    // Otherwise it, usually the larger one, would go into a hash table.
    const bool wins_tie = best && rows == best->second && rows >= kTableRowCount &&
                          group.sources.size() <= kMaxTieBreakSourceCount &&
                          EnablesLookup(group, source, unread_slots) &&
                          !EnablesLookup(group, *group.sources[best->first], unread_slots);
    if (!best || rows < best->second || wins_tie) best = {i, rows};
  }
  if (best) return *best;
  return {0, EstimateGroupRows(group.sources[0]->group)};
}

bool RouteReadsAny(const plan::Route& route, const SlotSet& slots) {
  return std::ranges::any_of(route.keys, [&](const ExpressionList& key) {
    return std::ranges::any_of(key,
                               [&](const Expression& value) { return ReadsAny(value, slots); });
  });
}

}  // namespace

std::vector<plan::HashKey> FindHashKeys(const ExpressionList& links, const SlotSet& build_slots,
                                        const SlotSet& probe_slots) {
  std::vector<plan::HashKey> keys;
  for (const Expression& link : links) {
    if (!link->IsCall("=") || link->HasAny(kVolatile)) continue;
    Expression build = link->arguments()[0];
    Expression probe = link->arguments()[1];
    if (ReadsAny(probe, build_slots)) std::swap(build, probe);
    if (ReadsAny(probe, build_slots) || ReadsAny(build, probe_slots)) continue;
    const DataType& build_type = build->type();
    const DataType& probe_type = probe->type();
    const StatusOr<DataType> type = expression::GetComparisonType(*build, *probe);
    if (!type.ok()) continue;
    if (build_type.IsString() && probe_type.IsString()) {
      keys.push_back({build, probe, DataType::Text(kLongTextLength, type->collation)});
    } else if (build_type.IsNumeric() && probe_type.IsNumeric() &&
               !(build_type.IsInteger() && probe_type.IsInteger())) {
      keys.push_back({ConvertTo(build, DataType::Double()), ConvertTo(probe, DataType::Double()),
                      DataType::Double()});
    } else if (HaveSameKeyEncoding(build_type, probe_type)) {
      keys.push_back({build, probe, build_type.WithNullable(true)});
    }
  }
  return keys;
}

void SimplifyJoins(JoinGroup& group) {
  SimplifyOuterJoins(group);
  if (group.sources.size() > 1) PropagateConstants(group.conditions, group.GetSlots());
}

Stream Optimizer::PlanGroup(JoinGroup group, const OrderRequest& order, const Request& request) {
  SimplifyJoins(group);
  SlotSet unread_slots = group.GetSlots();
  // A volatile conjunct is evaluated once for each joined row. So is one that may read a variable
  // that the statement assigns.
  const unsigned volatile_properties =
      kVolatile | (state_.assigns_variables ? expression::kNeedsSession : 0);
  ExpressionList volatile_conjuncts;
  if (group.sources.size() > 1 || request.run_count) {
    const auto rest = std::ranges::stable_partition(
        group.conditions,
        [&](const Expression& conjunct) { return !conjunct->HasAny(volatile_properties); });
    volatile_conjuncts.assign(rest.begin(), rest.end());
    group.conditions.erase(rest.begin(), rest.end());
  }

  std::optional<Stream> stream;
  if (request.run_count) {
    stream = Stream::MakeSingleRow();
    stream->produced_slots = request.outer_slots;
    stream->row_count = *request.run_count;
  }
  while (!group.sources.empty() &&
         ChargeWork(group.sources.size() * (2 + group.conditions.size() / 64))) {
    const auto [position, match_count] =
        !stream && group.sources.size() == 1
            ? std::pair<size_t, double>(0, 1)
            : ChooseNextSource(group, unread_slots, stream ? OrderRequest() : order);
    const SourcePointer source = std::move(group.sources[position]);
    group.sources.erase(group.sources.begin() + position);
    unread_slots = Subtract(unread_slots, source->slots);
    const ExpressionList conjuncts = FindUsableConjuncts(group.conditions, unread_slots);
    std::erase_if(group.conditions,
                  [&](const Expression& conjunct) { return !ReadsAny(conjunct, unread_slots); });
    if (source->kind == Source::Kind::kOuterJoin) {
      stream = JoinSource(stream ? *std::move(stream) : Stream::MakeSingleRow(),
                          {*source, source->group.conditions, match_count, true, order.has_limit});
      ApplyFilter(conjuncts, *stream);
    } else if (stream) {
      const bool keeps_left_side =
          request.run_count || stream->is_ordered || !source->earlier_slots.empty();
      const bool is_semi_join =
          source->is_subquery &&
          std::ranges::none_of(group.conditions, [&](const Expression& conjunct) {
            return ReadsAny(conjunct, source->slots);
          });
      stream = JoinSource(*std::move(stream), {*source, conjuncts, match_count, keeps_left_side,
                                               order.has_limit, is_semi_join});
    } else {
      stream = PlanSource(*source, conjuncts, order);
    }
  }
  if (!stream) stream = Stream::MakeSingleRow();
  ApplyFilter(group.conditions, *stream);
  stream->residual.insert(stream->residual.end(), volatile_conjuncts.begin(),
                          volatile_conjuncts.end());
  return *std::move(stream);
}

Stream Optimizer::JoinSource(Stream left, const JoinStep& step) {
  const bool is_outer = step.source.kind == Source::Kind::kOuterJoin;
  ExpressionList own_conjuncts;
  ExpressionList links;
  for (const Expression& conjunct : step.conjuncts) {
    const bool is_link = ReadsAny(conjunct, left.produced_slots) || conjunct->HasAny(kVolatile);
    (is_link ? links : own_conjuncts).push_back(conjunct);
  }
  Stream right = PlanSource(step.source, own_conjuncts, {});
  const double row_count = left.row_count * step.match_count;
  double cost = left.cost + right.cost;
  bool is_hashed = true;
  if (!links.empty() && (step.source.kind == Source::Kind::kTable ||
                         (lookup_depth_ < kMaxLookupDepth && state_.volatile_call_count == 0))) {
    ++lookup_depth_;
    Stream lookup = PlanSource(step.source, step.conjuncts, {});
    --lookup_depth_;
    if (step.is_semi_join && !lookup.is_open) {
      if (std::optional<Stream> joined = TrySemiJoin(left, step, right.cost))
        return *std::move(joined);
    }
    // The calls of a closed stream cannot be batched.
    const double lookup_cost = lookup.cost + (lookup.is_open ? 0 : kFanOutCost);
    // The size of the hash table is a guess, but the cost of few indexed lookups has a bound.
    const bool has_few_lookups = left.row_count <= kMaxFanOutLookupCount &&
                                 left.row_count < right.row_count &&
                                 lookup_cost <= kFanOutCost + kMaxLookupCost;
    if (has_few_lookups || left.row_count * lookup_cost <= right.cost ||
        (lookup_cost <= kMaxLookupCost && lookup_cost <= right.cost)) {
      cost = left.cost + left.row_count * lookup.cost;
      right = std::move(lookup);
      links.clear();
      is_hashed = false;
    }
  }
  // The smaller side goes into the hash table.
  if (is_hashed && !step.keeps_left_side && left.row_count < right.row_count)
    std::swap(left, right);

  std::optional<Stream> joined = JoinInPartition(left, right, links, is_outer, is_hashed);
  if (!joined) {
    const bool is_batched = !is_hashed && right.is_open;
    if (step.has_limit) ApplyPagination(state_.slots, left);
    left.Close();
    right.Close();
    joined = BuildJoin(std::move(left), std::move(right), links, is_outer, is_hashed, is_batched);
  }
  joined->row_count = std::min(row_count, kTableRowCount * kTableRowCount);
  joined->cost = cost;
  return *std::move(joined);
}

// The distinct rows of a subquery come together on the aggregator, which prevents batched lookups.
// A semi-join needs no DISTINCT.
std::optional<Stream> Optimizer::TrySemiJoin(const Stream& left, const JoinStep& step,
                                             double max_cost) {
  const BoundQueryPointer query = SubqueryRewriter::RemoveDistinct(step.source);
  if (query == nullptr) return std::nullopt;
  Stream lookup = PlanDerived(*query, step.conjuncts, {});
  if (!lookup.is_open || !lookup.residual.empty() || left.row_count * lookup.cost > max_cost)
    return std::nullopt;
  lookup.Push(plan::Limit{.limit = {expression::MakeConstant(Value::Int(1))}});
  Stream joined = left;
  if (step.has_limit) ApplyPagination(state_.slots, joined);
  ApplyBatchedFilter(plan::Join::Kind::kSemi, std::move(lookup), joined);
  return joined;
}

void ApplyBatchedFilter(plan::Join::Kind kind, Stream lookup, Stream& left) {
  left.Close();
  lookup.Close();
  left.cost += left.row_count * lookup.cost;
  left.node = MakeNode(plan::Join{.kind = kind,
                                  .left = std::move(left.node),
                                  .right = std::move(lookup.node),
                                  .batched_left_slots = plan::Slots()});
}

std::optional<Stream> Optimizer::JoinInPartition(Stream left, Stream right,
                                                 const ExpressionList& links, bool is_outer,
                                                 bool is_hashed) {
  if (!left.is_open || !right.is_open) return std::nullopt;
  right.AddEqualities(links);
  if (left.IsReplicated() && !is_outer && !RouteReadsAny(right.route, left.produced_slots) &&
      !right.IsReplicated()) {
    // Each partition joins its own rows of `right` with its copy of `left`.
    left.route = right.route;
    left.partition_key = right.partition_key;
    if (right.route.kind == plan::Route::Kind::kFirst) right.route = {plan::Route::Kind::kAny};
  }
  if (!left.IsColocatedWith(right)) return std::nullopt;
  left.Absorb(right);
  if (!is_outer) {
    for (size_t i = 0; i < right.partition_key.size(); ++i) {
      left.partition_key[i].insert(left.partition_key[i].end(), right.partition_key[i].begin(),
                                   right.partition_key[i].end());
    }
  }
  Stream joined = BuildJoin(std::move(left), std::move(right), links, is_outer, is_hashed, false);
  if (joined.node == nullptr) return std::nullopt;
  return joined;
}

// Returns a stream without a node if the condition of an outer join cannot run where `left` does.
Stream Optimizer::BuildJoin(Stream left, Stream right, const ExpressionList& links, bool is_outer,
                            bool is_hashed, bool is_batched) {
  const SlotSet left_slots = left.produced_slots;
  AddAll(right.produced_slots, &left.produced_slots);
  ExpressionList conditions = links;
  ExpressionList& waiting = is_outer ? conditions : left.residual;
  waiting.insert(waiting.end(), right.residual.begin(), right.residual.end());
  ExpressionList lowered_conditions;
  for (const Expression& condition : conditions) {
    const Expression lowered = TryLower(condition, left);
    if (lowered == nullptr && is_outer) return {};
    (lowered ? lowered_conditions : left.residual).push_back(lowered ? lowered : condition);
  }
  if (!is_outer) left.AddEqualities(lowered_conditions);
  if (is_hashed) {
    right.Push(plan::Materialize{
        .keys = FindHashKeys(lowered_conditions, right.produced_slots, left_slots)});
  }
  plan::Join join{is_outer ? plan::Join::Kind::kLeftOuter : plan::Join::Kind::kInner,
                  std::move(left.node), std::move(right.node),
                  expression::MakeConjunction(std::move(lowered_conditions))};
  if (is_batched) join.batched_left_slots.emplace();
  left.node = MakeNode(std::move(join));
  return left;
}

}  // namespace twinleaf::planner
