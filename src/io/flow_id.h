#ifndef TWINLEAF_IO_FLOW_ID_H_
#define TWINLEAF_IO_FLOW_ID_H_

#include <cstdint>
#include <tuple>
#include <utility>

namespace twinleaf::io {

// Names a flow: the requests that have one share of a thread. See docs/internals/admission.md.
struct FlowId {
  bool operator==(const FlowId&) const = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const FlowId& id) {
    return Hash::combine(std::move(hash), uint64_t{id.account} << 32 | id.shape, id.is_admitted);
  }

  // The encoding in messages between nodes.
  auto GetFields() { return std::tie(account, shape, is_admitted); }
  auto GetFields() const { return std::tie(account, shape, is_admitted); }

  uint32_t account = 0;      // See access::DataSession::account_id().
  uint32_t shape = 0;        // A hash that is equal for statements that differ only in literals.
  bool is_admitted = false;  // The request continues a transaction or statement.
};

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_FLOW_ID_H_
