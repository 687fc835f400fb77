#ifndef TWINLEAF_EXECUTION_SEQUENCES_SEQUENCE_CACHE_H_
#define TWINLEAF_EXECUTION_SEQUENCES_SEQUENCE_CACHE_H_

#include <absl/container/node_hash_map.h>

#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>

#include "access/data_session.h"
#include "base/status.h"
#include "base/time.h"
#include "catalog/table.h"
#include "execution/sequences/allocator_group.h"
#include "io/clock.h"
#include "types/warnings.h"

namespace twinleaf::execution {

class OrderedSequence;

// The sequences as one process uses them. Thread-safe. Calls must be made on a fiber, with the
// DataClient of the calling thread. Those for an ordered sequence go to its OrderedSequence.
//
// For an unordered sequence, the process claims blocks of values (see sequence_allocators.h).
// A block grows with the rate of use, and is checked against the allocators after a second. So a
// table with few inserts behaves as on one server, and a busy one costs one write for thousands of
// rows.
//
// An explicit value can lie in the block of another process. If the column has a unique key of its
// own, that detects the collision. Otherwise blocks are leases, and an explicit value waits until
// those that could contain it have expired. See journal/design/auto-increment.md.
class SequenceCache {
 public:
  // `clock` must be thread-safe.
  explicit SequenceCache(const io::Clock* clock) : clock_(clock) {}

  // Returns the first of `count` consecutive new values. Fails with error 1467 if they do not fit
  // the column's type. Adds to the optional `warnings` if an ordered sequence had no quorum.
  StatusOr<uint64_t> Generate(access::DataClient& client, Sequence sequence, uint64_t count,
                              WarningList* warnings = nullptr);

  // Returns a new value for a row that exists already, so the value need not be in order.
  StatusOr<uint64_t> GenerateForStoredRow(access::DataClient& client, Sequence sequence) {
    return GenerateFromBlock(client, sequence, 1);
  }

  // Makes this process, and every later claim of any process, generate values above `value`.
  // Without a unique key on the column, no process generates `value` or a lower one afterwards.
  Status AdvancePast(access::DataClient& client, Sequence sequence, uint64_t value);

  // Returns whether AdvancePast() would call the allocators. Otherwise it cannot fail or wait, now
  // or later, and skips at most one block.
  bool NeedsAllocators(Sequence sequence, uint64_t value);

  // Drops the cached block, after one of its values turned out to have been inserted explicitly
  // through another aggregator.
  void DiscardBlock(Sequence sequence);
  // Also forgets what the allocators know, because FORCE has taken some of them back.
  void DiscardAllBlocks();
  // Forgets the sequence `id`, which no statement may be using.
  void RemoveSequence(catalog::StorageId id);

 private:
  struct Block {
    uint64_t GetAvailableCount() const { return end > next ? end - next : 0; }

    uint64_t next = 1;
    uint64_t end = 1;  // The allocators hand out no lower value again.
    uint64_t claim_size = 0;
    MonotonicTime claim_time;
    // The start of the last claim that showed the block to be free of other processes' explicit
    // values. Not set while the block only covers the explicit values of this process.
    std::optional<MonotonicTime> check_time;
    // No other process generates a lower value.
    uint64_t exclusive_end = 0;
    // Parts of the allocators' lease count: the leases of this process, and expired ones of others.
    uint64_t own_lease_count = 0;
    uint64_t expired_lease_count = 0;
    bool was_discarded = false;
    uint64_t claimed_count = 0;
    uint32_t running_claim_count = 0;
  };

  enum class Purpose : uint8_t { kGeneratedValues, kExplicitValues };

  StatusOr<uint64_t> GenerateFromBlock(access::DataClient& client, Sequence sequence,
                                       uint64_t count);

  std::shared_ptr<OrderedSequence> GetOrderedSequence(Sequence sequence);
  // Returns the warning, and adds a cluster event unless this process has just done so.
  Status ReportMissedQuorum(access::DataClient& client, const catalog::Table& table);

  // Claims values from `floor` or above, so that `block` comes nearer to holding `count`. Releases
  // `lock` meanwhile.
  Status ExtendBlock(access::DataClient& client, Sequence sequence, uint64_t floor, uint64_t count,
                     Purpose purpose, Block& block, std::unique_lock<std::mutex>& lock) const;

  // Raises block.exclusive_end to block.end. Releases `lock` meanwhile.
  static Status WaitForOtherLeases(access::DataClient& client, Sequence sequence, Block& block,
                                   std::unique_lock<std::mutex>& lock);

  const io::Clock* clock_;
  std::mutex mutex_;
  absl::node_hash_map<catalog::StorageId, Block> blocks_;
  absl::node_hash_map<catalog::StorageId, std::shared_ptr<OrderedSequence>> ordered_sequences_;
  std::optional<MonotonicTime> last_event_time_;
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_SEQUENCES_SEQUENCE_CACHE_H_
