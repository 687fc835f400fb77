#ifndef TWINLEAF_EXECUTION_FULLTEXT_KEYS_H_
#define TWINLEAF_EXECUTION_FULLTEXT_KEYS_H_

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "base/node_memory.h"
#include "catalog/table.h"
#include "expression/fulltext/words.h"
#include "types/value.h"

namespace twinleaf::execution {

// The keys of one row in a full-text index, ordered by their words. It stores what they share only
// once, and counts against the node's memory budget.
class FulltextKeys {
 public:
  FulltextKeys() = default;  // Has no keys.
  // `row_key` is the encoded primary key. This can be a long step, and the keys are incomplete once
  // IsStepInterrupted().
  FulltextKeys(const catalog::Table& table, const catalog::Index& index, RowView row,
               std::string row_key);

  size_t size() const { return offsets_.size(); }
  // Returns the part of a key that tells it from the other keys of the row.
  std::string_view GetWord(size_t index) const { return GetWordAt(offsets_[index]); }
  // Replaces the content of `key`.
  void GetKey(size_t index, std::string* key) const;

 private:
  void AddWords(std::string_view text, fulltext::WordRules rules);
  std::string_view GetWordAt(size_t offset) const;
  void SortWords();
  void ChargeMemory();

  std::string key_prefix_;
  std::string row_key_;
  std::string document_key_;
  // The keys of the words, each of which ends with its only zero byte. Offset 0 has no word, and
  // stands for `document_key_`.
  std::string word_keys_;
  std::vector<size_t> offsets_;  // In `word_keys_`.
  MemoryReservation memory_;
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_FULLTEXT_KEYS_H_
