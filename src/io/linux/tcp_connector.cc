#include "io/linux/tcp_connector.h"

#include <sys/socket.h>

#include <cerrno>
#include <utility>

#include "io/linux/tcp_socket.h"

namespace twinleaf::io {
namespace {

constexpr Duration kAttemptDelay = std::chrono::milliseconds(100);

}  // namespace

struct TcpConnector::Attempt final : EpollLoop::Watcher {
  Attempt(TcpConnector* owner, FileDescriptor socket)
      : connector(owner), descriptor(std::move(socket)) {}
  ~Attempt() override { ReleaseDescriptor(); }

  FileDescriptor ReleaseDescriptor() {
    if (descriptor.is_valid()) connector->loop_->Unwatch(descriptor.get());
    return std::move(descriptor);
  }

  void HandleEvents(uint32_t) override { connector->HandleAttemptEvent(*this); }

  TcpConnector* connector;
  FileDescriptor descriptor;
};

TcpConnector::TcpConnector(EpollLoop* loop, NameResolver& resolver, const std::string& address,
                           Duration peer_timeout, Callback callback)
    : loop_(loop),
      peer_timeout_(peer_timeout),
      callback_(std::move(callback)),
      attempt_timer_(loop) {
  // The weak pointer only moves through the resolver's thread; it is used on the loop alone.
  resolver.Resolve(address, [loop, self = weak_factory_.GetPointer()](const auto& result) mutable {
    loop->Post([self = std::move(self), result] {
      if (self) self->HandleAddresses(result);
    });
  });
}

TcpConnector::~TcpConnector() = default;

void TcpConnector::HandleAddresses(NameResolver::Result addresses) {
  if (!addresses.ok()) return Finish(addresses.status());
  addresses_ = *std::move(addresses);
  StartNextAttempt();
}

void TcpConnector::StartNextAttempt() {
  while (next_address_index_ < addresses_.size()) {
    Status status = StartAttempt(addresses_[next_address_index_++]);
    if (status.ok()) return attempt_timer_.Start(kAttemptDelay, [this] { StartNextAttempt(); });
    last_error_ = std::move(status);
  }
  if (attempts_.empty()) Finish(last_error_);
}

Status TcpConnector::StartAttempt(const SocketAddress& address) {
  TL_ASSIGN_OR_RETURN(FileDescriptor descriptor, CreateTcpSocket(address, peer_timeout_));
  if (connect(descriptor.get(), address.data(), address.size) != 0 && errno != EINPROGRESS) {
    return MakeSystemError(errno, "cannot connect");
  }
  Attempt& attempt = attempts_.emplace_back(this, std::move(descriptor));
  Status status = loop_->TryWatch(attempt.descriptor.get(), &attempt);
  if (!status.ok()) attempts_.pop_back();
  return status;
}

void TcpConnector::HandleAttemptEvent(Attempt& attempt) {
  if (SocketAddress peer; getpeername(attempt.descriptor.get(), peer.data(), &peer.size) == 0) {
    return Finish(attempt.ReleaseDescriptor());
  }
  int error_number = 0;
  socklen_t size = sizeof(error_number);
  getsockopt(attempt.descriptor.get(), SOL_SOCKET, SO_ERROR, &error_number, &size);
  if (error_number == 0) return;
  last_error_ = MakeSystemError(error_number, "cannot connect");
  attempts_.remove_if([&](const Attempt& other) { return &other == &attempt; });
  StartNextAttempt();
}

void TcpConnector::Finish(StatusOr<FileDescriptor> result) {
  attempt_timer_.Cancel();
  attempts_.clear();
  std::exchange(callback_, nullptr)(std::move(result));
}

}  // namespace twinleaf::io
