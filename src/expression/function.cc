#include "expression/function.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/check.h"
#include "base/errors.h"
#include "expression/call_cost.h"
#include "types/utf8.h"

namespace twinleaf::expression {
namespace {

// Functions of MySQL that get error 1235 instead of "does not exist".
bool IsUnsupportedFunction(std::string_view name) {
  static constexpr std::string_view kNames =
      " benchmark coercibility compress export_set "
      "extractvalue format_bytes is_ipv4_compat is_ipv4_mapped json_schema_valid "
      "json_storage_free json_storage_size load_file name_const point soundex "
      "uncompress uncompressed_length updatexml weight_string ";
  const std::string lower_name = ToLowerAscii(name);
  return lower_name.starts_with("st_") ||
         kNames.find(" " + lower_name + " ") != std::string_view::npos;
}

class KernelNode final : public Expression {
 public:
  KernelNode(Definition definition, ExpressionList operands, Function::Kernel kernel,
             Collation collation)
      : Expression(std::move(definition)),
        operands_(std::move(operands)),
        kernel_(kernel),
        collation_(collation),
        cost_model_(GetCostModel(function_id())) {}

  const Value& Compute(RowView row, EvaluationContext& context, Value& scratch) const override {
    const unsigned flags = definition().function->flags;
    if ((flags & kNeedsSession) != 0 && context.session == nullptr) {
      return context.Fail(
          MakeUnsupportedError(fmt::format("{}() in this position", GetFunctionName())));
    }
    absl::InlinedVector<Value, 3> values;
    size_t heap_size = 0;
    MemoryReservation memory;
    for (const ExpressionPtr& operand : operands_) {
      const Value& value = operand->Compute(row, context, scratch);
      if (value.is_null() && (flags & Function::kAcceptsNull) == 0) return value;
      values.push_back(value);
      heap_size += value.GetHeapSize();
      // Only a large value counts against the budget by itself.
      if (values.size() > kMaxUncountedArgumentCount) [[unlikely]] {
        if (Status status = ReserveResultMemory(heap_size, memory); !status.ok())
          return context.Fail(std::move(status));
      }
    }
    if (!context.error.ok()) return context.Fail(OkStatus());
    const auto call = [&] { scratch = kernel_({values, collation_, *this, context}); };
    if ((cost_model_ == CostModel::kLinear && heap_size < kMinCountedSize) ||
        (flags & kNeedsSession) != 0) {
      call();
      return scratch;
    }
    context.RunStep(EstimateCallCost(cost_model_, values), call);
    CheckResultMemory(scratch, context);
    return context.error.ok() ? scratch : context.Fail(OkStatus());
  }

 private:
  // The node count of the tree covers a call with smaller arguments.
  static constexpr size_t kMinCountedSize = 256;
  static constexpr size_t kMaxUncountedArgumentCount = 16;

  ExpressionList operands_;
  Function::Kernel kernel_;
  Collation collation_;
  CostModel cost_model_;
};

// The names of the functions that have no entry in a table of Function.
constexpr std::pair<FunctionId, std::string_view> kAggregateNames[] = {
    {FunctionId::kAvg, "avg"},
    {FunctionId::kBitAnd, "bit_and"},
    {FunctionId::kBitOr, "bit_or"},
    {FunctionId::kBitXor, "bit_xor"},
    {FunctionId::kCount, "count"},
    {FunctionId::kCumeDist, "cume_dist"},
    {FunctionId::kDenseRank, "dense_rank"},
    {FunctionId::kFirstValue, "first_value"},
    {FunctionId::kGroupConcat, "group_concat"},
    {FunctionId::kJsonArrayagg, "json_arrayagg"},
    {FunctionId::kJsonObjectagg, "json_objectagg"},
    {FunctionId::kLag, "lag"},
    {FunctionId::kLastValue, "last_value"},
    {FunctionId::kLead, "lead"},
    {FunctionId::kMax, "max"},
    {FunctionId::kMin, "min"},
    {FunctionId::kNthValue, "nth_value"},
    {FunctionId::kNtile, "ntile"},
    {FunctionId::kPercentRank, "percent_rank"},
    {FunctionId::kRank, "rank"},
    {FunctionId::kRowNumber, "row_number"},
    {FunctionId::kStddevPop, "stddev_pop std stddev"},
    {FunctionId::kStddevSamp, "stddev_samp"},
    {FunctionId::kSum, "sum"},
    {FunctionId::kVarPop, "var_pop variance"},
    {FunctionId::kVarSamp, "var_samp"},
};

struct Registry {
  Registry() {
    for (const auto group :
         {GetArithmeticFunctions(), GetBitFunctions(), GetCastFunctions(), GetComparisonFunctions(),
          GetControlFunctions(), GetDateFunctions(), GetDateFormatFunctions(),
          GetEncodingFunctions(), GetFulltextFunctions(), GetIntervalFunctions(),
          GetJsonFunctions(), GetMathFunctions(), GetParameterFunctions(), GetRegexFunctions(),
          GetSessionFunctions(), GetStringFunctions()}) {
      for (const Function& function : group) {
        AddNames(function.id, function.names);
        functions[static_cast<size_t>(function.id)] = &function;
      }
    }
    for (const auto& [id, synonyms] : kAggregateNames) AddNames(id, synonyms);
    TL_CHECK(std::ranges::count(names, "") == 1, "a FunctionId other than kNone has no name");
  }

  void AddNames(FunctionId id, std::string_view synonyms) {
    names[static_cast<size_t>(id)] = synonyms.substr(0, synonyms.find(' '));
    for (const absl::string_view synonym : absl::StrSplit(std::string(synonyms), ' ')) {
      TL_CHECK(ids.emplace(synonym, id).second, "duplicate name in {}", synonyms);
    }
  }

  absl::flat_hash_map<std::string, FunctionId> ids;
  std::array<std::string_view, kFunctionIdCount> names;
  std::array<const Function*, kFunctionIdCount> functions{};
};

const Registry& GetRegistry() {
  static const Registry& registry = *new Registry;
  return registry;
}

// `function` may be null. Errors have `name`, which can be a synonym.
Status CheckCallable(const Function* function, std::string_view name, size_t argument_count) {
  if (function == nullptr)
    return MakeError(errors::kUnknownFunction, "FUNCTION {} does not exist", name);
  if (Signature(function->signature).Accepts(argument_count)) return OkStatus();
  return MakeError(errors::kArgumentCount,
                   "Incorrect parameter count in the call to native function '{}'", name);
}

}  // namespace

FunctionId FindFunctionId(std::string_view name) {
  const auto& ids = GetRegistry().ids;
  const auto entry = ids.find(ToLowerAscii(name));
  return entry == ids.end() ? FunctionId::kNone : entry->second;
}

std::string_view GetFunctionName(FunctionId id) {
  return GetRegistry().names[static_cast<size_t>(id)];
}

const Function* FindFunction(FunctionId id) {
  return GetRegistry().functions[static_cast<size_t>(id)];
}

bool IsInternalFunction(std::string_view name) {
  // ISNULL() is the public synonym of is_null.
  return FindFunctionId(name) >= FunctionId::kAliasOperand || name == "is_null";
}

Signature::Signature(std::string_view text)
    : repeats_(text.ends_with('*')), required_(text.substr(0, text.find('|'))) {
  if (required_.size() < text.size()) optional_ = text.substr(required_.size() + 1);
  if (repeats_) optional_.remove_suffix(1);
}

bool Signature::Accepts(size_t count) const {
  if (count < required_.size()) return false;
  count -= required_.size();
  return repeats_ ? count % optional_.size() == 0 : count <= optional_.size();
}

char Signature::GetLetter(size_t index) const {
  return index < required_.size() ? required_[index]
                                  : optional_[(index - required_.size()) % optional_.size()];
}

bool AcceptsArgumentCount(FunctionId id, size_t count) {
  const Function* const function = FindFunction(id);
  return function != nullptr && Signature(function->signature).Accepts(count);
}

uint64_t TypeInput::GetLength(size_t index) const {
  const DataType& type = GetType(index);
  const uint64_t unit = collation == Collation::kBinary
                            ? GetCollationInfo(type.collation).max_bytes_per_character
                            : 1;
  return GetMaxTextLength(type) * unit;
}

StatusOr<ExpressionPtr> BindKernel(Expression::Definition definition, Function::TypeRule infer_type,
                                   Function::Kernel kernel) {
  const Function& function = *definition.function;
  const Signature signature(function.signature);
  ExpressionList operands;
  ExpressionList collated;
  bool may_be_null = false;
  for (const ExpressionPtr& argument : definition.arguments) {
    const auto conversion = static_cast<Conversion>(signature.GetLetter(operands.size()));
    if (conversion == Conversion::kCollatedText || conversion == Conversion::kCollated)
      collated.push_back(argument);
    operands.push_back(MakeOperand(argument, conversion));
    may_be_null |= argument->type().nullable || conversion == Conversion::kDateTime ||
                   conversion == Conversion::kTime;
  }
  const DerivedCollation derived = DeriveCollation(collated, function.GetName());
  definition.type = infer_type({definition.arguments, derived.collation});
  if (!definition.type.IsString()) TL_RETURN_IF_ERROR(derived.conflict);
  definition.type.nullable = (function.flags & Function::kNeverNull) == 0 ||
                             (may_be_null && (function.flags & Function::kAcceptsNull) == 0);
  definition.coercibility = std::min(definition.coercibility, derived.coercibility);
  if (definition.type.collation != kDefaultCollation) {
    definition.coercibility = std::min(definition.coercibility, Coercibility::kLiteral);
  }
  return std::make_shared<KernelNode>(std::move(definition), std::move(operands), kernel,
                                      derived.collation);
}

bool IsAnyNullable(std::span<const ExpressionPtr> arguments) {
  return std::ranges::any_of(
      arguments, [](const ExpressionPtr& argument) { return argument->type().nullable; });
}

DataType MakeStringType(uint64_t length, Collation collation) {
  const uint64_t byte_count = std::min<uint64_t>(length, kLongTextLength) *
                              GetCollationInfo(collation).max_bytes_per_character;
  // MySQL reports VARCHAR beyond the limit of a column, up to the size of MEDIUMTEXT.
  if (byte_count <= kMediumTextLength)
    return DataType::Varchar(static_cast<uint32_t>(length), collation);
  return DataType::Text(kLongTextLength, collation);
}

Status MakeOverflowError(const Expression& node) {
  const DataType& type = node.type();
  const std::string_view integer_name = type.is_unsigned ? "BIGINT UNSIGNED" : "BIGINT";
  return MakeError(errors::kResultOutOfRange, "{} value is out of range in '{:.256}'",
                   type.IsInteger()         ? integer_name
                   : type.IsFloatingPoint() ? "DOUBLE"
                                            : "DECIMAL",
                   FormatExpression(node));
}

StatusOr<ExpressionPtr> MakeCall(std::string_view name, ExpressionList arguments) {
  const Function* const function = FindFunction(FindFunctionId(name));
  if (function == nullptr && IsUnsupportedFunction(name))
    return MakeUnsupportedError(fmt::format("the function {}()", name));
  TL_RETURN_IF_ERROR(CheckCallable(function, name, arguments.size()));
  return MakeCall(function->id, std::move(arguments));
}

StatusOr<ExpressionPtr> MakeCall(FunctionId id, ExpressionList arguments) {
  const Function* const function = FindFunction(id);
  TL_RETURN_IF_ERROR(CheckCallable(function, GetFunctionName(id), arguments.size()));
  for (const ExpressionPtr& argument : arguments) {
    if (argument->depth() >= kMaxExpressionDepth) {
      return MakeError(errors::kNestingTooDeep, "An expression is nested more than {} levels deep",
                       kMaxExpressionDepth);
    }
  }
  Expression::Definition definition{.kind = ExpressionKind::kCall,
                                    .coercibility = Coercibility::kNumeric,
                                    .function = function,
                                    .arguments = std::move(arguments)};
  if (function->bind != nullptr) return function->bind(std::move(definition));
  return BindKernel(std::move(definition), function->infer_type, function->kernel);
}

}  // namespace twinleaf::expression
