// Regular expressions. They use ICU, as MySQL does, so the syntax is the same.

#include <unicode/regex.h>

#include <algorithm>
#include <limits>
#include <memory>

#include "base/errors.h"
#include "expression/function.h"

namespace twinleaf::expression {
namespace {

// MySQL's defaults of regexp_time_limit, in units of 10,000 matching steps, and regexp_stack_limit.
constexpr int32_t kTimeLimit = 32;
constexpr int32_t kStackLimitBytes = 8'000'000;

icu::UnicodeString ToUnicode(std::string_view text) {
  return icu::UnicodeString::fromUTF8(
      icu::StringPiece(text.data(), static_cast<int32_t>(text.size())));
}

Value FromUnicode(const icu::UnicodeString& text) {
  std::string bytes;
  return Value::String(text.toUTF8String(bytes));
}

Status MakeRegexError(UErrorCode error) {
  // MySQL's error numbers, which start at 3685.
  static constexpr std::pair<UErrorCode, uint16_t> kNumbers[] = {
      {U_INDEX_OUTOFBOUNDS_ERROR, 3686},
      {U_REGEX_RULE_SYNTAX, 3688},
      {U_REGEX_BAD_ESCAPE_SEQUENCE, 3689},
      {U_REGEX_MISMATCHED_PAREN, 3691},
      {U_REGEX_BAD_INTERVAL, 3692},
      {U_REGEX_MAX_LT_MIN, 3693},
      {U_REGEX_INVALID_BACK_REF, 3694},
      {U_REGEX_MISSING_CLOSE_BRACKET, 3696},
      {U_REGEX_INVALID_RANGE, 3697},
      {U_REGEX_STACK_OVERFLOW, 3698},
      {U_REGEX_TIME_OUT, 3699}};
  const auto* entry = std::ranges::find(kNumbers, error, &std::pair<UErrorCode, uint16_t>::first);
  return MakeError({entry == std::end(kNumbers) ? uint16_t{3685} : entry->second, "HY000"},
                   "Regular expression failed: {}", u_errorName(error));
}

StatusOr<uint32_t> ParseFlags(const Invocation& call, size_t flags_index) {
  uint32_t flags = IsCaseSensitive(call.collation) ? 0 : UREGEX_CASE_INSENSITIVE;
  for (const char letter : call.size() > flags_index ? call.GetString(flags_index) : "") {
    static constexpr uint32_t kFlags[] = {0, UREGEX_CASE_INSENSITIVE, UREGEX_MULTILINE,
                                          UREGEX_DOTALL, UREGEX_UNIX_LINES};
    const size_t index = std::string_view("cimnu").find(letter);
    if (index == std::string_view::npos)
      return MakeError(errors::kInvalidArgument, "Incorrect arguments to {}",
                       call.node.GetFunctionName());
    flags = letter == 'c' ? flags & ~UREGEX_CASE_INSENSITIVE : flags | kFlags[index];
  }
  return flags;
}

// A search of argument 0 for the pattern in argument 1.
class Search {
 public:
  // The optional position and occurrence are the arguments `position_index` and the next.
  Search(const Invocation& call, size_t position_index, size_t flags_index)
      : text_(ToUnicode(call.GetString(0))),
        position_(call.size() > position_index ? call.GetInt(position_index) : 1),
        occurrence_(call.size() > position_index + 1 ? call.GetInt(position_index + 1) : 0),
        status_(Prepare(call, flags_index)) {}

  // Moves to the requested occurrence, or to the first.
  bool FindOccurrence() {
    if (!status_.ok()) return false;
    if (position_ < 1 || position_ > text_.countChar32() + 1) error_ = U_INDEX_OUTOFBOUNDS_ERROR;
    bool found = U_SUCCESS(error_) &&
                 matcher_->find(text_.moveIndex32(0, static_cast<int32_t>(position_ - 1)), error_);
    for (int64_t i = 1; found && i < occurrence_; ++i) found = FindNext();
    return found;
  }
  bool FindNext() { return matcher_->find(error_) != 0; }

  // Returns `result`, unless a step has failed.
  Value Finish(const Invocation& call, Value result) {
    if (!status_.ok()) return call.Fail(status_);
    return U_SUCCESS(error_) ? std::move(result) : call.Fail(MakeRegexError(error_));
  }

  int64_t GetMatchPosition(bool at_end) {
    return text_.countChar32(0, at_end ? matcher_->end(error_) : matcher_->start(error_)) + 1;
  }
  Value GetMatch() { return FromUnicode(matcher_->group(error_)); }

  // Replaces the current match, and all later ones unless an occurrence was requested.
  Value Replace(const Invocation& call) {
    const icu::UnicodeString replacement = ToUnicode(call.GetString(2));
    icu::UnicodeString result;
    do {
      matcher_->appendReplacement(result, replacement, error_);
      if (static_cast<size_t>(result.length()) > kMaxStringSize) return call.ReportTooLarge();
    } while (occurrence_ <= 0 && FindNext());
    return FromUnicode(matcher_->appendTail(result));
  }

 private:
  struct CompiledPattern {
    std::string source;
    uint32_t flags = 0;
    std::unique_ptr<icu::RegexPattern> pattern;
  };

  Status Prepare(const Invocation& call, size_t flags_index) {
    TL_ASSIGN_OR_RETURN(const uint32_t flags, ParseFlags(call, flags_index));
    const std::string_view source = call.GetString(1);
    if (source.empty()) return MakeRegexError(U_ILLEGAL_ARGUMENT_ERROR);
    // No fiber is suspended during a search, so a thread can share its recent patterns.
    thread_local std::array<CompiledPattern, 16> cache;
    CompiledPattern& entry = cache[std::hash<std::string_view>()(source) % cache.size()];
    if (entry.pattern == nullptr || entry.source != source || entry.flags != flags) {
      entry = {std::string(source), flags,
               std::unique_ptr<icu::RegexPattern>(
                   icu::RegexPattern::compile(ToUnicode(source), flags, error_))};
      if (U_FAILURE(error_)) return MakeRegexError(error_);
    }
    matcher_.reset(entry.pattern->matcher(text_, error_));
    if (U_FAILURE(error_)) return MakeRegexError(error_);
    matcher_->setTimeLimit(kTimeLimit, error_);
    matcher_->setStackLimit(kStackLimitBytes, error_);
    return OkStatus();
  }

  icu::UnicodeString text_;
  int64_t position_;
  int64_t occurrence_;
  UErrorCode error_ = U_ZERO_ERROR;
  std::unique_ptr<icu::RegexMatcher> matcher_;
  Status status_;
};

Value MatchRegex(const Invocation& call) {
  Search search(call, call.size(), 2);
  return search.Finish(call, Value::Bool(search.FindOccurrence()));
}

Value LocateRegex(const Invocation& call) {
  Search search(call, 2, 5);
  const bool at_end = call.size() > 4 && call.GetInt(4) != 0;
  return search.Finish(call,
                       Value::Int(search.FindOccurrence() ? search.GetMatchPosition(at_end) : 0));
}

Value ExtractRegex(const Invocation& call) {
  Search search(call, 2, 4);
  return search.Finish(call, search.FindOccurrence() ? search.GetMatch() : Value::Null());
}

Value ReplaceRegex(const Invocation& call) {
  Search search(call, 3, 5);
  return search.Finish(call, search.FindOccurrence() ? search.Replace(call) : call.arguments[0]);
}

constexpr Function kFunctions[] = {
    {"regexp_like", "ss|x", InferBoolean, MatchRegex},
    {"regexp_instr", "ss|iiix", InferInteger, LocateRegex},
    {"regexp_substr", "ss|iix", InferFirstString, ExtractRegex},
    {"regexp_replace", "ssx|iix", InferLongString, ReplaceRegex},
};

}  // namespace

std::span<const Function> GetRegexFunctions() { return kFunctions; }

}  // namespace twinleaf::expression
