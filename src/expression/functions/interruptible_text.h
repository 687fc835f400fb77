#ifndef TWINLEAF_EXPRESSION_FUNCTIONS_INTERRUPTIBLE_TEXT_H_
#define TWINLEAF_EXPRESSION_FUNCTIONS_INTERRUPTIBLE_TEXT_H_

#include <absl/functional/function_ref.h>
#include <unicode/regex.h>

namespace twinleaf::expression {

// Polls IsStepInterrupted() while an ICU matcher reads a long text. The matcher's own callback runs
// only every 10,000 steps, each of which can scan the whole text.
class InterruptibleText {
 public:
  // `string` is the present input of `matcher`. It and this object must outlive `matcher`.
  void Attach(const icu::UnicodeString& string, icu::RegexMatcher& matcher, UErrorCode& error);

  // Returns the result of `find`, a search of that matcher. An interruption sets `error`.
  bool RunSearch(absl::FunctionRef<UBool()> find, UErrorCode& error);

 private:
  bool is_searching_ = false;
};

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_FUNCTIONS_INTERRUPTIBLE_TEXT_H_
