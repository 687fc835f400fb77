#ifndef TWINLEAF_EXPRESSION_FUNCTIONS_REGEX_POLLING_H_
#define TWINLEAF_EXPRESSION_FUNCTIONS_REGEX_POLLING_H_

#include <unicode/regex.h>

#include <cstdint>

namespace twinleaf::expression {

// Makes the searches of `matcher` end once IsStepInterrupted(), or after `time_limit` times 10,000
// steps. Call it after the matcher's last reset(), and then search without a start index.
void LimitSearches(icu::RegexMatcher& matcher, int32_t time_limit, UErrorCode& error);

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_FUNCTIONS_REGEX_POLLING_H_
