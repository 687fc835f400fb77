#ifndef TWINLEAF_TRANSACTION_COORDINATOR_SESSION_STATE_H_
#define TWINLEAF_TRANSACTION_COORDINATOR_SESSION_STATE_H_

#include <memory>
#include <span>
#include <string_view>

#include "access/data_session.h"
#include "transaction/coordinator/open_transaction.h"
#include "transaction/coordinator/request_batch.h"
#include "transaction/coordinator/router.h"

namespace twinleaf::transaction {

// The arguments of access::DataSession::Call().
struct Invocation {
  // Returns the partition that the shard refused, or the first target of `request`.
  PartitionId GetRefusedPartition(const Request& request) const;

  const access::Program& program;
  std::string_view shared_arguments;
  std::span<const access::Target> targets;
  uint8_t write_flags = 0;  // Of Call::Flag.
};

// What the reads and the writes of one session share.
struct SessionState {
  // Sends `message` with the targets of `request`, which is started here. A large call suspends the
  // fiber.
  void SendCall(const Invocation& invocation, Call message, Request& request);

  // Returns OK if the statement should try `partition` again.
  Status WaitBeforeRetry(PartitionId partition, RetryState& retry) const;

  // Returns whether `partition` is, or was during this transaction, closed for a repair of
  // the tables of `running_program`, or of any tables if that is null.
  bool IsClosed(PartitionId partition) const;
  Status CheckIsOpen(PartitionId partition) const;

  // Ends the transaction if `status` says that it is over. Returns `status`.
  Status NoteFailure(Status status);

  Router* router = nullptr;
  StatementWaiter waiter;
  // The router's first one in this transaction. A snapshot from that time has unrepaired entries.
  topology::ClusterMapPointer repair_map;
  const access::Program* running_program = nullptr;  // Null between calls.
  bool is_repair = false;                            // See access::StatementOptions.
  MemoryReservation output_memory;                   // Of the statement's large locking reads.
  // The error that has ended the transaction during this statement.
  Status failure;
  // Null until the transaction sends a write call.
  std::unique_ptr<OpenTransaction> transaction;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_COORDINATOR_SESSION_STATE_H_
