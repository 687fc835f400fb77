#include "rpc/messenger.h"

#include <spdlog/spdlog.h>

#include <list>
#include <utility>

#include "base/check.h"
#include "base/errors.h"
#include "rpc/frame.h"
#include "rpc/stream_transport.h"

namespace twinleaf::rpc {

// Reads the preamble of each accepted connection and passes the connection to its shard.
class Acceptor {
 public:
  Acceptor(Messenger* messenger, const io::Environment& environment)
      : messenger_(messenger), environment_(environment) {}

  Status Listen(const std::string& address) {
    TL_ASSIGN_OR_RETURN(listener_, environment_.network->Listen(address, [this](auto socket) {
      connections_.emplace_front(this, environment_.network->Attach(std::move(socket)));
      connections_.front().position = connections_.begin();
    }));
    return OkStatus();
  }

 private:
  static constexpr Duration kPreambleTimeout = std::chrono::seconds(5);

  struct PendingConnection final : io::StreamHandler {
    PendingConnection(Acceptor* owner, std::unique_ptr<io::Stream> accepted_stream)
        : acceptor(owner), stream(std::move(accepted_stream)), timer(owner->environment_.loop) {
      stream->SetHandler(this);
      timer.Start(kPreambleTimeout, [this] { Destroy(); });
    }

    size_t HandleInput(std::string_view input) override {
      if (input.size() < kPreambleSize) return 0;
      stream->SetInputPaused(true);
      timer.Start(Duration::zero(), [this, shard = ParsePreamble(input)] {
        acceptor->Route(*this, shard);
        Destroy();
      });
      return kPreambleSize;
    }

    void HandleClose(const Status&) override { Destroy(); }
    void Destroy() const { acceptor->connections_.erase(position); }

    Acceptor* acceptor;
    std::unique_ptr<io::Stream> stream;
    io::Timer timer;
    std::list<PendingConnection>::iterator position;
  };

  void Route(PendingConnection& connection, const StatusOr<ShardIndex>& shard) {
    if (!shard.ok()) {
      spdlog::warn("refused a connection from {}: {}", connection.stream->GetPeerAddress(),
                   GetMessage(shard.status()));
    } else if (const auto entry = messenger_->transports_.find(*shard);
               entry != messenger_->transports_.end()) {
      entry->second->AdoptSocket(environment_.network->Detach(std::move(connection.stream)));
    }
  }

  Messenger* messenger_;
  const io::Environment environment_;
  std::unique_ptr<io::Listener> listener_;
  std::list<PendingConnection> connections_;
};

Messenger::Messenger(Options options)
    : options_(std::move(options)), cluster_id_(options_.cluster_id) {
  SetNodeAddress(options_.node_id, options_.listen_address);
}

Messenger::~Messenger() = default;

Transport* Messenger::AddShard(ShardIndex shard, const io::Environment& environment) {
  std::unique_ptr<StreamTransport>& transport = transports_[shard];
  TL_CHECK(!transport, "shard {} was added twice", shard);
  transport = std::make_unique<StreamTransport>(this, shard, environment);
  return transport.get();
}

void Messenger::CloseIdleLinks(ShardIndex shard) { transports_.at(shard)->CloseIdleLinks(); }

Transport* Messenger::GetTransport(ShardIndex shard) const { return transports_.at(shard).get(); }

Status Messenger::Listen(const io::Environment& environment) {
  acceptor_ = std::make_unique<Acceptor>(this, environment);
  return acceptor_->Listen(options_.listen_address);
}

void Messenger::SetNodeAddress(NodeId node_id, const std::string& address) {
  const std::lock_guard lock(address_mutex_);
  addresses_[node_id] = address;
}

std::string Messenger::FindNodeAddress(NodeId node_id) const {
  const std::lock_guard lock(address_mutex_);
  const auto entry = addresses_.find(node_id);
  return entry != addresses_.end() ? entry->second : "";
}

}  // namespace twinleaf::rpc
