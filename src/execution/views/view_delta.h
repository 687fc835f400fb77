#ifndef TWINLEAF_EXECUTION_VIEWS_VIEW_DELTA_H_
#define TWINLEAF_EXECUTION_VIEWS_VIEW_DELTA_H_

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "access/program.h"
#include "base/cluster_version.h"
#include "execution/views/view_format.h"

namespace twinleaf::execution {

// The difference between the stored groups of a view in one partition and its rows, in memory.
class ViewDelta final : private expression::EvaluationHost {
 public:
  using GroupVisitor = absl::FunctionRef<Status(const ViewGroup&)>;
  // An empty `value` stands for a deletion.
  using WriteVisitor = absl::FunctionRef<Status(std::string_view key, std::string_view value)>;

  // The arguments must outlive this object. `partition` must show one consistent state.
  ViewDelta(const plan::ViewDefinition& definition, access::PartitionAccess& partition,
            expression::EvaluationHost& host);
  ViewDelta(const ViewDelta&) = delete;
  ViewDelta& operator=(const ViewDelta&) = delete;

  // A part of the stored format. The row store keeps some keys in memory, so a longer key of a
  // group or of a value is stored as this many bytes and a hash.
  static constexpr size_t kMaxOrderedKeySize = 4096;

  // Makes AddRow() read the stored groups, which VisitWrites() needs. Call it before the first row.
  // `version` is the active one.
  void PrepareWrites(ClusterVersion version) {
    reads_stored_groups_ = true;
    shortens_new_keys_ = version >= cluster_version::kSafetyFixes;
  }

  const plan::ViewDefinition& definition() const { return definition_; }
  access::PartitionAccess& partition() const { return partition_; }
  size_t memory_size() const { return memory_size_; }
  // Of the stored groups that AddRow() has read. `memory_size()` leaves them out.
  size_t stored_size() const { return stored_size_; }

  // Adds the input row `row` if `sign` is 1, and removes it if `sign` is -1. An expression that
  // fails for it puts it into a separate group, so that only the queries with that expression fail.
  // A lack of memory or an error of the host fails the call instead.
  Status AddRow(RowView row, int sign);

  // Visits the groups that have rows after the delta and whose stored keys are in `range`, whose
  // bounds have at most kMaxOrderedKeySize bytes.
  Status VisitGroups(const KeyRange& range, GroupVisitor visit) const;

  // Visits the writes that apply the delta to the stored entries.
  Status VisitWrites(WriteVisitor visit) const;

 private:
  struct ValueDelta {
    Value value;
    int64_t count = 0;
  };
  // By the last part of the stored key. No count is zero.
  using ValueDeltas = absl::btree_map<std::string, ValueDelta, std::less<>>;

  struct GroupDelta {
    ViewGroup totals;                 // Without minimums and maximums.
    std::vector<ValueDeltas> values;  // For each measure.
    std::string stored_group;         // Empty if there is none. Requires PrepareWrites().
  };

  // These call `host_`, and keep its error apart from those that a row causes.
  Status ReportWork(uint64_t work) override;
  Status RunLongStep(size_t memory_size, absl::FunctionRef<void()> step) override;
  std::shared_ptr<void>& GetRunState(const void* owner) override { return run_states_[owner]; }

  ViewGroup MakeEmptyGroup() const;
  // Sets `key_`, `failure_mask_` and `states_`. Returns false if the filter rejects `row`.
  StatusOr<bool> EvaluateRow(RowView row);
  Status AppendKey(const expression::Expression& key, RowView row);
  // Replaces a long `key_` by the form under which its group is stored, or will be.
  Status ResolveLongGroupKey();
  Status RecordFailure(Status status, size_t bit_index);
  Status AddValue(size_t measure_index, const Value& value, int sign, ValueDeltas& values);

  Status ApplyDelta(std::string_view key, const GroupDelta& delta, ViewGroup& group) const;
  // Replaces `extremum`, the first stored value in `direction`, by the first one after `values`.
  Status UpdateExtremum(std::string_view key, size_t measure_index, const ValueDeltas& values,
                        ScanDirection direction, Value& extremum) const;
  Status VisitValueWrites(const std::string& prefix, const ValueDeltas& values,
                          WriteVisitor visit) const;
  std::string MakeValuePrefix(std::string_view group_key, size_t measure_index) const;
  std::string EncodeValueKey(size_t measure_index, const Value& value) const;
  Status MakeInconsistencyError() const;

  const plan::ViewDefinition& definition_;
  access::PartitionAccess& partition_;
  expression::EvaluationHost& host_;
  Status host_status_;
  std::map<const void*, std::shared_ptr<void>> run_states_;
  const std::string group_prefix_;
  expression::EvaluationContext evaluation_;
  std::map<std::string, GroupDelta, std::less<>> groups_;  // By stored key.
  size_t memory_size_ = 0;
  size_t stored_size_ = 0;
  bool reads_stored_groups_ = false;
  bool shortens_new_keys_ = true;

  // Of the current row.
  std::string key_;
  std::string key_suffix_;
  uint64_t failure_mask_ = 0;
  std::vector<expression::AggregateState> states_;
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_VIEWS_VIEW_DELTA_H_
