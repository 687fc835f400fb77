#ifndef TWINLEAF_AGGREGATOR_REPLICATION_CHANNEL_STORE_H_
#define TWINLEAF_AGGREGATOR_REPLICATION_CHANNEL_STORE_H_

#include <chrono>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "aggregator/replication/channel.pb.h"
#include "aggregator/replication/internal_session.h"
#include "base/gtid_set.h"

// The stored state of replication from other servers. The configuration is in the catalog. The
// progress is in tables of binlog::kReplicationDatabase, so that it commits together with the rows.
namespace twinleaf::aggregator {

using ChannelMap = std::map<std::string, ReplicationChannel>;  // By name.

StatusOr<ChannelMap> ReadChannels(const SqlThread& thread);
void PutChannel(ReplicationChannel channel, catalog::CatalogEditor& editor);
void DeleteChannel(std::string_view name, catalog::CatalogEditor& editor);

// Returns the identity with which a channel that has been started applies changes.
Identity MakeChannelIdentity(const ReplicationChannel& channel);
// Returns an identity that needs no account, and has privileges only on the progress tables.
Identity MakeProgressIdentity();

// Records the cluster whose forced recoveries invalidate the channel's position from now on, unless
// the channel has run in that cluster before.
void BindToCluster(const SqlThread& thread, ReplicationChannel& channel);
bool IsBoundToCluster(const SqlThread& thread, const ReplicationChannel& channel);
// Fails if the applied GTIDs may not describe the rows, because of a forced recovery.
Status CheckChannelPosition(const SqlThread& thread, const ReplicationChannel& channel);

// Creates the tables that the following functions need, unless they exist.
Status CreateProgressTables(InternalSession& session);

// Returns the transactions that channels have applied.
StatusOr<GtidSet> ReadAppliedGtids(InternalSession& session);
// Adds `gtids`, which all have `uuid`, in the open transaction. Fails with errors::kRetryable if
// one of them has been applied before.
Status AddAppliedGtids(const std::string& uuid, const GtidSet& gtids, InternalSession& session);

// Only the run `run_id` of the channel can commit after this. With zero, no run can.
Status AdmitChannelRun(const std::string& name, uint64_t run_id, InternalSession& session);

struct ChannelStatus {
  std::string connection_error;  // Empty while it receives events.
  std::optional<Duration> lag;
};
// Fails with errors::kRetryable unless the run of `channel` is admitted.
Status WriteChannelStatus(const ReplicationChannel& channel, const ChannelStatus& status,
                          InternalSession& session);
// A connected channel that is idle writes its status about this often. If it has not done so for
// twice this period, it is busy or blocked, and the time since then counts as lag.
inline constexpr Duration kChannelStatusPeriod = std::chrono::seconds(1);
StatusOr<ChannelStatus> ReadChannelStatus(const std::string& name, InternalSession& session);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_REPLICATION_CHANNEL_STORE_H_
