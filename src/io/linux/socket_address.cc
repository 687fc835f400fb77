#include "io/linux/socket_address.h"

#include <absl/strings/numbers.h>
#include <netdb.h>
#include <netinet/in.h>

#include <cstring>

#include "base/errors.h"

namespace twinleaf::io {
namespace {

StatusOr<std::vector<SocketAddress>> GetAddresses(const std::string& address, int flags) {
  const size_t separator = address.rfind(':');
  uint32_t port = 0;
  if (separator == std::string::npos || !absl::SimpleAtoi(address.substr(separator + 1), &port) ||
      port > UINT16_MAX) {
    return MakeError(errors::kInvalidArgument, "address '{}' is not of the form HOST:PORT",
                     address);
  }
  std::string host = address.substr(0, separator);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  const addrinfo hints{.ai_flags = AI_NUMERICSERV | flags, .ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  if (const int error = getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &results)) {
    return MakeError(errors::kNetwork, "cannot resolve '{}': {}", address, gai_strerror(error));
  }
  std::vector<SocketAddress> addresses;
  for (const addrinfo* result = results; result != nullptr; result = result->ai_next) {
    addresses.push_back({.size = result->ai_addrlen});
    std::memcpy(&addresses.back().storage, result->ai_addr, result->ai_addrlen);
  }
  freeaddrinfo(results);
  return addresses;
}

}  // namespace

StatusOr<std::vector<SocketAddress>> SocketAddress::LookUp(const std::string& address) {
  return GetAddresses(address, 0);
}

StatusOr<std::vector<SocketAddress>> SocketAddress::Parse(const std::string& address) {
  return GetAddresses(address, AI_NUMERICHOST);
}

bool SocketAddress::IsLoopback() const {
  if (storage.ss_family == AF_INET6) {
    return IN6_IS_ADDR_LOOPBACK(&reinterpret_cast<const sockaddr_in6*>(&storage)->sin6_addr);
  }
  const in_addr_t host = ntohl(reinterpret_cast<const sockaddr_in*>(&storage)->sin_addr.s_addr);
  return host >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
}

std::string SocketAddress::Format() const {
  char host[NI_MAXHOST] = "";
  char port[NI_MAXSERV] = "";
  getnameinfo(data(), size, host, sizeof(host), port, sizeof(port),
              NI_NUMERICHOST | NI_NUMERICSERV);
  // An IPv6 socket reports an IPv4 peer as ::ffff:a.b.c.d.
  if (storage.ss_family == AF_INET6 &&
      IN6_IS_ADDR_V4MAPPED(&reinterpret_cast<const sockaddr_in6*>(&storage)->sin6_addr)) {
    return fmt::format("{}:{}", std::strrchr(host, ':') + 1, port);
  }
  return storage.ss_family == AF_INET6 ? fmt::format("[{}]:{}", host, port)
                                       : fmt::format("{}:{}", host, port);
}

}  // namespace twinleaf::io
