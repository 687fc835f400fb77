#include "aggregator/aggregator_server.h"

#include <utility>

#include "aggregator/connection/connection_set.h"
#include "base/barrier_task.h"
#include "catalog/entry_format.h"
#include "mysql/password.h"

namespace twinleaf::aggregator {
namespace {

constexpr const char* kRootName = "root";
constexpr const char* kRootHost = "%";

}  // namespace

StatusOr<std::unique_ptr<AggregatorServer>> AggregatorServer::Create(
    ServerOptions options, const std::vector<SqlThreadResources>& threads) {
  const io::Environment& environment = threads.front().environment;
  std::unique_ptr<AggregatorServer> server(new AggregatorServer(environment.clock));
  ServerState& state = *server->state_;
  state.options = std::move(options);
  state.start_time = environment.clock->GetMonotonicTime();
  TL_ASSIGN_OR_RETURN(
      server->listener_,
      environment.network->Listen(state.options.listen_address, [self = server.get()](auto socket) {
        self->AssignConnection(std::move(socket));
      }));
  state.threads.resize(threads.size());
  for (size_t i = 0; i < threads.size(); ++i) {
    server->connection_sets_.push_back(std::make_unique<ConnectionSet>(&state, i, threads[i]));
  }
  return server;
}

AggregatorServer::AggregatorServer(const io::Clock* clock)
    : state_(std::make_unique<ServerState>(clock)) {}

AggregatorServer::~AggregatorServer() = default;

ServerStatistics AggregatorServer::GetStatistics() const { return state_->SumStatistics(); }

std::unique_ptr<PhaseHistograms> AggregatorServer::GetPhaseHistograms() const {
  return state_->SumPhaseHistograms();
}

const LatencyHistory& AggregatorServer::GetLatencyHistory() const {
  return state_->latency_history;
}

void AggregatorServer::Drain(Task callback) {
  connection_sets_.front()->loop().Post([this, callback = std::move(callback)]() mutable {
    listener_.reset();
    const BarrierTask drained(connection_sets_.size(), std::move(callback));
    for (const auto& connections : connection_sets_) {
      connections->loop().Post([&connections, drained] { connections->Drain(drained); });
    }
  });
}

void AggregatorServer::AssignConnection(std::unique_ptr<io::Socket> socket) {
  size_t index = 0;
  uint32_t lowest_count = UINT32_MAX;
  uint32_t total_count = 0;
  for (size_t i = 0; i < state_->threads.size(); ++i) {
    const uint32_t count = state_->threads[i].assigned_connection_count;
    total_count += count;
    if (count >= lowest_count) continue;
    lowest_count = count;
    index = i;
  }
  ++state_->threads[index].assigned_connection_count;
  ConnectionSet* connections = connection_sets_[index].get();
  const bool exceeds_limit = total_count >= state_->options.max_connections;
  connections->loop().Post([connections, exceeds_limit, socket = std::move(socket)]() mutable {
    connections->Accept(std::move(socket), exceeds_limit);
  });
}

std::map<std::string, std::string> CreateInitialCatalogEntries(std::string_view root_password,
                                                               std::string_view cluster_secret) {
  Account root;
  root.set_name(kRootName);
  root.set_host(kRootHost);
  root.set_password_record(mysql::CreatePasswordRecord(root_password, cluster_secret));
  Account::Grant& grant = *root.add_grants();
  grant.set_database(std::string(kAnyObject));
  grant.set_table(std::string(kAnyObject));
  SetGrantPrivileges(privilege::kAll | privilege::kGrantOption, grant);
  return {{MakeAccountKey(root.name(), root.host()), catalog::SerializeEntry(root)}};
}

bool HasRootWithoutPassword(const topology::CatalogState& state) {
  const StatusOr<AccountDirectory> accounts = AccountDirectory::Decode(state);
  const Account* root = accounts.ok() ? accounts->Find(kRootName, kRootHost) : nullptr;
  return root != nullptr && root->password_record().empty();
}

}  // namespace twinleaf::aggregator
