#ifndef TWINLEAF_EXECUTION_SEQUENCES_ALLOCATOR_GROUP_H_
#define TWINLEAF_EXECUTION_SEQUENCES_ALLOCATOR_GROUP_H_

#include <cstdint>
#include <optional>
#include <string_view>

#include "access/data_session.h"
#include "base/status.h"
#include "catalog/table.h"
#include "execution/call_channel.h"
#include "execution/sequences/stripes.h"

namespace twinleaf::execution {

// The AUTO_INCREMENT column or hidden key at `position` of `table`.
struct Sequence {
  const catalog::Column& column() const { return table.columns[position]; }

  const catalog::Table& table;
  uint32_t position = 0;
};

// Returns whether the column takes explicit values, and no unique key would detect a collision.
bool NeedsLeases(Sequence sequence);

// For such a column, how long a process relies on having seen all explicit values, and how long an
// explicit value waits for that, which allows for clock drift.
inline constexpr Duration kSequenceLeaseDuration = std::chrono::milliseconds(100);
inline constexpr Duration kSequenceLeaseWaitDuration = kSequenceLeaseDuration * 11 / 10;

struct AllocatorState {
  uint64_t value = 0;  // The lowest value that the allocator may still hand out.
  uint64_t lease_count = 0;
};

// Returns AllocatorState::value, or nothing if `entry` is not the stored state of an allocator.
std::optional<uint64_t> DecodeAllocatorValue(std::string_view entry);

// Sets an allocator's value to min(max(value, floor) + count, limit), unless that is lower.
struct AllocatorRequest {
  // The last two ignore the numbers, and need cluster_version::kPeakLoad.
  enum class Kind : uint8_t {
    kAdvance,
    kAdvanceWithLease,  // If the value rises, so does the lease count.
    kRead,              // Takes no lock.
    kRewrite,           // Stores the same state again, which shows that the allocator can commit.
  };

  static AllocatorRequest MakeRaise(uint64_t floor) { return {Kind::kAdvance, floor, 0, floor}; }

  Kind kind = Kind::kAdvance;
  uint64_t floor = 0;
  uint64_t count = 0;
  uint64_t limit = 0;
};

// The durable state of one sequence: up to eight counters on different partitions, as one version
// of the table uses them. Immutable, and independent of the lifetime of that table.
class AllocatorGroup {
 public:
  AllocatorGroup(Sequence sequence, uint32_t partition_count);

  // Runs `request` as a transaction of its own on `session`. Returns the previous state, or nothing
  // if the allocator is unavailable, in which case the request may still take effect.
  StatusOr<std::optional<AllocatorState>> CallAllocator(access::DataSession& session,
                                                        uint32_t allocator,
                                                        const AllocatorRequest& request,
                                                        bool is_repair = false) const;

  PartitionId GetPartition(uint32_t allocator) const;
  AllocatorMask GetFullMask() const { return (AllocatorMask{1} << allocator_count_) - 1; }

  catalog::StorageId sequence_id() const { return sequence_id_; }
  uint32_t allocator_count() const { return allocator_count_; }
  const StripeLayout& layout() const { return layout_; }

 private:
  catalog::StorageId sequence_id_;
  uint32_t partition_count_;
  uint32_t allocator_count_;
  StripeLayout layout_;
  ProgramPointer write_program_;
  ProgramPointer read_program_;
};

// The error of an operation for which all allocators are unavailable.
Status MakeNoAllocatorError();

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_SEQUENCES_ALLOCATOR_GROUP_H_
