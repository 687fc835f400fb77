#ifndef TWINLEAF_AGGREGATOR_CONNECTION_COMMAND_FIBERS_H_
#define TWINLEAF_AGGREGATOR_CONNECTION_COMMAND_FIBERS_H_

#include <cstddef>

#include "aggregator/connection/command_queue.h"
#include "io/fiber.h"
#include "io/handshake_queue.h"

namespace twinleaf::aggregator {

// The fibers of one SQL thread's client commands. At the fiber limit of the process, each group has
// its own queue, so that no command waits behind those that wait for it.
struct CommandFibers {
  CommandFibers(io::EventLoop* loop, const io::Clock* clock)
      : new_commands(loop, clock),
        ordinary(loop),
        logins(loop),
        lock_holders(loop),
        urgent(loop),
        handshakes(loop) {}

  size_t size() const {
    return ordinary.size() + logins.size() + lock_holders.size() + urgent.size();
  }

  CommandQueue new_commands;  // Those that have no fiber yet.
  io::FiberGroup ordinary;    // Below the limit, it runs all commands.
  io::FiberGroup logins;
  io::FiberGroup lock_holders;
  io::FiberGroup urgent;  // Commands that wait for no lock, such as COMMIT, and interrupted ones.
  // The TLS handshake steps that logins wait for, and behind them the greetings of new connections.
  io::HandshakeQueue handshakes;
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_CONNECTION_COMMAND_FIBERS_H_
