#include "storage/lsm/entry_merger.h"

#include <algorithm>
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

EntrySource::Batch EntryMerger::TakeBufferedEntries() {
  for (const Input& input : inputs_) {
    if (&input != inputs_.data() &&
        (!may_have_equal_keys_ || input.entries.front().key != inputs_[0].entries.front().key))
      break;
    if (input.entries.size() == 1) return {};
  }
  Next();
  EntrySource::Batch entries = inputs_[0].entries;
  if (inputs_.size() > 1) {
    const std::string_view limit = inputs_[1].entries.front().key;
    const auto precedes_limit = [&](const StoredEntry& entry) {
      return is_forward_ ? entry.key < limit : entry.key > limit;
    };
    if (!precedes_limit(entries.back())) {
      // Sources that overlap here tend to alternate, so the search starts at the front.
      size_t end = 1;
      while (end < entries.size() && precedes_limit(entries[end])) end *= 2;
      entries = {
          entries.begin(),
          std::partition_point(entries.begin() + end / 2 + 1,
                               entries.begin() + std::min(end, entries.size()), precedes_limit)};
    }
  }
  inputs_[0].entries = inputs_[0].entries.subspan(entries.size() - 1);
  return entries;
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
