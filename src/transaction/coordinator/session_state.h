#ifndef TWINLEAF_TRANSACTION_COORDINATOR_SESSION_STATE_H_
#define TWINLEAF_TRANSACTION_COORDINATOR_SESSION_STATE_H_

#include <concepts>
#include <memory>
#include <span>
#include <string_view>

#include "access/data_session.h"
#include "transaction/coordinator/call_upload.h"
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
};

// What the reads and the writes of one session share.
struct SessionState {
  // Starts `request`, sets the program, arguments and targets of `message` for it, and sends that.
  // A large call suspends the fiber.
  template <std::derived_from<Call> Message>
  void SendCall(const Invocation& invocation, Message& message, Request& request) {
    StartCall(invocation, message, request);
    const size_t argument_size = message.GetArgumentSize();
    if (IsLargeCall(invocation.program, argument_size)) [[unlikely]] {
      message.program_slot = 0;
      return UploadCall(
          invocation.program, argument_size,
          [&](ByteWriter& writer) { EncodeMessage(message, writer); }, request, waiter,
          *router->environment().compute_workers);
    }
    bool is_counted = true;
    if constexpr (std::is_same_v<Message, Read>) is_counted = !message.is_further_part;
    if (is_counted) request.window = CallAdmission::AddCall(request.link->windows, waiter.flow);
    message.program_slot = router->DefineProgramOnLink(*request.link, invocation.program);
    request.link->channel.Send(message);
  }
  // The part of SendCall() that does not depend on the type of the message.
  void StartCall(const Invocation& invocation, Call& message, Request& request);

  // Waits until the links of `targets` have room for a call, or returns an overload error.
  Status WaitForAdmission(std::span<const access::Target> targets);

  // Returns OK if the statement should try `partition` again.
  Status WaitBeforeRetry(PartitionId partition, RetryState& retry);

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
  // Of the transaction, or else the statement. Beyond the first few, it has only overloaded ones.
  absl::InlinedVector<const LinkWindows*, 4> called_links;
  // The error that has ended the transaction during this statement.
  Status failure;
  // Null until the transaction sends a write call.
  std::unique_ptr<OpenTransaction> transaction;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_COORDINATOR_SESSION_STATE_H_
