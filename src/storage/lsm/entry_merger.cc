#include "storage/lsm/entry_merger.h"

#include <utility>

namespace twinleaf::storage {

void EntryMerger::AddSource(std::unique_ptr<EntrySource> source) {
  Input input{{}, std::move(source), inputs_.size()};
  if (input.source == nullptr || !ReadBatch(input)) return;
  inputs_.insert(inputs_.begin(), std::move(input));
  RestoreOrder(0);
}

const StoredEntry* EntryMerger::Next() {
  if (!status_.ok() || inputs_.empty()) return nullptr;
  if (std::exchange(is_started_, true)) {
    while (may_have_equal_keys_ && inputs_.size() > 1 &&
           inputs_[1].entries.front().key == inputs_[0].entries.front().key) {
      AdvanceInput(1);
    }
    may_have_equal_keys_ = false;
    AdvanceInput(0);
  }
  return status_.ok() && !inputs_.empty() ? inputs_[0].entries.data() : nullptr;
}

bool EntryMerger::ReadBatch(Input& input) {
  const StatusOr<EntrySource::Batch> batch = input.source->ReadBatch();
  status_.Update(batch.status());
  input.entries = batch.value_or(EntrySource::Batch());
  return !input.entries.empty();
}

inline void EntryMerger::AdvanceInput(size_t index) {
  Input& input = inputs_[index];
  input.entries = input.entries.subspan(1);
  if (!input.entries.empty() || ReadBatch(input)) return RestoreOrder(index);
  inputs_.erase(inputs_.begin() + index);
  may_have_equal_keys_ = true;
}

inline void EntryMerger::RestoreOrder(size_t index) {
  for (; index + 1 < inputs_.size(); ++index) {
    Input& input = inputs_[index];
    Input& next = inputs_[index + 1];
    const int order = input.entries.front().key.compare(next.entries.front().key);
    if (is_forward_ ? order < 0 : order > 0) return;
    may_have_equal_keys_ = true;
    if (order == 0 && input.age < next.age) return;
    std::swap(input, next);
  }
}

}  // namespace twinleaf::storage
