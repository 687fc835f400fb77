#ifndef TWINLEAF_TESTS_SIMULATION_AGGREGATOR_RANDOM_TEXT_H_
#define TWINLEAF_TESTS_SIMULATION_AGGREGATOR_RANDOM_TEXT_H_

#include <absl/strings/str_split.h>

#include <map>
#include <random>
#include <string>
#include <string_view>
#include <vector>

namespace twinleaf::aggregator {

// The alternatives of each rule, separated by '|'.
using Grammar = std::map<std::string_view, std::string>;

// Replaces each {name} in `text` by a random alternative of that rule, recursively.
inline std::string GenerateText(const Grammar& grammar, std::string_view text,
                                std::mt19937& random) {
  const size_t begin = text.find('{');
  if (begin == std::string_view::npos) return std::string(text);
  const size_t end = text.find('}');
  const std::vector<std::string> alternatives =
      absl::StrSplit(grammar.at(text.substr(begin + 1, end - begin - 1)), '|');
  std::string result(text.substr(0, begin));
  result += GenerateText(grammar, alternatives[random() % alternatives.size()], random);
  return result + GenerateText(grammar, text.substr(end + 1), random);
}

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_TESTS_SIMULATION_AGGREGATOR_RANDOM_TEXT_H_
