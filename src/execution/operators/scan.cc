#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "execution/errors.h"
#include "execution/operator_builder.h"
#include "execution/operators/foldable_expression.h"
#include "execution/operators/key_intervals.h"
#include "execution/row_buffer.h"
#include "execution/table_codec.h"

namespace twinleaf::execution {
namespace {

access::LockWait GetLockWait(const plan::RowLock& lock) {
  return lock.wait == plan::RowLock::Wait::kWait ? access::LockWait::kWait
                                                 : access::LockWait::kNoWait;
}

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
        filter_(node.filter, builder) {
    const bool is_covering = std::ranges::all_of(
        node.columns, [&](const plan::ColumnSlot& column) { return codec_.Covers(column.column); });
    fetches_rows_ =
        !codec_.is_primary() && !codec_.index().is_global && (node.lock || !is_covering);
    const absl::flat_hash_set<plan::Slot> filter_slots = CollectSlots(node.filter);
    std::vector<plan::ColumnSlot> columns = node.columns;
    const auto output_columns = std::ranges::partition(
        columns,
        [&](const plan::ColumnSlot& column) { return filter_slots.contains(column.slot); });
    const IndexCodec& row_codec = fetches_rows_ ? primary_codec_ : codec_;
    filter_decoder_ = row_codec.MakeDecoder({columns.begin(), output_columns.begin()});
    output_decoder_ = row_codec.MakeDecoder(output_columns);
    blocks_moves_ = node.lock && node.lock->wait != plan::RowLock::Wait::kSkipLocked &&
                    builder.spans_partitions() && HasMovableRows(*node.table) &&
                    !codec_.index().is_global;
    if ((node.ranges.size() > 1 || builder.spans_partitions()) && AreRangesConstant(node.ranges)) {
      state_index_ = builder.AllocateState();
    }
  }

  Status Run(Frame& frame, RowConsumer consume) const override {
    if (blocks_moves_) {
      TL_RETURN_IF_ERROR(frame.partition()->Lock(
          MakeMoveKey(*node_.table), access::LockMode::kShared, GetLockWait(*node_.lock)));
    }
    Reader reader(*this, frame, consume);
    if (node_.has_routed_intervals) return reader.ReadIntervals(frame.GetPartitionArguments());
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
                                           : reader.ReadRange(interval.range));
    }
    return OkStatus();
  }

 private:
  struct CachedIntervals : OperatorState {
    KeyIntervals intervals;
  };

  // The state of one start of the scan.
  class Reader {
   public:
    Reader(const ScanOperator& scan, Frame& frame, RowConsumer consume)
        : scan_(scan),
          node_(scan.node_),
          frame_(frame),
          partition_(*frame.partition()),
          consume_(consume),
          charge_(frame.memory()) {
      for (const IndexPatch& patch : frame.index_patches()) {
        if (patch.key_prefix == scan.codec_.key_prefix()) patch_ = &patch;
      }
    }

    // See plan::Scan::has_routed_intervals.
    Status ReadIntervals(std::string_view arguments) {
      for (ByteReader reader(arguments); !reader.empty();) {
        const std::string_view begin = reader.ReadString();
        const std::string_view end = reader.ReadString();
        if (!reader.ok() || !begin.starts_with(scan_.codec_.key_prefix())) {
          return MakeMalformedError("list of key intervals");
        }
        TL_RETURN_IF_ERROR(end.empty() ? ReadPoint(begin)
                                       : ReadRange({std::string(begin), std::string(end)}));
      }
      return OkStatus();
    }

    Status ReadPoint(std::string_view key) {
      TL_RETURN_IF_ERROR(frame_.CountRow());
      if (patch_ != nullptr) return ReadRange({std::string(key), std::string(key) + '\0'});
      // Locking first saves a read, and waits for an uncommitted insertion of the key.
      if (node_.lock && !scan_.fetches_rows_) return LockAndEmit(key);
      TL_ASSIGN_OR_RETURN(const bool exists, partition_.Get(key, &value_));
      return exists ? VisitEntry(key, value_) : OkStatus();
    }

    Status ReadRange(const KeyRange& range) {
      const std::unique_ptr<Cursor> cursor =
          patch_ == nullptr ? partition_.Scan(range, node_.direction)
                            : patch_->Scan(scan_.codec_, partition_, range, node_.direction);
      for (auto batch = cursor->NextBatch(); !batch.empty(); batch = cursor->NextBatch()) {
        frame_.NoteScannedRows(batch.size());
        if (!node_.lock && !scan_.fetches_rows_) {
          TL_RETURN_IF_ERROR(EmitBatch(batch));
          continue;
        }
        for (const Cursor::Entry& entry : batch) {
          TL_RETURN_IF_ERROR(VisitEntry(entry.key, entry.value));
        }
      }
      return cursor->status();
    }

   private:
    // The inner loop of long scans: VisitEntry() without locks and lookups.
    Status EmitBatch(std::span<const Cursor::Entry> batch) {
      const plan::Expression& filter = scan_.filter_.Get(frame_);
      for (const Cursor::Entry& entry : batch) {
        TL_ASSIGN_OR_RETURN(const bool is_selected, DecodeAndFilter(entry.value, filter));
        if (is_selected) TL_RETURN_IF_ERROR(consume_());
      }
      return OkStatus();
    }

    Status VisitEntry(std::string_view key, std::string_view value) {
      if (scan_.fetches_rows_) {
        TL_RETURN_IF_ERROR(scan_.codec_.DecodeValue(value, &entry_row_));
        scan_.primary_codec_.EncodeKey(entry_row_, &row_key_);
        // Only a program that locks can see a row disappear.
        TL_ASSIGN_OR_RETURN(const bool exists, partition_.Get(row_key_, &value_));
        if (!exists) return OkStatus();
        key = row_key_;
        value = value_;
      }
      TL_ASSIGN_OR_RETURN(const bool is_selected, DecodeAndFilter(value));
      if (!is_selected) return OkStatus();
      if (!node_.lock) return consume_();
      if (scan_.fetches_rows_) {
        // A concurrent update can move the entry of a row to a later part of the scan.
        if (!locked_keys_.insert(row_key_).second) return OkStatus();
        TL_RETURN_IF_ERROR(charge_.Add(row_key_.size() + kHashEntrySize));
      }
      return LockAndEmit(key);
    }

    Status LockAndEmit(std::string_view key) {
      const plan::RowLock& lock = *node_.lock;
      if (Status status = partition_.Lock(key, lock.mode, GetLockWait(lock)); !status.ok()) {
        const bool is_skipped = lock.wait == plan::RowLock::Wait::kSkipLocked &&
                                HasErrorCode(status, errors::kLockNotAvailable);
        return is_skipped ? OkStatus() : status;
      }
      TL_ASSIGN_OR_RETURN(const bool exists, partition_.Get(key, &value_));
      if (!exists) return OkStatus();
      TL_ASSIGN_OR_RETURN(const bool is_selected, DecodeAndFilter(value_));
      return is_selected ? consume_() : OkStatus();
    }

    StatusOr<bool> DecodeAndFilter(std::string_view value) {
      return DecodeAndFilter(value, scan_.filter_.Get(frame_));
    }

    [[gnu::always_inline]] StatusOr<bool> DecodeAndFilter(std::string_view value,
                                                          const plan::Expression& filter) {
      if (filter != nullptr) {
        TL_RETURN_IF_ERROR(scan_.filter_decoder_.Decode(value, frame_.slots()));
        TL_ASSIGN_OR_RETURN(const bool is_selected, frame_.TestCondition(filter));
        if (!is_selected) return false;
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
    std::string value_;
    std::string row_key_;
    Row entry_row_;
    absl::flat_hash_set<std::string> locked_keys_;
    MemoryCharge charge_;
  };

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
  // Whether each entry only locates a row of the primary index.
  bool fetches_rows_ = false;
  bool blocks_moves_ = false;  // See HasMovableRows().
  EntryDecoder filter_decoder_;
  EntryDecoder output_decoder_;  // The other columns, which only selected rows need.
  std::optional<uint32_t> state_index_;
};

}  // namespace

OperatorPointer MakeOperator(const plan::Scan& node, OperatorBuilder& builder) {
  return std::make_unique<ScanOperator>(node, builder);
}

}  // namespace twinleaf::execution
