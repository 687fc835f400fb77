#include "locking/lock_registry.h"

#include <algorithm>
#include <utility>

namespace twinleaf::locking {
namespace {

ResourceSet DecodeResources(const auto& message) {
  const auto& encoded = message.resources();
  return ResourceSet::Decode({encoded.data(), static_cast<size_t>(encoded.size())});
}

// The global read lock and the backup lock. Their holder can also take table locks.
bool IsInstanceLock(const LockRegistry::Entry& lock) {
  return lock.resources.FindMode(kDefinitions) == Mode::kRead;
}

}  // namespace

bool LockRegistry::Entry::IsEnforcedBy(ThreadId thread_id) const {
  const auto& thread_ids = request.enforcing_thread_ids();
  return std::binary_search(thread_ids.begin(), thread_ids.end(), thread_id);
}

std::optional<LockReply> LockRegistry::HandleRequest(
    LockId id, const LockRequest& request, MonotonicTime now,
    absl::FunctionRef<bool(const Entry&)> is_drained) {
  const auto [found, is_new] = entries_.try_emplace(id);
  Entry& entry = found->second;
  if (is_new) {
    entry.id = id;
    entry.resources = DecodeResources(request);
  } else if (request.send_time() < entry.request.send_time()) {
    return std::nullopt;
  }
  if (request.attempt() != entry.request.attempt()) entry.enforcement_time.reset();
  entry.request = request;
  entry.expiry_time = now + kLeaseDuration;

  LockReply reply;
  reply.set_attempt(request.attempt());
  reply.set_send_time(request.send_time());
  reply.set_reply_time(EncodeTime(now));
  if (!entry.enforcement_time && HasPrecedingLock(entry)) {
    reply.set_state(LockReply::BLOCKED);
  } else if (entry.enforcement_time || is_drained(entry)) {
    entry.enforcement_time = entry.enforcement_time.value_or(now);
    reply.set_state(LockReply::ENFORCING);
    reply.set_enforcement_time(EncodeTime(*entry.enforcement_time));
  }
  return reply;
}

ConflictReply LockRegistry::HandleQuery(const ConflictQuery& query, ThreadId sender_id) const {
  const ResourceSet resources = DecodeResources(query);
  ConflictReply reply;
  for (const auto& [id, entry] : entries_) {
    // A lock that lists no thread yet may be waiting for the sender's statement.
    if (!entry.request.enforcing_thread_ids().empty() && !entry.IsEnforcedBy(sender_id) &&
        entry.resources.ConflictsWith(resources)) {
      reply.set_has_conflict(true);
    }
  }
  return reply;
}

void LockRegistry::RemoveExpired(MonotonicTime now) {
  std::erase_if(entries_, [now](const auto& item) { return item.second.HasEnded(now); });
}

bool LockRegistry::IsQueued(const Entry& entry) const {
  return !entry.request.is_granted() && !entry.enforcement_time &&
         std::ranges::any_of(entries_, [&](const auto& item) {
           return item.second.request.is_granted() &&
                  item.second.resources.ConflictsWith(entry.resources);
         });
}

const LockRegistry::Entry* LockRegistry::FindEntry(LockId id) const {
  const auto found = entries_.find(id);
  return found == entries_.end() ? nullptr : &found->second;
}

bool LockRegistry::DelaysLock(const Entry& earlier, const Entry& later) const {
  // The session of `later` may hold the lock for which `earlier` waits, unless both are table
  // locks.
  return std::ranges::none_of(entries_, [&](const auto& item) {
    const Entry& held = item.second;
    return held.request.is_granted() && held.resources.ConflictsWith(earlier.resources) &&
           (IsInstanceLock(held) || IsInstanceLock(later));
  });
}

bool LockRegistry::HasPrecedingLock(const Entry& entry) const {
  const auto get_order = [](const Entry& lock) {
    return std::pair(lock.request.priority(), lock.id);
  };
  return std::ranges::any_of(entries_, [&](const auto& item) {
    const Entry& other = item.second;
    if (other.id == entry.id || !other.resources.ConflictsWith(entry.resources)) return false;
    if (other.enforcement_time) return true;
    if (entry.request.is_granted()) return false;
    return other.request.is_granted() ||
           (get_order(other) < get_order(entry) && DelaysLock(other, entry));
  });
}

}  // namespace twinleaf::locking
