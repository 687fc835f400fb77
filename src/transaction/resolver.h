#ifndef TWINLEAF_TRANSACTION_RESOLVER_H_
#define TWINLEAF_TRANSACTION_RESOLVER_H_

#include <absl/container/btree_map.h>
#include <absl/functional/any_invocable.h>

#include <span>
#include <string>

#include "io/environment.h"
#include "rpc/transport.h"
#include "topology/control_client.h"
#include "transaction/protocol/protocol.h"

namespace twinleaf::transaction {

// Returns whether the partition has neither a branch nor an outcome of the transaction.
inline bool IsAbsent(TransactionState state) {
  return state == TransactionState::kAborted || state == TransactionState::kExpired;
}

// What a set of partitions knows about a transaction.
struct Resolution {
  // kPrepared if all of them are prepared; kUnavailable after a timeout.
  TransactionState state = TransactionState::kUnavailable;
  // The commit timestamp, or the highest prepare timestamp.
  Timestamp timestamp = 0;
  // Of a committed autocommit write.
  std::string output;
  // A partition has said so; see ResolveReply.
  bool is_outcome_needed = false;
};

// Repeats Resolve messages to the current primaries of a set of partitions until they have
// answered. Coordinators and leaf shards both use it.
class Resolver {
 public:
  using Sender = absl::AnyInvocable<void(rpc::Endpoint, const Resolve&)>;
  using Callback = absl::AnyInvocable<void(Resolution, std::span<const PartitionId>)>;

  static constexpr Duration kNoTimeout = std::chrono::years(1);

  using LinkCloser = absl::AnyInvocable<void(rpc::Endpoint)>;

  // The optional `close_link` gets the receivers of unanswered queries, so that TCP's backoff does
  // not outlast a network cut.
  Resolver(const io::Environment& environment, topology::ControlClient* control, Sender send,
           LinkCloser close_link = nullptr);

  // Runs `callback` with `partitions`, later and once: when all of them have answered, when one
  // knows the outcome that a query asks for, or after `timeout`.
  void Start(Resolve::Action action, TransactionId transaction, Timestamp timestamp,
             std::span<const PartitionId> partitions, Duration timeout, Callback callback);

  void HandleReply(const ResolveReply& reply);

  // Sends again to the partitions whose epoch has changed.
  void HandleMapChanged();

 private:
  struct Operation {
    Resolve::Action action{};
    TransactionId transaction;
    Timestamp timestamp = 0;
    absl::InlinedVector<PartitionId, 4> partitions;  // Sorted.
    // By index in `partitions`: the epoch of the last attempt, or kAnswered.
    absl::InlinedVector<Epoch, 4> sent_epochs;
    size_t unanswered_count = 0;
    Timestamp highest_timestamp = 0;
    int ticks_until_retry = 0;
    int ticks_until_timeout = 0;
    bool is_outcome_needed = false;
    bool is_silent = false;  // It has had no reply since the last check of the links.
    Callback callback;
  };
  using Operations = absl::btree_map<uint64_t, Operation>;

  void SendMessages(uint64_t id, Operation& operation, bool only_new_epochs);
  void Finish(Operations::iterator entry, Resolution resolution);
  void Tick();
  void CloseSilentLinks();

  topology::ControlClient* control_;
  Sender send_;
  LinkCloser close_link_;
  int ticks_until_link_check_ = 0;
  Operations operations_;
  // Starts at a random value, because a reply can outlive the boot that asked for it.
  uint64_t next_operation_id_;
  io::Timer timer_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_RESOLVER_H_
