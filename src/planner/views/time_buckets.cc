#include "planner/views/time_buckets.h"

#include <re2/re2.h>

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

namespace twinleaf::planner {
namespace {

using expression::FunctionId;
using expression::MakeCall;
using expression::MakeConstant;

struct TimeBound {
  Expression value;
  bool is_lower = false;
  bool is_inclusive = false;
};

// Returns whether `key` is a function of its first argument that never decreases, and whose buckets
// are at most a day long. The bucket of a month also has the day 0, which precedes any valid bound.
bool IsTimeBucket(const Expression& key) {
  if (key->arguments().empty() || !IsColumn(key->arguments()[0]) ||
      !key->arguments()[0]->type().HasDate()) {
    return false;
  }
  if (key->kind() == ExpressionKind::kCast) return key->type().id == TypeId::kDate;
  if (!key->IsCall(FunctionId::kDateFormat)) return key->IsCall(FunctionId::kDate);
  static const RE2 ordered_format("%Y-?%m-?%d([ T]?%H(:?%i(:?%s)?)?)?[-: 01]*");
  const Expression& format = key->arguments()[1];
  return format->kind() == ExpressionKind::kConstant &&
         format->constant().kind() == ValueKind::kString &&
         RE2::FullMatch(std::string(format->constant().GetString()), ordered_format);
}

// Returns the bounds that `conjunct` gives its first argument.
std::vector<TimeBound> ListBounds(const Expression& conjunct) {
  using enum FunctionId;
  const ExpressionList& arguments = conjunct->arguments();
  if (conjunct->IsCall(kBetween)) return {{arguments[1], true, true}, {arguments[2], false, true}};
  if (!conjunct->IsCall({kLess, kLessOrEqual, kGreater, kGreaterOrEqual})) return {};
  return {{arguments[1], conjunct->IsCall({kGreater, kGreaterOrEqual}),
           conjunct->IsCall({kLessOrEqual, kGreaterOrEqual})}};
}

bool IsConstantTime(const TimeBound& bound) {
  const DataType& type = bound.value->type();
  return !bound.value->HasAny(
             ~unsigned{expression::kUsesParameters | expression::kUsesStatementTime}) &&
         (type.HasDate() || (type.IsString() && !type.IsHexLiteral()));
}

// Returns the microseconds between consecutive values of `type`.
int64_t GetResolution(const DataType& type) {
  int64_t resolution = type.id == TypeId::kDate ? 86'400'000'000 : 1'000'000;
  for (int digit = 0; digit < type.scale; ++digit) resolution /= 10;
  return resolution;
}

Status AddBound(const TimeBound& bound, const Expression& column, const Expression& key,
                BucketRange& range) {
  const auto make_bucket = [&](const Expression& time) {
    return expression::Rewrite(
        key, [&](const Expression& node) { return IsColumn(node) ? time : nullptr; });
  };
  const auto add_microseconds = [](const Expression& time, int64_t count) {
    return MakeCall(FunctionId::kDateAdd, {time, MakeConstant(Value::Int(count)),
                                           MakeConstant(Value::String("microsecond"))});
  };
  const Expression time = expression::MakeCast(
      bound.value, DataType::Temporal(TypeId::kDateTime, kMaxFractionalDigits));
  // The nearest value of the column on the other side of the bound must be in another bucket.
  const int64_t distance =
      bound.is_lower == bound.is_inclusive ? -1 : GetResolution(column->type());
  TL_ASSIGN_OR_RETURN(const Expression neighbor, add_microseconds(time, distance));
  TL_ASSIGN_OR_RETURN(const Expression neighbor_bucket, make_bucket(neighbor));
  TL_ASSIGN_OR_RETURN(const Expression bound_bucket, make_bucket(time));
  TL_ASSIGN_OR_RETURN(const Expression row_bucket, make_bucket(column));
  TL_ASSIGN_OR_RETURN(range.alignment_conditions.emplace_back(),
                      MakeCall(FunctionId::kNotEqual, {bound_bucket, neighbor_bucket}));
  TL_ASSIGN_OR_RETURN(
      range.key_conditions.emplace_back(),
      MakeCall(bound.is_lower ? FunctionId::kGreaterOrEqual : FunctionId::kLessOrEqual,
               {row_bucket, bound_bucket}));
  return OkStatus();
}

}  // namespace

std::optional<BucketRange> MatchBucketRange(const Expression& conjunct,
                                            const plan::ViewScan& scan) {
  const std::vector<TimeBound> bounds = ListBounds(conjunct);
  if (bounds.empty() || !std::ranges::all_of(bounds, IsConstantTime)) return std::nullopt;
  const Expression& column = conjunct->arguments()[0];
  // Local times decrease where an hour repeats.
  if (!IsColumn(column) ||
      (column->type().id == TypeId::kTimestamp && !scan.definition.view().time_zone.is_utc())) {
    return std::nullopt;
  }
  const auto key = std::ranges::find_if(scan.definition.keys, [&](const Expression& value) {
    return IsTimeBucket(value) &&
           scan.input_slots[value->arguments()[0]->index()] == column->index();
  });
  if (key == scan.definition.keys.end()) return std::nullopt;
  BucketRange range;
  for (const TimeBound& bound : bounds) {
    if (!AddBound(bound, column, *key, range).ok()) return std::nullopt;
  }
  return range;
}

}  // namespace twinleaf::planner
