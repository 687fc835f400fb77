#include "io/linux/tcp_network.h"

#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <utility>

#include "base/errors.h"
#include "io/buffered_stream.h"
#include "io/linux/process_limits.h"
#include "io/linux/tcp_connector.h"
#include "io/linux/tcp_socket.h"

namespace twinleaf::io {
namespace {

constexpr size_t kMaxSpareBufferCount = 512;
constexpr size_t kMaxSpareBufferCapacity = size_t{32} << 10;
constexpr int kListenBacklog = 65535;
constexpr int kMaxAcceptsPerIteration = 64;
constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(100);
constexpr int kLivenessChecksPerTimeout = 10;

// accept(2) also reports the pending error of the new connection; the listener is unaffected.
bool IsErrorOfNewConnection(int error_number) {
  constexpr std::array kErrors{ECONNABORTED, ENETDOWN,     EPROTO,     ENOPROTOOPT, EHOSTDOWN,
                               ENONET,       EHOSTUNREACH, EOPNOTSUPP, ENETUNREACH};
  return std::ranges::find(kErrors, error_number) != kErrors.end();
}

// Uses the first address of the name that this machine has.
StatusOr<FileDescriptor> CreateListeningSocket(const std::string& address, Duration peer_timeout) {
  TL_ASSIGN_OR_RETURN(const auto candidates, SocketAddress::LookUp(address));
  StatusOr<FileDescriptor> result;
  for (const SocketAddress& candidate : candidates) {
    result = CreateTcpSocket(candidate, peer_timeout);
    if (!result.ok()) continue;
    if (bind(result->get(), candidate.data(), candidate.size) == 0 &&
        listen(result->get(), kListenBacklog) == 0) {
      break;
    }
    const int error_number = errno;
    result = MakeSystemError(error_number, fmt::format("cannot listen on {}", address));
    if (error_number != EADDRNOTAVAIL) break;
  }
  return result;
}

struct TcpSocket final : Socket {
  FileDescriptor descriptor;
  std::string unconsumed_input;
};

class TcpListener final : public Listener, private EpollLoop::Watcher {
 public:
  TcpListener(EpollLoop* loop, FileDescriptor descriptor, Network::AcceptCallback callback)
      : loop_(loop),
        descriptor_(std::move(descriptor)),
        callback_(std::move(callback)),
        retry_timer_(loop) {
    loop_->Watch(descriptor_.get(), this);
  }
  ~TcpListener() override { loop_->Unwatch(descriptor_.get()); }

 private:
  void HandleEvents(uint32_t) override { AcceptConnections(); }

  // Accepted sockets inherit the listener's options.
  void AcceptConnections() {
    Duration delay = Duration::zero();
    for (int i = 0; i < kMaxAcceptsPerIteration; ++i) {
      FileDescriptor accepted(
          accept4(descriptor_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (accepted.is_valid()) {
        DeliverConnection(std::move(accepted));
      } else if (errno == EAGAIN) {
        return;
      } else if (!IsErrorOfNewConnection(errno)) {
        spdlog::warn("{}", GetMessage(MakeSystemError(errno, "cannot accept a connection")));
        delay = kAcceptRetryDelay;
        break;
      }
    }
    retry_timer_.Start(delay, [this] { AcceptConnections(); });
  }

  void DeliverConnection(FileDescriptor accepted) {
    const Status status = CheckSocketDescriptor(accepted.get());
    const bool was_refusing = std::exchange(is_refusing_, !status.ok());
    if (is_refusing_) {
      if (!was_refusing) spdlog::warn("closing new connections: {}", GetMessage(status));
      return;
    }
    auto socket = std::make_unique<TcpSocket>();
    socket->descriptor = std::move(accepted);
    callback_(std::move(socket));
  }

  EpollLoop* loop_;
  FileDescriptor descriptor_;
  Network::AcceptCallback callback_;
  bool is_refusing_ = false;
  Timer retry_timer_;
};

}  // namespace

class TcpNetwork::TcpStream final : public BufferedStream, private EpollLoop::Watcher {
 public:
  TcpStream(TcpNetwork* network, std::string unconsumed_input)
      : BufferedStream(network->loop_, std::move(unconsumed_input)), network_(network) {
    network_->streams_.insert(this);
  }

  ~TcpStream() override {
    network_->streams_.erase(this);
    if (!descriptor_.is_valid()) return;
    if (GetPendingOutputSize() > 0) SendPendingOutput();
    network_->loop_->Unwatch(descriptor_.get());
  }

  void Adopt(FileDescriptor descriptor) {
    descriptor_ = std::move(descriptor);
    const Status status = network_->loop_->TryWatch(descriptor_.get(), this);
    if (status.ok()) return;
    spdlog::warn("closing a connection: {}", GetMessage(status));
    network_->loop_->Post(BindWeakly<TcpStream, &TcpStream::ReportWatchFailure>());
  }

  void StartConnecting(const std::string& address) {
    connector_ = std::make_unique<TcpConnector>(
        network_->loop_, *network_->resolver_, address, network_->peer_timeout_,
        [this](StatusOr<FileDescriptor> result) {
          connector_.reset();
          result.ok() ? Adopt(*std::move(result)) : DeliverClose(result.status());
        });
  }

  // Keep-alive probes do not run while there is output, and the kernel would retransmit that for
  // 15 minutes. A stream that has had input since the last call costs no system call.
  void CheckLiveness() {
    if (std::exchange(has_received_input_, false) || !may_have_unacknowledged_output_) return;
    const OutputState state = GetOutputState(descriptor_.get(), network_->peer_timeout_);
    may_have_unacknowledged_output_ = state == OutputState::kPending;
    if (state == OutputState::kTimedOut) shutdown(descriptor_.get(), SHUT_RDWR);
  }

  std::unique_ptr<Socket> ReleaseSocket() {
    network_->loop_->Unwatch(descriptor_.get());
    auto socket = std::make_unique<TcpSocket>();
    socket->descriptor = std::move(descriptor_);
    socket->unconsumed_input = TakeUnconsumedInput();
    return socket;
  }

  std::string& GetOutputBuffer() override {
    if (!is_send_scheduled_) {
      is_send_scheduled_ = true;
      network_->loop_->DeferSend(BindWeakly<TcpStream, &TcpStream::RunScheduledSend>());
      if (auto& spares = network_->spare_output_buffers_; output_.empty() && !spares.empty()) {
        output_.swap(spares.back());
        spares.pop_back();
      }
    }
    return output_;
  }

  size_t GetPendingOutputSize() const override { return output_.size() - sent_size_; }

  std::string GetPeerAddress() const override {
    SocketAddress address;
    getpeername(descriptor_.get(), address.data(), &address.size);
    return address.Format();
  }

 private:
  void HandleEvents(uint32_t events) override {
    if ((events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0) may_be_shut_down_ = true;
    if ((events & EPOLLOUT) != 0 && is_output_blocked_) GetOutputBuffer();
    if ((events & EPOLLIN) != 0 || may_be_shut_down_) {
      may_have_input_ = true;
      ReceiveInput();
    }
  }

  void ReportWatchFailure() {
    DeliverClose(MakeError(errors::kNetwork, "the connection is not in the epoll set"));
  }

  bool HasWithheldInput() const override { return may_have_input_; }
  void DeliverWithheldInput() override { ReceiveInput(); }

  // Reads once, so that a fast sender cannot starve the loop's other streams.
  void ReceiveInput() {
    if (is_closed() || !may_have_input_) return;
    if (!is_accepting_input() && !may_be_shut_down_) return;
    char* buffer = network_->input_buffer_.get();
    const ssize_t size = recv(descriptor_.get(), buffer, kInputBufferSize, 0);
    if (size <= 0) {
      may_have_input_ = false;
      if (size == 0) {
        DeliverClose(MakeError(errors::kNetwork, "the peer closed the connection"));
      } else if (errno != EAGAIN) {
        DeliverClose(MakeSystemError(errno, "connection failed"));
      } else {
        may_be_shut_down_ = false;
      }
      return;
    }
    has_received_input_ = true;
    may_have_input_ = may_be_shut_down_ || std::cmp_equal(size, kInputBufferSize);
    if (DeliverInput({buffer, static_cast<size_t>(size)}) && may_have_input_) {
      network_->loop_->Post(BindWeakly<TcpStream, &TcpStream::ReceiveInput>());
    }
  }

  // Returns false if the connection has failed, which the input side then reports.
  bool SendPendingOutput() {
    const ssize_t size =
        send(descriptor_.get(), output_.data() + sent_size_, GetPendingOutputSize(), MSG_NOSIGNAL);
    if (size < 0) return errno == EAGAIN;
    sent_size_ += size;
    may_have_unacknowledged_output_ = true;
    return true;
  }

  void RunScheduledSend() {
    is_send_scheduled_ = false;
    if (descriptor_.is_valid() && GetPendingOutputSize() > 0 && !SendPendingOutput()) {
      sent_size_ = output_.size();
      shutdown(descriptor_.get(), SHUT_RDWR);
    }
    if (GetPendingOutputSize() > 0) {
      is_output_blocked_ = true;
      if (sent_size_ > output_.size() / 2) output_.erase(0, std::exchange(sent_size_, 0));
      return;
    }
    const bool is_reported = is_output_blocked_ || output_.size() > kDrainReportSize;
    is_output_blocked_ = false;
    ReleaseOutputBuffer();
    if (is_reported) ScheduleOutputDrained();
  }

  void ReleaseOutputBuffer() {
    sent_size_ = 0;
    output_.clear();
    std::string buffer;
    buffer.swap(output_);
    auto& spares = network_->spare_output_buffers_;
    if (buffer.capacity() <= kMaxSpareBufferCapacity && spares.size() < kMaxSpareBufferCount) {
      spares.push_back(std::move(buffer));
    }
  }

  TcpNetwork* network_;
  FileDescriptor descriptor_;
  std::string output_;
  size_t sent_size_ = 0;
  bool is_send_scheduled_ = false;
  bool is_output_blocked_ = false;
  bool may_have_input_ = false;
  bool may_be_shut_down_ = false;
  bool has_received_input_ = false;
  bool may_have_unacknowledged_output_ = false;
  std::unique_ptr<TcpConnector> connector_;
};

TcpNetwork::TcpNetwork(EpollLoop* loop, NameResolver* resolver, Duration peer_timeout)
    : loop_(loop), resolver_(resolver), peer_timeout_(peer_timeout), liveness_timer_(loop) {
  liveness_timer_.StartPeriodic(peer_timeout / kLivenessChecksPerTimeout, [this] {
    for (TcpStream* stream : streams_) stream->CheckLiveness();
  });
}

StatusOr<std::unique_ptr<Listener>> TcpNetwork::Listen(const std::string& address,
                                                       AcceptCallback callback) {
  TL_ASSIGN_OR_RETURN(FileDescriptor descriptor, CreateListeningSocket(address, peer_timeout_));
  return std::make_unique<TcpListener>(loop_, std::move(descriptor), std::move(callback));
}

std::unique_ptr<Stream> TcpNetwork::Connect(const std::string& address) {
  auto stream = std::make_unique<TcpStream>(this, "");
  stream->StartConnecting(address);
  return stream;
}

std::unique_ptr<Stream> TcpNetwork::Attach(std::unique_ptr<Socket> socket) {
  auto& tcp_socket = static_cast<TcpSocket&>(*socket);
  auto stream = std::make_unique<TcpStream>(this, std::move(tcp_socket.unconsumed_input));
  stream->Adopt(std::move(tcp_socket.descriptor));
  return stream;
}

std::unique_ptr<Socket> TcpNetwork::Detach(std::unique_ptr<Stream> stream) {
  return static_cast<TcpStream&>(*stream).ReleaseSocket();
}

}  // namespace twinleaf::io
