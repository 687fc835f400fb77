#ifndef TWINLEAF_IO_LINUX_TCP_SOCKET_H_
#define TWINLEAF_IO_LINUX_TCP_SOCKET_H_

#include "base/status.h"
#include "base/time.h"
#include "io/linux/file_descriptor.h"
#include "io/linux/socket_address.h"

namespace twinleaf::io {

// Creates a non-blocking socket for the family of `address`. While it has no output, keep-alive
// probes close it once its peer has been silent for about `peer_timeout`.
StatusOr<FileDescriptor> CreateTcpSocket(const SocketAddress& address, Duration peer_timeout);

enum class OutputState { kAcknowledged, kPending, kTimedOut };

// Returns kTimedOut if the peer's machine has ignored output or window probes, and has been silent
// for `peer_timeout`. TCP_USER_TIMEOUT would also disconnect a peer that only reads slowly.
OutputState GetOutputState(int descriptor, Duration peer_timeout);

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_LINUX_TCP_SOCKET_H_
