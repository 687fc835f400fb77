#include "expression/fulltext/search_query.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <iterator>
#include <span>
#include <utility>

#include "base/errors.h"
#include "expression/fulltext/words.h"
#include "types/utf8.h"

namespace twinleaf::fulltext {
namespace {

using Operator = Clause::Operator;

constexpr int kMaxGroupDepth = 31;  // As in InnoDB.
constexpr size_t kMaxSearchSize = 64 << 10;

class Parser {
 public:
  Parser(std::string_view text, bool is_boolean, WordRules rules)
      : text_(text), is_boolean_(is_boolean), query_{.rules = rules} {}

  StatusOr<SearchQuery> Parse() && {
    ReadToken();
    TL_RETURN_IF_ERROR(ParseGroup(0, query_.root));
    if (kind_ != kEnd) return MakeSyntaxError();
    std::vector<uint32_t> occurrence_counts(query_.terms.size());
    for (const Term& term : query_.terms)
      occurrence_counts[term.ranked_term] += term.occurrence_count;
    AssignProbes(query_.root, occurrence_counts);
    return std::move(query_);
  }

 private:
  // The other kinds of tokens are the characters of operators.
  static constexpr char kEnd = '\0';
  static constexpr char kWords = 'w';
  static constexpr char kPhrase = '"';

  void ReadToken() {
    const std::string_view delimiters = is_boolean_ ? "\" \n%*()+-<>~@" : "\" \n%";
    for (kind_ = kEnd; kind_ == kEnd && !text_.empty(); text_.remove_prefix(token_.size())) {
      token_ = text_.substr(0, std::max<size_t>(text_.find_first_of(delimiters), 1));
      if (token_ == "\"") {
        const size_t end = text_.find_first_of("\"\n", 1);
        if (end == std::string_view::npos || text_[end] != '"') continue;
        token_ = text_.substr(0, end + 1);
        kind_ = kPhrase;
      } else if (token_.find_first_not_of("\t \n%") != std::string_view::npos) {
        const bool is_operator =
            token_ == "*" || delimiters.find(token_[0]) != std::string_view::npos;
        kind_ = is_operator ? token_[0] : kWords;
      }
    }
  }

  bool AcceptToken(char kind) {
    if (kind_ != kind) return false;
    ReadToken();
    return true;
  }

  Status MakeSyntaxError() const {
    if (kind_ == kEnd)
      return MakeError(errors::kSyntax, "syntax error, unexpected end of the search in AGAINST");
    return MakeError(errors::kSyntax, "syntax error, unexpected '{}' in AGAINST", token_);
  }

  Status ParseGroup(int depth, Clause& group) {
    if (depth > kMaxGroupDepth) {
      return MakeError(errors::kInvalidArgument,
                       "Too many nested sub-expressions in a full-text search; the limit is {}",
                       kMaxGroupDepth);
    }
    // InnoDB applies + and then - after the other clauses, but before the next group.
    std::vector<Clause> deferred;
    const auto end_segment = [&] {
      std::ranges::stable_sort(deferred, {}, &Clause::op);
      std::ranges::move(deferred, std::back_inserter(group.children));
      deferred.clear();
    };
    while (kind_ != kEnd && kind_ != ')') {
      Clause clause;
      if (const size_t index = std::string_view("><~+-").find(kind_);
          index != std::string_view::npos) {
        clause.op = static_cast<Operator>(index + 1);
        ReadToken();
      }
      const bool is_deferrable = clause.op >= Operator::kRequire;
      if (kind_ == '(') end_segment();
      const size_t earlier_count = group.children.size();
      if (AcceptToken('(')) {
        // InnoDB ignores "()", but not a group whose clauses are all ignored.
        if (AcceptToken(')')) continue;
        TL_RETURN_IF_ERROR(ParseGroup(depth + 1, clause));
        if (!AcceptToken(')')) return MakeSyntaxError();
        group.children.push_back(std::move(clause));
      } else if (kind_ == kPhrase) {
        const bool is_empty = token_.size() == 2;
        clause.is_quoted = true;
        TL_RETURN_IF_ERROR(ParsePhrase(clause));
        if (!is_empty) group.children.push_back(std::move(clause));
      } else {
        TL_RETURN_IF_ERROR(ParseWords(clause.op, group));
      }
      if (is_deferrable && group.children.size() == earlier_count + 1) {
        deferred.push_back(std::move(group.children.back()));
        group.children.pop_back();
      }
    }
    end_segment();
    return OkStatus();
  }

  // A token such as a.b has several words, which share the operator. InnoDB applies it at once.
  Status ParseWords(Operator op, Clause& group) {
    while (AcceptToken('*')) {
    }
    Tokenizer tokenizer(token_);
    if (!AcceptToken(kWords)) return MakeSyntaxError();
    const bool has_wildcard = AcceptToken('*');
    std::vector<Word> words;
    for (Word word; tokenizer.ReadWord(&word);) {
      if (word.length <= kMaxWordLength && (words.empty() || word.length >= kMinWordLength))
        words.push_back(word);
    }
    for (const Word& word : words) {
      const uint32_t term = AddTerm(word, has_wildcard && &word == &words.back());
      ++query_.terms[term].occurrence_count;
      group.children.push_back({op, {term}});
    }
    return OkStatus();
  }

  Status ParsePhrase(Clause& clause) {
    Tokenizer tokenizer(token_);
    ReadToken();
    if (AcceptToken('@')) {
      if (kind_ != kWords || !std::ranges::all_of(token_, IsDigit)) return MakeSyntaxError();
      if (!absl::SimpleAtoi(std::string(token_), &clause.max_distance)) clause.max_distance = 0;
      ReadToken();
    }
    for (Word word; tokenizer.ReadWord(&word);) {
      if (!word.IsIndexed() && clause.terms.empty()) continue;
      clause.phrase.push_back(AddTerm(word, /*is_prefix=*/false));
      if (!word.IsIndexed()) continue;
      clause.terms.push_back(clause.phrase.back());
      ++query_.terms[clause.terms.back()].occurrence_count;
    }
    if (clause.phrase.size() <= 1) clause.max_distance = 0;
    if (clause.phrase.size() <= 1 || clause.max_distance != 0) clause.phrase.clear();
    return OkStatus();
  }

  uint32_t AddTerm(const Word& word, bool is_prefix) {
    const auto next_position = static_cast<uint32_t>(query_.terms.size());
    Term term{.text = std::string(word.text), .is_prefix = is_prefix};
    AppendWordKey(word, query_.rules, &term.word_key);
    if (is_prefix) AppendPrefixKey(word, query_.rules.collation, &term.key);
    // A prefix of only ignorable characters would match all words.
    if (term.key.empty()) term.key = term.word_key;
    const auto [entry, is_new] =
        positions_.try_emplace({term.word_key, term.key != term.word_key}, next_position);
    if (!is_new) return entry->second;
    term.ranked_term = ranked_terms_.try_emplace(term.word_key, next_position).first->second;
    query_.terms.push_back(std::move(term));
    return next_position;
  }

  // `occurrence_counts` is indexed by Term::ranked_term.
  void AssignProbes(Clause& group, std::span<const uint32_t> occurrence_counts) {
    const auto is_required = [](const Clause& clause) { return clause.op == Operator::kRequire; };
    const auto first_required = std::ranges::find_if(group.children, is_required);
    // If nothing follows that adds documents, an empty result is final and has no ranks.
    bool can_have_result = &group != &query_.root;
    for (auto child = group.children.end(); child != group.children.begin();) {
      --child;
      AssignProbes(*child, occurrence_counts);
      if (child->op < Operator::kNegate || child == first_required) {
        can_have_result = true;
      } else if (can_have_result && child->op != Operator::kNegate && !child->is_quoted &&
                 !child->IsGroup() &&
                 occurrence_counts[query_.terms[child->terms[0]].ranked_term] > 1) {
        child->probe = query_.probe_count++;
      }
    }
  }

  std::string_view text_;  // After the current token.
  const bool is_boolean_;
  SearchQuery query_;
  char kind_ = kEnd;
  std::string_view token_;
  // By Term::word_key, and whether the term is a prefix.
  absl::flat_hash_map<std::pair<std::string, bool>, uint32_t> positions_;
  absl::flat_hash_map<std::string, uint32_t> ranked_terms_;  // By Term::word_key.
};

}  // namespace

StatusOr<SearchQuery> SearchQuery::Parse(std::string_view text, bool is_boolean, WordRules rules) {
  if (text.size() > kMaxSearchSize) {
    return MakeError(errors::kInvalidArgument,
                     "The search in AGAINST has {} bytes; the limit is {}", text.size(),
                     kMaxSearchSize);
  }
  return Parser(text, is_boolean, rules).Parse();
}

}  // namespace twinleaf::fulltext
