#ifndef TWINLEAF_IO_TLS_STREAM_H_
#define TWINLEAF_IO_TLS_STREAM_H_

#include <cstdint>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>

#include "base/status.h"
#include "io/event_loop.h"
#include "io/network.h"

namespace twinleaf::io {

class HandshakeQueue;
struct TlsCredentials;

// The credentials of TLS connections. Thread-safe; it must outlive its streams.
class TlsContext {
 public:
  enum class Role { kClient, kServer };

  // For a server that presents the PEM certificate chain `certificate` with the PEM `private_key`.
  static StatusOr<std::unique_ptr<TlsContext>> CreateWithCertificate(std::string_view certificate,
                                                                     std::string_view private_key);

  // For both roles. TLS 1.3 with a pre-shared key: each side proves that it knows the client's
  // `secret`. A server also accepts clients that have its `secondary_secret`, unless that is empty.
  static StatusOr<std::unique_ptr<TlsContext>> CreateWithSharedSecret(
      std::string_view secret, std::string_view secondary_secret = {});

  // Later streams use the credentials of `source`. Existing streams are not affected.
  void ReplaceCredentials(std::unique_ptr<TlsContext> source);

  // Later TLS 1.3 streams replace their sending key whenever it has encrypted `byte_count` bytes.
  void set_key_usage_limit(uint64_t byte_count) { key_usage_limit_ = byte_count; }

  // Returns a stream that encrypts the traffic of `stream` from its unconsumed input on. Output
  // that `stream` already holds is sent in clear text first. May be called during HandleInput().
  // The steps of the handshake run in `handshake_queue`, or as their input arrives if it is null.
  std::unique_ptr<Stream> WrapStream(std::unique_ptr<Stream> stream, Role role, EventLoop* loop,
                                     HandshakeQueue* handshake_queue = nullptr);

 private:
  TlsContext();

  std::mutex mutex_;
  std::shared_ptr<TlsCredentials> credentials_;
  // RFC 8446, section 5.5, allows about 360 GiB for an AES-GCM key. OpenSSL does not enforce it.
  uint64_t key_usage_limit_ = uint64_t{64} << 30;
};

// OpenSSL's names, which have static storage.
struct TlsParameters {
  const char* version = "";
  const char* cipher = "";
};
// The names are empty unless `stream` is a result of WrapStream() that has ended its handshake.
TlsParameters GetTlsParameters(const Stream& stream);

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_TLS_STREAM_H_
