// Functions that read or change the client's session.

#include <algorithm>

#include "base/errors.h"
#include "expression/function.h"
#include "expression/user_lock_access.h"
#include "types/utf8.h"

namespace twinleaf::expression {
namespace {

template <std::string_view (SessionAccess::*Getter)() const>
Value GetText(const Invocation& call) {
  const std::string_view text = (call.context.session->*Getter)();
  return text.empty() ? Value::Null() : Value::String(text);
}

Value GetLastInsertId(const Invocation& call) {
  SessionAccess& session = *call.context.session;
  if (call.size() == 0) return Value::Uint(session.GetLastInsertId());
  session.SetLastInsertId(call.arguments[0].is_null() ? 0 : call.arguments[0].GetUint());
  return call.arguments[0];
}

StatusOr<ExpressionPtr> BindLastInsertId(Expression::Definition definition) {
  // With an argument it has an effect, so it must not be folded or reordered.
  if (!definition.arguments.empty() && definition.function->id == FunctionId::kLastInsertId) {
    return MakeCall(FunctionId::kSetLastInsertId, std::move(definition.arguments));
  }
  return BindKernel(std::move(definition), InferUnsigned, GetLastInsertId);
}

Duration ConvertSecondsToDuration(double seconds) {
  constexpr double kMaxSeconds = 365.0 * 24 * 3600;
  return std::chrono::duration_cast<Duration>(
      std::chrono::duration<double>(seconds < 0 ? kMaxSeconds : std::min(seconds, kMaxSeconds)));
}

Value Sleep(const Invocation& call) {
  if (call.arguments[0].is_null() || call.GetDouble(0) < 0) {
    return call.Fail(MakeError(errors::kInvalidArgument, "Incorrect arguments to sleep."));
  }
  Status status = call.context.session->Sleep(ConvertSecondsToDuration(call.GetDouble(0)));
  return status.ok() ? Value::Int(0) : call.Fail(std::move(status));
}

StatusOr<std::string> GetLockName(const Invocation& call) {
  constexpr size_t kMaxNameLength = 64;
  const std::string_view name = call.arguments[0].is_null() ? "" : call.GetString(0);
  if (name.empty() || CountCharacters(name) > kMaxNameLength) {
    return MakeError(errors::kInvalidLockName,
                     "Incorrect user-level lock name '{:.100}': it must have 1 to {} characters",
                     name, kMaxNameLength);
  }
  return ConvertCase(name, LetterCase::kLower, kDefaultCollation);
}

StatusOr<Value> AcquireLock(const Invocation& call) {
  TL_ASSIGN_OR_RETURN(const std::string name, GetLockName(call));
  const double seconds = call.arguments[1].is_null() ? 0 : call.GetDouble(1);
  TL_ASSIGN_OR_RETURN(const bool is_acquired, call.context.session->GetUserLocks().Acquire(
                                                  name, ConvertSecondsToDuration(seconds)));
  return Value::Bool(is_acquired);
}

StatusOr<Value> FindLockOwner(const Invocation& call) {
  TL_ASSIGN_OR_RETURN(const std::string name, GetLockName(call));
  TL_ASSIGN_OR_RETURN(const std::optional<uint32_t> owner,
                      call.context.session->GetUserLocks().FindOwner(name));
  return owner ? Value::Uint(*owner) : Value::Null();
}

StatusOr<Value> IsLockFree(const Invocation& call) {
  TL_ASSIGN_OR_RETURN(const Value owner, FindLockOwner(call));
  return Value::Bool(owner.is_null());
}

StatusOr<Value> ReleaseLock(const Invocation& call) {
  TL_ASSIGN_OR_RETURN(const std::string name, GetLockName(call));
  TL_ASSIGN_OR_RETURN(const bool was_held, call.context.session->GetUserLocks().Release(name));
  if (was_held) return Value::Bool(true);
  TL_ASSIGN_OR_RETURN(const Value owner, FindLockOwner(call));
  return owner.is_null() ? Value::Null() : Value::Bool(false);
}

StatusOr<Value> ReleaseAllLocks(const Invocation& call) {
  TL_ASSIGN_OR_RETURN(const uint64_t count, call.context.session->GetUserLocks().ReleaseAll());
  return Value::Uint(count);
}

// The type was fixed when the statement was planned, and the variable may have another by now.
Value GetUserVariable(const Invocation& call) {
  Value value = call.context.session->GetUserVariable(call.GetString(0));
  if (value.kind() == GetValueKind(call.node.type())) return value;
  Status status = CastValue(GetLiteralType(value), call.node.type(), call.context, &value);
  return status.ok() ? value : call.Fail(std::move(status));
}

// For an integer variable in DECIMAL arithmetic. Like a quotient, the result can have more digits
// than its type.
Value GetDecimalVariable(const Invocation& call) {
  const Value value = call.context.session->GetUserVariable(call.GetString(0));
  return value.is_null() ? value : Value::FromDecimal(ConvertToDecimal(value));
}

DataType InferUserVariable(const TypeInput& input) {
  const DataType& sample = input.GetType(1);
  if (sample.id == TypeId::kDecimal) return DataType::Numeric(kMaxDecimalPrecision, sample.scale);
  if (sample.IsNumeric()) return GetArithmeticType(sample);
  return DataType::Text(kLongTextLength, sample.IsString() ? sample.collation : kDefaultCollation);
}

// The collation of a variable is as strong as that of a column.
StatusOr<ExpressionPtr> BindUserVariable(Expression::Definition definition) {
  if (definition.arguments[1]->type().IsString()) definition.coercibility = Coercibility::kImplicit;
  const auto infer_type = [](const TypeInput& input) {
    DataType type = InferUserVariable(input);
    if (type.id == TypeId::kDecimal) type.scale = kMaxDecimalScale;
    return type;
  };
  return BindKernel(std::move(definition), infer_type, GetUserVariable);
}

Value SetUserVariable(const Invocation& call) {
  Value value = call.arguments[1];
  if (!value.is_null() && !call.GetType(1).IsNumeric())
    ApplyConversion(call.GetType(1), Conversion::kText, call.context, &value);
  call.Fail(call.context.session->SetUserVariable(call.GetString(0), value, call.GetType(1)));
  return value;
}

StatusOr<Value> CallStoredFunction(const Invocation& call) {
  constexpr size_t kFirstIndex = StoredFunctionCall::kResultTypeIndex + 1;
  std::vector<DataType> types;
  for (size_t i = kFirstIndex; i < call.size(); ++i) types.push_back(call.GetType(i));
  return call.context.session->CallStoredFunction(
      {call.GetString(0), call.GetString(1), call.GetString(2), call.GetString(3), call.node.type(),
       call.arguments.subspan(kFirstIndex), types});
}

StatusOr<ExpressionPtr> BindStoredFunction(Expression::Definition definition) {
  const auto infer_type = [](const TypeInput& input) {
    return input.GetType(StoredFunctionCall::kResultTypeIndex);
  };
  if (definition.arguments[StoredFunctionCall::kResultTypeIndex]->type().IsString()) {
    definition.coercibility = Coercibility::kImplicit;
  }
  return BindKernel(std::move(definition), infer_type, UnwrapResult<CallStoredFunction>);
}

constexpr unsigned kEffect = kNeedsSession | kVolatile | Function::kAcceptsNull;
constexpr unsigned kPresent = kNeedsSession | Function::kNeverNull;

constexpr Function kSessionFunctions[] = {
    {FunctionId::kDatabase, "database schema", "", InferVarchar<64>,
     GetText<&SessionAccess::GetDatabase>, kNeedsSession},
    {FunctionId::kUser, "user session_user system_user", "", InferVarchar<288>,
     GetText<&SessionAccess::GetUser>, kNeedsSession},
    {FunctionId::kCurrentUser, "current_user", "", InferVarchar<288>,
     GetText<&SessionAccess::GetCurrentUser>, kNeedsSession},
    {FunctionId::kCurrentRole, "current_role", "",
     [](const TypeInput&) { return DataType::Text(kLongTextLength); },
     [](const Invocation& call) { return Value::String(call.context.session->GetCurrentRoles()); },
     kNeedsSession},
    {FunctionId::kUuidShort, "uuid_short", "", InferUnsigned,
     [](const Invocation& call) { return Value::Uint(call.context.session->CreateUniqueNumber()); },
     kPresent | kVolatile},
    {FunctionId::kVersion, "version", "", InferVarchar<64>,
     GetText<&SessionAccess::GetServerVersion>, kNeedsSession},
    {FunctionId::kConnectionId, "connection_id", "", InferUnsigned,
     [](const Invocation& call) { return Value::Uint(call.context.session->GetConnectionId()); },
     kPresent},
    {FunctionId::kRowCount, "row_count", "", InferInteger,
     [](const Invocation& call) { return Value::Int(call.context.session->GetRowCount()); },
     kPresent},
    {FunctionId::kFoundRows, "found_rows", "", InferInteger,
     [](const Invocation& call) {
       return Value::Int(static_cast<int64_t>(call.context.session->GetFoundRows()));
     },
     kPresent},
    {FunctionId::kLastInsertId, "last_insert_id", "|u", BindLastInsertId, kPresent},
    {FunctionId::kSetLastInsertId, "set_last_insert_id", "u", BindLastInsertId, kEffect},
    {FunctionId::kSleep, "sleep", "f", InferInteger, Sleep, kEffect | Function::kNeverNull},
    {FunctionId::kGetLock, "get_lock", "xf", InferBoolean, UnwrapResult<AcquireLock>, kEffect},
    {FunctionId::kReleaseLock, "release_lock", "x", InferBoolean, UnwrapResult<ReleaseLock>,
     kEffect},
    {FunctionId::kReleaseAllLocks, "release_all_locks", "", InferUnsigned,
     UnwrapResult<ReleaseAllLocks>, kEffect | Function::kNeverNull},
    {FunctionId::kIsFreeLock, "is_free_lock", "x", InferBoolean, UnwrapResult<IsLockFree>, kEffect},
    {FunctionId::kIsUsedLock, "is_used_lock", "x", InferUnsigned, UnwrapResult<FindLockOwner>,
     kEffect},
    {FunctionId::kGetUserVariable, "get_user_variable", "xv", BindUserVariable,
     kNeedsSession | Function::kAcceptsNull},
    {FunctionId::kGetDecimalVariable, "get_decimal_variable", "x",
     [](const TypeInput&) { return DataType::Numeric(20, 0); }, GetDecimalVariable, kNeedsSession},
    {FunctionId::kStoredFunction, "stored_function", "vvvvv|v*", BindStoredFunction,
     kNeedsSession | Function::kAcceptsNull},
    {FunctionId::kStoredFunctionWithEffects, "stored_function_with_effects", "vvvvv|v*",
     BindStoredFunction, kEffect},
    {FunctionId::kSetUserVariable, "set_user_variable", "xv", InferUserVariable, SetUserVariable,
     kEffect},
};

}  // namespace

std::span<const Function> GetSessionFunctions() { return kSessionFunctions; }

}  // namespace twinleaf::expression
