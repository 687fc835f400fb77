#include "transaction/coordinator/forwarded_writes.h"

#include <string>
#include <utility>

#include "base/errors.h"
#include "transaction/coordinator/message_exchange.h"

namespace twinleaf::transaction {
namespace {

Status CopyBranch(SessionState& session, const ClusterSnapshot& snapshot, PartitionId partition) {
  OpenTransaction& transaction = *session.transaction;
  uint64_t index = transaction.copy_positions[partition].next_index;
  // After an error, the next attempt replaces the whole copy.
  transaction.copy_positions.erase(partition);
  for (bool has_more = true; has_more;) {
    TL_ASSIGN_OR_RETURN(
        const std::string chunk,
        ExchangeMessage(session, transaction.FindBranchLink(partition),
                        FetchWrites{0, transaction.start_timestamp(), partition, index}));
    StoreWrites message{0, snapshot.id(), transaction.start_timestamp(), partition, index == 0};
    ByteReader reader(chunk);
    index = reader.ReadVarint();
    message.batch = reader.ReadString();
    if (!reader.ok()) return MakeError(errors::kInternal, "a leaf has sent malformed writes");
    has_more = !message.batch.empty();
    if (has_more || message.is_first) {
      TL_RETURN_IF_ERROR(ExchangeMessage(session, snapshot.FindLink(partition), message).status());
    }
  }
  transaction.copy_positions[partition] = {index, transaction.GetLastCallNumber()};
  return OkStatus();
}

}  // namespace

Status CopyForwardedWrites(SessionState& session, const ClusterSnapshot& snapshot,
                           std::span<const access::Target> targets) {
  for (const access::Target& target : targets) {
    const Link* branch_link = session.transaction->FindBranchLink(target.partition);
    if (branch_link == nullptr) continue;
    const Link* snapshot_link = snapshot.FindLink(target.partition);
    if (IsUsable(snapshot_link) && snapshot_link != branch_link) {
      TL_RETURN_IF_ERROR(CopyBranch(session, snapshot, target.partition));
    }
  }
  return OkStatus();
}

}  // namespace twinleaf::transaction
