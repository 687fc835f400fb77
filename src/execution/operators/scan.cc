#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "execution/batch/scan_batch.h"
#include "execution/malformed_error.h"
#include "execution/operator_builder.h"
#include "execution/operators/alternative_indexes.h"
#include "execution/operators/foldable_expression.h"
#include "execution/operators/fulltext_search.h"
#include "execution/operators/key_intervals.h"
#include "execution/operators/lock_filter.h"
#include "execution/row_buffer.h"
#include "execution/table_codec.h"
#include "types/utf8.h"

namespace twinleaf::execution {
namespace {

// The entries that the first and the last probe of a scan's alternatives count at most.
constexpr size_t kFirstProbeSize = 8;
constexpr size_t kMaxProbeSize = size_t{1} << 17;
// Up to this size, a scan that locks ranges compares the indexes before it takes a lock.
constexpr size_t kMaxProbeSizeBeforeLocks = 512;
// The rows of a sequential read that are taken to cost as much as one lookup.
constexpr size_t kRowsPerLookup = 4;
// A loose index scan steps over this many entries of a group before it seeks the next group.
constexpr size_t kMaxSkippedEntryCount = 8;

// The arguments of a subquery expression are the outer slots that it reads.
absl::flat_hash_set<plan::Slot> CollectSlots(const plan::Expression& root) {
  absl::flat_hash_set<plan::Slot> slots;
  if (root == nullptr) return slots;
  VisitNodes(*root, [&](const expression::Expression& node) {
    if (node.kind() == expression::ExpressionKind::kColumn) slots.insert(node.index());
  });
  return slots;
}

class ScanOperator : public Operator {
 public:
  ScanOperator(const plan::Scan& node, OperatorBuilder& builder)
      : node_(node),
        codec_(*node.table, node.table->indexes[node.index]),
        primary_codec_(*node.table, node.table->GetPrimaryIndex()),
        filter_(node.filter, builder),
        conjuncts_(expression::SplitConjunction(node.filter)),
        batch_state_index_(builder.AllocateState()) {
    const bool is_covering = std::ranges::all_of(
        node.columns, [&](const plan::ColumnSlot& column) { return codec_.Covers(column.column); });
    skips_locked_rows_ = node.lock && node.lock->wait == plan::RowLock::Wait::kSkipLocked;
    locks_ranges_ = node.lock && node.lock->is_acquired && !skips_locked_rows_;
    filters_locks_ = locks_ranges_ && node.lock->is_filtered &&
                     node.lock->mode == access::LockMode::kExclusive && CanFilterLocks(node);
    // A shared lock of an entry protects the columns that the entry has.
    const bool locks_rows =
        skips_locked_rows_ || (locks_ranges_ && node.lock->mode == access::LockMode::kExclusive);
    fetches_rows_ =
        !codec_.is_primary() && !codec_.index().is_global && (locks_rows || !is_covering);
    const absl::flat_hash_set<plan::Slot> filter_slots = CollectSlots(node.filter);
    std::vector<plan::ColumnSlot> columns = node.columns;
    const auto output_columns = std::ranges::partition(
        columns,
        [&](const plan::ColumnSlot& column) { return filter_slots.contains(column.slot); });
    const IndexCodec& row_codec = fetches_rows_ ? primary_codec_ : codec_;
    filter_decoder_ = row_codec.MakeDecoder({columns.begin(), output_columns.begin()});
    output_decoder_ = row_codec.MakeDecoder(output_columns);
    if ((node.ranges.size() > 1 || builder.spans_partitions()) && AreRangesConstant(node.ranges)) {
      state_index_ = builder.AllocateState();
    }
    if (!node.alternatives.empty()) {
      alternatives_.emplace(node_, locks_ranges_);
      choice_state_index_ = builder.AllocateState();
    }
  }

  Status Run(Frame& frame, RowConsumer consume) const override {
    return ReadRows(frame, consume, /*consume_batch=*/nullptr);
  }

  Status RunBatches(Frame& frame, RowConsumer consume, BatchConsumer consume_batch) const override {
    return ReadRows(frame, consume, &consume_batch);
  }

 private:
  struct CachedIntervals : OperatorState {
    KeyIntervals intervals;
  };

  // The alternative that the previous start chose at its first probe, if any.
  struct PreviousChoice : OperatorState {
    std::optional<size_t> alternative;
  };

  // Counts the entries of intervals, without locks, until there are more than `max_count`.
  struct EntryCounter {
    Status ReadPoint(std::string_view /*key*/) {
      ++count;
      return OkStatus();
    }

    Status ReadRange(const KeyRange& range) {
      if (count > max_count) return OkStatus();
      const std::unique_ptr<Cursor> cursor = partition.Scan(range, ScanDirection::kForward);
      while (count <= max_count && cursor->Next()) ++count;
      return cursor->status();
    }

    static Status ReadTruncatedTexts(const KeyRange& /*range*/, const KeyIntervals& /*intervals*/) {
      return OkStatus();
    }

    access::PartitionAccess& partition;
    size_t max_count = 0;
    size_t count = 0;
  };

  // The state of one start of the scan.
  class Reader {
   public:
    Reader(const ScanOperator& scan, Frame& frame, RowConsumer consume,
           const BatchConsumer* consume_batch)
        : scan_(scan),
          node_(scan.node_),
          frame_(frame),
          partition_(*frame.partition()),
          consume_(consume),
          consume_batch_(consume_batch),
          charge_(frame.memory()) {
      for (const IndexPatch& patch : frame.index_patches()) {
        if (patch.key_prefix == scan.codec_.key_prefix()) patch_ = &patch;
      }
    }

    Status EvaluateBounds() {
      KeyRange& bounds = bounds_.emplace();
      for (const bool is_last : {false, true}) {
        const plan::Expression& bound = is_last ? node_.last_key : node_.previous_key;
        Value key;
        if (bound != nullptr) TL_RETURN_IF_ERROR(frame_.Evaluate(bound, &key));
        if (key.kind() != ValueKind::kString) continue;
        std::string& boundary = is_last == IsForward() ? bounds.end : bounds.begin;
        if (patch_ != nullptr && !is_last) {
          // Further entries can have the previous key, so the bounds include it.
          previous_position_ = key.GetString();
          boundary = GetPositionKey(previous_position_);
          if (!IsForward()) boundary.push_back('\0');
        } else {
          boundary = key.GetString();
          if (IsForward()) boundary.push_back('\0');
        }
      }
      return OkStatus();
    }

    // Makes ReadRange() probe the alternatives for `size` entries once it has rejected rows at a
    // similar cost, and then for twice as many. If one is that short, it returns the remaining rows
    // of the whole scan, and then StopRows().
    void ScheduleProbe(size_t size) {
      probe_size_ = size > kMaxProbeSize ? 0 : size;
      max_rejected_count_ =
          size * (scan_.fetches_rows_ || size == kFirstProbeSize ? 1 : kRowsPerLookup);
    }

    // Returns the rows of `alternative` after the entry `position`, or all if that is empty.
    Status ReadAlternative(size_t alternative, std::string_view position) {
      TL_ASSIGN_OR_RETURN(const auto keys,
                          scan_.alternatives_->FindKeys(frame_, alternative, charge_));
      const auto read_keys = [&](auto key, const auto& end) -> Status {
        for (; key != end; ++key) {
          if (position.empty() || (IsForward() ? *key > position : *key < position)) {
            TL_RETURN_IF_ERROR(ReadPoint(*key));
          }
        }
        return OkStatus();
      };
      return IsForward() ? read_keys(keys.begin(), keys.end())
                         : read_keys(keys.rbegin(), keys.rend());
    }

    Status ReadFulltextRows() {
      return VisitFulltextRows(node_, scan_.locks_ranges_, frame_,
                               [this](std::string_view key) { return ReadPoint(key); });
    }

    // Whether ReadRange() has finished the scan through an alternative.
    bool is_finished() const { return is_finished_; }

    Status ReadPoint(std::string_view key) {
      TL_RETURN_IF_ERROR(frame_.CountRow());
      if (patch_ != nullptr) return ReadRange({std::string(key), std::string(key) + '\0'});
      if (bounds_ && !bounds_->Contains(key)) return OkStatus();
      TL_ASSIGN_OR_RETURN(const bool exists, scan_.locks_ranges_ ? LockAndGetEntry(key)
                                                                 : partition_.Get(key, &value_));
      return exists ? VisitEntry(key, value_) : OkStatus();
    }

    Status ReadRange(const KeyRange& range) {
      if (!bounds_) return ReadBoundedRange(range);
      const KeyRange part{std::max(range.begin, bounds_->begin),
                          bounds_->end.empty() ? range.end : std::min(range.end, bounds_->end)};
      return part.begin < part.end ? ReadBoundedRange(part) : OkStatus();
    }

    // See KeyInterval::needs_truncated_text. The searches of many values have such a range in
    // common, so it gets only a shared lock, and its rows none, unless an entry may match.
    Status ReadTruncatedTexts(const KeyRange& range, const KeyIntervals& intervals) {
      TL_RETURN_IF_ERROR(frame_.CountRow());
      if (!scan_.locks_ranges_ && patch_ == nullptr && IsForward()) {
        if (next_key_ < range.begin) TL_RETURN_IF_ERROR(FindNextKey(range, intervals.back()));
        if (next_key_ >= range.end) return OkStatus();
      }
      std::unique_ptr<Cursor> cursor =
          scan_.locks_ranges_ && patch_ == nullptr
              ? partition_.ScanAndLock(range, node_.direction,
                                       {access::LockMode::kShared, GetLockWait(*node_.lock)})
              : OpenCursor(range);
      const auto fills_prefix = [this](const catalog::IndexColumn& part) {
        const Value& text = entry_row_[part.position];
        return part.prefix_length != 0 && text.kind() == ValueKind::kString &&
               CountCharacters(text.GetString()) == part.prefix_length;
      };
      while (cursor->Next()) {
        TL_RETURN_IF_ERROR(scan_.codec_.DecodeValue(cursor->value(), &entry_row_));
        if (std::ranges::none_of(scan_.codec_.index().columns, fills_prefix)) continue;
        cursor.reset();
        return ReadRange(range);
      }
      return cursor->status();
    }

   private:
    bool IsForward() const { return node_.direction == ScanDirection::kForward; }

    // Seeks beyond `range`, up to the interval `last`, so that one seek covers many empty
    // intervals.
    Status FindNextKey(const KeyRange& range, const KeyInterval& last) {
      const KeyRange remaining{range.begin, std::max(range.end, last.range.begin)};
      const std::unique_ptr<Cursor> cursor = partition_.Scan(remaining, ScanDirection::kForward);
      next_key_ = cursor->Next() ? cursor->key() : std::string_view(remaining.end);
      return cursor->status();
    }

    Status ReadBoundedRange(const KeyRange& range) {
      if (node_.distinct_part_count != 0) return ReadFirstRowsOfGroups(range);
      const std::unique_ptr<Cursor> cursor = OpenCursor(range);
      for (auto batch = cursor->NextBatch(); !batch.empty(); batch = cursor->NextBatch()) {
        frame_.NoteScannedRows(batch.size());
        TL_RETURN_IF_ERROR(probe_size_ == 0 ? VisitEntries(batch) : VisitEntriesAndProbe(batch));
      }
      return cursor->status();
    }

    Status VisitEntries(std::span<const Cursor::Entry> entries) {
      if (!node_.lock && !node_.key_slot && !scan_.fetches_rows_) return EmitEntries(entries);
      for (const Cursor::Entry& entry : entries)
        TL_RETURN_IF_ERROR(VisitEntry(entry.key, entry.value));
      return OkStatus();
    }

    Status VisitEntriesAndProbe(std::span<const Cursor::Entry> entries) {
      while (probe_size_ != 0 && rejected_count_ + entries.size() >= max_rejected_count_) {
        const auto part =
            entries.first(max_rejected_count_ - std::min(rejected_count_, max_rejected_count_ - 1));
        entries = entries.subspan(part.size());
        TL_RETURN_IF_ERROR(VisitEntries(part));
        if (rejected_count_ >= max_rejected_count_)
          TL_RETURN_IF_ERROR(ProbeAlternatives(part.back().key));
      }
      return VisitEntries(entries);
    }

    Status ProbeAlternatives(std::string_view position) {
      TL_ASSIGN_OR_RETURN(const std::optional<size_t> alternative,
                          scan_.alternatives_->FindShortAlternative(frame_, probe_size_, 0));
      if (!alternative) {
        ScheduleProbe(2 * probe_size_);
        return OkStatus();
      }
      if (probe_size_ == kFirstProbeSize) scan_.GetPreviousChoice(frame_) = alternative;
      TL_RETURN_IF_ERROR(ReadAlternative(*alternative, position));
      is_finished_ = true;
      return StopRows();
    }

    // See plan::Scan::distinct_part_count.
    Status ReadFirstRowsOfGroups(KeyRange range) {
      std::string group_prefix;  // Of the last row that was returned.
      size_t skipped_count = 0;
      std::unique_ptr<Cursor> cursor = OpenCursor(range);
      while (cursor->Next()) {
        TL_RETURN_IF_ERROR(frame_.CountRow());
        if (group_prefix.empty() || !cursor->key().starts_with(group_prefix)) {
          const size_t earlier_rejected_count = rejected_count_;
          TL_RETURN_IF_ERROR(VisitEntry(cursor->key(), cursor->value()));
          if (rejected_count_ != earlier_rejected_count) continue;
          TL_RETURN_IF_ERROR(scan_.codec_.DecodeValue(cursor->value(), &entry_row_));
          scan_.codec_.EncodeKeyPrefix(entry_row_, node_.distinct_part_count, &group_prefix);
          skipped_count = 0;
          continue;
        }
        frame_.CountReadRows(1);
        if (++skipped_count < kMaxSkippedEntryCount) continue;
        if (IsForward()) {
          range.begin = GetPrefixSuccessor(group_prefix);
        } else {
          range.end = group_prefix;
        }
        if (range.begin >= range.end) break;
        cursor = OpenCursor(range);
      }
      return cursor->status();
    }

    std::unique_ptr<Cursor> OpenCursor(const KeyRange& range) {
      if (patch_ != nullptr) return patch_->Scan(scan_.codec_, partition_, range, node_.direction);
      if (!scan_.locks_ranges_) return partition_.Scan(range, node_.direction);
      access::RangeLock lock{node_.lock->mode, GetLockWait(*node_.lock)};
      if (scan_.fetches_rows_) {
        lock.lock_row = [this](std::string_view entry_value) { return LockRow(entry_value); };
      }
      if (scan_.filters_locks_ && lock_filter_ == nullptr) {
        lock_filter_ = MakeLockFilter(node_, scan_.filter_decoder_, frame_.slots().size(),
                                      frame_.evaluation());
      }
      lock.filter = lock_filter_;
      return partition_.ScanAndLock(range, node_.direction, lock);
    }

    Status LockKey(std::string_view key) {
      return partition_.Lock(key, node_.lock->mode, GetLockWait(*node_.lock));
    }

    Status LockRow(std::string_view entry_value) {
      TL_RETURN_IF_ERROR(FindRowKey(entry_value));
      return LockKey(row_key_);
    }

    // Reads the entry of the unique key `key` into `value_`, so that it cannot change, and locks
    // its row.
    StatusOr<bool> LockAndGetEntry(std::string_view key) {
      if (scan_.fetches_rows_) {
        // The row's lock protects the entry. A lock of both could deadlock with an upsert, which
        // starts at the entry, or with an update, which starts at the row.
        std::string first_value;
        TL_ASSIGN_OR_RETURN(bool exists, partition_.Get(key, &first_value));
        if (exists) {
          TL_RETURN_IF_ERROR(LockRow(first_value));
          TL_ASSIGN_OR_RETURN(exists, partition_.Get(key, &value_));
          if (exists && value_ == first_value) return true;
        }
      }
      const plan::RowLock& lock = *node_.lock;
      TL_ASSIGN_OR_RETURN(
          const bool exists,
          partition_.LockAndGet(key, lock.mode, GetLockWait(lock), lock.retention, &value_));
      if (exists && scan_.fetches_rows_) TL_RETURN_IF_ERROR(LockRow(value_));
      return exists;
    }

    Status FindRowKey(std::string_view entry_value) {
      TL_RETURN_IF_ERROR(scan_.codec_.DecodeValue(entry_value, &entry_row_));
      scan_.primary_codec_.EncodeKey(entry_row_, &row_key_);
      return OkStatus();
    }

    // VisitEntry() without locks and lookups.
    Status EmitEntries(std::span<const Cursor::Entry> entries) {
      const BatchThresholds& thresholds = GetBatchThresholds();
      if (frame_.row_count() < thresholds.min_scanned_row_count ||
          entries.size() < thresholds.min_entry_count ||
          (consume_batch_ == nullptr && node_.filter == nullptr)) {
        return EmitRows(entries);
      }
      std::unique_ptr<OperatorState>& state = frame_.GetState(scan_.batch_state_index_);
      if (state == nullptr)
        state = std::make_unique<ScanBatch>(frame_, scan_.codec_.MakeDecoder(node_.columns));
      while (!entries.empty()) {
        const auto part = entries.first(std::min(entries.size(), kMaxVectorSize));
        entries = entries.subspan(part.size());
        TL_RETURN_IF_ERROR(EmitBatch(part, static_cast<ScanBatch&>(*state)));
      }
      return OkStatus();
    }

    Status EmitBatch(std::span<const Cursor::Entry> entries, ScanBatch& batch) {
      if (!batch.SelectEntries(entries)) return EmitRows(entries);
      const bool is_filtered = batch.ApplyConjuncts(scan_.conjuncts_);
      rejected_count_ += entries.size() - batch.row_count();
      if (is_filtered && consume_batch_ != nullptr && batch.row_count() > 0)
        TL_RETURN_IF_ERROR((*consume_batch_)(&batch));
      TL_RETURN_IF_ERROR(batch.ChargeMemory());
      const plan::Expression no_filter;
      const plan::Expression& filter = is_filtered ? no_filter : scan_.filter_.Get(frame_);
      // The entries after the row at which the consumer stops do not count as read.
      size_t read_count = 0;
      for (const size_t index : batch.selection()) {
        frame_.CountReadRows(index - std::exchange(read_count, index + 1));
        const std::string_view value = entries[index].value;
        if (is_filtered) TL_RETURN_IF_ERROR(scan_.filter_decoder_.Decode(value, frame_.slots()));
        TL_ASSIGN_OR_RETURN(const bool is_selected, DecodeAndFilter(value, filter));
        if (is_selected) TL_RETURN_IF_ERROR(consume_());
      }
      frame_.CountReadRows(entries.size() - read_count);
      return OkStatus();
    }

    Status EmitRows(std::span<const Cursor::Entry> entries) {
      const plan::Expression& filter = scan_.filter_.Get(frame_);
      for (const Cursor::Entry& entry : entries) {
        TL_ASSIGN_OR_RETURN(const bool is_selected, DecodeAndFilter(entry.value, filter));
        if (is_selected) TL_RETURN_IF_ERROR(consume_());
      }
      return OkStatus();
    }

    // Sets plan::Scan::key_slot. Returns false for an entry of an earlier page.
    bool StorePosition(std::string_view key, std::string_view value) {
      Value& position = frame_[*node_.key_slot];
      if (patch_ == nullptr) {
        position.SetString(key);
        return true;
      }
      position.SetString(EncodeEntryPosition(key, value));
      return previous_position_.empty() ||
             (IsForward() ? position.GetString() > previous_position_
                          : position.GetString() < previous_position_);
    }

    Status VisitEntry(std::string_view key, std::string_view value) {
      if (node_.key_slot && !StorePosition(key, value)) return OkStatus();
      if (scan_.fetches_rows_) {
        TL_RETURN_IF_ERROR(FindRowKey(value));
        if (scan_.locks_ranges_) TL_RETURN_IF_ERROR(LockKey(row_key_));
        // Only a read of the latest state without range locks can see a row disappear.
        TL_ASSIGN_OR_RETURN(const bool exists, partition_.Get(row_key_, &value_));
        if (!exists) return OkStatus();
        key = row_key_;
        value = value_;
      }
      TL_ASSIGN_OR_RETURN(const bool is_selected, DecodeAndFilter(value));
      if (!is_selected) return OkStatus();
      return scan_.skips_locked_rows_ ? EmitUnlessLocked(key, value) : consume_();
    }

    // The row `key` had `value`, which passes the filter and is in the slots.
    Status EmitUnlessLocked(std::string_view key, std::string_view value) {
      // A concurrent update can move the entry of a row to a later part of the scan.
      if (emitted_keys_.contains(row_key_)) return OkStatus();
      bool is_selected = true;
      const auto should_keep = [&]() -> StatusOr<bool> {
        if (!node_.lock->is_acquired) return false;
        std::string locked_value;
        TL_ASSIGN_OR_RETURN(is_selected, partition_.Get(key, &locked_value));
        if (!is_selected || locked_value == value) return is_selected;
        value_ = std::move(locked_value);
        TL_ASSIGN_OR_RETURN(is_selected, DecodeAndFilter(value_));
        return is_selected;
      };
      TL_ASSIGN_OR_RETURN(const bool is_available,
                          partition_.TryLock(key, node_.lock->mode, should_keep));
      if (!is_available || !is_selected) return OkStatus();
      if (scan_.fetches_rows_) {
        emitted_keys_.insert(row_key_);
        TL_RETURN_IF_ERROR(charge_.Add(row_key_.size() + kHashEntrySize));
      }
      return consume_();
    }

    StatusOr<bool> DecodeAndFilter(std::string_view value) {
      return DecodeAndFilter(value, scan_.filter_.Get(frame_));
    }

    [[gnu::always_inline]] StatusOr<bool> DecodeAndFilter(std::string_view value,
                                                          const plan::Expression& filter) {
      frame_.CountReadRows(1);
      if (filter != nullptr) {
        TL_RETURN_IF_ERROR(scan_.filter_decoder_.Decode(value, frame_.slots()));
        TL_ASSIGN_OR_RETURN(const bool is_selected, frame_.TestCondition(filter));
        if (!is_selected) {
          ++rejected_count_;
          return false;
        }
      }
      TL_RETURN_IF_ERROR(scan_.output_decoder_.Decode(value, frame_.slots()));
      return true;
    }

    const ScanOperator& scan_;
    const plan::Scan& node_;
    Frame& frame_;
    access::PartitionAccess& partition_;
    const IndexPatch* patch_ = nullptr;
    RowConsumer consume_;
    const BatchConsumer* consume_batch_;  // May be null.
    std::string value_;
    std::string row_key_;
    std::shared_ptr<access::RowFilter> lock_filter_;
    std::string next_key_;  // No entry is between the start of the last FindNextKey() and this key.
    Row entry_row_;
    std::optional<KeyRange> bounds_;  // From plan::Scan::previous_key and last_key.
    std::string previous_position_;   // plan::Scan::previous_key, if the index has a patch.
    size_t rejected_count_ = 0;
    size_t max_rejected_count_ = 0;  // At which the next probe is due.
    size_t probe_size_ = 0;          // Zero if no probe is scheduled.
    bool is_finished_ = false;
    absl::flat_hash_set<std::string> emitted_keys_;
    MemoryCharge charge_;
  };

  Status ReadRows(Frame& frame, RowConsumer consume, const BatchConsumer* consume_batch) const {
    Reader reader(*this, frame, consume, consume_batch);
    if (node_.previous_key || node_.last_key) TL_RETURN_IF_ERROR(reader.EvaluateBounds());
    if (!node_.fulltext_searches.empty()) {
      TL_ASSIGN_OR_RETURN(const bool is_usable, CanUseFulltextIndexes(node_, frame));
      if (is_usable) return reader.ReadFulltextRows();
    }
    // An alternative would need the patch of its own index.
    if (alternatives_ && frame.index_patches().empty()) return ReadWithAlternatives(reader, frame);
    return VisitIntervals(frame, reader);
  }

  // Passes each interval to `reader`, in scan order.
  template <typename IntervalReader>
  Status VisitIntervals(Frame& frame, IntervalReader& reader) const {
    if (node_.has_routed_intervals)
      return VisitRoutedIntervals(frame.GetPartitionArguments(), reader);
    KeyIntervals local_intervals;
    const KeyIntervals* intervals = &local_intervals;
    if (state_index_) {
      TL_ASSIGN_OR_RETURN(intervals, GetCachedIntervals(frame));
    } else {
      TL_RETURN_IF_ERROR(EvaluateRanges(codec_, node_.ranges, frame, &local_intervals));
    }
    const bool is_forward = node_.direction == ScanDirection::kForward;
    const PartitionId partition = frame.partition()->GetPartitionId();
    for (size_t i = 0; i < intervals->size(); ++i) {
      const KeyInterval& interval = (*intervals)[is_forward ? i : intervals->size() - 1 - i];
      if (interval.partition.value_or(partition) != partition) continue;
      TL_RETURN_IF_ERROR(interval.is_point ? reader.ReadPoint(interval.range.begin)
                         : interval.needs_truncated_text
                             ? reader.ReadTruncatedTexts(interval.range, *intervals)
                             : reader.ReadRange(interval.range));
    }
    return OkStatus();
  }

  // See plan::Scan::has_routed_intervals.
  template <typename IntervalReader>
  Status VisitRoutedIntervals(std::string_view arguments, IntervalReader& reader) const {
    for (ByteReader list(arguments); !list.empty();) {
      const std::string_view begin = list.ReadString();
      const std::string_view end = list.ReadString();
      if (!list.ok() || !begin.starts_with(codec_.key_prefix())) {
        return MakeMalformedError("list of key intervals");
      }
      TL_RETURN_IF_ERROR(end.empty() ? reader.ReadPoint(begin)
                                     : reader.ReadRange({std::string(begin), std::string(end)}));
    }
    return OkStatus();
  }

  Status ReadWithAlternatives(Reader& reader, Frame& frame) const {
    std::optional<size_t>& previous_choice = GetPreviousChoice(frame);
    if (previous_choice) {
      TL_ASSIGN_OR_RETURN(previous_choice, alternatives_->FindShortAlternative(
                                               frame, kFirstProbeSize, *previous_choice));
      if (previous_choice) return reader.ReadAlternative(*previous_choice, {});
    }
    size_t size = kFirstProbeSize;
    // An alternative locks all its rows, even those beyond a limit.
    for (; locks_ranges_ && !node_.stops_early && size <= kMaxProbeSizeBeforeLocks; size *= 4) {
      EntryCounter counter{*frame.partition(), size};
      TL_RETURN_IF_ERROR(VisitIntervals(frame, counter));
      if (counter.count == 0) break;
      TL_ASSIGN_OR_RETURN(const std::optional<size_t> alternative,
                          alternatives_->FindShortAlternative(frame, counter.count - 1, 0));
      if (!alternative && counter.count <= size) break;
      frame.CountReadRows(counter.count);
      if (size == kFirstProbeSize) previous_choice = alternative;
      if (alternative) return reader.ReadAlternative(*alternative, {});
    }
    reader.ScheduleProbe(size);
    Status status = VisitIntervals(frame, reader);
    return reader.is_finished() ? OkStatus() : std::move(status);
  }

  std::optional<size_t>& GetPreviousChoice(Frame& frame) const {
    std::unique_ptr<OperatorState>& state = frame.GetState(choice_state_index_);
    if (state == nullptr) state = std::make_unique<PreviousChoice>();
    return static_cast<PreviousChoice&>(*state).alternative;
  }

  // Constant ranges are evaluated once for all partitions of a run.
  StatusOr<const KeyIntervals*> GetCachedIntervals(Frame& frame) const {
    std::unique_ptr<OperatorState>& state = frame.GetState(*state_index_);
    if (state == nullptr) {
      auto cache = std::make_unique<CachedIntervals>();
      TL_RETURN_IF_ERROR(EvaluateRanges(codec_, node_.ranges, frame, &cache->intervals));
      state = std::move(cache);
    }
    return &static_cast<CachedIntervals&>(*state).intervals;
  }

  plan::Scan node_;
  IndexCodec codec_;
  IndexCodec primary_codec_;
  FoldableExpression filter_;
  expression::ExpressionList conjuncts_;
  uint32_t batch_state_index_;
  // Whether each entry only locates a row of the primary index.
  bool fetches_rows_ = false;
  bool locks_ranges_ = false;
  bool filters_locks_ = false;
  bool skips_locked_rows_ = false;
  EntryDecoder filter_decoder_;
  EntryDecoder output_decoder_;  // The other columns, which only selected rows need.
  std::optional<uint32_t> state_index_;
  std::optional<AlternativeIndexes> alternatives_;
  uint32_t choice_state_index_ = 0;
};

}  // namespace

OperatorPointer MakeOperator(const plan::Scan& node, OperatorBuilder& builder) {
  if (node.counts_documents) return MakeDocumentCounter(node);
  return std::make_unique<ScanOperator>(node, builder);
}

}  // namespace twinleaf::execution
