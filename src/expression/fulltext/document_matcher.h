#ifndef TWINLEAF_EXPRESSION_FULLTEXT_DOCUMENT_MATCHER_H_
#define TWINLEAF_EXPRESSION_FULLTEXT_DOCUMENT_MATCHER_H_

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/interruption.h"
#include "expression/fulltext/search_query.h"
#include "expression/fulltext/words.h"
#include "types/value.h"

namespace twinleaf::fulltext {

// Tests and ranks documents as InnoDB does. A document consists of the indexed columns of one row,
// which are text or NULL. Not thread-safe. The results are arbitrary once IsStepInterrupted().
class DocumentMatcher {
 public:
  explicit DocumentMatcher(SearchQuery query);

  // `counts` has the number of documents in the table, then that of the index entries of each term,
  // and then for each probe a number that is positive if the probe has found a document.
  void SetDocumentCounts(std::span<const uint64_t> counts);

  // Finds the terms in the next document, in linear time.
  void SetDocument(RowView columns);
  // Returns an upper bound of the StepCost::work that the phrases and distances of the search need
  // in MatchDocument() or RankDocument(). Call one of those once for each document.
  uint64_t EstimateMatchWork() const {
    constexpr uint64_t kWorkPerLookup = 4;
    return EstimatePositionLookups(query_.root) * kWorkPerLookup;
  }

  bool MatchDocument();
  // Returns 0 unless the document matches. Requires SetDocumentCounts().
  float RankDocument();

  // Has 1 for each probe that has found one of the documents so far, and 0 for the others.
  std::span<const uint64_t> probe_results() const { return probe_results_; }

 private:
  // What the current document has of one term.
  struct Occurrences {
    bool needs_positions = false;     // The term is in a phrase or has a distance.
    std::vector<uint32_t> positions;  // Ascending. They count all words of all columns.
    // Of indexed words. For a prefix, only `first_word_key` counts, which is the lowest.
    uint32_t frequency = 0;
    std::string first_word_key;
  };

  // Finds the terms that a word matches, by the texts or by the keys of both.
  class TermIndex {
   public:
    void AddTerm(std::string_view bytes, uint32_t term, bool is_prefix);
    template <typename Visitor>
    void VisitTerms(std::string_view word_bytes, Visitor visit) const;

   private:
    using TermMap = absl::flat_hash_map<std::string, absl::InlinedVector<uint32_t, 1>>;

    TermMap words_;
    TermMap prefixes_;
    std::vector<size_t> prefix_sizes_;  // Distinct and ascending.
  };

  void PrepareClause(Clause& clause, uint32_t& term_count);
  // Adds the documents that InnoDB counts for `clause` to `totals`, by Term::ranked_term.
  void AddDocumentCounts(const Clause& clause, std::span<const uint64_t> counts,
                         std::vector<uint64_t>& totals) const;
  uint64_t EstimatePositionLookups(const Clause& clause) const;
  // The result is valid until the next call.
  std::string_view FoldCase(std::string_view ascii_text);
  void CompareWord(const Word& word, uint32_t position);
  // Returns what the operators add to the rank, or nothing unless `clause` matches. Appends the
  // terms that count for the rank to `matched_terms_`.
  std::optional<float> EvaluateClause(const Clause& clause);
  std::optional<float> EvaluateGroup(const Clause& group);
  bool HasPhrase(std::span<const uint32_t> terms);
  bool AreTermsNear(const Clause& clause);

  SearchQuery query_;
  bool distinguishes_case_;
  // ASCII words are then compared with the terms without computing their keys.
  bool has_only_ascii_terms_;
  std::array<bool, 256> starts_term_{};  // By the first byte of such a word.
  TermIndex terms_by_text_;
  TermIndex terms_by_key_;
  std::vector<double> inverse_frequencies_;
  // The weights are added in the order of evaluation, which decides how the rank is rounded.
  std::vector<uint32_t> sum_order_;
  std::vector<Occurrences> occurrences_;
  std::vector<uint32_t> column_ends_;  // The position after the last word of each column.
  std::vector<uint32_t> matched_terms_;
  std::vector<uint64_t> probe_results_;
  std::string word_key_;
  std::string folded_text_;
  InterruptionPoller poller_;
};

}  // namespace twinleaf::fulltext

#endif  // TWINLEAF_EXPRESSION_FULLTEXT_DOCUMENT_MATCHER_H_
