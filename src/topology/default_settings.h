#ifndef TWINLEAF_TOPOLOGY_DEFAULT_SETTINGS_H_
#define TWINLEAF_TOPOLOGY_DEFAULT_SETTINGS_H_

#include <cstdint>

namespace twinleaf::topology {

// Of ClusterSettings.spare_delay_seconds in a new cluster.
inline constexpr uint32_t kDefaultSpareDelaySeconds = 10;

}  // namespace twinleaf::topology

#endif  // TWINLEAF_TOPOLOGY_DEFAULT_SETTINGS_H_
