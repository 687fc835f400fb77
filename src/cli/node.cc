#include "cli/node.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/prctl.h>

#include <algorithm>
#include <bit>
#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "archive/s3_disk.h"
#include "base/errors.h"
#include "catalog/catalog_memory.h"
#include "cli/credentials.h"
#include "cli/memory_configuration.h"
#include "cli/status_service.h"
#include "io/fiber.h"
#include "io/linux/epoll_loop.h"
#include "io/linux/file_descriptor.h"
#include "io/linux/huge_pages.h"
#include "io/linux/linux_runtime.h"
#include "io/linux/process_limits.h"
#include "io/linux/socket_address.h"
#include "io/linux/table_descriptors.h"
#include "monitoring/background_log.h"
#include "monitoring/http_server.h"
#include "node/node.h"
#include "replication/archive_file.h"
#include "storage/storage_engine.h"
#include "storage/store_salvage.h"
#include "types/collation.h"

// Read by jemalloc. Lookups in large caches and memtables are dominated by TLB misses.
extern "C" {
const char* malloc_conf = "thp:always,metadata_thp:auto";
}

// Writes the execution profile, which std::_Exit would discard. Only the instrumented program of
// scripts/build-optimized defines it.
extern "C" [[gnu::weak]] void __gcov_dump();  // NOLINT: libgcov's name.

namespace twinleaf::cli {
namespace {

using Priority = io::Runtime::Priority;

// Below this memory limit, the rounding to huge pages wastes too large a share.
constexpr size_t kMinHugePageMemoryLimit = size_t{1} << 30;
constexpr size_t kMaxDefaultThreadCount = 8;
constexpr size_t kMinDescriptorLimit = 256;

// Returns the scan loops for each shard: enough to use the cores that the process may run on, as
// far as `memory_limit` allows for their buffers.
uint32_t ChooseScanParallelism(uint32_t shard_count, size_t memory_limit) {
  constexpr size_t kMemoryPerScanLoop = size_t{512} << 20;
  constexpr size_t kMaxScanParallelism = 4;
  const size_t loop_count =
      std::min(io::GetAvailableCoreCount(), memory_limit / kMemoryPerScanLoop);
  return std::clamp<size_t>(loop_count / shard_count, 1, kMaxScanParallelism);
}

// Leaves some mappings for the allocator, the threads and the fibers that cannot be refused.
size_t ChooseFiberLimit() {
  constexpr size_t kReservedMappingCount = 5530;
  const size_t mapping_count = io::GetMappingLimit();
  return (mapping_count - std::min(kReservedMappingCount, mapping_count / 2)) / 2;
}

// Fails if `address` is beyond loopback although `requirement` is not met.
Status CheckListenAddress(const std::string& address, bool is_met, std::string_view requirement) {
  if (address.empty()) return OkStatus();
  TL_ASSIGN_OR_RETURN(const auto resolved, io::SocketAddress::LookUp(address));
  if (is_met || std::ranges::all_of(resolved, &io::SocketAddress::IsLoopback)) return OkStatus();
  return MakeError(errors::kAccessDenied, "listening on {}, beyond loopback, needs {}", address,
                   requirement);
}

// A node that lacked one of these would fail only after it has joined and received partitions.
Status CheckPlatform() {
  TL_RETURN_IF_ERROR(io::EpollLoop::CheckKernelSupport());
  if (io::GetDescriptorLimit() >= kMinDescriptorLimit) return OkStatus();
  return MakeError(errors::kInvalidArgument, "RLIMIT_NOFILE is {}, expected {} or more",
                   io::GetDescriptorLimit(), kMinDescriptorLimit);
}

// Clients leave a quarter of the file descriptors for links to other nodes and for files.
void FitConnectionsToDescriptorLimit(aggregator::ServerOptions& server) {
  const size_t max_count = io::GetDescriptorLimit() / 4 * 3;
  if (server.max_connections <= max_count) return;
  spdlog::warn("max_connections is {} instead of {}, because RLIMIT_NOFILE is {}", max_count,
               server.max_connections, io::GetDescriptorLimit());
  server.max_connections = max_count;
}

// It precedes every write, because release 0.4.0 could fill the disk with these files.
void RemoveUnfinishedSavedCopies(io::Disk& disk, const std::string& data_directory) {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(data_directory, error)) {
    if (!entry.path().filename().string().starts_with("shard-")) continue;
    replication::ArchiveFile::RemoveUnfinishedFiles(disk, entry.path() / "diverged");
  }
}

// Table files must not take the descriptors that the logs and the links of a leaf need later.
void ReserveLeafDescriptors(topology::ControlClient* control, size_t shard_count) {
  // For event loops, io_uring, logs, and the files that workers read and write.
  constexpr size_t kFixedCount = 96;
  constexpr size_t kCountPerShard = 24;
  const auto reserve = [control, shard_count] {
    size_t peer_count = 0;
    for (const topology::Node& node : control->GetMap()->state().nodes()) {
      peer_count += 1 + (node.role() == topology::Node::LEAF ? 0 : node.shard_count());
    }
    io::ReserveNonTableDescriptors(kFixedCount + shard_count * kCountPerShard +
                                   (shard_count + 1) * peer_count);
  };
  reserve();
  control->AddMapListener(reserve);
}

void CountLeafCatalogMemory(topology::ControlClient* control) {
  control->AddMapListener([control, memory = MemoryReservation()]() mutable {
    catalog::ReserveCatalogMemory(catalog::EstimateLeafMemory(control->GetMap()->state().catalog()),
                                  memory);
  });
}

replication::WitnessOptions MakeWitnessOptions(const NodeOptions& options) {
  replication::WitnessOptions witness{.log_limit = options.witness_log_limit};
  witness.max_segment_size =
      std::min(witness.max_segment_size, std::bit_floor(options.memory_limit / 64));
  witness.get_free_disk_size = [directory = options.control.data_directory] {
    std::error_code error;
    return std::filesystem::space(directory, error).available;
  };
  return witness;
}

class LinuxPlatform final : public node::Platform {
 public:
  // `options` must outlive this object.
  LinuxPlatform(const NodeOptions* options, uint32_t shard_count)
      : options_(*options), shard_count_(shard_count) {}

  StatusOr<std::unique_ptr<storage::RowStore>> OpenRowStore(
      const std::string& directory, const io::Environment& environment) override {
    if (store_factory_ == nullptr) {
      const storage::StorageEngine engine = ChooseStorageEngine();
      spdlog::info(
          "the storage engine is {}{}", engine == storage::StorageEngine::kLsm ? "lsm" : "rocksdb",
          engine == options_.storage_engine ? "" : ", which the data directory already has");
      store_factory_ =
          storage::CreateStoreFactory(engine, &disk_, options_.memory_limit, shard_count_);
    }
    return store_factory_->OpenStore(directory, environment);
  }

  // The row store cannot compact a damaged file away. The shard is rebuilt from the other copies;
  // the files stay, in case there are none.
  void QuarantineShard(const std::string& directory) override {
    const Status status = storage::QuarantineDirectory(disk_, directory);
    if (!status.ok()) spdlog::error("{}", GetMessage(status));
  }

  bool HasQuarantinedShard(const std::string& directory) override {
    return !storage::ListQuarantinedDirectories(disk_, directory).empty();
  }

 private:
  // All shards have one engine, also after one of them was quarantined, because they share a cache.
  storage::StorageEngine ChooseStorageEngine() {
    std::vector<std::string> directories;
    directories.reserve(shard_count_);
    for (uint32_t shard = 0; shard < shard_count_; ++shard) {
      directories.push_back(node::GetShardDirectory(options_.control.data_directory, shard));
    }
    for (uint32_t shard = 0; shard < shard_count_; ++shard) {
      const auto paths = storage::ListQuarantinedDirectories(disk_, directories[shard]);
      directories.insert(directories.end(), paths.rbegin(), paths.rend());
    }
    for (const std::string& directory : directories) {
      if (const auto engine = storage::DetectStorageEngine(disk_, directory + "/rows"))
        return *engine;
    }
    return options_.storage_engine;
  }

  io::LinuxDisk disk_;
  const NodeOptions& options_;
  uint32_t shard_count_;
  std::unique_ptr<storage::StoreFactory> store_factory_;  // Only a leaf has one.
};

// The disk space that spill files leave free. It exceeds the reserve of a row store, so that they
// never stop its log or its flushes.
constexpr uint64_t kSpillReservePerShard = uint64_t{192} << 20;

// The parts of a running node. It is never destroyed: a node stops by ending its process, so
// every start exercises crash recovery.
class Process {
 public:
  explicit Process(NodeOptions options) : options_(std::move(options)) {}

  Status Open() {
    ApplyDefaults();

    TL_RETURN_IF_ERROR(LoadSecret());
    TL_RETURN_IF_ERROR(OpenS3Disk());
    const io::Environment environment = runtime_.CreateLoop("control", Priority::kNormal);
    TL_RETURN_IF_ERROR(LockDataDirectory(*environment.disk));
    RemoveUnfinishedSavedCopies(*environment.disk, options_.control.data_directory);
    TL_RETURN_IF_ERROR(io::LinuxDisk::CheckDirectWrites(options_.control.data_directory));
    TL_ASSIGN_OR_RETURN(agent_, membership::ControlAgent::Open(environment, options_.control));
    ConfigureMemoryBudget(is_leaf()
                              ? GetLeafMemoryBudget(options_.memory_limit, agent_->GetShardCount())
                              : GetAggregatorMemoryBudget(options_.memory_limit),
                          environment.compute_workers);
    runtime_.disk().ConfigureTemporaryFiles(
        options_.control.data_directory,
        kSpillReservePerShard * (is_leaf() ? agent_->GetShardCount() : 1));
    topology::ControlClient* control = agent_->CreateClient(environment);
    ServeStatusRequests(agent_->GetMessenger().GetTransport(kControlShard), control);
    if (is_leaf()) {
      CountLeafCatalogMemory(control);
      ReserveLeafDescriptors(control, agent_->GetShardCount());
    } else {
      MonitorMemoryOverhead(options_.memory_limit, memory_timer_.emplace(environment.loop));
    }
    platform_.emplace(&options_, agent_->GetShardCount());
    node_.emplace(&runtime_, agent_.get(), &*platform_, options_.control.data_directory,
                  MakeWitnessOptions(options_));
    TL_RETURN_IF_ERROR(is_leaf() ? OpenLeaf() : OpenAggregator());
    if (options_.control.http_address.empty()) return OkStatus();
    TL_ASSIGN_OR_RETURN(
        http_server_, monitoring::HttpServer::Start(
                          options_.control.http_address,
                          {environment, control, node_->server(), node_->ListArchiveStatistics()}));
    return OkStatus();
  }

  // SIGTERM hands over the node's roles first. SIGINT, or a second signal, does not wait for that.
  [[noreturn]] void Run(const sigset_t& stop_signals) {
    runtime_.Start();
    spdlog::info("node {:016x} listens on {}", agent_->GetNodeId(),
                 options_.control.listen_address);
    int signal_number = WaitForStopSignal(stop_signals);
    if (signal_number == SIGTERM && WaitForLoadBalancers(stop_signals)) {
      node_->PrepareToStop([] { ExitProcess(); });
      sigwait(&stop_signals, &signal_number);
    }
    ExitProcess();
  }

 private:
  [[noreturn]] static void ExitProcess() {
    spdlog::info("stopped");
    spdlog::default_logger()->flush();
    if (__gcov_dump != nullptr) __gcov_dump();
    std::_Exit(EXIT_SUCCESS);
  }

  // Reloads the credentials after each SIGHUP.
  int WaitForStopSignal(sigset_t signals) {
    sigaddset(&signals, SIGHUP);
    while (true) {
      int signal_number = 0;
      sigwait(&signals, &signal_number);
      if (signal_number != SIGHUP) return signal_number;
      Status status = credentials_.LoadSecrets();
      status.Update(credentials_.LoadCertificate());
      if (status.ok()) {
        spdlog::info("reloaded the credentials");
      } else {
        spdlog::error("cannot reload a credential, so the previous one stays in use: {}",
                      GetMessage(status));
      }
    }
  }

  // Fails the readiness check, and lets load balancers that use it notice. Returns false if a stop
  // signal arrives meanwhile.
  bool WaitForLoadBalancers(const sigset_t& stop_signals) {
    if (http_server_ == nullptr) return true;
    http_server_->FailReadinessCheck();
    if (is_leaf() || !http_server_->HasReportedReadiness()) return true;
    const timespec delay{.tv_sec = options_.drain_delay_seconds};
    // SIGCONT interrupts the wait. The node answered no check while it was stopped, so it starts
    // again.
    while (sigtimedwait(&stop_signals, nullptr, &delay) < 0) {
      if (errno != EINTR) return true;
    }
    return false;
  }

  bool is_leaf() const { return options_.control.role == topology::Node::LEAF; }

  void ApplyDefaults() {
    auto& control = options_.control;
    if (options_.memory_limit == 0) options_.memory_limit = io::GetAvailableMemorySize() / 2;
    // The code is shared by all nodes of a machine, so it gets huge pages under any limit.
    prctl(PR_SET_THP_DISABLE, 0, 0, 0, 0);
    io::MapProgramWithHugePages();
    prctl(PR_SET_THP_DISABLE, options_.memory_limit < kMinHugePageMemoryLimit ? 1 : 0, 0, 0, 0);
    ConfigureAllocator(options_.memory_limit);
    io::SetFiberLimit(ChooseFiberLimit());
    const bool has_shards =
        std::filesystem::exists(node::GetShardDirectory(control.data_directory, 0));
    if (control.shard_count == 0 && !has_shards) {
      control.shard_count = std::min(io::GetAvailableCoreCount(), kMaxDefaultThreadCount);
    }
    control.read_resource_usage = &io::ReadResourceUsage;
    control.mysql_address = options_.server.listen_address;
    if (options_.server.storage.directory.empty()) {
      options_.server.storage.directory = control.data_directory + "/backups";
    }
  }

  Status LoadSecret() {
    TL_RETURN_IF_ERROR(credentials_.LoadSecrets());
    options_.control.tls_context = credentials_.node_tls();
    options_.server.get_cluster_secrets = [this] { return credentials_.GetSecrets(); };
    for (const std::string& address :
         {options_.control.listen_address, options_.control.http_address,
          options_.server.listen_address}) {
      TL_RETURN_IF_ERROR(
          CheckListenAddress(address, !options_.secret_file.empty(), "--secret-file"));
    }
    return OkStatus();
  }

  Status OpenS3Disk() {
    archive::S3Options s3 = options_.s3;
    if (s3.endpoint.empty()) return OkStatus();
    TL_ASSIGN_OR_RETURN(s3.credentials, ReadCredentialFile(options_.s3_credentials_file, 1));
    TL_ASSIGN_OR_RETURN(options_.server.storage.s3_disk, archive::OpenS3Disk(std::move(s3)));
    return OkStatus();
  }

  Status LockDataDirectory(io::Disk& disk) {
    const std::string& path = options_.control.data_directory;
    TL_RETURN_IF_ERROR(disk.CreateDirectories(path));
    directory_lock_ = io::FileDescriptor(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (!directory_lock_.is_valid()) return MakeSystemError(errno, "cannot open " + path);
    if (flock(directory_lock_.get(), LOCK_EX | LOCK_NB) == 0) return OkStatus();
    return MakeError(errors::kIo, "another process uses the data directory {}", path);
  }

  Status OpenLeaf() {
    const uint32_t shard_count = agent_->GetShardCount();
    leaf::Shard::Options shard_options = node::MakeShardOptions(options_.memory_limit, shard_count);
    FitTimeSlicesToAllocator(options_.memory_limit, shard_options.engine);
    shard_options.engine.scan_parallelism =
        ChooseScanParallelism(shard_count, options_.memory_limit);
    if (const std::optional<uint32_t> hours = options_.log_retention_hours) {
      shard_options.replication.log_retention_period = std::chrono::hours(*hours);
    }
    if (const std::optional<uint64_t> size = options_.log_retention_size) {
      shard_options.replication.log_retention_size = *size / shard_count;
    }
    shard_options.archive_storage = options_.server.storage;
    return node_->OpenLeaf(std::move(shard_options));
  }

  Status OpenAggregator() {
    TL_RETURN_IF_ERROR(
        CheckListenAddress(options_.server.listen_address,
                           !aggregator::HasRootWithoutPassword(agent_->GetMap()->state().catalog()),
                           "a root password: twinleaf init --root-password-file, or ALTER USER"));
    TL_RETURN_IF_ERROR(credentials_.LoadCertificate());
    options_.server.tls_context = credentials_.client_tls();
    options_.server.reload_certificate = [this] { return credentials_.LoadCertificate(); };
    FitConnectionsToDescriptorLimit(options_.server);
    return node_->OpenAggregator(options_.server);
  }

  NodeOptions options_;
  io::LinuxRuntime runtime_;
  io::FileDescriptor directory_lock_;
  std::optional<io::Timer> memory_timer_;
  Credentials credentials_{options_.secret_file, options_.tls_certificate_file,
                           options_.tls_key_file};
  std::unique_ptr<membership::ControlAgent> agent_;
  std::optional<LinuxPlatform> platform_;
  std::optional<node::Node> node_;
  std::unique_ptr<monitoring::HttpServer> http_server_;
};

}  // namespace

Status InitializeCluster(const InitOptions& options) {
  TL_ASSIGN_OR_RETURN(const std::string secret,
                      ReadCredentialFile(options.secret_file, kMinSecretSize));
  TL_ASSIGN_OR_RETURN(const std::string password,
                      ReadCredentialFile(options.root_password_file, 1));
  io::LinuxRuntime runtime;
  const io::Environment environment = runtime.CreateLoop("init", Priority::kNormal);
  return membership::InitializeCluster(
      *environment.disk, *environment.random, options.data_directory,
      {.partition_count = options.partition_count,
       .initial_leaf_count = options.initial_leaf_count,
       .catalog_entries = aggregator::CreateInitialCatalogEntries(password, secret)});
}

Status RunNode(NodeOptions options) {
  TL_RETURN_IF_ERROR(VerifyCollationWeights());
  io::PrepareProcessForConnections();
  TL_RETURN_IF_ERROR(CheckPlatform());
  // Blocked before any thread starts, so that only sigwait() receives them.
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  sigaddset(&stop_signals, SIGTERM);
  sigaddset(&stop_signals, SIGINT);
  sigset_t blocked_signals = stop_signals;
  sigaddset(&blocked_signals, SIGHUP);
  pthread_sigmask(SIG_BLOCK, &blocked_signals, nullptr);
  monitoring::EnableBackgroundLog();

  static Process* const process = new Process(std::move(options));
  TL_RETURN_IF_ERROR(process->Open());
  process->Run(stop_signals);
}

}  // namespace twinleaf::cli
