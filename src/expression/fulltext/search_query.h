#ifndef TWINLEAF_EXPRESSION_FULLTEXT_SEARCH_QUERY_H_
#define TWINLEAF_EXPRESSION_FULLTEXT_SEARCH_QUERY_H_

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "expression/fulltext/words.h"

namespace twinleaf::fulltext {

// A word of a search, or the start of words.
struct Term {
  std::string text;
  std::string key;       // From AppendWordKey() or AppendPrefixKey().
  std::string word_key;  // From AppendWordKey().
  bool is_prefix = false;
  // The first term with the same word. InnoDB ranks `word` and `word*` as one.
  uint32_t ranked_term = 0;
  // Its number of uses in Clause::terms.
  uint32_t occurrence_count = 0;
};

struct Clause {
  // In boolean mode: none, > < ~ + -
  enum class Operator : uint8_t { kOptional, kRaise, kLower, kNegate, kRequire, kExclude };

  bool IsGroup() const { return terms.empty(); }

  Operator op = Operator::kOptional;
  // Positions in SearchQuery::terms. A document must have all of them as indexed words.
  std::vector<uint32_t> terms;
  // DocumentMatcher sorts and deduplicates `terms`, and keeps the original list here.
  std::vector<uint32_t> counted_terms;
  // If not empty, these terms must also be consecutive in one column. They include stopwords.
  std::vector<uint32_t> phrase;
  bool is_quoted = false;
  // If nonzero, `terms` must also be within this many consecutive words.
  uint64_t max_distance = 0;
  // Of a group, in the order of evaluation. A group without
  // children matches nothing.
  std::vector<Clause> children;
  // InnoDB does not count the documents of a + or - word if the earlier clauses of its group have
  // found none. Where that can change a rank, a probe tests those clauses. This is its index.
  std::optional<uint32_t> probe;
};

// The operand of AGAINST.
struct SearchQuery {
  // Fails with error 1064 for a misplaced operator.
  static StatusOr<SearchQuery> Parse(std::string_view text, bool is_boolean, WordRules rules);

  WordRules rules;
  std::vector<Term> terms;  // Distinct.
  Clause root;
  uint32_t probe_count = 0;
};

}  // namespace twinleaf::fulltext

#endif  // TWINLEAF_EXPRESSION_FULLTEXT_SEARCH_QUERY_H_
