#include "locking/resource_set.h"

#include <xxhash.h>

#include <algorithm>

namespace twinleaf::locking {
namespace {

Resource GetResource(uint64_t entry) { return entry >> 1; }
Mode GetMode(uint64_t entry) { return static_cast<Mode>(entry & 1); }

}  // namespace

Resource MakeNameResource(std::string_view database, std::string_view name) {
  const uint64_t seed = XXH3_64bits(database.data(), database.size());
  return (XXH3_64bits_withSeed(name.data(), name.size(), seed) >> 2) | (Resource{1} << 62);
}

ResourceSet ResourceSet::Decode(std::span<const uint64_t> encoded) {
  ResourceSet resources;
  for (const uint64_t entry : encoded) resources.Add(GetResource(entry), GetMode(entry));
  return resources;
}

void ResourceSet::Add(Resource resource, Mode mode) {
  const uint64_t entry = (resource << 1) | static_cast<uint64_t>(mode);
  auto* found = std::ranges::lower_bound(entries_, resource, {}, GetResource);
  if (found == entries_.end()) {
    entries_.push_back(entry);
  } else if (GetResource(*found) == resource) {
    *found |= entry;
  } else {
    entries_.insert(found, entry);
  }
}

void ResourceSet::AddAll(const ResourceSet& other) {
  for (const uint64_t entry : other.entries_) Add(GetResource(entry), GetMode(entry));
}

std::optional<Mode> ResourceSet::FindMode(Resource resource) const {
  std::optional<Mode> mode;
  for (const Resource candidate : {kAllResources, resource}) {
    const auto* found = std::ranges::lower_bound(entries_, candidate, {}, GetResource);
    if (found == entries_.end() || GetResource(*found) != candidate) continue;
    mode = std::max(mode.value_or(Mode::kRead), GetMode(*found));
  }
  return mode;
}

bool ResourceSet::ConflictsWith(Resource resource, Mode mode) const {
  if (resource == kAllResources) return mode == Mode::kWrite ? !empty() : HasWrites();
  const std::optional<Mode> own_mode = FindMode(resource);
  return own_mode.has_value() && std::max(*own_mode, mode) == Mode::kWrite;
}

bool ResourceSet::ConflictsWith(const ResourceSet& other) const {
  if (other.entries_.size() > entries_.size()) return other.ConflictsWith(*this);
  return std::ranges::any_of(other.entries_, [this](uint64_t entry) {
    return ConflictsWith(GetResource(entry), GetMode(entry));
  });
}

bool ResourceSet::HasWrites() const {
  return std::ranges::find(entries_, Mode::kWrite, GetMode) != entries_.end();
}

}  // namespace twinleaf::locking
