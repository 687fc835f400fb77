#ifndef TWINLEAF_IO_LINUX_NAME_RESOLVER_H_
#define TWINLEAF_IO_LINUX_NAME_RESOLVER_H_

#include <absl/functional/any_invocable.h>

#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "io/clock.h"
#include "io/linux/socket_address.h"
#include "io/linux/thread_pool.h"

namespace twinleaf::io {

// The name cache of a process. Look-ups run on threads of its own, one at a time for each name. A
// name that has resolved once is answered from the cache and refreshed in the background, and keeps
// its addresses while look-ups fail. Thread-safe.
class NameResolver {
 public:
  using Result = StatusOr<std::vector<SocketAddress>>;
  using LookupFunction = std::function<Result(const std::string& address)>;
  using Callback = absl::AnyInvocable<void(const Result&)>;

  NameResolver(const Clock* clock, LookupFunction look_up);

  // Runs `callback` with the addresses of "HOST:PORT", inside this call or on any thread.
  void Resolve(const std::string& address, Callback callback);

  // Waits for the running look-ups. No callback runs afterwards.
  void Stop() { threads_.Stop(); }

 private:
  struct Entry {
    Result result;
    MonotonicTime expiry_time = MonotonicTime::min();
    bool is_lookup_running = false;
    std::vector<Callback> callbacks;
  };

  void RunLookup(const std::string& address);

  const Clock* clock_;
  const LookupFunction look_up_;
  std::mutex mutex_;
  std::map<std::string, Entry> entries_;
  ThreadPool threads_;
};

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_LINUX_NAME_RESOLVER_H_
