#ifndef TWINLEAF_EXPRESSION_FULLTEXT_DOCUMENT_MATCHER_H_
#define TWINLEAF_EXPRESSION_FULLTEXT_DOCUMENT_MATCHER_H_

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "expression/fulltext/search_query.h"
#include "expression/fulltext/words.h"
#include "types/value.h"

namespace twinleaf::fulltext {

// Tests and ranks documents as InnoDB does. A document consists of the indexed columns of one row,
// which are text or NULL. Not thread-safe.
class DocumentMatcher {
 public:
  explicit DocumentMatcher(SearchQuery query);

  // `counts` has the number of documents in the table, and then that of the index entries of each
  // term.
  void SetDocumentCounts(std::span<const uint64_t> counts);

  bool MatchDocument(RowView columns);
  // Returns 0 unless the document matches. Requires SetDocumentCounts().
  float RankDocument(RowView columns);

 private:
  // What the current document has of one term.
  struct Occurrences {
    std::vector<uint32_t> positions;  // Ascending. They count all words of all columns.
    // Of indexed words. For a prefix, only `first_word_key` counts, which is the lowest.
    uint32_t frequency = 0;
    std::string first_word_key;
  };

  void NumberTerms(const Clause& clause, uint32_t& term_count);
  void FindOccurrences(RowView columns);
  void CompareWord(const Word& word, uint32_t position);
  // Returns what the operators add to the rank, or nothing unless `clause` matches. Appends the
  // terms that count for the rank to `matched_terms_`.
  std::optional<float> EvaluateClause(const Clause& clause);
  std::optional<float> EvaluateGroup(const Clause& group);
  bool HasPhrase(std::span<const uint32_t> terms) const;
  bool AreTermsNear(const Clause& clause) const;

  SearchQuery query_;
  bool distinguishes_case_;
  // ASCII words are then compared with the terms without computing their keys.
  bool has_only_ascii_terms_;
  std::array<bool, 256> starts_term_{};  // By the first byte of such a word.
  std::vector<double> inverse_frequencies_;
  // The weights are added in the order of evaluation, which decides how the rank is rounded.
  std::vector<uint32_t> sum_order_;
  std::vector<Occurrences> occurrences_;
  std::vector<uint32_t> column_ends_;  // The position after the last word of each column.
  std::vector<uint32_t> matched_terms_;
  std::string word_key_;
};

}  // namespace twinleaf::fulltext

#endif  // TWINLEAF_EXPRESSION_FULLTEXT_DOCUMENT_MATCHER_H_
