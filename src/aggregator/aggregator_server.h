#ifndef TWINLEAF_AGGREGATOR_AGGREGATOR_SERVER_H_
#define TWINLEAF_AGGREGATOR_AGGREGATOR_SERVER_H_

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "access/data_session.h"
#include "aggregator/diagnostics/latency_history.h"
#include "aggregator/statistics.h"
#include "archive/storage_options.h"
#include "base/status.h"
#include "io/environment.h"
#include "io/tls_stream.h"
#include "mysql/password.h"
#include "rpc/transport.h"
#include "topology/control_client.h"

namespace twinleaf::aggregator {

struct ServerOptions {
  // "HOST:PORT" for MySQL clients.
  std::string listen_address;
  // Returns the secrets that encrypt the stored password verifiers. Thread-safe.
  std::function<mysql::ClusterSecrets()> get_cluster_secrets = [] {
    return mysql::ClusterSecrets();
  };
  archive::StorageOptions storage;
  // Offers TLS to clients if it is not null. It must outlive the server.
  io::TlsContext* tls_context = nullptr;
  // Replaces the credentials of `tls_context`. Blocks; thread-safe.
  std::function<Status()> reload_certificate;
  // Refuses logins without TLS.
  bool require_tls = false;
  // Of this aggregator.
  uint32_t max_connections = 30000;
  // The size of one client message, in bytes.
  uint32_t max_allowed_packet = 64 << 20;
  // Of one connection.
  uint32_t max_prepared_statement_count = 16382;
  // The time from a connection's start to the end of its authentication.
  Duration connect_timeout = std::chrono::seconds(10);
  // How long Drain() lets open transactions and running statements continue.
  uint32_t drain_timeout_seconds = 30;
};

// What one SQL thread uses. All of it belongs to `environment.loop` and outlives the server.
struct SqlThreadResources {
  io::Environment environment;
  access::DataClient* data_client = nullptr;
  topology::ControlClient* control_client = nullptr;
  // Of the shard whose index is this thread's. KILL and SHOW PROCESSLIST reach other threads and
  // aggregators through it.
  rpc::Transport* transport = nullptr;
};

class ConnectionSet;
struct ServerState;

// The MySQL server of one aggregator process. It spreads client connections evenly over its SQL
// threads. Create it before the runtime starts, and destroy it after the runtime has stopped and
// before the data clients. Until the node has a cluster map, logins get a retryable error.
class AggregatorServer {
 public:
  // Listens on the first thread's loop. `threads` must not be empty.
  static StatusOr<std::unique_ptr<AggregatorServer>> Create(
      ServerOptions options, const std::vector<SqlThreadResources>& threads);

  ~AggregatorServer();

  // Thread-safe.
  ServerStatistics GetStatistics() const;
  std::unique_ptr<PhaseHistograms> GetPhaseHistograms() const;
  const LatencyHistory& GetLatencyHistory() const;

  // Stops listening, and closes each connection once it has no transaction and no statement. Runs
  // `callback` on a SQL thread when none is left. Thread-safe.
  void Drain(Task callback);

 private:
  explicit AggregatorServer(const io::Clock* clock);

  void AssignConnection(std::unique_ptr<io::Socket> socket);

  std::unique_ptr<ServerState> state_;
  std::vector<std::unique_ptr<ConnectionSet>> connection_sets_;  // One for each thread.
  std::unique_ptr<io::Listener> listener_;
};

// Returns the catalog entries of a new cluster: the account `root` with every privilege and
// `root_password`. An account with an empty password can log in only from a loopback address.
std::map<std::string, std::string> CreateInitialCatalogEntries(std::string_view root_password,
                                                               std::string_view cluster_secret);

// Returns whether `state` has that account with an empty password.
bool HasRootWithoutPassword(const topology::CatalogState& state);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_AGGREGATOR_SERVER_H_
