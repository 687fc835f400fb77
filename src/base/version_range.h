#ifndef TWINLEAF_BASE_VERSION_RANGE_H_
#define TWINLEAF_BASE_VERSION_RANGE_H_

#include <cstdint>
#include <string>
#include <string_view>

#include "base/status.h"

namespace twinleaf {

// Names one set of message, record and file formats. base/cluster_version.h lists the values.
using ClusterVersion = uint32_t;

// The cluster versions from `min` to `max`, inclusive.
struct VersionRange {
  bool Contains(ClusterVersion version) const { return min <= version && version <= max; }
  bool Overlaps(const VersionRange& other) const { return min <= other.max && other.min <= max; }

  ClusterVersion min = 0;
  ClusterVersion max = 0;
};

// Returns "cluster version 5" or "cluster versions 5 to 6".
std::string FormatVersionRange(const VersionRange& range);

// A build of the server, and the cluster versions whose formats it can read and write.
struct Release {
  std::string name;
  VersionRange versions;
};

// Returns the release of this build. Only tests run a node as another one.
Release GetCurrentRelease();

// Returns errors::kUnsupported, with the remedy, unless `release` supports `version`. `owner` names
// what has that version, such as a data directory.
Status CheckVersionIsSupported(const Release& release, ClusterVersion version,
                               std::string_view owner);

}  // namespace twinleaf

#endif  // TWINLEAF_BASE_VERSION_RANGE_H_
