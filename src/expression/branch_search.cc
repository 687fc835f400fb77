#include "expression/branch_search.h"

#include <algorithm>
#include <array>
#include <memory>
#include <numeric>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/node_memory.h"
#include "types/comparison.h"

namespace twinleaf::expression {
namespace {

// Building an index costs about as much as this many linear searches.
constexpr int kLinearSearchCount = 16;
constexpr uint64_t kWorkPerBranch = 32;
constexpr size_t kMaxKeyPartCount = 3;

bool IsConstantInRun(const Expression& operand) {
  return !operand.HasAny(~(kUsesParameters | kUsesStatementTime));
}

// The branches of one list, by the values that they require.
class BranchIndex {
 public:
  enum class Truth : uint8_t { kFalse, kTrue, kNull };
  using BranchTest = absl::FunctionRef<Truth(size_t)>;

  // `prototype` defines how the values of the key's next part compare.
  void AddPart(Comparand prototype) { parts_.push_back(std::move(prototype)); }

  // Adds the next branch, which is false unless each part equals its comparand or is NULL. A branch
  // that lacks such comparands is tested in every search.
  void AddBranch(std::span<const Comparand> comparands, EvaluationContext& context) {
    const auto branch = static_cast<uint32_t>(GetBranchCount());
    const bool is_indexed = std::ranges::equal(
        comparands, parts_, [&](const Comparand& comparand, const Comparand& part) {
          return AppendValue(comparand, part, context);
        });
    (is_indexed ? indexed_branches_ : other_branches_).push_back(branch);
    values_.resize(indexed_branches_.size() * parts_.size());
  }

  bool IsUseful() const { return indexed_branches_.size() > other_branches_.size(); }

  // `key` has a value for each part.
  BranchMatch Search(RowView key, EvaluationContext& context, BranchTest test) {
    unsigned known_parts = 0;
    for (size_t part = 0; part < parts_.size(); ++part) {
      if (!key[part].is_null() &&
          parts_[part].CompareWith(key[part], values_[part], context) != Comparand::kUnknown) {
        known_parts |= 1U << part;
      }
    }
    const bool is_complete = known_parts + 1 == 1U << parts_.size();
    BranchMatch match{GetBranchCount()};
    const auto visit = [&](size_t branch) {
      const Truth truth = test(branch);
      match.has_null |= truth == Truth::kNull;
      if (truth == Truth::kTrue) match.index = branch;
      return truth == Truth::kTrue;
    };
    for (const uint32_t entry : FindEntries(key, known_parts, context)) {
      // With a NULL in the key no indexed branch is true.
      if (visit(indexed_branches_[entry]) || (match.has_null && !is_complete)) break;
    }
    for (const uint32_t branch : other_branches_) {
      if (branch > match.index || visit(branch)) break;
    }
    return match;
  }

 private:
  size_t GetBranchCount() const { return indexed_branches_.size() + other_branches_.size(); }
  const Value& GetValue(uint32_t entry, size_t part) const {
    return values_[entry * parts_.size() + part];
  }

  bool AppendValue(const Comparand& comparand, const Comparand& part, EvaluationContext& context) {
    if (!IsConstantInRun(comparand.right()) || comparand.compares_time_with_text() ||
        part.compares_time_with_text() || comparand.type().id != part.type().id ||
        comparand.type().collation != part.type().collation) {
      return false;
    }
    context.warnings.Clear();
    Value scratch;
    values_.push_back(comparand.right().Compute({}, context, scratch));
    return context.TakeError().ok() && context.warnings.count() == 0 && !values_.back().is_null();
  }

  // Returns the first nonzero `compare(part)` among the bits of `known_parts`, or 0.
  template <typename Compare>
  int CompareParts(unsigned known_parts, Compare compare) const {
    int order = 0;
    for (size_t part = 0; part < parts_.size() && order == 0; ++part) {
      if ((known_parts >> part & 1) != 0) order = compare(part);
    }
    return order;
  }

  // Returns the entries that equal `key` in `known_parts`, in ascending order.
  std::span<const uint32_t> FindEntries(RowView key, unsigned known_parts,
                                        EvaluationContext& context) {
    const std::vector<uint32_t>& order = orders_[known_parts];
    if (order.empty()) {
      context.RunStep({.work = GetBranchCount() * kWorkPerBranch},
                      [&] { SortEntries(known_parts); });
    }
    return std::ranges::equal_range(order, 0, {}, [&](uint32_t entry) {
      return -CompareParts(known_parts, [&](size_t part) {
        return parts_[part].CompareWith(key[part], GetValue(entry, part), context);
      });
    });
  }

  void SortEntries(unsigned known_parts) {
    std::vector<uint32_t>& order = orders_[known_parts];
    order.resize(indexed_branches_.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, [&](uint32_t left, uint32_t right) {
      return CompareParts(known_parts, [&](size_t part) {
               return CompareValues(GetValue(left, part), GetValue(right, part),
                                    parts_[part].type());
             }) < 0;
    });
    memory_.ForceResize(std::max(memory_.size(), values_.capacity() * sizeof(Value)) +
                        order.size() * sizeof(uint32_t));
  }

  std::vector<Comparand> parts_;
  std::vector<uint32_t> indexed_branches_;  // By entry.
  Row values_;                              // By entry, then by part.
  std::vector<uint32_t> other_branches_;
  // The entries, sorted by each set of parts that has been searched.
  std::array<std::vector<uint32_t>, 1 << kMaxKeyPartCount> orders_;
  MemoryReservation memory_;
};

// What a run knows about one list.
struct SearchState {
  int linear_search_count = 0;
  BranchIndex index;
  ExpressionList columns;  // Of the index's parts, for a list of conditions.
};

// Returns null unless the list that starts at `list` has a useful index. `build` gets a context
// whose warnings and errors are discarded.
SearchState* FindIndexedState(const void* list, size_t branch_count, EvaluationContext& context,
                              absl::FunctionRef<void(SearchState&, EvaluationContext&)> build) {
  if (context.host == nullptr || !context.error.ok()) return nullptr;
  std::shared_ptr<void>& stored = context.host->GetRunState(list);
  if (stored == nullptr) stored = std::make_shared<SearchState>();
  auto& state = *static_cast<SearchState*>(stored.get());
  const bool builds_index = state.linear_search_count == kLinearSearchCount;
  if (state.linear_search_count <= kLinearSearchCount) ++state.linear_search_count;
  if (builds_index) {
    context.RunStep({.work = branch_count * kWorkPerBranch}, [&] {
      EvaluationContext scratch_context = context;
      build(state, scratch_context);
    });
  }
  return state.index.IsUseful() ? &state : nullptr;
}

// Calls `visit(column, value)` for each `column = value` that `condition` requires.
void VisitEqualities(const Expression& condition,
                     absl::FunctionRef<void(const ExpressionPtr&, const ExpressionPtr&)> visit) {
  const ExpressionList& arguments = condition.arguments();
  if (condition.HasAny(kVolatile)) return;
  if (condition.IsCall(FunctionId::kAnd)) {
    for (const ExpressionPtr& argument : arguments) VisitEqualities(*argument, visit);
  } else if (condition.IsCall(FunctionId::kEqual)) {
    for (size_t i = 0; i < 2; ++i) {
      if (arguments[i]->kind() == ExpressionKind::kColumn && IsConstantInRun(*arguments[1 - i])) {
        visit(arguments[i], arguments[1 - i]);
      }
    }
  }
}

// The key consists of the columns of the middle branch, because exceptions tend to be at the ends.
void IndexConditions(const ExpressionList& conditions, SearchState& state,
                     EvaluationContext& context) {
  VisitEqualities(*conditions[conditions.size() / 2], [&](const auto& column, const auto& value) {
    StatusOr<Comparand> prototype = Comparand::Make(column, value, FunctionId::kEqual);
    if (!prototype.ok() || state.columns.size() == kMaxKeyPartCount) return;
    state.columns.push_back(column);
    state.index.AddPart(*std::move(prototype));
  });
  if (state.columns.empty()) return;
  std::vector<Comparand> comparands;
  for (const ExpressionPtr& condition : conditions) {
    comparands.clear();
    VisitEqualities(*condition, [&](const auto& column, const auto& value) {
      if (comparands.size() == state.columns.size() ||
          !AreEqual(*column, *state.columns[comparands.size()])) {
        return;
      }
      StatusOr<Comparand> comparand = Comparand::Make(column, value, FunctionId::kEqual);
      if (comparand.ok()) comparands.push_back(*std::move(comparand));
    });
    state.index.AddBranch(comparands, context);
  }
}

}  // namespace

std::optional<BranchMatch> FindTrueCondition(const ExpressionList& conditions, RowView row,
                                             EvaluationContext& context) {
  SearchState* const state =
      FindIndexedState(conditions.data(), conditions.size(), context,
                       [&](SearchState& new_state, EvaluationContext& scratch_context) {
                         IndexConditions(conditions, new_state, scratch_context);
                       });
  if (state == nullptr) return std::nullopt;
  Value scratch;
  std::array<Value, kMaxKeyPartCount> key;
  for (size_t part = 0; part < state->columns.size(); ++part) {
    key[part] = state->columns[part]->Compute(row, context, scratch);
  }
  return state->index.Search(key, context, [&](size_t branch) {
    using enum BranchIndex::Truth;
    const Value& value = conditions[branch]->Compute(row, context, scratch);
    if (value.is_null()) return kNull;
    return IsTrue(value) ? kTrue : kFalse;
  });
}

std::optional<BranchMatch> FindEqualComparand(std::span<const Comparand> comparands,
                                              const Value& left, RowView row,
                                              EvaluationContext& context) {
  SearchState* const state =
      FindIndexedState(comparands.data(), comparands.size(), context,
                       [&](SearchState& new_state, EvaluationContext& scratch_context) {
                         new_state.index.AddPart(comparands[comparands.size() / 2]);
                         for (const Comparand& comparand : comparands)
                           new_state.index.AddBranch({&comparand, 1}, scratch_context);
                       });
  if (state == nullptr) return std::nullopt;
  return state->index.Search({&left, 1}, context, [&](size_t branch) {
    using enum BranchIndex::Truth;
    const int order = comparands[branch].Compare(left, row, context);
    if (order == Comparand::kUnknown) return kNull;
    return order == 0 ? kTrue : kFalse;
  });
}

}  // namespace twinleaf::expression
