#include <algorithm>
#include <memory>
#include <string>

#include "base/errors.h"
#include "execution/operator_builder.h"
#include "execution/operators/key_intervals.h"
#include "execution/views/view_log_reader.h"

namespace twinleaf::execution {
namespace {

// With a larger delta, as after a bulk change, a partition's rows are read instead.
constexpr size_t kMaxDeltaSize = size_t{8} << 20;

class ViewScanOperator final : public Operator {
 public:
  ViewScanOperator(const plan::ViewScan& node, OperatorBuilder& builder)
      : node_(node),
        view_(node_.definition.view()),
        fallback_(builder.Build(node.fallback)),
        key_table_(node.definition.MakeKeyTable()),
        key_codec_(key_table_, key_table_.GetPrimaryIndex()),
        group_prefix_(MakeViewPrefix(view_, ViewSection::kGroups)) {}

  Status Run(Frame& frame, RowConsumer consume) const override {
    TL_ASSIGN_OR_RETURN(bool is_used, IsApplicable(frame));
    if (is_used) {
      TL_ASSIGN_OR_RETURN(is_used, TryReadGroups(frame, consume));
    }
    return is_used ? OkStatus() : fallback_->Run(frame, consume);
  }

 private:
  StatusOr<bool> IsApplicable(Frame& frame) const {
    for (const plan::ViewScan::Requirement& required : node_.requirements) {
      Value value;
      TL_RETURN_IF_ERROR(frame.Evaluate(required.value, &value));
      if (value != required.constant->constant()) return false;
    }
    const expression::EvaluationContext& session = frame.evaluation();
    const bool has_same_time_zone = (session.time_zone.is_utc() && view_.time_zone.is_utc()) ||
                                    session.time_zone.GetName() == view_.time_zone.GetName();
    const bool has_same_modes = session.allow_zero_dates == view_.allows_zero_dates &&
                                session.allow_zero_date_parts == view_.allows_zero_date_parts;
    return (has_same_time_zone || !node_.definition.depends_on_time_zone) &&
           (has_same_modes || !node_.definition.depends_on_zero_date_modes) &&
           std::ranges::count(frame.index_patches(), MakeKeyPrefix(view_.id),
                              &IndexPatch::key_prefix) == 0;
  }

  // Returns false, before any row, if the partition cannot use the view.
  StatusOr<bool> TryReadGroups(Frame& frame, RowConsumer consume) const {
    access::PartitionAccess& partition = *frame.partition();
    TL_ASSIGN_OR_RETURN(const ViewHeader header, ViewHeader::Read(partition, view_));
    if (!header.is_complete) return false;
    ViewDelta delta(node_.definition, partition, *frame.evaluation().host);
    MemoryCharge charge(frame.memory());
    StatusOr<bool> has_delta = ReadLog(header, frame, delta, charge);
    // The entry may be that of a deleted row, or the query may not need the expression.
    if (HasErrorCode(has_delta.status(), errors::kOutOfMemory)) return false;
    if (!has_delta.value_or(false)) return has_delta;

    KeyIntervals intervals;
    TL_RETURN_IF_ERROR(EvaluateRanges(key_codec_, node_.key_ranges, frame, &intervals));
    const auto has_long_bound = [](const KeyRange& range) {
      return std::max(range.begin.size(), range.end.size()) > ViewDelta::kMaxOrderedKeySize;
    };
    if (std::ranges::any_of(intervals, has_long_bound, [this](const KeyInterval& interval) {
          return GetStoredRange(interval);
        })) {
      return false;
    }
    for (const KeyInterval& interval : intervals) {
      TL_RETURN_IF_ERROR(delta.VisitGroups(GetStoredRange(interval), [&](const ViewGroup& group) {
        return EmitGroup(group, frame, consume);
      }));
    }
    return true;
  }

  // Returns false if `delta` would be too large.
  static StatusOr<bool> ReadLog(const ViewHeader& header, Frame& frame, ViewDelta& delta,
                                MemoryCharge& charge) {
    ViewLogReader log(header, delta);
    const auto should_read = [&](std::string_view /*key*/) {
      frame.CountReadRows(1);
      return log.GetMemorySize() <= kMaxDeltaSize && charge.Resize(log.GetMemorySize()).ok();
    };
    TL_ASSIGN_OR_RETURN(const bool has_all_entries, log.ReadEntries(should_read));
    if (!has_all_entries) return false;
    TL_ASSIGN_OR_RETURN(const bool is_resolved, log.ResolveIncrements(2 * kMaxDeltaSize));
    return is_resolved && charge.Resize(log.GetMemorySize()).ok();
  }

  KeyRange GetStoredRange(const KeyInterval& interval) const {
    const auto convert_key = [this](const std::string& key) {
      const std::string& prefix = key_codec_.key_prefix();
      return key.starts_with(prefix) ? group_prefix_ + key.substr(prefix.size())
                                     : GetPrefixSuccessor(group_prefix_);
    };
    if (interval.is_point) return MakePrefixRange(convert_key(interval.range.begin));
    return {convert_key(interval.range.begin), convert_key(interval.range.end)};
  }

  Status EmitGroup(const ViewGroup& group, Frame& frame, RowConsumer consume) const {
    frame.CountReadRows(1);
    TL_RETURN_IF_ERROR(frame.CountRow());
    for (size_t i = 0; i < node_.input_slots.size(); ++i) {
      frame[node_.input_slots[i]] = group.sample_row[i];
    }
    TL_ASSIGN_OR_RETURN(const bool is_selected, frame.TestCondition(node_.filter));
    if (!is_selected) return OkStatus();
    for (const plan::ViewScan::Output& output : node_.outputs) {
      using Source = plan::ViewScan::Output::Source;
      const expression::Aggregate& function = *output.aggregate.function;
      expression::AggregateState state;
      if (output.source == Source::kRowCount) {
        state.count = group.row_count;
      } else if (output.source == Source::kSampleRow ||
                 (group.failure_mask >> output.measure_index & 1) != 0) {
        // For a measure, this gives the error of its argument.
        TL_RETURN_IF_ERROR(function.Add(frame.slots(), frame.evaluation(), state));
      } else {
        const ViewGroup::Measure& measure = group.measures[output.measure_index];
        const expression::FunctionId id = function.call().function;
        state.count = measure.count;
        if (id != expression::FunctionId::kCount) {
          state.value = id == expression::FunctionId::kMax ? measure.maximum : measure.value;
        }
      }
      frame[output.aggregate.slot] = function.ExportPartial(state);
    }
    return consume();
  }

  const plan::ViewScan node_;
  const catalog::MaterializedView& view_;
  const OperatorPointer fallback_;
  const catalog::Table key_table_;
  const IndexCodec key_codec_;
  const std::string group_prefix_;
};

}  // namespace

OperatorPointer MakeOperator(const plan::ViewScan& node, OperatorBuilder& builder) {
  return std::make_unique<ViewScanOperator>(node, builder);
}

}  // namespace twinleaf::execution
