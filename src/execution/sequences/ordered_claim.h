#ifndef TWINLEAF_EXECUTION_SEQUENCES_ORDERED_CLAIM_H_
#define TWINLEAF_EXECUTION_SEQUENCES_ORDERED_CLAIM_H_

#include <cstdint>
#include <memory>
#include <optional>

#include "access/data_session.h"
#include "base/status.h"
#include "execution/sequences/allocator_round.h"

namespace twinleaf::execution {

// One operation on an ordered sequence. Used on one fiber. See journal/design/ordered-ids.md.
//
// The owner of a stripe orders the values within it, and quorums order the stripes. Before a value
// is acknowledged, one of these holds:
//   - Its owner is above it, and a write quorum has reached the start of its stripe.
//   - A write quorum is above it.
// A claim takes values from an owner, and none below what a read quorum had after the claim began.
// Read and write quorums intersect, so these values are above all that were acknowledged before.
//
// If a quorum does not answer in time, the operation goes on without it. Values are still unique.
class OrderedClaim {
 public:
  // What the next operation of the process should know, beside the observations.
  struct Hints {
    AllocatorMask last_readers = 0;
    // The start of the last operation that has read all allocators or the map counter.
    std::optional<MonotonicTime> full_read_time;
    uint64_t map_floor = 0;  // The map counter, as last read.
  };

  // `client` and `hints` must outlive this object.
  OrderedClaim(access::DataClient& client, std::shared_ptr<const AllocatorGroup> group,
               std::shared_ptr<AllocatorObservations> observations, Hints& hints);

  // Returns the first of `count` consecutive new values from `floor` or above. If the sequence is
  // too near `max_value`, the range ends above that, and may not have been claimed.
  // With `needs_leases`, they are above the floor of each earlier RaiseEverywhere() even without a
  // quorum.
  StatusOr<uint64_t> Claim(uint64_t floor, uint64_t count, uint64_t max_value, bool needs_leases);

  // Makes later claims start at `floor` or above.
  Status Raise(uint64_t floor);

  // The same for claims without a quorum too. Needs the master if an allocator is unavailable.
  Status RaiseEverywhere(uint64_t floor);

  // Returns the highest value of the allocators that answer.
  StatusOr<uint64_t> ReadHighestValue();

  // Returns a value that a write quorum is known to have reached.
  uint64_t GetQuorumFloor() const { return observations_->GetValueReachedBy(write_quorum_size_); }

  bool has_missed_quorum() const { return has_missed_quorum_; }

 private:
  std::unique_ptr<AllocatorRound> StartRound(const AllocatorRequest& request,
                                             AllocatorMask allocators);

  // Returns the lowest value from `floor` on at which a range of `count` values, up to `max_value`,
  // has only available owners.
  StatusOr<uint64_t> FindAvailableRange(uint64_t floor, uint64_t count, uint64_t max_value) const;
  AllocatorMask GetOwners(ValueRange range) const;

  // Returns whether all `owners` have answered `round`, and otherwise marks the others unavailable.
  StatusOr<bool> WaitForOwners(AllocatorRound& round, AllocatorMask owners);

  // Chooses the allocators that form a read quorum with `owner`.
  AllocatorMask ChooseReaders(AllocatorMask owner) const;
  // Waits briefly for a quorum of `reads` and `claim`, and without one reads the other allocators.
  Status HedgeReads(AllocatorRound& reads, AllocatorRound& claim, AllocatorMask owner);
  // Returns a floor above all acknowledged values, except those in the stripes of `writers`, which
  // have answered a write of this operation.
  StatusOr<uint64_t> FinishRead(AllocatorRound& reads, AllocatorMask writers, bool needs_leases);

  // Claims all of `range`, which starts at a stripe. Returns false if a part has been taken.
  StatusOr<bool> ClaimWholeStripes(ValueRange range);

  // Raises a write quorum to `floor`. Without one, it records `end` in the map counter later.
  Status RaiseQuorum(uint64_t floor, uint64_t end);

  access::DataClient& client_;
  std::shared_ptr<const AllocatorGroup> group_;
  std::shared_ptr<AllocatorObservations> observations_;
  std::shared_ptr<io::FiberEvent> event_ = std::make_shared<io::FiberEvent>();
  Hints& hints_;
  const StripeLayout& layout_;
  MonotonicTime start_time_;
  // Half of the allocators suffice for a write, so later claims see what one of two pairs has done.
  int read_quorum_size_;
  int write_quorum_size_;
  AllocatorMask unavailable_owners_ = 0;
  bool has_missed_quorum_ = false;
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_SEQUENCES_ORDERED_CLAIM_H_
