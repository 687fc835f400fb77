#include "transaction/recovery/withdrawal_registry.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <limits>

#include "base/cluster_version.h"
#include "base/errors.h"

namespace twinleaf::transaction::recovery {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kFormatVersion = GetConstantFormatVersion<StoredFormat::kWithdrawals>();
// Each withdrawal has blocked one connection for seconds.
constexpr int kMaxWithdrawalCount = 65536;
constexpr Duration kWitnessTimeout = 200ms;
constexpr Duration kRegistryTimeout = 5s;

rpc::Endpoint GetRegistryEndpoint(NodeId node_id) { return {node_id, 0}; }

}  // namespace

StatusOr<std::unique_ptr<WithdrawalRegistry>> WithdrawalRegistry::Open(
    const io::Environment& environment, rpc::Transport* transport, const std::string& path,
    bool has_coordinators) {
  std::unique_ptr<WithdrawalRegistry> registry(
      new WithdrawalRegistry(environment, transport, path));
  RegistryState& state = registry->state_;
  const StatusOr<std::string> bytes = io::ReadCheckedFile(*environment.disk, path, kFormatVersion);
  if (bytes.ok() ? !state.ParseFromString(*bytes)
                 : HasErrorCode(bytes.status(), errors::kCorruption)) {
    spdlog::warn("{} is damaged, and is replaced by an empty file", path);
    state.Clear();
  } else if (!HasErrorCode(bytes.status(), errors::kFileNotFound)) {
    TL_RETURN_IF_ERROR(bytes.status());
  }
  registry->has_coordinators_ = has_coordinators;
  transport->SetHandler(
      rpc::Service::kWithdrawal,
      [handler = registry.get()](const rpc::Message& message) { handler->HandleRequest(message); });
  return registry;
}

void WithdrawalRegistry::HandleRequest(const rpc::Message& message) {
  Request request;
  if (!rpc::ParseProtobuf(message, request)) return;
  Reply reply;
  reply.set_request_id(request.id());
  if (request.kind() == Request::FIND_WITHDRAWALS) {
    FindWithdrawals(request, reply);
  } else if (request.kind() == Request::ADD_WITHDRAWALS && AddWithdrawals(request)) {
    waiting_replies_.emplace_back(message.sender, std::move(reply));
    return StartWrite();
  } else {
    reply.set_has_failed(true);
  }
  transport_->SendProtobuf(message.sender, rpc::Service::kRecovery, reply);
}

bool WithdrawalRegistry::AddWithdrawals(const Request& request) {
  const auto is_sealed = [this](const Id& id) { return sealed_ids_.contains(DecodeId(id)); };
  if (std::ranges::any_of(request.ids(), is_sealed)) return false;
  auto& ids = *state_.mutable_withdrawn_ids();
  ids.MergeFrom(request.ids());
  const int excess_count = std::max(ids.size() - kMaxWithdrawalCount, 0);
  for (int index = 0; index < excess_count; ++index) {
    state_.set_expiry_timestamp(std::max(state_.expiry_timestamp(), ids[index].start_timestamp()));
  }
  ids.DeleteSubrange(0, excess_count);
  return true;
}

void WithdrawalRegistry::FindWithdrawals(const Request& request, Reply& reply) {
  std::set<TransactionId> withdrawn_ids;
  for (const Id& id : state_.withdrawn_ids()) withdrawn_ids.insert(DecodeId(id));
  for (const Id& id : request.ids()) {
    // The file may be a stale image, so it is complete only for the coordinators of this boot.
    const bool is_own_transaction =
        has_coordinators_ && id.coordinator_id() - MakeCoordinatorId(transport_->GetBootId(), 0) <=
                                 std::numeric_limits<ShardIndex>::max();
    const bool is_withdrawn = withdrawn_ids.contains(DecodeId(id));
    if (!is_withdrawn) {
      if (!is_own_transaction || id.start_timestamp() <= state_.expiry_timestamp()) continue;
      sealed_ids_.insert(DecodeId(id));
    }
    Transaction& transaction = *reply.add_transactions();
    *transaction.mutable_id() = id;
    transaction.set_state(is_withdrawn ? Transaction::ABORTED : Transaction::ABSENT);
  }
}

void WithdrawalRegistry::StartWrite() {
  if (waiting_replies_.empty() || std::exchange(is_writing_, true)) return;
  blocking_tasks_.Run(
      [this, bytes = state_.SerializeAsString()] {
        return io::WriteCheckedFile(*environment_.disk, path_, kFormatVersion, bytes);
      },
      [this, replies = std::exchange(waiting_replies_, {})](const Status& status) {
        if (!status.ok()) return environment_.runtime->Terminate(status);
        for (const auto& [receiver, reply] : replies) {
          transport_->SendProtobuf(receiver, rpc::Service::kRecovery, reply);
        }
        is_writing_ = false;
        StartWrite();
      });
}

bool RegisterWithdrawal(RecoveryClient& client, TransactionId id, PartitionId anchor) {
  Request request;
  request.set_kind(Request::ADD_WITHDRAWALS);
  *request.add_ids() = EncodeId(id);
  const rpc::Endpoint local = GetRegistryEndpoint(client.control().GetNodeId());
  Requests requests = {{local, request}};
  for (const NodeId node_id : client.control().GetMap()->GetPartition(anchor).witness_ids()) {
    requests[GetRegistryEndpoint(node_id)] = request;
  }
  constexpr rpc::Service kService = rpc::Service::kWithdrawal;
  return client.SendRequests(kService, std::move(requests), kWitnessTimeout).contains(local) ||
         client.SendRequests(kService, {{local, request}}, kRegistryTimeout).contains(local);
}

StatusOr<std::map<TransactionId, bool>> QueryWithdrawals(RecoveryClient& client,
                                                         std::span<const TransactionId> ids) {
  std::map<TransactionId, bool> is_withdrawn;
  if (ids.empty()) return is_withdrawn;
  Request request;
  request.set_kind(Request::FIND_WITHDRAWALS);
  for (const TransactionId id : ids) *request.add_ids() = EncodeId(id);
  Requests requests;
  for (const topology::Node& node : client.control().GetMap()->state().nodes()) {
    if (!node.is_down()) requests[GetRegistryEndpoint(node.id())] = request;
  }
  const size_t node_count = requests.size();
  const Replies replies =
      client.SendRequests(rpc::Service::kWithdrawal, std::move(requests), kRegistryTimeout);
  if (replies.size() < node_count) {
    return MakeError(errors::kRetryable, "{} of {} running nodes have listed their withdrawals",
                     replies.size(), node_count);
  }
  for (const auto& [endpoint, reply] : replies) {
    for (const Transaction& transaction : reply.transactions()) {
      is_withdrawn[DecodeId(transaction.id())] |= transaction.state() == Transaction::ABORTED;
    }
  }
  return is_withdrawn;
}

}  // namespace twinleaf::transaction::recovery
