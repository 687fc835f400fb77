#include "expression/functions/regex_polling.h"

#include "base/interruption.h"

namespace twinleaf::expression {
namespace {

// ICU calls the match callback, and advances its time, after this many steps.
constexpr int32_t kDefaultStepsPerTick = 10'000;
// One step can scan the whole text, as in a lookahead. A longer text is polled after each step.
constexpr int32_t kMaxShortTextLength = 4096;

// ICU has no setting for the steps until its next tick, so this sets its private counter. An
// explicit instantiation may name a private member, and does not compile if a release of ICU lacks
// it.
void TickAfterNextStep(icu::RegexMatcher& matcher);

template <int32_t icu::RegexMatcher::*kTickCounter>
struct TickCounterAccess {
  friend void TickAfterNextStep(icu::RegexMatcher& matcher) { matcher.*kTickCounter = 1; }
};
template struct TickCounterAccess<&icu::RegexMatcher::fTickCounter>;

// `matcher` is null for a short text.
UBool HandleTick(const void* matcher, int32_t /*tick_count*/) {
  if (matcher != nullptr)
    TickAfterNextStep(*static_cast<icu::RegexMatcher*>(const_cast<void*>(matcher)));
  return static_cast<UBool>(!IsStepInterrupted());
}

UBool HandleMatchAttempt(const void* /*context*/, int64_t index) {
  return static_cast<UBool>(index % 16 != 0 || !IsStepInterrupted());
}

}  // namespace

void LimitSearches(icu::RegexMatcher& matcher, int32_t time_limit, UErrorCode& error) {
  const bool is_long = matcher.regionEnd() > kMaxShortTextLength;
  matcher.setTimeLimit(is_long ? time_limit * kDefaultStepsPerTick : time_limit, error);
  matcher.setFindProgressCallback(HandleMatchAttempt, nullptr, error);
  matcher.setMatchCallback(HandleTick, is_long ? &matcher : nullptr, error);
  if (is_long) TickAfterNextStep(matcher);
}

}  // namespace twinleaf::expression
