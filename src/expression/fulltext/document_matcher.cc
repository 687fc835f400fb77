#include "expression/fulltext/document_matcher.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "types/utf8.h"

namespace twinleaf::fulltext {
namespace {

// For an index without WordRules::folds_dotted_i, which still finds the words of a prefix.
bool HasPrefixIgnoringDottedI(const Word& word, std::string_view prefix, Collation collation) {
  constexpr std::string_view kDottedI = "\u0130";
  if (word.text.find(kDottedI) == std::string_view::npos &&
      prefix.find(kDottedI) == std::string_view::npos)
    return false;
  const auto make_key = [collation](const Word& source) {
    std::string key;
    AppendWordKey(source, {collation, /*folds_dotted_i=*/true}, &key);
    return key;
  };
  return HasPrefix(make_key(word), make_key({.text = prefix}));
}

}  // namespace

using Operator = Clause::Operator;

void DocumentMatcher::TermIndex::AddTerm(std::string_view bytes, uint32_t term, bool is_prefix) {
  (is_prefix ? prefixes_ : words_)[std::string(bytes)].push_back(term);
  const auto next_size = std::ranges::lower_bound(prefix_sizes_, bytes.size());
  if (is_prefix && (next_size == prefix_sizes_.end() || *next_size != bytes.size()))
    prefix_sizes_.insert(next_size, bytes.size());
}

template <typename Visitor>
void DocumentMatcher::TermIndex::VisitTerms(std::string_view word_bytes, Visitor visit) const {
  const auto visit_matches = [&](const TermMap& terms, size_t size) {
    const auto entry = terms.find(absl::string_view(word_bytes.data(), size));
    if (entry != terms.end()) std::ranges::for_each(entry->second, visit);
  };
  visit_matches(words_, word_bytes.size());
  for (const size_t size : prefix_sizes_) {
    if (size > word_bytes.size()) break;
    visit_matches(prefixes_, size);
  }
}

DocumentMatcher::DocumentMatcher(SearchQuery query)
    : query_(std::move(query)),
      distinguishes_case_(IsBinaryCollation(query_.rules.collation)),
      has_only_ascii_terms_(std::ranges::all_of(query_.terms, IsAscii, &Term::text)),
      sum_order_(query_.terms.size()),
      occurrences_(query_.terms.size()),
      probe_results_(query_.probe_count) {
  uint32_t term_count = 0;
  PrepareClause(query_.root, term_count);
  for (uint32_t i = 0; i < query_.terms.size(); ++i) {
    const Term& term = query_.terms[i];
    for (const char byte : {absl::ascii_tolower(term.text[0]), absl::ascii_toupper(term.text[0])})
      starts_term_[static_cast<uint8_t>(byte)] = true;
    terms_by_key_.AddTerm(term.key, i, term.is_prefix);
    if (has_only_ascii_terms_) terms_by_text_.AddTerm(FoldCase(term.text), i, term.is_prefix);
  }
}

void DocumentMatcher::PrepareClause(Clause& clause, uint32_t& term_count) {
  for (const uint32_t term : clause.terms) {
    uint32_t& number = sum_order_[query_.terms[term].ranked_term];
    if (number == 0) number = ++term_count;
    occurrences_[term].needs_positions |= clause.max_distance != 0;
  }
  for (const uint32_t term : clause.phrase) occurrences_[term].needs_positions = true;
  clause.counted_terms = clause.terms;
  // A repeated term changes neither the match nor the terms of the rank.
  std::ranges::sort(clause.terms);
  clause.terms.erase(std::ranges::unique(clause.terms).begin(), clause.terms.end());
  for (Clause& child : clause.children) PrepareClause(child, term_count);
}

uint64_t DocumentMatcher::EstimatePositionLookups(const Clause& clause) const {
  uint64_t count = 0;
  if (!clause.phrase.empty())
    count = occurrences_[clause.phrase[0]].positions.size() * clause.phrase.size();
  if (clause.max_distance != 0) {
    for (const uint32_t term : clause.terms)
      count += occurrences_[term].positions.size() * clause.terms.size();
  }
  for (const Clause& child : clause.children) count += EstimatePositionLookups(child);
  return count;
}

std::string_view DocumentMatcher::FoldCase(std::string_view ascii_text) {
  if (distinguishes_case_) return ascii_text;
  folded_text_ = ascii_text;
  absl::AsciiStrToLower(&folded_text_);
  return folded_text_;
}

void DocumentMatcher::AddDocumentCounts(const Clause& clause, std::span<const uint64_t> counts,
                                        std::vector<uint64_t>& totals) const {
  // Leaves of release 0.4.0 run no probes.
  const std::span<const uint64_t> probe_results = counts.subspan(totals.size());
  if (clause.probe && *clause.probe < probe_results.size() && probe_results[*clause.probe] == 0)
    return;
  // Each occurrence of a term counts, up to the first term of a phrase that no document has.
  for (const uint32_t term : clause.counted_terms) {
    if (counts[term] == 0) break;
    totals[query_.terms[term].ranked_term] += counts[term];
  }
  for (const Clause& child : clause.children) AddDocumentCounts(child, counts, totals);
}

void DocumentMatcher::SetDocumentCounts(std::span<const uint64_t> counts) {
  std::vector<uint64_t> totals(query_.terms.size());
  if (counts.size() > totals.size()) AddDocumentCounts(query_.root, counts.subspan(1), totals);
  // A locking read can find rows that are newer than the counts.
  const uint64_t document_count = counts.empty() ? 1 : std::max<uint64_t>(counts[0], 1);
  inverse_frequencies_.clear();
  for (const uint64_t total : totals) {
    const uint64_t count = std::max<uint64_t>(total, 1);
    // A word of all documents still has a positive weight.
    inverse_frequencies_.push_back(
        std::log10(count == document_count
                       ? 1.0001
                       : static_cast<double>(document_count) / static_cast<double>(count)));
  }
}

bool DocumentMatcher::MatchDocument() { return EvaluateGroup(query_.root).has_value(); }

float DocumentMatcher::RankDocument() {
  const std::optional<float> adjustment = EvaluateGroup(query_.root);
  if (!adjustment) return 0;
  const auto get_ranked_term = [this](uint32_t term) { return query_.terms[term].ranked_term; };
  std::ranges::sort(matched_terms_, {}, [&](uint32_t term) {
    return std::pair(sum_order_[get_ranked_term(term)], term);
  });
  matched_terms_.erase(std::ranges::unique(matched_terms_, {}, get_ranked_term).begin(),
                       matched_terms_.end());
  float rank = *adjustment;
  for (const uint32_t term : matched_terms_) {
    const double weight = inverse_frequencies_[get_ranked_term(term)];
    rank += static_cast<float>(occurrences_[term].frequency * weight * weight);
  }
  return rank;
}

void DocumentMatcher::SetDocument(RowView columns) {
  for (Occurrences& found : occurrences_) {
    found.positions.clear();
    found.frequency = 0;
  }
  column_ends_.clear();
  matched_terms_.clear();
  uint32_t position = 0;
  for (const Value& column : columns) {
    if (column.kind() != ValueKind::kString) continue;
    Word word;
    for (Tokenizer words(column.GetString()); words.ReadWord(&word); ++position) {
      if (poller_.IsInterrupted()) break;
      if (!has_only_ascii_terms_ || !word.is_ascii ||
          starts_term_[static_cast<uint8_t>(word.text[0])])
        CompareWord(word, position);
    }
    column_ends_.push_back(position);
  }
}

void DocumentMatcher::CompareWord(const Word& word, uint32_t position) {
  word_key_.clear();
  const auto get_key = [&]() -> const std::string& {
    if (word_key_.empty()) AppendWordKey(word, query_.rules, &word_key_);
    return word_key_;
  };
  const auto add_occurrence = [&](uint32_t index) {
    const Term& term = query_.terms[index];
    Occurrences& found = occurrences_[index];
    if (term.is_prefix && !(has_only_ascii_terms_ && word.is_ascii) &&
        !HasPrefix(get_key(), term.word_key) &&
        !HasPrefixIgnoringDottedI(word, term.text, query_.rules.collation)) {
      return;
    }
    if (found.needs_positions) found.positions.push_back(position);
    if (!word.IsIndexed()) return;
    if (term.is_prefix && (found.frequency == 0 || get_key() < found.first_word_key)) {
      found.first_word_key = get_key();
      found.frequency = 0;
    }
    if (!term.is_prefix || get_key() == found.first_word_key) ++found.frequency;
  };
  if (has_only_ascii_terms_ && word.is_ascii) {
    terms_by_text_.VisitTerms(FoldCase(word.text), add_occurrence);
  } else {
    terms_by_key_.VisitTerms(get_key(), add_occurrence);
  }
}

std::optional<float> DocumentMatcher::EvaluateClause(const Clause& clause) {
  if (clause.IsGroup()) return EvaluateGroup(clause);
  const auto is_absent = [this](uint32_t term) { return occurrences_[term].frequency == 0; };
  if (std::ranges::any_of(clause.terms, is_absent) ||
      (!clause.phrase.empty() && !HasPhrase(clause.phrase)) ||
      (clause.max_distance != 0 && !AreTermsNear(clause))) {
    return std::nullopt;
  }
  matched_terms_.insert(matched_terms_.end(), clause.terms.begin(), clause.terms.end());
  return 0;
}

std::optional<float> DocumentMatcher::EvaluateGroup(const Clause& group) {
  const size_t earlier_term_count = matched_terms_.size();
  bool is_match = false;
  bool has_requirement = false;
  float adjustment = 0;
  for (const Clause& child : group.children) {
    if (child.probe && is_match) probe_results_[*child.probe] = 1;
    const std::optional<float> result = EvaluateClause(child);
    // Only the first required clause can add the document.
    const bool can_add = child.op == Operator::kRequire ? !std::exchange(has_requirement, true)
                                                        : child.op < Operator::kNegate;
    if (child.op == (result ? Operator::kExclude : Operator::kRequire) || (!is_match && !can_add)) {
      is_match = false;
      adjustment = 0;
      matched_terms_.resize(earlier_term_count);
      continue;
    }
    if (!result) continue;
    if (child.op == Operator::kRequire || !is_match) adjustment += *result;
    is_match = true;
    if (child.op == Operator::kRaise) adjustment += 1;
    if (child.op == Operator::kLower || child.op == Operator::kNegate) adjustment -= 1;
    adjustment = std::clamp(adjustment, -1.0F, 1.0F);
  }
  return is_match ? std::optional(adjustment) : std::nullopt;
}

bool DocumentMatcher::HasPhrase(std::span<const uint32_t> terms) {
  return std::ranges::any_of(occurrences_[terms[0]].positions, [&](uint32_t position) {
    if (poller_.IsInterrupted()) return true;
    if (position + terms.size() > *std::ranges::upper_bound(column_ends_, position)) return false;
    return std::ranges::all_of(terms, [&](uint32_t term) {
      return std::ranges::binary_search(occurrences_[term].positions, position++);
    });
  });
}

bool DocumentMatcher::AreTermsNear(const Clause& clause) {
  const auto starts_window = [&](uint32_t start) {
    return poller_.IsInterrupted() || std::ranges::all_of(clause.terms, [&](uint32_t term) {
             const std::vector<uint32_t>& positions = occurrences_[term].positions;
             const auto next = std::ranges::lower_bound(positions, start);
             return next != positions.end() && *next - start < clause.max_distance;
           });
  };
  return std::ranges::any_of(clause.terms, [&](uint32_t term) {
    return std::ranges::any_of(occurrences_[term].positions, starts_window);
  });
}

}  // namespace twinleaf::fulltext
