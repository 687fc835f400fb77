#include "transaction/participant/locks/range_map.h"

#include <algorithm>
#include <iterator>

#include "base/check.h"

namespace twinleaf::transaction {

void RangeMap::AddClaim(const KeyRange& range, Claim claim) {
  UpdateClaims(range, [&](Claims& claims) {
    if (std::ranges::find(claims, claim) == claims.end()) claims.push_back(claim);
  });
}

void RangeMap::RemoveClaim(const KeyRange& range, Claim claim) {
  UpdateClaims(range, [&](Claims& claims) {
    auto* const position = std::ranges::find(claims, claim);
    if (position != claims.end()) claims.erase(position);
  });
}

bool RangeMap::CoversRange(const KeyRange& range, Claim claim) const {
  const Claim exclusive{claim.owner, access::LockMode::kExclusive};
  return !HasKey(range, [&](const Claims& claims) {
    return std::ranges::none_of(claims,
                                [&](Claim other) { return other == claim || other == exclusive; });
  });
}

LockOwner* RangeMap::FindOwner(const KeyRange& range,
                               absl::FunctionRef<bool(Claim)> predicate) const {
  LockOwner* owner = nullptr;
  HasKey(range, [&](const Claims& claims) {
    const auto* claim = std::ranges::find_if(claims, predicate);
    if (claim != claims.end()) owner = claim->owner;
    return owner != nullptr;
  });
  return owner;
}

RangeMap::Boundaries::iterator RangeMap::InsertBoundary(const std::string& key) {
  const auto next = boundaries_.lower_bound(key);
  if (next != boundaries_.end() && next->first == key) return next;
  Claims claims = next == boundaries_.begin() ? Claims() : std::prev(next)->second;
  claim_count_ += claims.size();
  return boundaries_.try_emplace(next, key, std::move(claims));
}

void RangeMap::UpdateClaims(const KeyRange& range, absl::FunctionRef<void(Claims&)> update) {
  TL_CHECK(range.Contains(range.begin));
  if (!range.end.empty()) InsertBoundary(range.end);
  bool is_inside = true;
  for (auto entry = InsertBoundary(range.begin); is_inside && entry != boundaries_.end();) {
    is_inside = range.end.empty() || entry->first < range.end;
    claim_count_ -= entry->second.size();
    if (is_inside) update(entry->second);
    const bool is_redundant = entry == boundaries_.begin()
                                  ? entry->second.empty()
                                  : entry->second == std::prev(entry)->second;
    if (!is_redundant) claim_count_ += entry->second.size();
    entry = is_redundant ? boundaries_.erase(entry) : std::next(entry);
  }
}

bool RangeMap::HasKey(const KeyRange& range,
                      absl::FunctionRef<bool(const Claims&)> predicate) const {
  auto next = boundaries_.upper_bound(range.begin);
  if (next == boundaries_.begin() ? predicate({}) : predicate(std::prev(next)->second)) return true;
  for (; next != boundaries_.end() && range.Contains(next->first); ++next) {
    if (predicate(next->second)) return true;
  }
  return false;
}

}  // namespace twinleaf::transaction
