#include "aggregator/session/user_locks.h"

#include <algorithm>
#include <utility>

#include "aggregator/session/session.h"
#include "base/errors.h"
#include "io/phase_timer.h"

namespace twinleaf::aggregator {
namespace {

constexpr size_t kMaxLockCount = 1024;
constexpr Duration kMinRetryDelay = std::chrono::milliseconds(4);
constexpr Duration kMaxRetryDelay = std::chrono::milliseconds(200);
// It covers an election.
constexpr Duration kConfirmationTimeout = std::chrono::seconds(3);

}  // namespace

const UserLockClaim* UserLockTable::FindClaim(const std::string& name) const {
  for (const PendingLockRelease& unsettled : pending_lock_releases) {
    if (unsettled.name == name && !unsettled.IsSettled()) return &unsettled.claim;
  }
  const auto entry = claims.find(name);
  return entry == claims.end() ? nullptr : &entry->second;
}

void UserLockTable::CompletePendingReleases(topology::ControlClient& control) {
  std::erase_if(pending_lock_releases,
                [](const PendingLockRelease& unsettled) { return unsettled.IsSettled(); });
  for (const PendingLockRelease& unsettled : pending_lock_releases) {
    if (!*unsettled.needs_master) continue;
    // This changes nothing, and the master answers it only after all earlier proposals are
    // committed.
    topology::MapChange change;
    change.mutable_settings();
    control.SubmitChange(std::move(change),
                         [needs_master = unsettled.needs_master](const Status& status) {
                           if (status.ok()) *needs_master = false;
                         });
  }
}

Status CheckUserLockGrant(const topology::Node* local_node, uint64_t map_version) {
  if (local_node != nullptr && local_node->failure_map_version() <= map_version) return OkStatus();
  return MakeError(errors::kConnectionAborted,
                   "The session has lost its user-level locks, because its aggregator was declared "
                   "down");
}

StatusOr<bool> UserLocks::Acquire(const std::string& name, Duration timeout) {
  if (const auto held = acquisition_counts_.find(name); held != acquisition_counts_.end()) {
    TL_RETURN_IF_ERROR(ConfirmLocks());
    ++held->second;
    return true;
  }
  if (acquisition_counts_.size() >= kMaxLockCount) {
    return MakeError(errors::kInvalidArgument, "A session can hold at most {} user-level locks",
                     kMaxLockCount);
  }
  const SqlThread& thread = session_->thread();
  const MonotonicTime start_time = thread.GetTime();
  for (Duration delay = kMinRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    const StatusOr<std::optional<UserLockClaim>> conflict = TryToAcquire(name);
    if (conflict.ok() && !conflict->has_value()) return true;
    if (thread.GetTime() - start_time >= timeout) {
      if (!conflict.ok()) return conflict.status();
      // Claims that are not granted can all be withdrawn, so they do not end the attempt.
      if ((*conflict)->is_granted()) return false;
    }
    const io::PhaseScope phase(Phase::kLockWait);
    TL_RETURN_IF_ERROR(session_->Sleep(Duration((*thread.environment().random)() % delay.count())));
  }
}

StatusOr<bool> UserLocks::Release(const std::string& name) {
  const auto held = acquisition_counts_.find(name);
  if (held == acquisition_counts_.end()) return false;
  const Status confirmation = ConfirmLocks();
  if (--held->second == 0) {
    acquisition_counts_.erase(held);
    DeleteClaim(name);
    if (acquisition_counts_.empty()) SetFencingToken(0);
  }
  TL_RETURN_IF_ERROR(confirmation);
  return true;
}

StatusOr<uint64_t> UserLocks::ReleaseAll() {
  if (acquisition_counts_.empty()) return 0;
  const Status confirmation = ConfirmLocks();
  const uint64_t count = DeleteClaims();
  SetFencingToken(0);
  TL_RETURN_IF_ERROR(confirmation);
  return count;
}

Status UserLocks::ConfirmLocks() {
  SqlThread& thread = session_->thread();
  const MonotonicTime deadline = thread.GetTime() + kConfirmationTimeout;
  while (true) {
    const bool is_map_current = thread.SynchronizeMetadata(UINT64_MAX).ok();
    TL_RETURN_IF_ERROR(CheckUserLockGrant(thread.FindLocalNode(), fencing_token_));
    if (is_map_current) return OkStatus();
    if (thread.GetTime() >= deadline) {
      return MakeError(errors::kNoMaster,
                       "No master can confirm that the session has kept its user-level locks");
    }
    TL_RETURN_IF_ERROR(session_->Sleep(kMaxRetryDelay));
  }
}

ddl::HeldUserLocks UserLocks::ListLocks() const {
  ddl::HeldUserLocks locks{session_->identity().connection_id};
  for (const auto& [name, count] : acquisition_counts_) locks.names.push_back(name);
  return locks;
}

void UserLocks::DeleteClaim(const std::string& name) {
  UserLockTable& table = session_->thread().user_locks();
  PendingLockRelease unsettled{name, std::move(table.claims.extract(name).mapped()),
                               session_->transaction().data().WatchUndecidedCommits(),
                               std::make_shared<bool>(needs_master_)};
  if (unsettled.IsSettled()) return;
  table.pending_lock_releases.push_back(std::move(unsettled));
}

uint64_t UserLocks::DeleteClaims() {
  uint64_t total_count = 0;
  for (const auto& [name, count] : std::exchange(acquisition_counts_, {})) {
    DeleteClaim(name);
    total_count += count;
  }
  return total_count;
}

void UserLocks::SetFencingToken(uint64_t map_version) {
  fencing_token_ = map_version;
  if (map_version == 0) needs_master_ = false;
  session_->transaction().data().SetFencingToken(map_version);
}

StatusOr<std::optional<uint32_t>> UserLocks::FindOwner(const std::string& name) {
  if (acquisition_counts_.contains(name)) {
    TL_RETURN_IF_ERROR(ConfirmLocks());
    return session_->identity().connection_id;
  }
  TL_ASSIGN_OR_RETURN(const std::optional<UserLockClaim> claim, FindOtherClaim(name));
  if (!claim || !claim->is_granted()) return std::nullopt;
  return claim->connection_id();
}

StatusOr<std::optional<UserLockClaim>> UserLocks::FindOtherClaim(const std::string& name,
                                                                 UserLockClaim* own_claim) {
  SqlThread& thread = session_->thread();
  const uint64_t min_map_version = thread.user_locks().min_map_version;
  // An aggregator that is missing from the synchronized map has no earlier claim. Without a
  // master, none can join.
  thread.SynchronizeMetadata(0).IgnoreError();
  PeerRequest request;
  request.set_kind(PeerRequest::FIND_USER_LOCK);
  request.set_lock_name(name);
  request.set_map_version(thread.control().GetMap()->version());
  if (own_claim != nullptr) own_claim->set_map_version(request.map_version());
  const topology::Node* node = thread.FindLocalNode();
  if (node == nullptr || node->is_down() || request.map_version() < min_map_version) {
    return MakeError(errors::kRetryable,
                     "This aggregator cannot look up the user-level lock '{}', because it is cut "
                     "off from the master; try restarting transaction",
                     name);
  }
  const PeerService::Replies answers = thread.peers().Broadcast(request);
  std::optional<UserLockClaim> claim;
  for (const PeerReply& reply : answers.replies) {
    if (!reply.has_lock_claim() ||
        (!reply.lock_claim().is_granted() &&
         reply.lock_claim().connection_id() == session_->identity().connection_id)) {
      continue;
    }
    claim = reply.lock_claim();
    if (claim->is_granted()) return claim;
  }
  if (answers.is_complete) return claim;
  return MakeError(
      errors::kRetryable,
      "An aggregator that may hold the user-level lock '{}' did not answer, or has restarted "
      "and waits for a master; try restarting transaction",
      name);
}

StatusOr<std::optional<UserLockClaim>> UserLocks::TryToAcquire(const std::string& name) {
  auto& table = session_->thread().user_locks().claims;
  const auto [entry, is_inserted] = table.try_emplace(name);
  // A claim of this thread may be withdrawn and renewed indefinitely while the owner is elsewhere.
  if (!is_inserted) {
    TL_ASSIGN_OR_RETURN(const std::optional<UserLockClaim> claim, FindOtherClaim(name));
    return claim.value_or(UserLockClaim());
  }
  entry->second.set_connection_id(session_->identity().connection_id);
  StatusOr<std::optional<UserLockClaim>> conflict = FindOtherClaim(name, &entry->second);
  // A new token must not revive the session's earlier locks.
  const uint64_t oldest_version =
      fencing_token_ != 0 ? fencing_token_ : entry->second.map_version();
  if (!CheckUserLockGrant(session_->thread().FindLocalNode(), oldest_version).ok()) {
    conflict = MakeError(errors::kRetryable,
                         "This aggregator was declared down while it acquired the user-level lock "
                         "'{}'; try restarting transaction",
                         name);
  }
  if (conflict.ok() && !conflict->has_value()) {
    entry->second.set_is_granted(true);
    acquisition_counts_[name] = 1;
    SetFencingToken(entry->second.map_version());
  } else {
    table.erase(entry);
  }
  return conflict;
}

}  // namespace twinleaf::aggregator
