#ifndef TWINLEAF_AGGREGATOR_SQL_THREAD_H_
#define TWINLEAF_AGGREGATOR_SQL_THREAD_H_

#include <absl/functional/function_ref.h>

#include <chrono>
#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "aggregator/connection/connection_memory.h"
#include "aggregator/diagnostics/statement_statistics.h"
#include "aggregator/metadata.h"
#include "aggregator/peer_service.h"
#include "aggregator/replication/channel_runner.h"
#include "aggregator/server_state.h"
#include "aggregator/session/expiration_control.h"
#include "aggregator/session/temporary_storage.h"
#include "aggregator/session/user_locks.h"
#include "aggregator/statements/statement_cache.h"
#include "aggregator/table_statistics/table_analyzer.h"
#include "binlog/indexer.h"
#include "binlog/leaf_client.h"
#include "ddl/load/load_stage_client.h"
#include "ddl/schema_service.h"
#include "io/long_work.h"
#include "locking/lock_service.h"
#include "sql/normalizer.h"
#include "topology/copy_checker.h"

namespace twinleaf::aggregator {

// What the sessions of one SQL thread share. Used only on its loop.
class SqlThread {
 public:
  SqlThread(ServerState* server, size_t index, const SqlThreadResources& resources,
            PeerService::RequestHandler peer_handler);

  ServerState& server() const { return *server_; }
  const ServerOptions& options() const { return server_->options; }
  const io::Environment& environment() const { return resources_.environment; }
  access::DataClient& data_client() const { return *resources_.data_client; }
  topology::ControlClient& control() const { return *resources_.control_client; }
  ClusterVersion GetClusterVersion() const { return resources_.transport->GetClusterVersion(); }
  ServerStatistics& statistics() const { return *statistics_; }
  PhaseHistograms& phase_histograms() const { return *phase_histograms_; }
  StatementCache& statements() { return statements_; }
  StatementStatistics& statement_statistics() { return statement_statistics_; }
  TableAnalyzer& table_analyzer() { return table_analyzer_; }
  io::LongWorkScheduler& long_work() { return long_work_; }
  ddl::SchemaService& schema_service() { return schema_service_; }
  TemporaryStorage& temporary_storage() { return temporary_storage_; }
  UserLockTable& user_locks() { return user_locks_; }
  ExpirationControl& expiration_control() { return expiration_control_; }
  locking::LockService& lock_service() { return lock_service_; }
  ConnectionMemory& connection_memory() { return connection_memory_; }
  PeerService& peers() { return peers_; }
  topology::CopyChecker& copy_checker() { return copy_checker_; }
  binlog::LeafClient& change_log_client() { return change_log_client_; }
  MonotonicTime GetTime() const { return environment().clock->GetMonotonicTime(); }

  uint64_t GetUptimeSeconds() const {
    return (GetTime() - server_->start_time) / std::chrono::seconds(1);
  }

  // Scratch space, valid until the fiber that filled it waits.
  sql::NormalizedStatement& normalized() { return normalized_; }

  // Returns the metadata of the thread's current map; never null.
  const MetadataPointer& GetMetadata() {
    if (control().GetMap()->state().catalog().version() != catalog_version_) [[unlikely]] {
      DecodeMetadata();
    }
    return metadata_;
  }

  // Returns this aggregator's entry of the map, or null if it has not joined the cluster.
  const topology::Node* FindLocalNode() const;

  // The following must be called on a fiber.

  enum class Confirmation : uint8_t { kNone, kMajority, kMaster };
  // Returns who has confirmed that the map is then the newest.
  Confirmation FetchNewestMap();

  // Catches up with the master. Returns whether the metadata is then newer than `known_version`, or
  // an error if it is not and no master has confirmed that.
  StatusOr<bool> SynchronizeMetadata(uint64_t known_version);
  // The same, but a quorum of the voters can stand in for the master.
  StatusOr<bool> ConfirmMetadata(uint64_t known_version);

  // Unless a master has just confirmed the map, fetches the newest map of the nodes that answer.
  // Fails with errors::kRetryable if those include neither a majority of the voters nor a leaf that
  // serves a partition.
  Status ConfirmAccounts();
  // Returns whether ConfirmAccounts() would succeed without a request.
  bool HasConfirmedAccounts();

  Status SubmitChange(topology::MapChange change);

  // Commits what `edit` does to the newest metadata. Calls it again after a concurrent change.
  Status ChangeCatalog(absl::FunctionRef<Status(const Metadata&, catalog::CatalogEditor&)> edit);
  // Waits until every aggregator that the master can reach has this thread's metadata. Returns the
  // names of those that have not confirmed that.
  std::vector<std::string> WaitForAggregators();

  topology::ClusterStatus QueryClusterStatus();

 private:
  void DecodeMetadata();
  // Asks all nodes. Returns whether a partition is served, and the newest of their maps has
  // arrived.
  bool FetchMapFromLeaves();
  Status SynchronizeMapWithVoters();

  ServerState* server_;
  SqlThreadResources resources_;
  ServerStatistics* statistics_;
  PhaseHistograms* phase_histograms_;
  uint64_t catalog_version_ = 0;
  MetadataPointer metadata_;
  MonotonicTime cluster_contact_expiry_time_ = MonotonicTime::min();  // See ConfirmAccounts().
  StatementCache statements_{server_->threads.size()};
  StatementStatistics statement_statistics_;
  ConnectionMemory connection_memory_{server_->threads.size(), resources_.environment.loop};
  io::LongWorkScheduler long_work_{resources_.environment};
  sql::NormalizedStatement normalized_;
  UserLockTable user_locks_;
  locking::LockService lock_service_{resources_.environment, resources_.transport,
                                     resources_.control_client};
  ExpirationControl expiration_control_{resources_.environment, &lock_service_};
  PeerService peers_;
  topology::CopyChecker copy_checker_;
  ddl::LoadStageClient load_stages_;
  ddl::SchemaService schema_service_;
  binlog::LeafClient change_log_client_{resources_.transport};
  binlog::Indexer binary_log_indexer_{
      schema_service_.resources(),
      change_log_client_,
      long_work_,
      {[this] {
         return std::chrono::seconds(
             GetMetadata()->global_variables.settings().binary_log_retention_seconds);
       },
       [this](Duration lag) { statistics_->binary_log_index_lag.Record(lag); }}};
  TemporaryStorage temporary_storage_{
      this, /*reclaims_blocks=*/statistics_ == &server_->threads[0].statistics};
  TableAnalyzer table_analyzer_{resources_.environment, resources_.data_client,
                                &server_->table_statistics};
  ChannelRunner channel_runner_{this};
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_SQL_THREAD_H_
