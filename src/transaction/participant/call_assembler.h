#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_CALL_ASSEMBLER_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_CALL_ASSEMBLER_H_

#include "absl/functional/any_invocable.h"
#include "transaction/participant/shard_state.h"

namespace twinleaf::transaction {

// Receives large calls: reserves their memory, collects their parts, and loads their programs on a
// compute worker.
class CallAssembler {
 public:
  // Starts the encoded call, whose program is in slot 0. Returns false if it is malformed.
  using CallHandler = absl::AnyInvocable<bool(Peer&, std::string_view message)>;

  CallAssembler(ShardState* shard, const ProgramCache* programs, CallHandler handler)
      : shard_(*shard),
        programs_(*programs),
        handler_(std::move(handler)),
        fibers_(shard->environment.loop) {}

  void HandlePart(Peer& peer, const CallPart& part);

 private:
  // Both arguments are valid until the first wait.
  void ReceiveCall(Peer& peer, const CallPart& first_part);

  ShardState& shard_;
  const ProgramCache& programs_;
  CallHandler handler_;
  io::FiberGroup fibers_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_CALL_ASSEMBLER_H_
