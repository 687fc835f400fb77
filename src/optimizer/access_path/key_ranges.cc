#include "optimizer/access_path/key_ranges.h"

#include <algorithm>
#include <iterator>
#include <optional>

#include "optimizer/migrations/legacy_key_ranges.h"
#include "types/key_encoding.h"

namespace twinleaf::optimizer {
namespace {

using expression::FunctionId;
using logical::IsPlainText;

// A conjunction multiplies the alternatives of its terms only up to this number.
constexpr size_t kMaxProductSize = 4096;
// Each range has its own copy of the excluded values.
constexpr size_t kMaxExcludedCount = 16;

struct Constraint {
  std::optional<plan::KeyValue> equal;
  std::optional<plan::Bound> lower;
  std::optional<plan::Bound> upper;
  ExpressionList excluded;
  Expression guard;  // Only in the first column. See plan::IndexRange.
};

// One constraint for each key column.
using Box = std::vector<Constraint>;
// A union of boxes. It is empty if nothing is known.
using Boxes = std::vector<Box>;

bool IsConstrained(const Constraint& constraint) {
  return constraint.equal || constraint.lower || constraint.upper || !constraint.excluded.empty() ||
         constraint.guard;
}

// Adds to `box` what it lacks. Dropping the other constraints only widens the result.
void Narrow(const Box& other, Box& box) {
  for (size_t i = 0; i < box.size(); ++i) {
    // A value that is known before any row is read routes a statement earlier.
    if (other[i].equal &&
        (!box[i].equal || box[i].equal->value->HasAny(expression::kUsesColumns))) {
      box[i].equal = other[i].equal;
    }
    if (!box[i].lower) box[i].lower = other[i].lower;
    if (!box[i].upper) box[i].upper = other[i].upper;
    if (!box[i].guard) box[i].guard = other[i].guard;
    for (const Expression& value : other[i].excluded) {
      if (box[i].excluded.size() < kMaxExcludedCount) box[i].excluded.push_back(value);
    }
  }
}

// Returns whether `other` constrains a column that `boxes` does not already fix.
bool AddsConstraint(const Boxes& other, const Boxes& boxes) {
  for (size_t i = 0; i < boxes[0].size(); ++i) {
    if (std::ranges::any_of(other, [&](const Box& box) { return IsConstrained(box[i]); }) &&
        std::ranges::any_of(boxes, [&](const Box& box) { return !box[i].equal; })) {
      return true;
    }
  }
  return false;
}

// Returns the relation that is true exactly if `function` is false.
std::optional<FunctionId> FindOppositeRelation(FunctionId function) {
  constexpr std::pair<FunctionId, FunctionId> kOpposites[] = {
      {FunctionId::kEqual, FunctionId::kNotEqual},
      {FunctionId::kLess, FunctionId::kGreaterOrEqual},
      {FunctionId::kGreater, FunctionId::kLessOrEqual}};
  for (const auto& [first, second] : kOpposites) {
    if (function == first) return second;
    if (function == second) return first;
  }
  return std::nullopt;
}

// Returns whether `column = value` compares the bytes of a text column. Texts with equal bytes are
// equal in every collation, so the key of `value` finds all matches.
bool ComparesBytes(const Expression& column, const Expression& value) {
  return IsPlainText(column->type()) && value->type().IsBinaryString();
}

// Returns whether `column = value` compares two texts in a collation such as utf8mb4_bin.
bool ComparesCodePoints(const Expression& column, const Expression& value) {
  if (!IsPlainText(column->type()) || !IsPlainText(value->type()) ||
      GetLegacySuffixLength(column->type())) {
    return false;
  }
  const StatusOr<DataType> comparison = expression::GetComparisonType(*column, *value);
  return comparison.ok() && GetCollationInfo(comparison->collation).weighting == Weighting::kBytes;
}

// Returns bounds, in any collation, of the texts that differ from `value` only in trailing spaces.
StatusOr<Constraint> MakePaddedTextBounds(const Expression& value) {
  TL_ASSIGN_OR_RETURN(const Expression lower, expression::MakeCall(FunctionId::kRtrim, {value}));
  const Expression suffix =
      expression::MakeConstant(Value::String(" \xff"), DataType::Text(2, value->type().collation));
  TL_ASSIGN_OR_RETURN(const Expression upper,
                      expression::MakeCall(FunctionId::kConcat, {lower, suffix}));
  return Constraint{.lower = {{lower}}, .upper = {{upper}}};
}

// Returns bounds of the values of `column` that match the LIKE `pattern`. Without `escape`, the
// escape character is a backslash or absent.
StatusOr<Constraint> MakePrefixBounds(const DataType& column, Expression pattern,
                                      const Expression& escape) {
  using expression::MakeCall;
  using expression::MakeConstant;
  constexpr uint32_t kMaxPaddedLength = 3072;
  const auto make_string = [&](std::string_view text) {
    return MakeConstant(Value::String(text),
                        DataType::Text(text.size(), pattern->type().collation));
  };
  if (escape != nullptr) {
    // The escape character can be a letter, so the prefix must end before it.
    TL_ASSIGN_OR_RETURN(const Expression delimiter,
                        MakeCall(FunctionId::kCoalesce, {escape, make_string("")}));
    TL_ASSIGN_OR_RETURN(pattern, MakeCall(FunctionId::kSubstringIndex,
                                          {pattern, delimiter, MakeConstant(Value::Int(1))}));
  }
  TL_ASSIGN_OR_RETURN(
      const Expression prefix,
      MakeCall(FunctionId::kRegexpSubstr, {pattern, make_string("^[0-9A-Za-z @.:/-]*")}));
  const CollationInfo& collation = GetCollationInfo(column.collation);
  const std::optional<uint32_t> legacy_length = GetLegacySuffixLength(column);
  TL_ASSIGN_OR_RETURN(
      const Expression upper,
      MakeCall(FunctionId::kConcat,
               {prefix, make_string(std::string(legacy_length.value_or(1), '\xff'))}));
  if (!collation.pads_with_spaces) return Constraint{.lower = {{prefix}}, .upper = {{upper}}};
  if (column.length > kMaxPaddedLength || legacy_length) return Constraint{.upper = {{upper}}};
  // With PAD SPACE, a prefix sorts after its continuations with characters below the space.
  const std::string lowest_character(1, collation.weighting >= Weighting::kUca400 ? '\t' : '\0');
  TL_ASSIGN_OR_RETURN(const Expression lower,
                      MakeCall(FunctionId::kRpad, {prefix, MakeConstant(Value::Int(column.length)),
                                                   make_string(lowest_character)}));
  return Constraint{.lower = {{lower}}, .upper = {{upper}}};
}

class RangeFinder {
 public:
  RangeFinder(const plan::Slots& key, const SlotSet& own_slots, unsigned excluded_properties)
      : key_(key), own_slots_(own_slots), excluded_properties_(excluded_properties) {}

  Boxes AnalyzeConjunction(const ExpressionList& conjuncts) const {
    std::vector<Boxes> terms;
    for (const Expression& conjunct : conjuncts) {
      if (Boxes term = Analyze(conjunct); !term.empty()) terms.push_back(std::move(term));
    }
    if (terms.empty()) return {};
    std::ranges::stable_sort(terms, {}, &Boxes::size);
    Boxes result = std::move(terms[0]);
    for (size_t i = 1; i < terms.size(); ++i) {
      const Boxes& term = terms[i];
      const size_t size = result.size() * term.size();
      if (term.size() > 1 &&
          (size > std::max(kMaxProductSize, term.size()) || !AddsConstraint(term, result))) {
        continue;
      }
      Boxes product;
      for (const Box& box : result) {
        for (const Box& other : term) Narrow(other, product.emplace_back(box));
      }
      result = std::move(product);
    }
    return result;
  }

 private:
  Boxes Analyze(const Expression& condition) const {
    const FunctionId function = condition->function_id();
    const ExpressionList& arguments = condition->arguments();
    if (function == FunctionId::kAnd) return AnalyzeConjunction(arguments);
    if (function == FunctionId::kOr) return AnalyzeDisjunction(arguments);
    if (condition->IsCall(expression::kRelations)) {
      return AnalyzeRelation(function, arguments[0], arguments[1]);
    }
    if (function == FunctionId::kNot) return AnalyzeNegation(arguments[0]);
    if (function == FunctionId::kIsNull) {
      return MakeBoxes(
          arguments[0],
          {.equal = {{expression::MakeConstant(Value::Null()), /*matches_null=*/true}}});
    }
    if (function == FunctionId::kLike) return AnalyzeLike(arguments);
    if (function == FunctionId::kBetween && !IsColumn(arguments[0])) {
      return AnalyzeEnclosingColumns(arguments[0], arguments[1], arguments[2]);
    }
    if (function != FunctionId::kIn && function != FunctionId::kBetween) return {};
    const bool is_range = function == FunctionId::kBetween;
    if (!std::all_of(arguments.begin() + 1, arguments.end(), [&](const Expression& value) {
          return IsUsable(arguments[0], value, is_range);
        })) {
      return {};
    }
    if (is_range) {
      return MakeBoxes(arguments[0], {.lower = {{arguments[1]}}, .upper = {{arguments[2]}}});
    }
    Boxes boxes;
    for (size_t i = 1; i < arguments.size(); ++i) {
      boxes.push_back(std::move(MakeBoxes(arguments[0], {.equal = {{arguments[i]}}})[0]));
    }
    return boxes;
  }

  // Analyzes the rows for which `condition` is false.
  Boxes AnalyzeNegation(const Expression& condition) const {
    const FunctionId function = condition->function_id();
    const ExpressionList& arguments = condition->arguments();
    if (function == FunctionId::kNot) return Analyze(arguments[0]);
    if (function == FunctionId::kIn) {
      return AnalyzeExclusion(arguments[0], std::span(arguments).subspan(1));
    }
    if (function == FunctionId::kIsNull) {
      if (!arguments[0]->type().nullable) return {};
      return MakeBoxes(arguments[0], {.excluded = {expression::MakeConstant(Value::Null())}});
    }
    if (function == FunctionId::kAnd || function == FunctionId::kOr) {
      ExpressionList negations;
      for (const Expression& term : arguments) {
        StatusOr<Expression> negation = expression::MakeCall(FunctionId::kNot, {term});
        if (!negation.ok()) return {};
        negations.push_back(*std::move(negation));
      }
      return function == FunctionId::kOr ? AnalyzeConjunction(negations)
                                         : AnalyzeDisjunction(negations);
    }
    if (function == FunctionId::kBetween) {
      if (!IsUsable(arguments[0], arguments[1], /*is_range=*/true) ||
          !IsUsable(arguments[0], arguments[2], /*is_range=*/true)) {
        return {};
      }
      return {MakeBoxes(arguments[0], {.upper = {{arguments[1], /*is_inclusive=*/false}}})[0],
              MakeBoxes(arguments[0], {.lower = {{arguments[2], /*is_inclusive=*/false}}})[0]};
    }
    const std::optional<FunctionId> opposite = FindOppositeRelation(function);
    return opposite ? AnalyzeRelation(*opposite, arguments[0], arguments[1]) : Boxes();
  }

  Boxes AnalyzeRelation(FunctionId function, const Expression& left,
                        const Expression& right) const {
    Boxes boxes = AnalyzeComparison(function, left, right, /*is_mirrored=*/false);
    if (!boxes.empty()) return boxes;
    return AnalyzeComparison(function, right, left, /*is_mirrored=*/true);
  }

  // Analyzes `value BETWEEN first AND last`. All three operands decide the type of the comparison.
  Boxes AnalyzeEnclosingColumns(const Expression& value, const Expression& first,
                                const Expression& last) const {
    const auto is_comparable = [&](const Expression& column) {
      return IsColumn(column) && CanCompareByKey(column, value, /*is_range=*/true);
    };
    const DataType& type = first->type();
    if (!is_comparable(first) || !is_comparable(last) ||
        !(HaveSameKeyEncoding(type, last->type()) || (type.HasDate() && last->type().HasDate()))) {
      return {};
    }
    Boxes boxes = AnalyzeComparison(FunctionId::kLessOrEqual, first, value, /*is_mirrored=*/false);
    Boxes others =
        AnalyzeComparison(FunctionId::kGreaterOrEqual, last, value, /*is_mirrored=*/false);
    if (boxes.empty()) return others;
    if (!others.empty()) Narrow(others[0], boxes[0]);
    return boxes;
  }

  Boxes AnalyzeExclusion(const Expression& column, std::span<const Expression> values) const {
    if (values.size() > kMaxExcludedCount ||
        !std::ranges::all_of(values, [&](const Expression& value) {
          return IsUsable(column, value, /*is_range=*/false) &&
                 plan::IsEqualityOfKeys(column->type(), value->type());
        })) {
      return {};
    }
    return MakeBoxes(column, {.excluded = {values.begin(), values.end()}});
  }

  // A term that is the same for all rows, as in `? IS NULL OR a = ?`, guards the whole key space.
  Boxes AnalyzeDisjunction(const ExpressionList& terms) const {
    const auto is_guard = [&](const Expression& term) {
      return !term->HasAny(excluded_properties_ | expression::kVolatile | expression::kUsesColumns |
                           expression::kUsesSubqueries);
    };
    if (std::ranges::all_of(terms, is_guard)) return {};
    Boxes boxes;
    for (const Expression& term : terms) {
      if (is_guard(term)) {
        boxes.emplace_back(key_.size())[0].guard = term;
        continue;
      }
      Boxes alternatives = Analyze(term);
      // Nested products must not make a plan much larger than its statement.
      if (alternatives.empty() || boxes.size() > std::max(kMaxProductSize, terms.size())) return {};
      std::ranges::move(alternatives, std::back_inserter(boxes));
    }
    return boxes;
  }

  Boxes AnalyzeComparison(FunctionId function, const Expression& column, const Expression& value,
                          bool is_mirrored) const {
    if (function == FunctionId::kNotEqual) return AnalyzeExclusion(column, {&value, 1});
    const bool is_equality =
        function == FunctionId::kEqual || function == FunctionId::kNullSafeEqual;
    if (!IsUsable(column, value, !is_equality)) {
      if (function != FunctionId::kEqual || !IsKnownOperand(column, value) ||
          !ComparesCodePoints(column, value)) {
        return {};
      }
      StatusOr<Constraint> bounds = MakePaddedTextBounds(value);
      return bounds.ok() ? MakeBoxes(column, *std::move(bounds)) : Boxes();
    }
    if (is_equality)
      return MakeBoxes(column, {.equal = {{value, function == FunctionId::kNullSafeEqual}}});
    const plan::Bound bound{
        value, function == FunctionId::kLessOrEqual || function == FunctionId::kGreaterOrEqual};
    const bool is_less = function == FunctionId::kLess || function == FunctionId::kLessOrEqual;
    if (is_less != is_mirrored) return MakeBoxes(column, {.upper = bound});
    return MakeBoxes(column, {.lower = bound});
  }

  // Bounds the column by the leading letters and digits of the pattern. They form no contractions,
  // and the byte 0xff, which no text column holds, has the highest weight.
  Boxes AnalyzeLike(const ExpressionList& arguments) const {
    const Expression& column = arguments[0];
    const Expression& pattern = arguments[1];
    // NO_BACKSLASH_ESCAPES gives an empty escape.
    const bool has_escape = arguments.size() > 2 && arguments[2]->constant() != Value::String("");
    if (has_escape && (!IsKnownOperand(column, arguments[2]) || !arguments[2]->type().IsString()))
      return {};
    if (!IsUsable(column, pattern, /*is_range=*/true) || !column->type().IsString() ||
        !pattern->type().IsString() || column->type().IsBinaryString() ||
        pattern->type().IsBinaryString()) {
      return {};
    }
    StatusOr<Constraint> bounds =
        MakePrefixBounds(column->type(), pattern, has_escape ? arguments[2] : nullptr);
    return bounds.ok() ? MakeBoxes(column, *std::move(bounds)) : Boxes();
  }

  size_t FindPosition(const Expression& column) const {
    return IsColumn(column) ? std::ranges::find(key_, column->index()) - key_.begin() : key_.size();
  }

  // Returns whether `column` is in the key, and `value` can be evaluated before the search.
  bool IsKnownOperand(const Expression& column, const Expression& value) const {
    return FindPosition(column) < key_.size() &&
           !value->HasAny(excluded_properties_ | expression::kVolatile) &&
           !ReadsAny(value, own_slots_);
  }

  bool IsUsable(const Expression& column, const Expression& value, bool is_range) const {
    return IsKnownOperand(column, value) &&
           (CanCompareByKey(column, value, is_range) ||
            (!is_range && (HasLegacyOperand(column, value) || ComparesBytes(column, value))));
  }

  Boxes MakeBoxes(const Expression& column, Constraint constraint) const {
    const size_t position = FindPosition(column);
    if (position == key_.size()) return {};
    Boxes boxes(1, Box(key_.size()));
    boxes[0][position] = std::move(constraint);
    return boxes;
  }

  const plan::Slots& key_;
  const SlotSet& own_slots_;
  unsigned excluded_properties_;
};

}  // namespace

bool MayEqualSeveralKeys(const DataType& value, const DataType& key) {
  if (key.id == TypeId::kTimestamp)
    return value.id != TypeId::kTimestamp && value.id != TypeId::kNull;
  return value.IsFloatingPoint() && (key.id == TypeId::kBigInt || key.id == TypeId::kBit);
}

bool CanCompareByKey(const Expression& column, const Expression& value, bool is_range) {
  const DataType& type = column->type();
  if (!CanUseKey(type, value->type(), is_range)) return false;
  if (!type.IsString() || !value->type().IsString()) return true;
  const StatusOr<DataType> comparison = expression::GetComparisonType(*column, *value);
  return comparison.ok() && comparison->collation == type.collation;
}

std::vector<plan::IndexRange> FindKeyRanges(const plan::Slots& key, const ExpressionList& conjuncts,
                                            const SlotSet& own_slots,
                                            unsigned excluded_properties) {
  std::vector<plan::IndexRange> ranges;
  if (key.empty()) return ranges;
  for (const Box& box :
       RangeFinder(key, own_slots, excluded_properties).AnalyzeConjunction(conjuncts)) {
    if (!IsConstrained(box[0])) return {};
    plan::IndexRange& range = ranges.emplace_back();
    range.guard = box[0].guard;
    for (const Slot slot : key) {
      // A column of the primary key can be in the index too.
      const Constraint& constraint = box[std::ranges::find(key, slot) - key.begin()];
      if (!constraint.equal) {
        range.lower = constraint.lower;
        range.upper = constraint.upper;
        range.excluded = constraint.excluded;
        break;
      }
      range.prefix.push_back(*constraint.equal);
    }
    const auto is_repeated = [&](size_t part) {
      return std::ranges::find(key, key[part]) != key.begin() + part;
    };
    while (!range.lower && !range.upper && range.excluded.empty() && !range.prefix.empty() &&
           is_repeated(range.prefix.size() - 1)) {
      range.prefix.pop_back();
    }
  }
  return ranges;
}

}  // namespace twinleaf::optimizer
