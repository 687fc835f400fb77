#ifndef TWINLEAF_EXPRESSION_FULLTEXT_WORDS_H_
#define TWINLEAF_EXPRESSION_FULLTEXT_WORDS_H_

#include <cstddef>
#include <string>
#include <string_view>

#include "types/collation.h"

// Splits text into words as InnoDB's default parser does. The words and their keys are a stored
// format.
namespace twinleaf::fulltext {

inline constexpr size_t kMinWordLength = 3;
inline constexpr size_t kMaxWordLength = 84;

// A maximal sequence of letters, digits and underscores.
struct Word {
  // Returns whether an index has the word: it has an allowed length, and is no stopword.
  bool IsIndexed() const;

  std::string_view text;
  size_t length = 0;  // In characters.
  bool is_ascii = true;
};

class Tokenizer {
 public:
  explicit Tokenizer(std::string_view text) : text_(text) {}

  // Returns false at the end of the text.
  bool ReadWord(Word* word);

 private:
  std::string_view text_;
  size_t offset_ = 0;
};

// Which words a search takes as equal.
struct WordRules {
  Collation collation = kDefaultCollation;
  // U+0130 is a plain i, as in InnoDB. In an index of release 0.4.0, it is an accented one.
  bool folds_dotted_i = false;
};

// Returns whether WordRules::folds_dotted_i changes any key of `collation`.
bool DistinguishesDottedI(Collation collation);

// Appends bytes that are equal for words that a search cannot tell apart. The last is the only
// zero.
void AppendWordKey(const Word& word, WordRules rules, std::string* key);
// Appends the start of the keys of all words that start with `word`.
void AppendPrefixKey(const Word& word, Collation collation, std::string* key);
// Returns whether a word starts with a prefix, given AppendWordKey() of both. Unlike the key of
// AppendPrefixKey(), it distinguishes accents if the collation does.
bool HasPrefix(std::string_view word_key, std::string_view prefix_word_key);

}  // namespace twinleaf::fulltext

#endif  // TWINLEAF_EXPRESSION_FULLTEXT_WORDS_H_
