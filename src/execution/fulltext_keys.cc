#include "execution/fulltext_keys.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/bytes.h"
#include "base/interruption.h"
#include "execution/table_codec.h"
#include "expression/fulltext/words.h"
#include "types/key_encoding.h"

namespace twinleaf::execution {
namespace {

// A repetition of one of this many words needs no key. SortWords() removes the others.
constexpr size_t kMaxKnownWordCount = 200'000;
constexpr size_t kMinChargedSize = size_t{64} << 10;

}  // namespace

FulltextKeys::FulltextKeys(const catalog::Table& table, const catalog::Index& index, RowView row,
                           std::string row_key)
    : key_prefix_(MakeKeyPrefix(index.id)),
      row_key_(std::move(row_key)),
      document_key_(MakeDocumentKeyPrefix(index.id)),
      word_keys_(1, '\0'),
      offsets_{0} {
  ByteWriter(&document_key_).WriteBigEndian<uint32_t>(HashShardKey(row_key_) >> 32);
  document_key_ += row_key_;
  for (const catalog::IndexColumn& part : index.columns) {
    if (row[part.position].kind() != ValueKind::kString) continue;
    AddWords(row[part.position].GetString(),
             {table.columns[part.position].type.collation, index.folds_dotted_i});
  }
  if (!IsStepInterrupted()) SortWords();
}

void FulltextKeys::GetKey(size_t index, std::string* key) const {
  if (offsets_[index] == 0) {
    *key = document_key_;
  } else {
    key->assign(key_prefix_).append(GetWord(index)).append(row_key_);
  }
}

std::string_view FulltextKeys::GetWordAt(size_t offset) const {
  const char* const word = word_keys_.data() + offset;
  return {word, offset == 0 ? 0 : std::strlen(word) + 1};
}

void FulltextKeys::AddWords(std::string_view text, fulltext::WordRules rules) {
  absl::flat_hash_set<std::string_view> known_words;
  InterruptionPoller poller;
  fulltext::Word word;
  for (fulltext::Tokenizer words(text); words.ReadWord(&word) && !poller.IsInterrupted();) {
    if (!word.IsIndexed()) continue;
    const bool is_known = known_words.size() < kMaxKnownWordCount
                              ? !known_words.insert(word.text).second
                              : known_words.contains(word.text);
    if (is_known) continue;
    offsets_.push_back(word_keys_.size());
    fulltext::AppendWordKey(word, rules, &word_keys_);
    ChargeMemory();
  }
}

void FulltextKeys::SortWords() {
  InterruptionPoller poller;
  const auto compare_words = [&](size_t left, size_t right) {
    // A sort cannot end early, but the poll lets the other fibers of a scan thread run.
    poller.IsInterrupted();
    return std::strcmp(word_keys_.data() + left, word_keys_.data() + right);
  };
  const auto words = std::ranges::subrange(offsets_.begin() + 1, offsets_.end());
  std::ranges::sort(words,
                    [&](size_t left, size_t right) { return compare_words(left, right) < 0; });
  const auto duplicates = std::ranges::unique(
      words, [&](size_t left, size_t right) { return compare_words(left, right) == 0; });
  offsets_.erase(duplicates.begin(), duplicates.end());
}

void FulltextKeys::ChargeMemory() {
  const size_t size = word_keys_.size() + offsets_.size() * sizeof(size_t);
  if (size > memory_.size() + kMinChargedSize) memory_.ForceResize(size);
}

}  // namespace twinleaf::execution
