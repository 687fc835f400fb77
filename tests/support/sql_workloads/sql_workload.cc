#include "tests/support/sql_workloads/sql_workload.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <stdexcept>
#include <utility>

#include "base/errors.h"
#include "base/node_memory.h"
#include "ddl/jobs/job.h"
#include "tests/simulation/harness/stored_entries.h"
#include "tests/support/sql_workloads/application.h"

namespace twinleaf::sql_workloads {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kDatabase = "application";
constexpr int kClientCount = 6;
// All clients start their transactions at multiples of this period, so that a few transactions have
// many conflicts.
constexpr Duration kBurstPeriod = 300ms;
constexpr Duration kMaxAdministrationInterval = 3s;
// For how long a commit waits for its outcome, on a clock that is 1% fast.
constexpr Duration kCommitTimeout = 19800ms;
constexpr int kServerShutdown = 1053;
constexpr int kUserLocksLost = 1152;
// An idle shard keeps a reservation of up to 2 MiB, and its cached programs.
constexpr size_t kMaxIdleShardMemory = size_t{3} << 20;
constexpr int kTableDefinitionChanged = 1412;

const auto& GetFactories() {
  static const std::map<std::string, decltype(&CreateBankApplication)> factories = {
      {"bank", CreateBankApplication},        {"bulk", CreateBulkApplication},
      {"counters", CreateCounterApplication}, {"foreign-keys", CreateForeignKeyApplication},
      {"indexes", CreateIndexApplication},    {"loads", CreateLoadApplication},
      {"locking", CreateLockingApplication},  {"registers", CreateRegisterApplication},
      {"views", CreateViewApplication}};
  return factories;
}

class SqlWorkload final : public simulation::Workload {
 public:
  SqlWorkload(simulation::SimulatedCluster* cluster, WorkloadOptions options)
      : cluster_(*cluster),
        options_(std::move(options)),
        application_(GetFactories().at(options_.application_name)(&cluster->simulator())),
        clients_(cluster->client_environment().loop) {}

  void SetUp() override {
    cluster_.simulator().SetComputationCost(options_.computation_cost);
    ReportError(CreateDatabase());
  }

  // The clients connect again by themselves.
  void StartClients(simulation::SimulatedNode& /*aggregator*/) override {
    if (clients_.size() != 0) return;
    for (int i = 0; i < kClientCount; ++i) StartClient(&SqlWorkload::RunTransaction);
    if (options_.changes_schema) StartClient(&SqlWorkload::ChangeSchema);
    if (options_.kills_statements) StartClient(&SqlWorkload::KillStatement);
    if (options_.makes_backups) StartClient(&SqlWorkload::BackUpAndRestore);
  }

  void Stop() override { is_stopped_ = true; }

  void Verify() override {
    spdlog::info("{} of {} transactions succeeded; {} schema changes; {} restored backups",
                 success_count_, transaction_count_, schema_change_count_, restore_count_);
    ReportError(CheckFinalState());
  }

 private:
  using Operation = Status (SqlWorkload::*)(SqlSession&);

  uint64_t DrawNumber(uint64_t bound) { return cluster_.simulator().random()() % bound; }
  void SleepUpTo(Duration maximum) {
    io::SleepFiber(cluster_.simulator().DrawDuration({}, maximum));
  }

  SqlSession Connect() {
    return {cluster_, *cluster_.aggregators()[DrawNumber(cluster_.aggregators().size())],
            ++session_count_};
  }

  void ReportError(const Status& status) {
    if (status.ok()) return;
    is_stopped_ = true;
    cluster_.ReportViolation(std::string(GetMessage(status)));
  }

  Status CreateDatabase() {
    SqlSession session = Connect();
    TL_RETURN_IF_ERROR(session.LogIn(""));
    TL_RETURN_IF_ERROR(session.Execute("CREATE DATABASE {}", kDatabase));
    TL_RETURN_IF_ERROR(session.Execute("USE {}", kDatabase));
    for (const std::string& statement : application_->DrawSchema()) {
      TL_RETURN_IF_ERROR(session.Execute("{}", statement));
    }
    return OkStatus();
  }

  void StartClient(Operation operation) {
    clients_.Start([this, operation] {
      while (!is_stopped_) {
        SleepUpTo(kBurstPeriod);
        Status status;
        try {
          status = RunSession(operation);
        } catch (const std::logic_error& error) {
          status =
              MakeError(kViolation, "an answer lacks a row or has an invalid id: {}", error.what());
        }
        if (UsesUserLocks(operation)) status = IgnoreErrors(status, {kUserLocksLost});
        ReportError(IgnoreErrors(status, {errors::kNetwork.number, kServerShutdown}));
      }
    });
  }

  bool UsesUserLocks(Operation operation) const {
    return operation == &SqlWorkload::RunTransaction && options_.application_name == "locking";
  }

  // Returns OK if the faults or the other clients explain `status` as the result of `operation`.
  Status IgnoreExpectedError(Operation operation, Status status, Duration duration) const {
    // A job is interrupted if the master takes the statement's aggregator for dead.
    const bool runs_jobs = operation == &SqlWorkload::ChangeSchema ||
                           operation == &SqlWorkload::BackUpAndRestore ||
                           options_.application_name == "loads";
    if (runs_jobs || options_.kills_statements) {
      status = IgnoreErrors(status, {errors::kInterrupted.number});
    }
    if (runs_jobs || UsesUserLocks(operation)) {
      status = IgnoreErrors(status, {errors::kNoMaster.number});
    }
    if (runs_jobs || options_.changes_schema) {
      status = IgnoreErrors(status, {kTableDefinitionChanged});
    }
    if (runs_jobs || duration >= kCommitTimeout) {
      status = IgnoreErrors(status, {errors::kOutcomeUnknown.number});
    }
    return IgnoreErrors(status, {errors::kRetryable.number});
  }

  // Ends now and then, so that the clients return to aggregators that have restarted.
  Status RunSession(Operation operation) {
    SqlSession session = Connect();
    if (!session.LogIn(kDatabase).ok()) return OkStatus();
    TL_ASSIGN_OR_RETURN(const Answer id, session.Query("SELECT CONNECTION_ID()"));
    connection_ids_.push_back(id.GetFirstValue());
    const absl::Cleanup remove_id = [&] { std::erase(connection_ids_, id.GetFirstValue()); };
    while (!is_stopped_ && DrawNumber(50) != 0) {
      const Duration start_time = cluster_.now();
      const Status status = (this->*operation)(session);
      if (status.ok()) continue;
      TL_RETURN_IF_ERROR(IgnoreExpectedError(operation, status, cluster_.now() - start_time));
      if (!session.Execute("ROLLBACK").ok() || !session.Execute("DO RELEASE_ALL_LOCKS()").ok())
        break;
    }
    return OkStatus();
  }

  Status RunTransaction(SqlSession& session) {
    if (DrawNumber(options_.mean_burst_length) == 0)
      io::SleepFiber(kBurstPeriod - cluster_.now() % kBurstPeriod);
    SleepUpTo(2ms);
    if (DrawNumber(12) == 0) return application_->CheckInvariants(session, cluster_.now());
    ++transaction_count_;
    TL_RETURN_IF_ERROR(application_->RunTransaction(session));
    ++success_count_;
    return OkStatus();
  }

  Status ChangeSchema(SqlSession& session) {
    constexpr int kDuplicateColumnName = 1060;
    constexpr int kDuplicateKeyName = 1061;
    constexpr int kNothingToDrop = 1091;
    SleepUpTo(kMaxAdministrationInterval / 4);
    io::SleepFiber(kBurstPeriod -
                   (cluster_.now() + cluster_.simulator().DrawDuration({}, 100ms)) % kBurstPeriod);
    const Status status = session.Execute("{}", application_->DrawSchemaChange());
    if (status.ok()) ++schema_change_count_;
    return IgnoreErrors(status, {kDuplicateColumnName, kDuplicateKeyName, kNothingToDrop});
  }

  Status KillStatement(SqlSession& session) {
    constexpr int kUnknownConnection = 1094;
    constexpr int kAggregatorDoesNotAnswer = 1105;
    io::SleepFiber(kBurstPeriod - cluster_.now() % kBurstPeriod);
    SleepUpTo(20ms);
    return IgnoreErrors(session.Execute("KILL {} {}", DrawNumber(4) == 0 ? "CONNECTION" : "QUERY",
                                        connection_ids_[DrawNumber(connection_ids_.size())]),
                        {kUnknownConnection, kAggregatorDoesNotAnswer});
  }

  Status BackUpAndRestore(SqlSession& session) {
    SleepUpTo(kMaxAdministrationInterval);
    io::SleepFiber(kBurstPeriod - cluster_.now() % kBurstPeriod);
    const std::string name = fmt::format("backup_{}", ++backup_count_);
    const Duration start_time = cluster_.now();
    Status status = session.Execute("BACKUP DATABASE {} TO '{}'", kDatabase, name);
    if (status.ok()) status = session.Execute("RESTORE DATABASE {0} FROM '{0}'", name);
    // The aggregator's disk may be failing.
    if (!status.ok()) return IgnoreErrors(status, {errors::kIo.number});
    TL_RETURN_IF_ERROR(session.Execute("USE {}", name));
    TL_RETURN_IF_ERROR(application_->CheckInvariants(session, start_time));
    // The first one stays for the check of the stored entries.
    return ++restore_count_ == 1 ? OkStatus() : session.Execute("DROP DATABASE {}", name);
  }

  Status CheckQuiescentDatabase() {
    SqlSession session = Connect();
    TL_RETURN_IF_ERROR(session.LogIn(kDatabase));
    for (bool has_jobs = true; has_jobs; io::SleepFiber(kBurstPeriod)) {
      TL_ASSIGN_OR_RETURN(
          const Answer jobs,
          session.Query("SHOW SCHEMA JOBS WHERE STATE NOT IN ('succeeded', 'failed')"));
      has_jobs = !jobs.rows.empty();
    }
    TL_RETURN_IF_ERROR(application_->CheckInvariants(session, cluster_.now()));
    TL_ASSIGN_OR_RETURN(const Answer copies, session.Query("CHECK REPLICAS"));
    if (copies.text.find("different") == std::string::npos) return OkStatus();
    return MakeError(kViolation, "copies differ: {}", copies.text);
  }

  Status CheckFinalState() {
    if (!cluster_.WaitUntil([this] { return clients_.size() == 0; })) {
      return MakeError(kViolation, "a statement has not finished on the healthy cluster");
    }
    if (success_count_ == 0) return MakeError(kViolation, "no transaction has succeeded");
    clients_.Start([this] { ReportError(CheckQuiescentDatabase()); });
    if (!cluster_.WaitUntil([this] { return clients_.size() == 0; })) {
      return MakeError(kViolation, "a schema job has not finished on the healthy cluster");
    }
    // The leaves merge the last writes into materialized views within four seconds.
    if (options_.application_name == "views") cluster_.RunFor(6s);
    const size_t shard_count = cluster_.leaves().size() * cluster_.options().shard_count;
    if (!cluster_.WaitUntil(
            [&] { return GetReservedMemory() <= shard_count * kMaxIdleShardMemory; })) {
      return MakeError(kViolation, "the idle nodes have reserved {} bytes", GetReservedMemory());
    }
    // A change of keys keeps the former primary index until every stale copy has caught up.
    const auto has_no_former_rows = [this] {
      return std::ranges::none_of(
          ddl::DecodeJobs(cluster_.GetMap().state().catalog()).value(),
          [](const auto& entry) { return entry.second.rewrite().retains_former_rows(); });
    };
    if (!cluster_.WaitUntil(has_no_former_rows)) {
      return MakeError(kViolation, "a former primary index remains on the healthy cluster");
    }
    TL_ASSIGN_OR_RETURN(const catalog::CatalogPointer catalog,
                        catalog::Catalog::Decode(cluster_.GetMap().state().catalog()));
    return cluster_.RunClient(cluster_.GetAggregator(0), [catalog](access::DataClient& client) {
      TL_RETURN_IF_ERROR(simulation::CheckViewLogsAreMerged(client, *catalog));
      return simulation::CheckStoredEntries(client, *catalog);
    });
  }

  simulation::SimulatedCluster& cluster_;
  const WorkloadOptions options_;
  const std::unique_ptr<Application> application_;
  bool is_stopped_ = false;
  uint64_t session_count_ = 0;
  uint64_t transaction_count_ = 0;
  uint64_t success_count_ = 0;
  uint64_t schema_change_count_ = 0;
  uint64_t backup_count_ = 0;
  uint64_t restore_count_ = 0;
  std::vector<int64_t> connection_ids_;
  io::FiberGroup clients_;
};

}  // namespace

std::vector<std::string> GetApplicationNames() {
  std::vector<std::string> names;
  for (const auto& [name, factory] : GetFactories()) names.push_back(name);
  return names;
}

std::unique_ptr<simulation::Workload> CreateSqlWorkload(simulation::SimulatedCluster* cluster,
                                                        const WorkloadOptions& options) {
  return std::make_unique<SqlWorkload>(cluster, options);
}

}  // namespace twinleaf::sql_workloads
