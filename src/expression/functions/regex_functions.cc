// Regular expressions. They use ICU, as MySQL does, so the syntax is the same.

#include <unicode/regex.h>

#include <algorithm>
#include <limits>
#include <memory>

#include "base/errors.h"
#include "base/interruption.h"
#include "expression/call_cost.h"
#include "expression/function.h"
#include "expression/functions/regex_polling.h"
#include "types/latin1.h"

namespace twinleaf::expression {
namespace {

// MySQL's defaults of regexp_time_limit, in units of 10,000 matching steps, and regexp_stack_limit.
constexpr int32_t kTimeLimit = 32;
constexpr int32_t kStackLimitBytes = 8'000'000;
// These bound the time of a compilation and of a replacement.
constexpr size_t kMaxCharacterSetCount = 10'000;
constexpr size_t kMaxReplacementSteps = 4 * kMaxStringSize;
constexpr size_t kMaxCachedPatternSize = size_t{256} << 10;

icu::UnicodeString DecodeUtf8(std::string_view text) {
  return icu::UnicodeString::fromUTF8(
      icu::StringPiece(text.data(), static_cast<int32_t>(text.size())));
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
      {U_REGEX_TIME_OUT, 3699},
      {U_REGEX_PATTERN_TOO_BIG, 3700}};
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

// Returns whether `pattern` has a lookaround, an atomic group, a possessive quantifier or a back
// reference, or is long.
bool MayHaveLongSteps(std::string_view pattern) {
  constexpr size_t kMaxShortPatternSize = 16 << 10;
  const auto starts_long_step = [](char first, char second) {
    return (first == '(' && second == '?') ||
           (second == '+' && std::string_view("*+?}").find(first) != std::string_view::npos) ||
           (first == '\\' && (second == 'k' || (second >= '1' && second <= '9')));
  };
  return pattern.size() > kMaxShortPatternSize ||
         std::ranges::adjacent_find(pattern, starts_long_step) != pattern.end();
}

// Release 0.4.0 gave some searches of long texts more steps than MySQL. Stored rows have passed
// their checks with that limit, and materialized views evaluate them again.
int32_t GetTimeLimit(const icu::UnicodeString& text, std::string_view pattern) {
  constexpr int32_t kMaxShortTextLength = 128 << 10;
  return text.length() > kMaxShortTextLength && MayHaveLongSteps(pattern) ? 4 * kTimeLimit
                                                                          : kTimeLimit;
}

// A search of argument 0 for the pattern in argument 1.
class Search {
 public:
  // The optional position and occurrence are the arguments `position_index` and the next.
  Search(const Invocation& call, size_t position_index, size_t flags_index)
      : is_binary_(call.collation == Collation::kBinary),
        text_(ToUnicode(call.GetString(0))),
        time_limit_(GetTimeLimit(text_, call.GetString(1))),
        position_(call.size() > position_index ? call.GetInt(position_index) : 1),
        occurrence_(call.size() > position_index + 1 ? call.GetInt(position_index + 1) : 0),
        status_(Prepare(call, flags_index)) {}

  // Moves to the requested occurrence, or to the first. With `hides_prefix`, anchors and
  // lookbehinds do not see the text before the position.
  bool FindOccurrence(bool hides_prefix = false) {
    if (!status_.ok()) return false;
    if (position_ < 1 || position_ > text_.countChar32() + 1) error_ = U_INDEX_OUTOFBOUNDS_ERROR;
    if (U_FAILURE(error_)) return false;
    const int32_t start = text_.moveIndex32(0, static_cast<int32_t>(position_ - 1));
    if (hides_prefix && start > 0) {
      matcher_->reset(text_.remove(0, start));
      hidden_length_ = position_ - 1;
    }
    matcher_->reset(hides_prefix ? 0 : start, error_);
    LimitSearches(*matcher_, time_limit_, error_);
    bool found = FindNext();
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
    return hidden_length_ +
           text_.countChar32(0, at_end ? matcher_->end(error_) : matcher_->start(error_)) + 1;
  }
  Value GetMatch() { return FromUnicode(matcher_->group(error_)); }

  // Replaces the current match, and all later ones unless an occurrence was requested.
  Value Replace(const Invocation& call) {
    const icu::UnicodeString replacement = ToUnicode(call.GetString(2));
    icu::UnicodeString result;
    const size_t reference_count = std::ranges::count(call.GetString(2), '$');
    MemoryReservation memory;
    size_t step_count = 0;
    do {
      const size_t max_length =
          replacement.length() + (reference_count == 0 ? 0 : reference_count * GetMaxGroupLength());
      step_count += max_length;
      if (step_count > kMaxReplacementSteps) return call.Fail(MakeRegexError(U_REGEX_TIME_OUT));
      if (Status status =
              ReserveResultMemory((result.length() + max_length) * sizeof(char16_t), memory);
          !status.ok())
        return call.Fail(std::move(status));
      matcher_->appendReplacement(result, replacement, error_);
      if (static_cast<size_t>(result.length()) > kMaxStringSize) return call.ReportTooLarge();
    } while (occurrence_ <= 0 && !IsStepInterrupted() && FindNext());
    return FromUnicode(matcher_->appendTail(result));
  }

 private:
  struct CompiledPattern {
    std::string source;
    bool is_binary = false;
    uint32_t flags = 0;
    std::shared_ptr<icu::RegexPattern> pattern;
  };

  size_t GetMaxGroupLength() {
    int32_t length = 0;
    for (int32_t group = 0; group <= matcher_->groupCount(); ++group) {
      length = std::max(length, matcher_->end(group, error_) - matcher_->start(group, error_));
    }
    return length;
  }

  // As in MySQL, each byte of a binary string is one latin1 character.
  icu::UnicodeString ToUnicode(std::string_view text) const {
    return is_binary_ ? DecodeUtf8(DecodeLatin1(text)) : DecodeUtf8(text);
  }

  Value FromUnicode(const icu::UnicodeString& text) const {
    std::string bytes;
    text.toUTF8String(bytes);
    if (is_binary_) bytes = EncodeLatin1(bytes);
    return Value::String(bytes);
  }

  Status Prepare(const Invocation& call, size_t flags_index) {
    TL_ASSIGN_OR_RETURN(const uint32_t flags, ParseFlags(call, flags_index));
    const std::string_view source = call.GetString(1);
    if (source.empty()) return MakeRegexError(U_ILLEGAL_ARGUMENT_ERROR);
    thread_local std::array<CompiledPattern, 16> cache;
    CompiledPattern& entry = cache[std::hash<std::string_view>()(source) % cache.size()];
    if (entry.pattern == nullptr || entry.source != source || entry.is_binary != is_binary_ ||
        entry.flags != flags) {
      if (CountCharacterSets(source) > kMaxCharacterSetCount)
        return MakeRegexError(U_REGEX_PATTERN_TOO_BIG);
      entry = {std::string(source), is_binary_, flags,
               std::unique_ptr<icu::RegexPattern>(
                   icu::RegexPattern::compile(ToUnicode(source), flags, error_))};
      if (U_FAILURE(error_)) return MakeRegexError(error_);
    }
    pattern_ = entry.pattern;
    // The cache is outside the memory budget.
    if (source.size() > kMaxCachedPatternSize) {
      entry.pattern = nullptr;
      std::string().swap(entry.source);
    }
    matcher_.reset(pattern_->matcher(text_, error_));
    if (U_FAILURE(error_)) return MakeRegexError(error_);
    matcher_->setStackLimit(kStackLimitBytes, error_);
    return OkStatus();
  }

  bool is_binary_;
  icu::UnicodeString text_;
  int32_t time_limit_;
  int64_t position_;
  int64_t occurrence_;
  int64_t hidden_length_ = 0;  // The characters that were removed from the start of `text_`.
  UErrorCode error_ = U_ZERO_ERROR;
  std::shared_ptr<icu::RegexPattern> pattern_;  // Another fiber can replace its cache entry.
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
  return search.Finish(call, Value::Int(search.FindOccurrence(/*hides_prefix=*/true)
                                            ? search.GetMatchPosition(at_end)
                                            : 0));
}

Value ExtractRegex(const Invocation& call) {
  Search search(call, 2, 4);
  return search.Finish(call, search.FindOccurrence() ? search.GetMatch() : Value::Null());
}

Value ReplaceRegex(const Invocation& call) {
  Search search(call, 3, 5);
  const bool has_match = search.FindOccurrence() && !call.GetString(0).empty();
  return search.Finish(call, has_match ? search.Replace(call) : call.arguments[0]);
}

constexpr Function kRegexFunctionTable[] = {
    {FunctionId::kRegexpLike, "regexp_like", "ss|x", InferBoolean, MatchRegex},
    {FunctionId::kRegexpInstr, "regexp_instr", "ss|iiix", InferInteger, LocateRegex},
    {FunctionId::kRegexpSubstr, "regexp_substr", "ss|iix", InferFirstString, ExtractRegex},
    {FunctionId::kRegexpReplace, "regexp_replace", "ssx|iix", InferLongString, ReplaceRegex},
};

}  // namespace

std::span<const Function> GetRegexFunctions() { return kRegexFunctionTable; }

}  // namespace twinleaf::expression
