#ifndef TWINLEAF_MEMBERSHIP_MAP_REFRESHER_H_
#define TWINLEAF_MEMBERSHIP_MAP_REFRESHER_H_

#include "membership/master_link.h"
#include "membership/status_collector.h"
#include "membership/version_poller.h"

namespace twinleaf::membership {

// While an aggregator reaches neither a master nor a majority of the voters, fetches the map from
// any node that has a newer one. So open sessions cannot keep using revoked privileges on a leaf
// that knows of the change.
class MapRefresher {
 public:
  // `poller` and `collector` must run no callback after the destruction of this object.
  MapRefresher(const MasterLink* link, VersionPoller* poller, StatusCollector* collector)
      : link_(link), poller_(poller), collector_(collector) {}

  // Call it once in each heartbeat period, with the number of nodes in the map.
  void HandleTick(int node_count);

 private:
  const MasterLink* link_;
  VersionPoller* poller_;
  StatusCollector* collector_;
  int idle_tick_count_ = 0;  // Without a master, since the last poll.
  bool is_polling_ = false;
};

}  // namespace twinleaf::membership

#endif  // TWINLEAF_MEMBERSHIP_MAP_REFRESHER_H_
