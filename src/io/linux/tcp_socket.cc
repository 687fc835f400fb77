#include "io/linux/tcp_socket.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>

#include "io/linux/process_limits.h"

namespace twinleaf::io {
namespace {

constexpr int kKeepAliveProbeCount = 5;

int RoundUpToSeconds(Duration duration) {
  return static_cast<int>(std::chrono::ceil<std::chrono::seconds>(duration).count());
}

}  // namespace

StatusOr<FileDescriptor> CreateTcpSocket(const SocketAddress& address, Duration peer_timeout) {
  FileDescriptor descriptor(
      socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.is_valid()) return MakeSystemError(errno, "cannot create a socket");
  TL_RETURN_IF_ERROR(CheckSocketDescriptor(descriptor.get()));
  const auto set_option = [&](int level, int name, int value) {
    setsockopt(descriptor.get(), level, name, &value, sizeof(value));
  };
  set_option(SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, RoundUpToSeconds(peer_timeout / 2));
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, RoundUpToSeconds(peer_timeout / 2 / kKeepAliveProbeCount));
  set_option(IPPROTO_TCP, TCP_KEEPCNT, kKeepAliveProbeCount);
  return descriptor;
}

OutputState GetOutputState(int descriptor, Duration peer_timeout) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  if (info.tcpi_unacked == 0 && info.tcpi_notsent_bytes == 0) return OutputState::kAcknowledged;
  // One window probe can be in flight.
  const bool is_unanswered = info.tcpi_retransmits > 0 || info.tcpi_probes > 1;
  return is_unanswered && std::chrono::milliseconds(info.tcpi_last_ack_recv) >= peer_timeout
             ? OutputState::kTimedOut
             : OutputState::kPending;
}

}  // namespace twinleaf::io
