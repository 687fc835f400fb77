#ifndef TWINLEAF_CONSENSUS_PROTOCOL_H_
#define TWINLEAF_CONSENSUS_PROTOCOL_H_

#include <chrono>
#include <cstdint>
#include <map>
#include <random>
#include <set>

#include "base/identifiers.h"
#include "base/time.h"
#include "consensus/register.pb.h"
#include "rpc/transport.h"

// What the three roles of the register share.
namespace twinleaf::consensus {

inline constexpr Duration kRoundPeriod = std::chrono::milliseconds(100);
// A voter that has not heard from its leader for this long normally grants pre-votes.
inline constexpr Duration kLeaderTimeout = std::chrono::milliseconds(700);

// Returns the part of `term` that counts elections.
inline uint64_t GetTermNumber(uint64_t term) { return term >> 32; }
inline uint64_t GetFirstTerm(uint64_t term_number) { return term_number << 32; }

// Returns a term above `term`. Its low half is random, so that a term has one leader even if
// a candidate or a voter has returned with an old disk.
inline uint64_t CreateNextTerm(uint64_t term, std::mt19937_64& random) {
  return GetFirstTerm(GetTermNumber(term) + 1) | (random() >> 32);
}

Value CopyWithoutPayload(const Value& value);

bool IsNewer(const Value& left, const Value& right);

// The nodes that have agreed, each with whether it is verified.
using Votes = std::map<NodeId, bool>;

// Returns whether `votes` hold, for each voter set of `value`, a majority of verified voters or
// all voters. A voter that has restarted may have an old disk, so it is unverified until a leader
// has brought it up to date.
bool IsQuorum(const Value& value, const Votes& votes);

// Returns whether some node of `votes` has accepted each value that the voters of `value` have
// committed, provided that at most one of them has an old disk.
bool IsReadQuorum(const Value& value, const Votes& votes);

// Returns the members of both voter sets of `value`.
std::set<NodeId> GetAllVoters(const Value& value);

inline void SendMessage(rpc::Transport& transport, NodeId receiver_id,
                        const RegisterMessage& message) {
  transport.SendProtobuf({receiver_id, kControlShard}, rpc::Service::kConsensus, message);
}

}  // namespace twinleaf::consensus

#endif  // TWINLEAF_CONSENSUS_PROTOCOL_H_
