#ifndef TWINLEAF_EXECUTION_TABLE_LOCK_H_
#define TWINLEAF_EXECUTION_TABLE_LOCK_H_

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "access/data_session.h"
#include "base/errors.h"
#include "catalog/table_lock.h"
#include "io/event_loop.h"

// The table lock of a schema job (catalog::TableLock) is one key in every partition. A transaction
// shares it in any one partition before it first locks or writes rows of the table, and the job
// takes it exclusively in all. These are ordinary row locks, so a failure of the job's aggregator
// or of a pair frees them. See journal/design/table-locks.md.
//
// The key's value is the outcome of a load: OK if its rows belong to the table, or else its error.
// All functions must be called on a fiber.
namespace twinleaf::execution {

// Returns whether `program` uses the table of one of `locks`.
bool UsesLockedTable(const access::Program& program, std::span<const catalog::TableLock> locks);

// Like DataSession::Call(), in a statement that may make several calls. A write program first
// shares the locks of its tables. Fails with RetryReason::kTableIsBusy in a partition that lacks
// the rows of a committed load. Fails with errors::kStaleSchema if the catalog changes during the
// wait for a lock, because the job may have failed before its fence.
StatusOr<std::unique_ptr<access::CallResult>> CallUnderTableLocks(
    access::DataSession& session, std::span<const catalog::TableLock> locks,
    std::shared_ptr<const access::Program> program, std::string_view shared_arguments,
    std::span<const access::Target> targets);

// Asks any available partition. Returns nothing if the load is undecided.
StatusOr<std::optional<Status>> ReadLoadOutcome(access::DataClient& client,
                                                const catalog::TableLock& lock);

// The job's transaction. Destruction releases the lock.
class ExclusiveTableLock {
 public:
  // Fails with errors::kLockWaitTimeout if a transaction keeps its shared lock for `timeout`, and
  // with RetryReason::kDeadlock to end a deadlock. After a success, reads see every write that
  // was made under a shared lock. A timer of `loop` calls `check_cancellation`, whose error
  // withdraws the request.
  static StatusOr<ExclusiveTableLock> Acquire(access::DataClient& client,
                                              const catalog::TableLock& lock, Duration timeout,
                                              io::EventLoop* loop,
                                              absl::FunctionRef<Status()> check_cancellation);

  // Stores `outcome` in all partitions, unless the load has one, and releases the lock. Succeeds
  // only if the lock has been held since Acquire().
  Status CommitLoadOutcome(const Status& outcome);

 private:
  ExclusiveTableLock(access::DataClient& client, const catalog::TableLock& lock);

  Status CallAllPartitions(std::string_view arguments, Duration lock_wait_timeout);

  std::unique_ptr<access::DataSession> session_;
  uint32_t partition_count_;
  catalog::TableLock lock_;
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_TABLE_LOCK_H_
