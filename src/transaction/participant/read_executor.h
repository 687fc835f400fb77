#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_READ_EXECUTOR_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_READ_EXECUTOR_H_

#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/fiber.h"
#include "transaction/participant/shard_state.h"
#include "transaction/participant/versions/snapshot.h"

namespace twinleaf::transaction {

// Runs read-only programs and keeps their snapshots. A read runs inside its message handler,
// unless the program's latest runs were long. If a short read misses the cache it runs again on a
// worker; every other read that does not finish there runs again on a scan loop.
class ReadExecutor {
 public:
  explicit ReadExecutor(ShardState* shard);

  void HandleRead(Peer& peer, const Read& call, const CachedProgramPointer& program);
  void HandlePinSnapshot(Peer& peer, const PinSnapshot& request);
  void HandleSealSnapshot(Peer& peer, const SealSnapshot& request);

 private:
  class ReadOperation;

  struct ScanLoop {
    io::EventLoop* loop = nullptr;
    std::unique_ptr<io::FiberGroup> fibers;  // Only on `loop`.
    size_t scan_count = 0;
    size_t stream_count = 0;  // The scans that have sent a chunk.
  };

  enum class Thread : uint8_t { kShardLoop, kWorker, kScanLoop };

  // Returns errors::kRetryable if there is no fiber for another read of `call`.
  Status CheckFiberLimit(const Read& call) const;
  // Returns where a run that has missed the cache continues.
  Thread ChooseBlockingThread(const CachedProgram& program) const;
  // Returns nothing if it has answered, and otherwise where the read continues.
  std::optional<Thread> TryInlineRead(Peer& peer, const Read& call, const CachedProgram& program,
                                      std::optional<storage::MissingBlock>* missing_block);
  // The reads of one partition's present state share a snapshot until the loop sends its output,
  // since no client can learn of a newer state before. A pin costs time for each write in flight,
  // which would otherwise grow with the square of the load on a hot row.
  std::shared_ptr<Snapshot> FindSharedSnapshot(PartitionEpoch target) const;
  void ShareSnapshot(const std::shared_ptr<Snapshot>& snapshot);
  void PinPartitions(Peer& peer, const PinSnapshot& request);
  void WaitForPreparedTransactions(const Snapshot& snapshot);
  // Asks the coordinators of the prepared transactions that have a participant in `missing`.
  void CollectCoordinatorClocks(Snapshot& snapshot, std::span<const PartitionId> missing);

  ShardState* shard_;
  std::string inline_output_;
  std::map<PartitionId, std::shared_ptr<Snapshot>> shared_snapshots_;
  // The reads that wait for an outcome without a fiber.
  std::list<std::shared_ptr<ReadOperation>> suspended_reads_;
  io::FiberGroup fibers_;
  // After `fibers_`, because a scan uses the stack of the fiber that started it.
  std::vector<ScanLoop> scan_loops_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_READ_EXECUTOR_H_
