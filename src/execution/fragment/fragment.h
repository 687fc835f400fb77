#ifndef TWINLEAF_EXECUTION_FRAGMENT_FRAGMENT_H_
#define TWINLEAF_EXECUTION_FRAGMENT_FRAGMENT_H_

#include <cstdint>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"
#include "base/version_range.h"
#include "execution/call_channel.h"
#include "plan/statement.h"

// The part of a plan that runs on leaves, and its wire format.
namespace twinleaf::execution {

// The header of an output record: the warnings of the run, its count of read rows, or
// kFirstRowHeader plus the index of the input row, which is 0 unless the fragment is batched. A
// write's only row is its WriteCounts.
inline constexpr uint64_t kWarningsHeader = 0;
// Each run, unless it inserts, counts as one read row, so a point statement sends no such record.
// The record adds its varint, minus one. It starts a chunk, because a limit can leave the rest
// unread.
inline constexpr uint64_t kReadRowsHeader = 1;
// With this value instead of a count, the record has the run's OperatorMeasurements. It starts the
// last chunk of a fragment that has measured nodes.
inline constexpr uint64_t kMeasurementsMarker = UINT64_MAX;
inline constexpr uint64_t kFirstRowHeader = 2;

struct Fragment {
  enum class Action : uint8_t {
    kSelect,       // Returns `outputs` of the rows of `root`.
    kSelectBatch,  // The same for each row of `inputs` in the arguments of a partition.
    kUpdate,       // Updates the rows of `root` in `target`.
    kDelete,
    kInsert,  // Inserts the rows in the arguments of the partition. There is no `root`.
  };

  Action action = Action::kSelect;
  plan::NodePointer root;
  plan::Slots inputs;
  plan::Slots outputs;
  bool is_short = false;
  // Whether one start of `root` can look for the same row in several partitions.
  bool spans_partitions = false;
  bool locks_all_copies = false;  // See plan::Route. It is not sent to leaves.

  // Only for the actions that write. See plan::Modify and plan::Insert.
  plan::WriteTarget target;
  bool is_ignore = false;
  bool has_joins = false;
  plan::Slots proposed_row;
  plan::Insert::OnDuplicate on_duplicate = plan::Insert::OnDuplicate::kFail;
};

struct ScannedIndex {
  bool operator==(const ScannedIndex&) const = default;

  catalog::TablePointer table;
  uint32_t position = 0;  // In the table's indexes or materialized views.
  bool is_view = false;
};

struct EncodedFragment {
  ProgramPointer program;
  // The parameters of the statement that a call must send.
  std::vector<uint32_t> parameter_indexes;
  // It reads the statement's snapshot, and has no volatile expression.
  bool is_repeatable = false;
  std::vector<ScannedIndex> scanned_indexes;
};

struct DecodedFragment {
  Fragment fragment;
  std::vector<DataType> slot_types;
  std::vector<plan::Subquery> subqueries;   // Those that the fragment does not use have no root.
  std::vector<uint32_t> parameter_indexes;  // Ascending.
};

// `slot_types` and `subqueries` are those of the statement.
EncodedFragment EncodeFragment(Fragment fragment, std::span<const DataType> slot_types,
                               std::span<const plan::Subquery> subqueries);

// `reader` is positioned after the program's header, which has `version`. Checks every slot,
// position and size, so that operators need not.
StatusOr<DecodedFragment> DecodeFragment(ByteReader& reader, ClusterVersion version);

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_FRAGMENT_FRAGMENT_H_
