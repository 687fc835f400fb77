#include "io/linux/tcp_network.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <utility>

#include "base/errors.h"
#include "io/buffered_stream.h"
#include "io/linux/socket_address.h"

namespace twinleaf::io {
namespace {

constexpr size_t kMaxSpareBufferCount = 512;
constexpr size_t kMaxSpareBufferCapacity = size_t{32} << 10;
constexpr int kListenBacklog = 65535;
constexpr int kMaxAcceptsPerIteration = 64;
constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(100);

// Keep-alive probes close the connection to a machine that has vanished after about a minute.
StatusOr<FileDescriptor> CreateSocket(const SocketAddress& address) {
  FileDescriptor descriptor(
      socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.is_valid()) return MakeSystemError(errno, "cannot create a socket");
  const auto set_option = [&](int level, int name, int value) {
    setsockopt(descriptor.get(), level, name, &value, sizeof(value));
  };
  set_option(SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, 30);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, 10);
  set_option(IPPROTO_TCP, TCP_KEEPCNT, 3);
  return descriptor;
}

// accept(2) also reports the pending error of the new connection; the listener is unaffected.
bool IsErrorOfNewConnection(int error_number) {
  constexpr std::array kErrors{ECONNABORTED, ENETDOWN,     EPROTO,     ENOPROTOOPT, EHOSTDOWN,
                               ENONET,       EHOSTUNREACH, EOPNOTSUPP, ENETUNREACH};
  return std::ranges::find(kErrors, error_number) != kErrors.end();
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
        auto socket = std::make_unique<TcpSocket>();
        socket->descriptor = std::move(accepted);
        callback_(std::move(socket));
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

  EpollLoop* loop_;
  FileDescriptor descriptor_;
  Network::AcceptCallback callback_;
  Timer retry_timer_;
};

}  // namespace

class TcpNetwork::TcpStream final : public BufferedStream, private EpollLoop::Watcher {
 public:
  TcpStream(TcpNetwork* network, std::string unconsumed_input)
      : BufferedStream(network->loop_, std::move(unconsumed_input)), network_(network) {}

  ~TcpStream() override {
    if (!descriptor_.is_valid()) return;
    if (GetPendingOutputSize() > 0) SendPendingOutput();
    network_->loop_->Unwatch(descriptor_.get());
  }

  void Adopt(FileDescriptor descriptor) {
    descriptor_ = std::move(descriptor);
    network_->loop_->Watch(descriptor_.get(), this);
  }

  void StartConnecting(const std::string& address) {
    if (auto numeric = SocketAddress::Resolve(address, false); numeric.ok()) {
      ConnectTo(numeric);
      return;
    }
    // The weak pointer only moves through the worker; it is used on the loop alone.
    network_->workers_->Submit(
        [address, loop = network_->loop_, self = GetWeakPointer()]() mutable {
          loop->Post([self = std::move(self), resolved = SocketAddress::Resolve(address, true)] {
            if (self) static_cast<TcpStream*>(self.get())->ConnectTo(resolved);
          });
        });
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
  void ConnectTo(const StatusOr<SocketAddress>& address) {
    const Status status = [&] {
      TL_RETURN_IF_ERROR(address.status());
      TL_ASSIGN_OR_RETURN(FileDescriptor descriptor, CreateSocket(*address));
      if (connect(descriptor.get(), address->data(), address->size) != 0 && errno != EINPROGRESS) {
        return MakeSystemError(errno, "cannot connect");
      }
      Adopt(std::move(descriptor));
      return OkStatus();
    }();
    if (status.ok()) return;
    network_->loop_->Post([self = GetWeakPointer(), status] {
      if (self) static_cast<TcpStream*>(self.get())->DeliverClose(status);
    });
  }

  void HandleEvents(uint32_t events) override {
    if ((events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0) may_be_shut_down_ = true;
    if ((events & EPOLLOUT) != 0 && is_output_blocked_) GetOutputBuffer();
    if ((events & EPOLLIN) != 0 || may_be_shut_down_) {
      may_have_input_ = true;
      ReceiveInput();
    }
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
};

StatusOr<std::unique_ptr<Listener>> TcpNetwork::Listen(const std::string& address,
                                                       AcceptCallback callback) {
  TL_ASSIGN_OR_RETURN(const SocketAddress resolved, SocketAddress::Resolve(address, true));
  TL_ASSIGN_OR_RETURN(FileDescriptor descriptor, CreateSocket(resolved));
  if (bind(descriptor.get(), resolved.data(), resolved.size) != 0 ||
      listen(descriptor.get(), kListenBacklog) != 0) {
    const int error_number = errno;
    return MakeSystemError(error_number, fmt::format("cannot listen on {}", address));
  }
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
