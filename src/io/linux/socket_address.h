#ifndef TWINLEAF_IO_LINUX_SOCKET_ADDRESS_H_
#define TWINLEAF_IO_LINUX_SOCKET_ADDRESS_H_

#include <sys/socket.h>

#include <string>
#include <vector>

#include "base/status.h"

namespace twinleaf::io {

// An IPv4 or IPv6 address with a port.
struct SocketAddress {
  // Returns the addresses of "HOST:PORT" or "[HOST]:PORT", at least one. Blocks for a host name.
  static StatusOr<std::vector<SocketAddress>> LookUp(const std::string& address);
  // Like LookUp(), but fails for a host name.
  static StatusOr<std::vector<SocketAddress>> Parse(const std::string& address);

  bool IsLoopback() const;
  std::string Format() const;

  sockaddr* data() { return reinterpret_cast<sockaddr*>(&storage); }
  const sockaddr* data() const { return reinterpret_cast<const sockaddr*>(&storage); }

  sockaddr_storage storage{};
  socklen_t size = sizeof(storage);
};

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_LINUX_SOCKET_ADDRESS_H_
