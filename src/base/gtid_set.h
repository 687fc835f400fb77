#ifndef TWINLEAF_BASE_GTID_SET_H_
#define TWINLEAF_BASE_GTID_SET_H_

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>

#include "base/status.h"

namespace twinleaf {

inline constexpr size_t kUuidSize = 16;

// Returns the usual text of the first kUuidSize bytes of `uuid`.
std::string FormatUuid(std::string_view uuid);

// Returns whether `tag` can be the tag of a GTID, and is in lower case.
bool IsValidGtidTag(std::string_view tag);

// A set of MySQL's global transaction identifiers (GTIDs). A GTID is the UUID of a server, as
// kUuidSize bytes, an optional tag, and a number from 1. A `uuid` parameter ends with the tag.
class GtidSet {
 public:
  // These read MySQL's text and binary forms. They fail with errors::kMalformedGtidSet.
  static StatusOr<GtidSet> Parse(std::string_view text);
  static StatusOr<GtidSet> Decode(std::string_view bytes);

  std::string Format() const;
  std::string Encode() const;

  // Adds the numbers from `first` to `last`, which are none if `last` is lower.
  void AddRange(const std::string& uuid, uint64_t first, uint64_t last);
  void AddSet(const GtidSet& other);
  void SubtractSet(const GtidSet& other);
  // Removes the GTIDs whose UUID does not occur in `other`.
  void RetainServersOf(const GtidSet& other);

  bool Contains(const std::string& uuid, uint64_t number) const;
  // Returns the lowest number of `uuid` that the set lacks.
  uint64_t FindFirstMissingNumber(const std::string& uuid) const;
  // Returns zero if the set has no number of `uuid`.
  uint64_t GetLastNumber(const std::string& uuid) const;
  // Returns the servers, without tags.
  std::set<std::string> ListUuids() const;
  bool HasTags() const;
  bool operator==(const GtidSet&) const = default;
  bool empty() const { return ranges_.empty(); }

 private:
  void RemoveRange(const std::string& uuid, uint64_t first, uint64_t last);

  // The last number by the UUID and the first number. No two ranges overlap or are adjacent.
  std::map<std::pair<std::string, uint64_t>, uint64_t> ranges_;
};

}  // namespace twinleaf

#endif  // TWINLEAF_BASE_GTID_SET_H_
