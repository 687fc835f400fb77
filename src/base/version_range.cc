#include "base/version_range.h"

#include <fmt/core.h>

#include "base/cluster_version.h"
#include "base/errors.h"

namespace twinleaf {

std::string FormatVersionRange(const VersionRange& range) {
  return range.min == range.max ? fmt::format("cluster version {}", range.min)
                                : fmt::format("cluster versions {} to {}", range.min, range.max);
}

Release GetCurrentRelease() { return {TWINLEAF_VERSION, cluster_version::kSupported}; }

Status CheckVersionIsSupported(const Release& release, ClusterVersion version,
                               std::string_view owner) {
  if (release.versions.Contains(version)) return OkStatus();
  return MakeError(
      errors::kUnsupported, "{} has cluster version {}, but release {} supports only {}; {}", owner,
      version, release.name, FormatVersionRange(release.versions),
      version > release.versions.max
          ? "start this node with the newer release, since a finalized upgrade cannot be rolled "
            "back"
          : "upgrade to each release in between first, and run FINALIZE UPGRADE after each");
}

}  // namespace twinleaf
