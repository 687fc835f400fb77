#include "transaction/participant/versions/row_view.h"

#include <algorithm>
#include <iterator>
#include <utility>
#include <vector>

#include "access/retry_reason.h"
#include "base/errors.h"
#include "transaction/participant/escrow/increments.h"
#include "transaction/participant/spill/spilled_runs.h"

namespace twinleaf::transaction {
namespace {

spill::IoMode GetIoMode(storage::ReadMode mode) {
  return mode == storage::ReadMode::kBlocking ? spill::IoMode::kBlocking
                                              : spill::IoMode::kNonBlocking;
}

// Returns the key of `map` that follows `previous` in `direction`, or the first one in `range` if
// `previous` is empty. Returns nothing if that key is outside `range`.
template <typename Map>
std::optional<std::string_view> FindNextKey(const Map& map, const KeyRange& range,
                                            ScanDirection direction,
                                            std::optional<std::string_view> previous) {
  if (map.empty()) return std::nullopt;
  auto entry = map.end();
  if (direction == ScanDirection::kForward) {
    entry = previous ? map.upper_bound(*previous) : map.lower_bound(range.begin);
    if (entry == map.end()) return std::nullopt;
  } else {
    if (previous || !range.end.empty()) entry = map.lower_bound(previous.value_or(range.end));
    if (entry == map.begin()) return std::nullopt;
    --entry;
  }
  if (!range.Contains(entry->first)) return std::nullopt;
  return entry->first;
}

}  // namespace

class RowView::MergingCursor final : public BatchCursor {
 public:
  MergingCursor(RowView* view, const KeyRange& range, ScanDirection direction)
      : view_(view),
        direction_(direction),
        rows_(view->sources_.rows->Scan(view->partition(), range, direction, view->sources_.mode)) {
    const Sources& sources = view->sources_;
    if (sources.own_writes != nullptr && sources.own_writes->spilled_runs != nullptr) {
      AddSpilledSource(*sources.own_writes->spilled_runs, range);
    }
    for (const auto& set : sources.overlay->spilled_sets())
      AddSpilledSource(*set.write_set->spilled_runs, range);
    FindNextOverride(range);
    if (override_key_) range_ = range;
  }

  // Returns what `runs` has for the key that is being applied.
  std::string_view GetSpilledVersions(const SpilledRuns& runs) const {
    const auto source = std::ranges::find(spilled_sources_, &runs, &SpilledSource::runs);
    return source->has_entry && source->cursor->key() == override_key_ ? source->cursor->value()
                                                                       : std::string_view();
  }

  std::span<const Entry> NextBatch() override {
    while (status_.ok()) {
      // A batch is charged when the next one is requested, because the caller may stop within it.
      if (Status status = view_->controller_->CountRows(std::exchange(uncharged_row_count_, 1));
          !status.ok()) [[unlikely]] {
        status_ = std::move(status);
        break;
      }
      if (unread_rows_.empty() && !are_rows_exhausted_) {
        unread_rows_ = rows_->NextBatch();
        are_rows_exhausted_ = unread_rows_.empty();
        if (are_rows_exhausted_ && !rows_->status().ok()) {
          status_ = rows_->status();
          view_->NoteStoreError(status_);
          break;
        }
      }
      if (const size_t row_count = CountRowsBeforeOverride(); row_count > 0 || !override_key_) {
        const std::span<const Entry> batch = unread_rows_.first(row_count);
        unread_rows_ = unread_rows_.subspan(row_count);
        uncharged_row_count_ = row_count;
        return batch;
      }
      if (ApplyOverride()) return {&override_entry_, 1};
    }
    return {};
  }

 private:
  struct SpilledSource {
    const SpilledRuns* runs = nullptr;
    std::unique_ptr<Cursor> cursor;  // At its first key from `override_key_` on.
    bool has_entry = false;
  };

  void AddSpilledSource(const SpilledRuns& runs, const KeyRange& range) {
    spilled_sources_.push_back(
        {&runs, runs.ScanWrites(range, direction_, GetIoMode(view_->sources_.mode))});
    AdvanceSource(spilled_sources_.back());
  }

  void AdvanceSource(SpilledSource& source) {
    source.has_entry = source.cursor->Next();
    if (source.cursor->status().ok()) return;
    status_.Update(source.cursor->status());
    view_->NoteStoreError(status_);
  }

  bool Precedes(std::string_view left, std::string_view right) const {
    return direction_ == ScanDirection::kForward ? left < right : left > right;
  }

  size_t CountRowsBeforeOverride() const {
    if (unread_rows_.empty() || !override_key_) return unread_rows_.size();
    const auto precedes_override = [&](const Entry& row) {
      return Precedes(row.key, *override_key_);
    };
    if (precedes_override(unread_rows_.back())) return unread_rows_.size();
    return std::ranges::partition_point(unread_rows_, precedes_override) - unread_rows_.begin();
  }

  // Consumes `override_key_`, and returns whether it has become `override_entry_`.
  bool ApplyOverride() {
    // The key must outlive the advance of its source.
    if (!spilled_sources_.empty()) override_key_ = copied_key_.assign(*override_key_);
    const std::string_view key = *override_key_;
    const StatusOr<Override> found = view_->FindOverride(key, &override_value_, this);
    if (!found.ok()) {
      status_ = found.status();
      return false;
    }
    FindNextOverride(range_);
    if (found->exists && !unread_rows_.empty() && unread_rows_.front().key == key) {
      unread_rows_ = unread_rows_.subspan(1);
    }
    if (found->value) override_entry_ = {key, *found->value};
    return found->value.has_value();
  }

  void FindNextOverride(const KeyRange& range) {
    const Sources& sources = view_->sources_;
    const auto previous = override_key_;
    override_key_ = FindNextKey(sources.overlay->versions(), range, direction_, previous);
    const auto consider = [&](const auto& map) {
      const auto key = FindNextKey(map, range, direction_, previous);
      if (key && (!override_key_ || Precedes(*key, *override_key_))) override_key_ = key;
    };
    for (const auto& set : sources.overlay->indexed_sets()) consider(set.write_set->index());
    if (sources.own_writes != nullptr) consider(*sources.own_writes);
    for (SpilledSource& source : spilled_sources_) {
      if (source.has_entry && source.cursor->key() == previous) AdvanceSource(source);
      if (source.has_entry && (!override_key_ || Precedes(source.cursor->key(), *override_key_))) {
        override_key_ = source.cursor->key();
      }
    }
  }

  RowView* view_;
  KeyRange range_;  // Copied only if it holds an override.
  ScanDirection direction_;
  std::unique_ptr<Cursor> rows_;
  std::span<const Entry> unread_rows_;
  bool are_rows_exhausted_ = false;
  size_t uncharged_row_count_ = 1;
  std::optional<std::string_view> override_key_;
  Entry override_entry_;
  std::string override_value_;
  std::vector<SpilledSource> spilled_sources_;
  std::string copied_key_;
};

StatusOr<bool> RowView::Get(std::string_view key, std::string* value) {
  TL_RETURN_IF_ERROR(controller_->CountRows(1));
  TL_ASSIGN_OR_RETURN(const Override found, FindOverride(key, value));
  if (found.exists) {
    if (found.value) value->assign(*found.value);
    return found.value.has_value();
  }
  StatusOr<bool> exists = sources_.rows->Get(partition(), key, sources_.mode, value);
  if (!exists.ok()) NoteStoreError(exists.status());
  return exists;
}

StatusOr<std::optional<std::string>> RowView::GetCommitted(std::string_view key) {
  const WriteBuffer* own_writes = std::exchange(sources_.own_writes, nullptr);
  std::string value;
  const StatusOr<bool> exists = Get(key, &value);
  sources_.own_writes = own_writes;
  if (!exists.ok()) return exists.status();
  return *exists ? std::optional(std::move(value)) : std::nullopt;
}

StatusOr<std::optional<access::OwnWrite>> RowView::FindOwnWrite(std::string_view key) {
  if (sources_.own_writes == nullptr) return std::nullopt;
  std::string buffer;
  TL_ASSIGN_OR_RETURN(const Override own, FindOwnOverride(key, &buffer, nullptr));
  if (!own.exists) return std::nullopt;
  TL_ASSIGN_OR_RETURN(std::optional<std::string> snapshot_value, GetCommitted(key));
  return access::OwnWrite{std::optional<std::string>(own.value), std::move(snapshot_value)};
}

std::unique_ptr<Cursor> RowView::Scan(const KeyRange& range, ScanDirection direction) {
  return std::make_unique<MergingCursor>(this, range, direction);
}

StatusOr<RowView::Override> RowView::FindOverride(std::string_view key, std::string* buffer,
                                                  const MergingCursor* cursor) {
  if (sources_.own_writes != nullptr) {
    StatusOr<Override> own = FindOwnOverride(key, buffer, cursor);
    if (!own.ok() || own->exists) return own;
  }
  const Overlay& overlay = *sources_.overlay;
  if (!overlay.spilled_sets().empty()) [[unlikely]] {
    return FindOverrideWithSpilledSets(key, buffer, cursor);
  }
  if (overlay.indexed_sets().empty()) return ResolveVersions(key, overlay.versions(), buffer);
  return ResolveVersions(key, overlay.CollectVersions(key), buffer);
}

StatusOr<RowView::Override> RowView::FindOwnOverride(std::string_view key, std::string* buffer,
                                                     const MergingCursor* cursor) {
  const WriteBuffer& writes = *sources_.own_writes;
  if (const auto entry = writes.find(key); entry != writes.end())
    return Override{true, entry->second};
  if (writes.spilled_runs == nullptr) return Override();
  return FindSpilledWrite(*writes.spilled_runs, key, buffer, cursor);
}

StatusOr<RowView::Override> RowView::FindOverrideWithSpilledSets(std::string_view key,
                                                                 std::string* buffer,
                                                                 const MergingCursor* cursor) {
  const std::vector<Overlay::Version>& sets = sources_.overlay->spilled_sets();
  absl::InlinedVector<std::string, 1> values(sets.size());
  std::vector<Overlay::Version> versions;
  for (size_t i = 0; i < sets.size(); ++i) {
    TL_ASSIGN_OR_RETURN(const Override found, FindSpilledWrite(*sets[i].write_set->spilled_runs,
                                                               key, &values[i], cursor));
    if (found.exists) versions.emplace_back(sets[i]).value = found.value;
  }
  TL_ASSIGN_OR_RETURN(
      Override result,
      ResolveVersions(key, sources_.overlay->CollectVersions(key, std::move(versions)), buffer));
  if (result.value) result.value = buffer->assign(*result.value);
  return result;
}

StatusOr<RowView::Override> RowView::FindSpilledWrite(const SpilledRuns& runs, std::string_view key,
                                                      std::string* buffer,
                                                      const MergingCursor* cursor) {
  std::string found_versions;
  if (cursor == nullptr) {
    const Status status = runs.FindWrite(key, GetIoMode(sources_.mode), &found_versions);
    NoteStoreError(status);
    TL_RETURN_IF_ERROR(status);
  }
  const std::string_view versions =
      cursor == nullptr ? found_versions : cursor->GetSpilledVersions(runs);
  if (versions.empty()) return Override();
  const std::optional<std::string_view> value = GetNewestValue(versions);
  return value ? Override{true, buffer->assign(*value)} : Override{true, std::nullopt};
}

StatusOr<RowView::Override> RowView::ResolveVersions(std::string_view key,
                                                     const Overlay::Versions& versions,
                                                     std::string* buffer) {
  Override base;
  absl::InlinedVector<const Overlay::Version*, 4> increments;
  for (auto entry = std::make_reverse_iterator(versions.upper_bound(key));
       !base.exists && entry != versions.rend() && entry->first == key; ++entry) {
    TL_ASSIGN_OR_RETURN(const bool is_visible, IsVisible(entry->second));
    if (!is_visible) continue;
    if (entry->second.is_increment) {
      increments.push_back(&entry->second);
    } else {
      base = {true, entry->second.value};
    }
  }
  if (increments.empty()) return base;

  StatusOr<bool> exists = base.value.has_value();
  if (base.value) buffer->assign(*base.value);
  if (!base.exists) exists = sources_.rows->Get(partition(), key, sources_.mode, buffer);
  if (!exists.ok()) {
    NoteStoreError(exists.status());
    return exists.status();
  }
  // The row's table may have been dropped since.
  if (!*exists) return Override{true, std::nullopt};
  for (const Overlay::Version* increment : increments) {
    ApplyOperand(*increment->value, increment->write_set->field_codec, buffer);
  }
  return Override{true, *buffer};
}

StatusOr<bool> RowView::IsVisible(const Overlay::Version& version) {
  using Kind = Visibility::Kind;
  using State = WriteSet::State;
  WriteSet& write_set = *version.write_set;
  if (&write_set == visibility_.assumed_set) return visibility_.is_assumed_visible;
  const Kind kind = visibility_.kind;
  const bool has_timestamp = kind != Kind::kLatest;
  for (;;) {
    const State state = write_set.state();
    const bool is_later = has_timestamp && write_set.timestamp() > visibility_.timestamp;
    switch (state) {
      case State::kCommitted:
        if (!is_later) return true;
        if (kind == Kind::kSnapshot && !version.may_precede_reader) return false;
        return MakeRetryError(
            access::RetryReason::kSnapshotConflict,
            "a transaction in partition {} may have committed before the snapshot", partition());
      case State::kAborted:
        return false;
      case State::kUnknown:
        return MakeRetryError(access::RetryReason::kSnapshotConflict,
                              "the primary of partition {} changed during the read", partition());
      case State::kPending:
        if (has_timestamp && !is_later) break;
        if (kind == Kind::kLatest) dependency_lsn_ = std::max(dependency_lsn_, write_set.lsn);
        return kind == Kind::kLatest;
      case State::kPreparing:
        if (kind == Kind::kLatest || is_later) return false;
        [[fallthrough]];
      case State::kPrepared:
        if (!visibility_.waits_for_prepared_rows) return false;
        if (kind == Kind::kLatest && version.is_increment &&
            write_set.timestamp() > visibility_.timestamp) {
          return false;
        }
        break;
    }
    TL_RETURN_IF_ERROR(controller_->WaitForOutcome(write_set));
  }
}

void RowView::NoteStoreError(const Status& status) {
  has_store_error_ |=
      HasErrorCode(status, errors::kCorruption) || HasErrorCode(status, errors::kIo);
}

}  // namespace twinleaf::transaction
