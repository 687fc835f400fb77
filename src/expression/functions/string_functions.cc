// Functions that measure, search, cut and join strings.

#include <algorithm>
#include <bit>
#include <ranges>

#include "base/errors.h"
#include "base/interruption.h"
#include "expression/function.h"
#include "types/comparison.h"
#include "types/latin1.h"
#include "types/utf8.h"

namespace twinleaf::expression {
namespace {

constexpr size_t kNotFound = std::string_view::npos;

bool IsBinary(const Invocation& call) { return call.collation == Collation::kBinary; }

int64_t GetLength(const Invocation& call, std::string_view text) {
  return static_cast<int64_t>(IsBinary(call) ? text.size() : CountCharacters(text));
}

// Returns the first `count` characters; none if `count` is negative.
std::string_view TakePrefix(const Invocation& call, std::string_view text, int64_t count) {
  const auto size = static_cast<size_t>(std::max<int64_t>(count, 0));
  return text.substr(0, IsBinary(call) ? size : GetPrefixSize(text, size));
}

std::string_view DropPrefix(const Invocation& call, std::string_view text, int64_t count) {
  return text.substr(TakePrefix(call, text, count).size());
}

DataType InferConcatenation(const TypeInput& input) {
  uint64_t length = 0;
  for (size_t i = 0; i < input.arguments.size(); ++i) length += input.GetLength(i);
  return MakeStringType(length, input.collation);
}

// For functions whose result holds at most each argument and a separator after each.
DataType InferJoin(const TypeInput& input) {
  return MakeStringType(
      InferConcatenation(input).length + input.GetLength(0) * input.arguments.size(),
      input.collation);
}

// The length is argument 1, times the length of argument 0 if `Repeats`.
template <bool Repeats>
DataType InferCountedString(const TypeInput& input) {
  const int64_t count = std::clamp<int64_t>(
      GetConstantInteger(*input.arguments[1]).value_or(kLongTextLength), 0, kLongTextLength);
  return MakeStringType(
      count * (Repeats ? std::min<uint64_t>(input.GetLength(0), kLongTextLength) : 1),
      input.collation);
}

// Returns the value of argument `index`, within the range of lengths, if it is a constant integer.
std::optional<int64_t> GetConstantLength(const TypeInput& input, size_t index) {
  if (index >= input.arguments.size() || !input.GetType(index).IsInteger()) return std::nullopt;
  const std::optional<int64_t> length = GetConstantInteger(*input.arguments[index]);
  if (!length) return std::nullopt;
  return std::clamp<int64_t>(*length, -int64_t{kLongTextLength}, kLongTextLength);
}

DataType MakeLimitedStringType(int64_t length, std::optional<int64_t> limit, Collation collation) {
  return MakeStringType(std::max<int64_t>(std::min(length, limit.value_or(length)), 0), collation);
}

DataType InferLeftOrRight(const TypeInput& input) {
  return MakeLimitedStringType(input.GetLength(0), GetConstantLength(input, 1), input.collation);
}

DataType InferSubstring(const TypeInput& input) {
  auto length = static_cast<int64_t>(input.GetLength(0));
  const int64_t start = GetConstantLength(input, 1).value_or(1);
  length = start < 0 ? std::min(length, -start) : length - std::max<int64_t>(start - 1, 0);
  return MakeLimitedStringType(length, GetConstantLength(input, 2), input.collation);
}

DataType InferReplacement(const TypeInput& input) {
  const uint64_t factor = std::clamp<uint64_t>(input.GetLength(2), 1, kLongTextLength);
  return MakeStringType(std::min<uint64_t>(input.GetLength(0), kLongTextLength) * factor,
                        input.collation);
}

Value Concatenate(const Invocation& call) {
  std::string text;
  for (const Value& part : call.arguments) {
    text += part.GetString();
    if (text.size() > kMaxStringSize) return call.ReportTooLarge();
  }
  return Value::String(text);
}

// Joins the non-NULL arguments after the first for whose index `is_selected` holds.
template <typename Predicate>
Value Join(const Invocation& call, std::string_view separator, Predicate is_selected) {
  if (call.arguments[0].is_null()) return Value::Null();
  std::string text;
  bool is_first = true;
  for (size_t i = 1; i < call.size(); ++i) {
    if (call.arguments[i].is_null() || !is_selected(i)) continue;
    text.append(std::exchange(is_first, false) ? "" : separator).append(call.GetString(i));
    if (text.size() > kMaxStringSize) return call.ReportTooLarge();
  }
  return Value::String(text);
}

Value ConcatenateWithSeparator(const Invocation& call) {
  return Join(call, call.GetString(0), [](size_t /*index*/) { return true; });
}

Value MakeSet(const Invocation& call) {
  return Join(call, ",", [&](size_t index) {
    return index <= 64 && (call.arguments[0].GetUint() >> (index - 1) & 1) != 0;
  });
}

template <int Factor>
Value CountBytes(const Invocation& call) {
  const std::string_view text = call.GetString(0);
  const bool is_single_byte =
      !IsBinary(call) && GetCollationInfo(call.collation).max_bytes_per_character == 1;
  return Value::Int(Factor *
                    static_cast<int64_t>(is_single_byte ? CountCharacters(text) : text.size()));
}

template <LetterCase Case>
Value ChangeCase(const Invocation& call) {
  if (IsBinary(call)) return call.arguments[0];
  return Value::String(ConvertCase(call.GetString(0), Case, call.collation));
}

Value TakeLeft(const Invocation& call) {
  return Value::String(TakePrefix(call, call.GetString(0), call.GetInt(1)));
}

Value TakeRight(const Invocation& call) {
  const std::string_view text = call.GetString(0);
  return Value::String(
      DropPrefix(call, text, GetLength(call, text) - std::max<int64_t>(call.GetInt(1), 0)));
}

Value TakeSubstring(const Invocation& call) {
  std::string_view text = call.GetString(0);
  const int64_t start =
      call.GetInt(1) < 0 ? GetLength(call, text) + call.GetInt(1) : call.GetInt(1) - 1;
  if (start < 0) return Value::String("");
  text = DropPrefix(call, text, start);
  return Value::String(call.size() > 2 ? TakePrefix(call, text, call.GetInt(2)) : text);
}

Value TakeSubstringByIndex(const Invocation& call) {
  const std::string_view text = call.GetString(0);
  const std::string_view delimiter = call.GetString(1);
  const int64_t count = call.GetInt(2);
  if (count == 0 || delimiter.empty()) return Value::String("");
  size_t match_end = 0;
  // Moves `match_end` past the first `max_count` matches, and returns how many there are.
  const auto skip_matches = [&](int64_t max_count) {
    int64_t match_count = 0;
    for (match_end = 0; match_count < max_count; ++match_count) {
      const size_t offset = FindBytes(text, delimiter, match_end);
      if (offset == kNotFound) break;
      match_end = offset + delimiter.size();
    }
    return match_count;
  };
  const int64_t number = count > 0 ? count : skip_matches(INT64_MAX) + count + 1;
  if (number < 1 || skip_matches(number) < number) return call.arguments[0];
  return Value::String(count > 0 ? text.substr(0, match_end - delimiter.size())
                                 : text.substr(match_end));
}

// Returns the 1-based position of `needle` from position `start` on, or 0.
int64_t FindPosition(const Invocation& call, std::string_view needle, std::string_view text,
                     int64_t start) {
  if (start < 1 || start > GetLength(call, text) + 1) return 0;
  // For an empty needle, MySQL returns the position in bytes.
  if (needle.empty() && !IsLatin1(call.collation))
    return static_cast<int64_t>(TakePrefix(call, text, start - 1).size()) + 1;
  text = DropPrefix(call, text, start - 1);
  const size_t offset = FindSubstring(text, needle, call.collation);
  return offset == kNotFound ? 0 : start + GetLength(call, text.substr(0, offset));
}

Value Locate(const Invocation& call) {
  return Value::Int(FindPosition(call, call.GetString(0), call.GetString(1),
                                 call.size() > 2 ? call.GetInt(2) : 1));
}

Value LocateInString(const Invocation& call) {
  return Value::Int(FindPosition(call, call.GetString(1), call.GetString(0), 1));
}

Value Replace(const Invocation& call) {
  const std::string_view text = call.GetString(0);
  const std::string_view old_part = call.GetString(1);
  if (old_part.empty()) return call.arguments[0];
  std::string result;
  size_t start = 0;
  for (size_t match = 0; (match = FindBytes(text, old_part, start)) != kNotFound;
       start = match + old_part.size()) {
    result.append(text.substr(start, match - start)).append(call.GetString(2));
    if (result.size() > kMaxStringSize) return call.ReportTooLarge();
  }
  return Value::String(result.append(text.substr(start)));
}

Value Insert(const Invocation& call) {
  const std::string_view text = call.GetString(0);
  // MySQL checks the position against the bytes, so it appends to a text with multi-byte
  // characters.
  const int64_t length = GetLength(call, text);
  const bool appends =
      std::ssize(text) > length && GetCollationInfo(call.collation).max_bytes_per_character > 1;
  if (call.GetInt(1) < 1 || call.GetInt(1) > length + (appends ? 1 : 0)) return call.arguments[0];
  const std::string_view head = TakePrefix(call, text, call.GetInt(1) - 1);
  const std::string_view tail =
      call.GetInt(2) < 0 ? "" : DropPrefix(call, text.substr(head.size()), call.GetInt(2));
  if (head.size() + call.GetString(3).size() + tail.size() > kMaxStringSize)
    return call.ReportTooLarge();
  return Value::String(std::string(head).append(call.GetString(3)).append(tail));
}

// Returns nothing if the result would be too large.
std::optional<std::string> RepeatText(std::string_view text, int64_t count) {
  std::string result;
  if (count <= 0 || text.empty()) return result;
  if (static_cast<size_t>(count) > kMaxStringSize / text.size()) return std::nullopt;
  const size_t size = text.size() * count;
  result.reserve(size);
  result = text;
  while (result.size() < size) result.append(result, 0, size - result.size());
  return result;
}

Value Repeat(const Invocation& call) {
  const auto result = call.size() == 1 ? RepeatText(" ", call.GetInt(0))
                                       : RepeatText(call.GetString(0), call.GetInt(1));
  return result ? Value::String(*result) : call.ReportTooLarge();
}

template <bool OnLeft>
Value Pad(const Invocation& call) {
  const std::string_view text = call.GetString(0);
  const std::string_view unit = call.GetString(2);
  if (call.GetInt(1) < 0) return Value::Null();
  const int64_t missing = call.GetInt(1) - GetLength(call, text);
  if (missing <= 0) return TakeLeft(call);
  if (unit.empty()) return Value::String("");
  std::optional<std::string> padding = RepeatText(unit, missing / GetLength(call, unit));
  if (!padding) return call.ReportTooLarge();
  padding->append(TakePrefix(call, unit, missing % GetLength(call, unit)));
  return Value::String(padding->insert(OnLeft ? padding->size() : 0, text));
}

template <bool Leading, bool Trailing>
Value Trim(const Invocation& call) {
  std::string_view text = call.GetString(0);
  const std::string_view removed = call.size() > 1 ? call.GetString(1) : " ";
  if (removed.empty()) return call.arguments[0];
  while (Leading && text.starts_with(removed)) text.remove_prefix(removed.size());
  while (Trailing && text.ends_with(removed)) text.remove_suffix(removed.size());
  return Value::String(text);
}

Value Reverse(const Invocation& call) {
  std::string_view text = call.GetString(0);
  std::string result(text.size(), '\0');
  while (!text.empty()) {
    const std::string_view character = TakePrefix(call, text, 1);
    text.remove_prefix(character.size());
    character.copy(result.data() + text.size(), character.size());
  }
  return Value::String(result);
}

template <bool WholeCharacter>
Value GetFirstCode(const Invocation& call) {
  int64_t code = 0;
  const std::string_view text = call.GetString(0);
  for (const char byte : WholeCharacter ? TakePrefix(call, text, 1) : text.substr(0, 1))
    code = code << 8 | static_cast<uint8_t>(byte);
  return Value::Int(code);
}

Value MakeCharacters(const Invocation& call) {
  std::string bytes;
  for (const Value& argument : call.arguments) {
    if (argument.is_null()) continue;
    const auto code = static_cast<uint32_t>(argument.GetUint());
    for (int shift = (std::bit_width(code | 1) - 1) / 8 * 8; shift >= 0; shift -= 8)
      bytes.push_back(static_cast<char>(code >> shift));
  }
  return Value::String(bytes);
}

Value SelectElement(const Invocation& call) {
  const uint64_t index = call.arguments[0].is_null() ? 0 : call.arguments[0].GetUint();
  return index >= 1 && index < call.size() ? call.arguments[index] : Value::Null();
}

Value FindField(const Invocation& call) {
  Row values(call.arguments.begin(), call.arguments.end());
  const bool are_strings = std::ranges::all_of(call.node.arguments(), [](const auto& argument) {
    return argument->type().IsString() || argument->type().id == TypeId::kNull;
  });
  for (size_t i = 0; i < values.size() && !IsStepInterrupted(); ++i) {
    if (!are_strings && !values[i].is_null())
      ApplyConversion(call.GetType(i), Conversion::kComparableDecimal, call.context, &values[i]);
    if (i > 0 && !values[0].is_null() &&
        CompareValues(values[0], values[i], DataType::Text(kTextLength, call.collation)) == 0) {
      return Value::Int(static_cast<int64_t>(i));
    }
  }
  return Value::Int(0);
}

// Trailing spaces count in every collation.
Value FindInSet(const Invocation& call) {
  const auto count_trailing_spaces = [](std::string_view text) {
    return text.size() - TrimTrailingSpaces(text).size();
  };
  const size_t space_count = count_trailing_spaces(call.GetString(0));
  int64_t position = 0;
  for (const auto member : std::views::split(call.GetString(1), ',')) {
    if (IsStepInterrupted()) break;
    ++position;
    const std::string_view text(member.begin(), member.end());
    if (count_trailing_spaces(text) == space_count &&
        CompareStrings(text, call.GetString(0), call.collation) == 0)
      return Value::Int(position);
  }
  return Value::Int(0);
}

Value Quote(const Invocation& call) {
  if (call.arguments[0].is_null()) return Value::String("NULL");
  std::string quoted = "'";
  for (const char byte : call.GetString(0)) {
    if (byte == '\0' || byte == '\x1a' || byte == '\'' || byte == '\\') quoted += '\\';
    quoted += byte == '\0' ? '0' : byte == '\x1a' ? 'Z' : byte;
  }
  return quoted.size() >= kMaxStringSize ? call.ReportTooLarge() : Value::String(quoted + "'");
}

// COLLATE if `ByCharacterSet` is false, and CONVERT ... USING if it is true.
template <bool ByCharacterSet>
StatusOr<ExpressionPtr> BindCollationChange(Expression::Definition definition) {
  const std::string_view name = definition.arguments[1]->constant().GetString();
  TL_ASSIGN_OR_RETURN(const Collation collation,
                      ByCharacterSet ? FindDefaultCollation(name) : FindCollation(name));
  const ExpressionPtr& operand = definition.arguments[0];
  if (ByCharacterSet) return MakeCast(operand, DataType::Varchar(kLongTextLength, collation));
  const CollationInfo& source = GetCollationInfo(GetDerivedCollation(*operand).collation);
  const CharacterSet target_set = GetCollationInfo(collation).character_set;
  // A literal stands for text in the connection's character set, which may be any.
  if (source.character_set != target_set &&
      (operand->coercibility() < Coercibility::kLiteral || operand->type().IsBinaryString())) {
    return MakeError(errors::kCollationMismatch,
                     "COLLATION '{}' is not valid for CHARACTER SET '{}'", name,
                     source.character_set_name);
  }
  definition.coercibility = Coercibility::kExplicit;
  const auto infer_type = [](const TypeInput& input) {
    return MakeStringType(input.GetLength(0),
                          *FindCollation(input.arguments[1]->constant().GetString()));
  };
  return BindKernel(std::move(definition), infer_type,
                    [](const Invocation& call) { return call.arguments[0]; });
}

StatusOr<ExpressionPtr> BindBinary(
    Expression::Definition definition) {  // NOLINT(performance-*): a Binder.
  return MakeCast(definition.arguments[0], DataType::Varchar(kLongTextLength, Collation::kBinary));
}

template <std::string_view CollationInfo::*Name>
Value GetCollationName(const Invocation& call) {
  const DataType& type = call.GetType(0);
  return Value::String(
      GetCollationInfo(type.id == TypeId::kJson ? Collation::kUtf8mb4Bin : type.collation).*Name);
}

constexpr Function kStringFunctions[] = {
    {FunctionId::kConcat, "concat", "s|s*", InferConcatenation, Concatenate},
    {FunctionId::kConcatWs, "concat_ws", "ss|s*", InferJoin, ConcatenateWithSeparator,
     Function::kAcceptsNull},
    {FunctionId::kMakeSet, "make_set", "us|s*", InferJoin, MakeSet, Function::kAcceptsNull},
    {FunctionId::kLength, "length octet_length", "s", InferInteger, CountBytes<1>,
     Function::kNeverNull},
    {FunctionId::kBitLength, "bit_length", "s", InferInteger, CountBytes<8>, Function::kNeverNull},
    {FunctionId::kCharLength, "char_length character_length", "s", InferInteger,
     [](const Invocation& call) { return Value::Int(GetLength(call, call.GetString(0))); },
     Function::kNeverNull},
    {FunctionId::kUpper, "upper ucase", "s", InferFirstString, ChangeCase<LetterCase::kUpper>},
    {FunctionId::kLower, "lower lcase", "s", InferFirstString, ChangeCase<LetterCase::kLower>},
    {FunctionId::kLeft, "left", "si", InferLeftOrRight, TakeLeft},
    {FunctionId::kRight, "right", "si", InferLeftOrRight, TakeRight},
    {FunctionId::kSubstring, "substring substr mid", "si|i", InferSubstring, TakeSubstring},
    {FunctionId::kSubstringIndex, "substring_index", "sxi", InferFirstString, TakeSubstringByIndex},
    {FunctionId::kLocate, "locate position", "xs|i", InferInteger, Locate, Function::kNeverNull},
    {FunctionId::kInstr, "instr", "sx", InferInteger, LocateInString, Function::kNeverNull},
    {FunctionId::kReplace, "replace", "sxx", InferReplacement, Replace},
    {FunctionId::kInsert, "insert", "siix", InferConcatenation, Insert},
    {FunctionId::kRepeat, "repeat", "si", InferCountedString<true>, Repeat},
    {FunctionId::kSpace, "space", "i", InferLongString, Repeat},
    {FunctionId::kLpad, "lpad", "six", InferCountedString<false>, Pad<true>},
    {FunctionId::kRpad, "rpad", "six", InferCountedString<false>, Pad<false>},
    {FunctionId::kTrim, "trim", "s|x", InferFirstString, Trim<true, true>},
    {FunctionId::kLtrim, "ltrim", "s|x", InferFirstString, Trim<true, false>},
    {FunctionId::kRtrim, "rtrim", "s|x", InferFirstString, Trim<false, true>},
    {FunctionId::kReverse, "reverse", "s", InferFirstString, Reverse},
    {FunctionId::kAscii, "ascii", "s", InferInteger, GetFirstCode<false>, Function::kNeverNull},
    {FunctionId::kOrd, "ord", "s", InferInteger, GetFirstCode<true>, Function::kNeverNull},
    {FunctionId::kChar, "char", "u|u*",
     [](const TypeInput& input) {
       return MakeStringType(4 * input.arguments.size(), Collation::kBinary);
     },
     MakeCharacters, Function::kAcceptsNull},
    {FunctionId::kElt, "elt", "is|s*", InferConcatenation, SelectElement, Function::kAcceptsNull},
    {FunctionId::kField, "field", "cv|v*", InferInteger, FindField,
     Function::kAcceptsNull | Function::kNeverNull},
    {FunctionId::kFindInSet, "find_in_set", "ss", InferInteger, FindInSet, Function::kNeverNull},
    {FunctionId::kQuote, "quote", "s",
     [](const TypeInput& input) {
       return MakeStringType(2 * input.GetLength(0) + 4, input.collation);
     },
     Quote, Function::kAcceptsNull},
    {FunctionId::kCollate, "collate", "xx", BindCollationChange<false>, Function::kNeverNull},
    {FunctionId::kConvertUsing, "convert_using", "vv", BindCollationChange<true>},
    {FunctionId::kBinary, "binary", "v", BindBinary},
    {FunctionId::kCharset, "charset", "v", InferVarchar<64>,
     GetCollationName<&CollationInfo::character_set_name>, Function::kAcceptsNull},
    {FunctionId::kCollation, "collation", "v", InferVarchar<64>,
     GetCollationName<&CollationInfo::name>, Function::kAcceptsNull},
};

}  // namespace

std::span<const Function> GetStringFunctions() { return kStringFunctions; }

}  // namespace twinleaf::expression
