#ifndef TWINLEAF_AGGREGATOR_REPLICATION_BINARY_LOG_H_
#define TWINLEAF_AGGREGATOR_REPLICATION_BINARY_LOG_H_

#include <optional>
#include <string_view>

#include "aggregator/connection/client_channel.h"
#include "aggregator/statements/handlers.h"
#include "base/gtid_set.h"

// The statements, variables and commands of the binary log. A session reads the global stream,
// unless its user name ends in "_stream_N". See docs/operations/binary-log.md.
namespace twinleaf::aggregator {

Status SetBinaryLogging(bool is_enabled, Session& session);

// The transactions of other servers that SET GLOBAL gtid_purged has declared part of the data.
GtidSet GetImportedGtids(const Metadata& metadata);
Status AddImportedGtids(GtidSet gtids, const Metadata& metadata, ClusterVersion active_version,
                        catalog::CatalogEditor& editor);

// Returns nothing unless the binary log determines the variable `name`. It can wait.
StatusOr<std::optional<Value>> FindBinaryLogVariable(std::string_view name,
                                                     const topology::ClusterMap& map,
                                                     const Session& session);

Status ShowBinaryLogStatus(const Request& request);
Status ShowBinaryLogs(const Request& request);

// Carries out COM_BINLOG_DUMP or COM_BINLOG_DUMP_GTID, except for the final message.
Status DumpBinaryLog(std::string_view arguments, bool has_gtids, Session& session,
                     ClientChannel& channel, absl::FunctionRef<Status()> check_connection);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_REPLICATION_BINARY_LOG_H_
