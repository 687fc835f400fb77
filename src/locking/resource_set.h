#ifndef TWINLEAF_LOCKING_RESOURCE_SET_H_
#define TWINLEAF_LOCKING_RESOURCE_SET_H_

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

namespace twinleaf::locking {

// A TableId, one of the two constants below, or a result of MakeNameResource(). It has 63 bits.
using Resource = uint64_t;

// A lock on it is a lock on every resource.
inline constexpr Resource kAllResources = 0;
// Every change of a schema or an account writes it.
inline constexpr Resource kDefinitions = Resource{1} << 32;

// Returns the resource of a name, whichever table or view has it. An empty `name` stands for the
// database itself.
Resource MakeNameResource(std::string_view database, std::string_view name);

enum class Mode : uint8_t { kRead, kWrite };

// The resources that a lock covers or that a transaction uses, each with its strongest mode. Two
// modes of one resource conflict unless both are kRead.
class ResourceSet {
 public:
  // Accepts any values, in any order.
  static ResourceSet Decode(std::span<const uint64_t> encoded);

  bool operator==(const ResourceSet&) const = default;

  void Add(Resource resource, Mode mode);
  void AddAll(const ResourceSet& other);
  void Clear() { entries_.clear(); }

  // Returns the strongest mode of `resource` and kAllResources, or nothing if both are absent.
  std::optional<Mode> FindMode(Resource resource) const;
  bool ConflictsWith(Resource resource, Mode mode) const;
  bool ConflictsWith(const ResourceSet& other) const;
  bool HasWrites() const;

  bool empty() const { return entries_.empty(); }
  std::span<const uint64_t> encoded() const { return {entries_.data(), entries_.size()}; }

 private:
  // Sorted. Each is a resource followed by one bit for the mode.
  absl::InlinedVector<uint64_t, 8> entries_;
};

}  // namespace twinleaf::locking

#endif  // TWINLEAF_LOCKING_RESOURCE_SET_H_
