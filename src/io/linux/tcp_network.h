#ifndef TWINLEAF_IO_LINUX_TCP_NETWORK_H_
#define TWINLEAF_IO_LINUX_TCP_NETWORK_H_

#include <absl/container/flat_hash_set.h>

#include <string>
#include <vector>

#include "io/event_loop.h"
#include "io/linux/epoll_loop.h"
#include "io/linux/name_resolver.h"
#include "io/network.h"

namespace twinleaf::io {

// TCP for one EpollLoop. Its streams share one input buffer and a pool of output buffers.
class TcpNetwork final : public Network {
 public:
  // A stream is closed once its peer's machine has answered nothing for about `peer_timeout`.
  TcpNetwork(EpollLoop* loop, NameResolver* resolver, Duration peer_timeout);

  StatusOr<std::unique_ptr<Listener>> Listen(const std::string& address,
                                             AcceptCallback callback) override;
  std::unique_ptr<Stream> Connect(const std::string& address) override;
  std::unique_ptr<Stream> Attach(std::unique_ptr<Socket> socket) override;
  std::unique_ptr<Socket> Detach(std::unique_ptr<Stream> stream) override;

 private:
  class TcpStream;

  static constexpr size_t kInputBufferSize = size_t{256} << 10;

  EpollLoop* loop_;
  NameResolver* resolver_;
  const Duration peer_timeout_;
  absl::flat_hash_set<TcpStream*> streams_;
  Timer liveness_timer_;
  std::unique_ptr<char[]> input_buffer_ = std::make_unique_for_overwrite<char[]>(kInputBufferSize);
  std::vector<std::string> spare_output_buffers_;
};

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_LINUX_TCP_NETWORK_H_
