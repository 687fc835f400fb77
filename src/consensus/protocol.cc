#include "consensus/protocol.h"

#include <utility>

namespace twinleaf::consensus {
namespace {

// The votes within one voter set.
struct VoteCount {
  VoteCount(const google::protobuf::RepeatedField<uint64_t>& voter_ids, const Votes& votes)
      : voter_count(voter_ids.size()) {
    for (const NodeId voter_id : voter_ids) {
      const auto vote = votes.find(voter_id);
      if (vote == votes.end()) continue;
      ++vote_count;
      if (vote->second) ++verified_count;
    }
  }

  bool IsQuorum() const { return 2 * verified_count > voter_count || vote_count == voter_count; }
  bool IsReadQuorum() const { return IsQuorum() || 2 * (vote_count - 1) > voter_count; }

  int voter_count = 0;
  int vote_count = 0;
  int verified_count = 0;
};

}  // namespace

Value CopyWithoutPayload(const Value& value) {
  Value copy;
  copy.set_index(value.index());
  copy.set_term(value.term());
  *copy.mutable_voter_ids() = value.voter_ids();
  *copy.mutable_previous_voter_ids() = value.previous_voter_ids();
  return copy;
}

bool IsNewer(const Value& left, const Value& right) {
  return std::pair(left.index(), left.term()) > std::pair(right.index(), right.term());
}

bool IsQuorum(const Value& value, const Votes& votes) {
  return !value.voter_ids().empty() && VoteCount(value.voter_ids(), votes).IsQuorum() &&
         VoteCount(value.previous_voter_ids(), votes).IsQuorum();
}

bool IsReadQuorum(const Value& value, const Votes& votes) {
  return !value.voter_ids().empty() && VoteCount(value.voter_ids(), votes).IsReadQuorum() &&
         VoteCount(value.previous_voter_ids(), votes).IsReadQuorum();
}

std::set<NodeId> GetAllVoters(const Value& value) {
  std::set<NodeId> voter_ids(value.voter_ids().begin(), value.voter_ids().end());
  voter_ids.insert(value.previous_voter_ids().begin(), value.previous_voter_ids().end());
  return voter_ids;
}

}  // namespace twinleaf::consensus
