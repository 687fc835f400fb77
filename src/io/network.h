#ifndef TWINLEAF_IO_NETWORK_H_
#define TWINLEAF_IO_NETWORK_H_

#include <absl/functional/any_invocable.h>

#include <memory>
#include <string>
#include <string_view>

#include "base/status.h"

namespace twinleaf::io {

// Receives a stream's events on its loop, never from inside a call to the stream. A handler may
// destroy the stream during any event.
class StreamHandler {
 public:
  virtual ~StreamHandler() = default;

  // Receives all unconsumed input and returns how many leading bytes it consumed. The remainder is
  // delivered again with the next input. The handler bounds it by closing the stream.
  virtual size_t HandleInput(std::string_view input) = 0;

  // Input will arrive soon. May load what HandleInput() needs into the processor's cache.
  virtual void PrefetchState() const {}

  // Output that had to wait, or more than 16 KiB of output, has now been sent completely.
  virtual void HandleOutputDrained() {}

  // The connection failed or the peer closed it. This is the last event.
  virtual void HandleClose(const Status& reason) = 0;
};

// A TCP connection, used only on its loop. An idle stream holds no buffers. Destruction sends as
// much pending output as the socket accepts at once, then closes the connection.
class Stream {
 public:
  virtual ~Stream() = default;

  // Starts or redirects the delivery of events.
  virtual void SetHandler(StreamHandler* handler) = 0;

  // Returns the buffer to append output to, and schedules it to be sent at the end of the loop's
  // iteration. Bytes that were appended in an earlier task must not be changed.
  virtual std::string& GetOutputBuffer() = 0;

  // Returns the number of appended bytes that the operating system has not accepted yet.
  virtual size_t GetPendingOutputSize() const = 0;

  // Stops or resumes HandleInput(). Resuming delivers the unconsumed input again. Both are cheap
  // enough to call for every request. A paused stream still reports HandleClose().
  virtual void SetInputPaused(bool is_paused) = 0;

  // Returns "HOST:PORT".
  virtual std::string GetPeerAddress() const = 0;
};

// A connection that belongs to no loop yet, so it can be posted to any loop of the process.
class Socket {
 public:
  virtual ~Socket() = default;
};

// Stops accepting when it is destroyed.
class Listener {
 public:
  virtual ~Listener() = default;
};

// One loop's access to the network. Addresses have the form "HOST:PORT".
class Network {
 public:
  using AcceptCallback = absl::AnyInvocable<void(std::unique_ptr<Socket>)>;

  virtual ~Network() = default;

  virtual StatusOr<std::unique_ptr<Listener>> Listen(const std::string& address,
                                                     AcceptCallback callback) = 0;

  // Returns at once; output waits for the connection, and a failure arrives as HandleClose().
  virtual std::unique_ptr<Stream> Connect(const std::string& address) = 0;

  // Binds `socket` to this loop.
  virtual std::unique_ptr<Stream> Attach(std::unique_ptr<Socket> socket) = 0;

  // Unbinds a stream of this network that has no pending output. Its unconsumed input moves with
  // the socket. Must not be called during HandleInput().
  virtual std::unique_ptr<Socket> Detach(std::unique_ptr<Stream> stream) = 0;
};

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_NETWORK_H_
