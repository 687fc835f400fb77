#ifndef TWINLEAF_TRANSACTION_COORDINATOR_READ_MERGER_H_
#define TWINLEAF_TRANSACTION_COORDINATOR_READ_MERGER_H_

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "access/data_session.h"
#include "io/environment.h"

namespace twinleaf::transaction {

struct StatementWaiter;

// Lets the equal reads of one thread share a call, if many of them are concurrent. A read joins
// only a call that has not been sent, so it sees every write that was acknowledged before it began.
// Used only on that thread's loop. See docs/internals/admission.md.
class ReadMerger {
 public:
  using Chunks = std::vector<std::string>;

  // Reads are equal if these values are, so their results must depend on nothing else but the data.
  struct Key {
    bool operator==(const Key&) const = default;

    template <typename Hash>
    friend Hash AbslHashValue(Hash hash, const Key& key) {
      return Hash::combine(std::move(hash), key.program_id.first, key.account_id, key.partition,
                           key.shared_arguments, key.arguments);
    }

    access::Program::Id program_id;
    uint32_t account_id = 0;
    PartitionId partition = 0;
    std::string_view shared_arguments;
    std::string_view arguments;
  };

  struct Read {
    Key key;
    bool is_leaf_overloaded = false;  // Then two concurrent reads suffice for merging.
    StatementWaiter* waiter = nullptr;
    // Waits until the call may be sent.
    absl::FunctionRef<Status()> admit;
    // Chooses the call's timestamp, sends it, and waits for its first reply.
    absl::FunctionRef<StatusOr<std::unique_ptr<access::CallResult>>()> send;
    // Returns the only stream of such a result, or null unless that is complete and small.
    absl::FunctionRef<std::shared_ptr<const Chunks>(const access::CallResult&)> copy_output;
  };

  explicit ReadMerger(io::EventLoop* loop) : loop_(loop) {}

  // Returns the result of the read's own call, or the output of another's. Errors are never shared:
  // if a shared call fails, each of its reads makes its own.
  StatusOr<std::unique_ptr<access::CallResult>> RunRead(const Read& read);

 private:
  struct Group;

  // Exists while a read with that hash of its key is running.
  struct KeyState {
    uint32_t read_count = 0;
    uint32_t sent_count = 0;
    uint32_t overlap_count = 0;  // The reads that have begun while another was running.
    bool has_long_output = false;
    Group* open_group = nullptr;
  };

  StatusOr<std::unique_ptr<access::CallResult>> SendCall(size_t hash, const Read& read);
  StatusOr<std::unique_ptr<access::CallResult>> LeadGroup(size_t hash, const Read& read);
  // Returns null if the group has produced no output.
  static std::shared_ptr<const Chunks> JoinGroup(Group& group, StatementWaiter& waiter);

  io::EventLoop* loop_;
  absl::flat_hash_map<size_t, KeyState> keys_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_COORDINATOR_READ_MERGER_H_
