#ifndef TWINLEAF_CLI_NODE_H_
#define TWINLEAF_CLI_NODE_H_

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>

#include "aggregator/aggregator_server.h"
#include "archive/s3_client.h"
#include "base/status.h"
#include "membership/control_agent.h"
#include "replication/witness/witness_options.h"
#include "storage/storage_engine.h"

namespace twinleaf::cli {

struct InitOptions {
  std::string data_directory;
  uint32_t partition_count = 0;
  uint32_t initial_leaf_count = 0;
  std::string secret_file;
  std::string root_password_file;
};

// Creates a cluster in the data directory of its first aggregator.
Status InitializeCluster(const InitOptions& options);

struct NodeOptions {
  // A shard count of zero selects the default.
  membership::ControlAgent::Options control;
  aggregator::ServerOptions server;
  // Zero selects half of the memory of the machine or cgroup.
  size_t memory_limit = 0;
  uint64_t witness_log_limit = replication::kDefaultWitnessLogLimit;
  // Of a leaf. See replication::Options, which has the defaults.
  std::optional<uint32_t> log_retention_hours;
  std::optional<uint64_t> log_retention_size;
  // Of a leaf whose data directory has no row store yet.
  storage::StorageEngine storage_engine = storage::StorageEngine::kLsm;
  archive::S3Options s3;  // Without the credentials.
  std::string s3_credentials_file;
  std::string secret_file;
  bool logs_json = false;
  // How long an aggregator serves as usual after SIGTERM has failed its readiness check.
  uint32_t drain_delay_seconds = 10;
  // PEM files for client connections.
  std::string tls_certificate_file;
  std::string tls_key_file;
};

// Runs an aggregator or a leaf, and ends the process after SIGTERM or SIGINT. Returns only if the
// node cannot start.
Status RunNode(NodeOptions options);

}  // namespace twinleaf::cli

#endif  // TWINLEAF_CLI_NODE_H_
