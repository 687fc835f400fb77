#ifndef TWINLEAF_IO_LINUX_TCP_CONNECTOR_H_
#define TWINLEAF_IO_LINUX_TCP_CONNECTOR_H_

#include <absl/functional/any_invocable.h>

#include <list>
#include <string>
#include <vector>

#include "base/weak_pointer.h"
#include "io/linux/epoll_loop.h"
#include "io/linux/name_resolver.h"

namespace twinleaf::io {

// Connects to the first address of a name that accepts. As in Happy Eyeballs (RFC 8305), the next
// attempt starts when one fails or is slow, and earlier attempts continue.
class TcpConnector {
 public:
  using Callback = absl::AnyInvocable<void(StatusOr<FileDescriptor>)>;

  // `callback` runs once, in a later task of `loop`, unless the connector is destroyed first. It
  // may destroy the connector. `peer_timeout` is that of CreateTcpSocket().
  TcpConnector(EpollLoop* loop, NameResolver& resolver, const std::string& address,
               Duration peer_timeout, Callback callback);
  ~TcpConnector();

 private:
  struct Attempt;

  void HandleAddresses(NameResolver::Result addresses);
  void StartNextAttempt();
  Status StartAttempt(const SocketAddress& address);
  void HandleAttemptEvent(Attempt& attempt);
  void Finish(StatusOr<FileDescriptor> result);

  EpollLoop* loop_;
  const Duration peer_timeout_;
  Callback callback_;
  std::vector<SocketAddress> addresses_;
  size_t next_address_index_ = 0;
  std::list<Attempt> attempts_;
  Status last_error_;
  Timer attempt_timer_;
  WeakPointerFactory<TcpConnector> weak_factory_{this};
};

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_LINUX_TCP_CONNECTOR_H_
