// The command line of the `twinleaf` program.

#include <absl/debugging/failure_signal_handler.h>
#include <absl/debugging/symbolize.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <cstdlib>
#include <functional>
#include <memory>
#include <string>

#include "base/version_range.h"
#include "cli/local_cluster.h"
#include "cli/node.h"
#include "cli/toml_configuration.h"
#include "monitoring/json_log.h"

namespace twinleaf::cli {
namespace {

constexpr uint32_t kMaxPartitionCount = 16384;
constexpr uint32_t kMaxThreadCount = 256;
constexpr uint32_t kMaxNodeCount = 1000;
constexpr uint32_t kMaxConnectionCount = 1'000'000;
constexpr uint32_t kMaxLogRetentionHours = 365 * 24;
constexpr uint32_t kMaxDrainSeconds = 86400;
constexpr uint32_t kMinPacketLimit = 1 << 16;
constexpr uint32_t kMaxPacketLimit = 1 << 30;
constexpr size_t kMinMemoryLimit = size_t{16} << 20;

// The values of all options, and the action of the subcommand that was given.
struct Invocation {
  InitOptions init;
  // Separate, because one configuration file can set the options of both roles.
  NodeOptions aggregator;
  NodeOptions leaf;
  ClusterLayout layout;
  std::string cluster_directory;
  std::string node_name;
  bool prints_json = false;
  bool runs_node = false;
  bool logs_json = false;
  std::function<Status()> action;
};

// `operation` is SIG_BLOCK or SIG_UNBLOCK.
void MaskReloadSignal(int operation) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGHUP);
  pthread_sigmask(operation, &signals, nullptr);
}

CLI::App* AddCommand(CLI::App& parent, const std::string& name, const std::string& description,
                     Invocation& invocation, const std::function<Status()>& action) {
  return parent.add_subcommand(name, description)->callback([&invocation, action] {
    invocation.action = action;
  });
}

void AddMemoryLimitOption(CLI::App& command, size_t& limit, const std::string& description) {
  command.add_option("--memory-limit", limit, description)
      ->transform(CLI::AsSizeValue(false))
      ->check(CLI::Range(kMinMemoryLimit, SIZE_MAX).description(""));
}

void AddWitnessLogLimitOption(CLI::App& command, uint64_t& limit) {
  command
      .add_option("--witness-log-limit", limit,
                  "A node's disk space for the writes of leaves that serve without a replica "
                  "(default: 16GiB)")
      ->transform(CLI::AsSizeValue(false));
}

void AddInitCommand(CLI::App& app, Invocation& invocation) {
  InitOptions& options = invocation.init;
  CLI::App* command = AddCommand(app, "init", "Create a cluster, once, for its first aggregator",
                                 invocation, [&options] { return InitializeCluster(options); });
  command->add_option("--data-dir", options.data_directory, "The first aggregator's directory")
      ->required();
  command->add_option("--partitions", options.partition_count, "Fixed for the cluster's life")
      ->required()
      ->check(CLI::Range(1U, kMaxPartitionCount));
  command
      ->add_option("--leaves", options.initial_leaf_count,
                   "Place the partitions once this many leaves have joined, which saves moves")
      ->check(CLI::Range(2U, kMaxNodeCount));
  command->add_option("--secret-file", options.secret_file, "The cluster secret");
  command->add_option("--root-password-file", options.root_password_file,
                      "Without it, root has no password and logs in only from loopback");
}

void AddStorageOptions(CLI::App& command, NodeOptions& options) {
  command
      .add_option("--backup-dir", options.server.storage.directory,
                  "Holds backups and log archives (default: backups in --data-dir)")
      ->envname("TWINLEAF_BACKUP_DIR");
  CLI::Option* credentials = command
                                 .add_option("--s3-credentials-file", options.s3_credentials_file,
                                             "Holds ACCESS_KEY_ID:SECRET_ACCESS_KEY")
                                 ->envname("TWINLEAF_S3_CREDENTIALS_FILE");
  command.add_option("--s3-endpoint", options.s3.endpoint, "The URL that serves s3:// locations")
      ->envname("TWINLEAF_S3_ENDPOINT")
      ->needs(credentials);
  command.add_option("--s3-region", options.s3.region, "For the signatures of requests")
      ->envname("TWINLEAF_S3_REGION")
      ->capture_default_str();
  command
      .add_option("--s3-ca-file", options.s3.ca_file,
                  "PEM certificates that verify the endpoint (default: those of the system)")
      ->envname("TWINLEAF_S3_CA_FILE");
}

CLI::App* AddNodeCommand(CLI::App& app, Invocation& invocation, topology::Node::Role role) {
  const bool is_leaf = role == topology::Node::LEAF;
  NodeOptions& options = is_leaf ? invocation.leaf : invocation.aggregator;
  auto& control = options.control;
  control.role = role;
  CLI::App* command = app.add_subcommand(is_leaf ? "leaf" : "aggregator",
                                         is_leaf ? "Run a leaf" : "Run an aggregator");
  command->callback([&invocation, &options] {
    invocation.runs_node = true;
    invocation.logs_json = options.logs_json;
    invocation.action = [&options] { return RunNode(options); };
  });
  command->fallthrough()->footer(
      "--config FILE.toml reads these options from the file's section [" + command->get_name() +
      "].");
  command->add_option("--data-dir", control.data_directory, "Created if missing")->required();
  command->add_option("--listen", control.listen_address, "HOST:PORT for other nodes")->required();
  command->add_option("--join", control.join_addresses, "HOST:PORT of any nodes of the cluster")
      ->delimiter(',');
  command->add_option("--advertise", control.advertised_address,
                      "HOST:PORT at which other nodes reach this one (default: --listen)");
  command->add_option("--name", control.name, "Default: the advertised address");
  command->add_option("--failure-domain", control.failure_domain, "Default: the advertised host");
  command
      ->add_option("--threads", control.shard_count,
                   "Default: one per core, up to 8. A leaf keeps the count of its first start")
      ->check(CLI::Range(1U, kMaxThreadCount));
  AddMemoryLimitOption(*command, options.memory_limit,
                       "Default: half of the memory of the machine or cgroup");
  AddWitnessLogLimitOption(*command, options.witness_log_limit);
  command->add_option("--secret-file", options.secret_file,
                      "The cluster secret, which authenticates and encrypts node-to-node traffic");
  AddStorageOptions(*command, options);
  command->add_option("--http-listen", control.http_address, "HOST:PORT for monitoring");
  command->add_flag("--json-log", options.logs_json, "Log one JSON object per line");
  return command;
}

void AddServerOptions(CLI::App& command, NodeOptions& options) {
  aggregator::ServerOptions& server = options.server;
  command.add_option("--mysql-listen", server.listen_address, "HOST:PORT for clients")->required();
  CLI::Option* certificate = command.add_option("--tls-certificate", options.tls_certificate_file,
                                                "A PEM certificate chain; offers TLS to clients");
  certificate->needs(command.add_option("--tls-key", options.tls_key_file, "Its PEM private key")
                         ->needs(certificate));
  command.add_flag("--require-tls", server.require_tls, "Refuse logins without TLS")
      ->needs(certificate);
  command.add_option("--max-connections", server.max_connections, "Of this aggregator")
      ->check(CLI::Range(1U, kMaxConnectionCount))
      ->capture_default_str();
  command
      .add_option("--max-allowed-packet", server.max_allowed_packet,
                  "Of one client message (default: 64MiB)")
      ->transform(CLI::AsSizeValue(false))
      ->check(CLI::Range(kMinPacketLimit, kMaxPacketLimit).description(""));
  command
      .add_option("--max-prepared-statements", server.max_prepared_statement_count,
                  "Of one connection")
      ->capture_default_str();
  command
      .add_option("--drain-delay", options.drain_delay_seconds,
                  "Seconds after SIGTERM for load balancers to see /health/ready fail")
      ->check(CLI::Range(0U, kMaxDrainSeconds))
      ->capture_default_str();
  command
      .add_option("--drain-timeout", server.drain_timeout_seconds,
                  "Further seconds for open transactions to end")
      ->check(CLI::Range(0U, kMaxDrainSeconds))
      ->capture_default_str();
}

void AddNodeCommands(CLI::App& app, Invocation& invocation) {
  NodeOptions& options = invocation.aggregator;
  AddServerOptions(*AddNodeCommand(app, invocation, topology::Node::AGGREGATOR), options);
  CLI::App* leaf = AddNodeCommand(app, invocation, topology::Node::LEAF);
  leaf->add_flag("--spare", invocation.leaf.control.is_spare,
                 "Join as a spare instead of as a member");
  leaf->add_flag("--witness-only", invocation.leaf.control.is_witness_only,
                 "Hold no partitions, and only vote and witness, such as at a third site");
  leaf->add_option("--log-retention-hours", invocation.leaf.log_retention_hours,
                   "How long old log records stay readable for FORCE and the archive (default: 24)")
      ->check(CLI::Range(0U, kMaxLogRetentionHours));
  leaf->add_option("--log-retention-size", invocation.leaf.log_retention_size,
                   "Their disk space (default: the memory limit, and at most 1GiB per thread)")
      ->transform(CLI::AsSizeValue(false));
  const auto set_engine = [&invocation](const std::string& name) {
    invocation.leaf.storage_engine =
        name == "lsm" ? storage::StorageEngine::kLsm : storage::StorageEngine::kRocksDb;
  };
  leaf->add_option_function<std::string>(
          "--storage-engine", set_engine,
          "Of a new data directory; an existing one keeps its engine (default: lsm)")
      ->envname("TWINLEAF_STORAGE_ENGINE")
      ->check(CLI::IsMember({"rocksdb", "lsm"}));
}

Status StartCluster(const Invocation& invocation) {
  TL_ASSIGN_OR_RETURN(const auto cluster,
                      LocalCluster::OpenOrCreate(invocation.cluster_directory, invocation.layout));
  TL_RETURN_IF_ERROR(cluster.Start());
  const ClusterLayout& layout = cluster.layout();
  fmt::print("{} aggregators and {} leaves serve {} partitions.\n", layout.aggregator_count,
             layout.leaf_count, layout.partition_count);
  fmt::print("Connect: mysql -h 127.0.0.1 -P {} -u root\n", layout.base_port);
  return OkStatus();
}

void AddLayoutOptions(CLI::App& command, ClusterLayout& layout) {
  const auto add_count = [&](const char* name, uint32_t& value, const char* description,
                             uint32_t minimum, uint32_t maximum) {
    return command.add_option(name, value, description)->check(CLI::Range(minimum, maximum));
  };
  add_count("--aggregators", layout.aggregator_count, "Default: 3", 1, kMaxNodeCount);
  add_count("--leaves", layout.leaf_count, "An even number (default: 4)", 2, kMaxNodeCount);
  add_count("--spares", layout.spare_count, "Default: 0", 0, kMaxNodeCount);
  add_count("--partitions", layout.partition_count, "Default: 16 per leaf", 1, kMaxPartitionCount);
  command
      .add_option_function<uint32_t>(
          "--threads",
          [&layout](uint32_t count) {
            layout.aggregator_thread_count = layout.leaf_thread_count = count;
          },
          "Of each node (default: 1)")
      ->check(CLI::Range(1U, kMaxThreadCount));
  add_count("--aggregator-threads", layout.aggregator_thread_count, "Overrides --threads", 1,
            kMaxThreadCount);
  add_count("--leaf-threads", layout.leaf_thread_count, "Overrides --threads", 1, kMaxThreadCount);
  AddMemoryLimitOption(command, layout.memory_limit,
                       "Of each node (default: an equal share of half of the machine's memory)");
  AddWitnessLogLimitOption(command, layout.witness_log_limit);
  add_count("--base-port", layout.base_port, "The first of the cluster's ports (default: 3306)", 1,
            UINT16_MAX);
}

void AddClusterCommands(CLI::App& app, Invocation& invocation) {
  CLI::App* parent = app.add_subcommand("cluster", "Run a cluster of processes on this machine");
  parent->require_subcommand(1);
  const auto with_cluster =
      [&invocation](const std::function<Status(const LocalCluster&)>& action) {
        return [&invocation, action]() -> Status {
          TL_ASSIGN_OR_RETURN(const auto cluster, LocalCluster::Open(invocation.cluster_directory));
          return action(cluster);
        };
      };
  const auto add_command = [&](const char* name, const char* description,
                               const std::function<Status()>& action) {
    CLI::App* command = AddCommand(*parent, name, description, invocation, action);
    command->add_option("--dir", invocation.cluster_directory, "The cluster's directory")
        ->required();
    return command;
  };

  AddLayoutOptions(*add_command("start", "Create a cluster, or restart one with its stored layout",
                                [&invocation] { return StartCluster(invocation); }),
                   invocation.layout);
  add_command("status", "Show the nodes and the state of the partitions",
              with_cluster([&invocation](const LocalCluster& cluster) {
                const nlohmann::json status = cluster.GetStatus();
                fmt::print("{}",
                           invocation.prints_json ? status.dump(1) + "\n" : FormatStatus(status));
                return OkStatus();
              }))
      ->add_flag("--json", invocation.prints_json, "Print JSON");
  add_command("start-node", "Restart one node with whatever its data directory holds",
              with_cluster([&invocation](const LocalCluster& cluster) {
                return cluster.StartNode(invocation.node_name);
              }))
      ->add_option("name", invocation.node_name, "Such as leaf-0")
      ->required();
  add_command("stop", "Stop all nodes and keep their data", with_cluster(&LocalCluster::Stop));
}

}  // namespace
}  // namespace twinleaf::cli

int main(int argc, char** argv) {
  // A node handles a SIGHUP that arrives during its start once it runs.
  twinleaf::cli::MaskReloadSignal(SIG_BLOCK);
  absl::InitializeSymbolizer(argv[0]);
  absl::InstallFailureSignalHandler({});
  // Abseil takes SIGTERM for a failure, but here it is the normal way to stop.
  std::signal(SIGTERM, SIG_DFL);
  spdlog::set_default_logger(spdlog::stderr_logger_mt("twinleaf"));

  twinleaf::cli::Invocation invocation;
  CLI::App app("Twinleaf: a sharded SQL database that applications use as one MySQL server");
  app.require_subcommand(1);
  app.set_version_flag("--version", twinleaf::GetCurrentRelease().name);
  app.set_config("--config", "", "A TOML file with the section [aggregator] or [leaf]");
  app.config_formatter(std::make_shared<twinleaf::cli::TomlConfiguration>());
  app.allow_config_extras(CLI::config_extras_mode::error);
  AddInitCommand(app, invocation);
  AddNodeCommands(app, invocation);
  AddClusterCommands(app, invocation);
  CLI11_PARSE(app, argc, argv);

  if (!invocation.runs_node) twinleaf::cli::MaskReloadSignal(SIG_UNBLOCK);
  if (invocation.logs_json) twinleaf::monitoring::EnableJsonLog();
  const twinleaf::Status status = invocation.action();
  spdlog::default_logger()->flush();
  if (status.ok()) return EXIT_SUCCESS;
  if (invocation.logs_json) {
    spdlog::error("{}", twinleaf::GetMessage(status));
    spdlog::default_logger()->flush();
  } else {
    fmt::print(stderr, "twinleaf: {}\n", twinleaf::GetMessage(status));
  }
  return EXIT_FAILURE;
}
