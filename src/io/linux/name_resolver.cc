#include "io/linux/name_resolver.h"

#include <utility>

namespace twinleaf::io {
namespace {

// The names of a whole failure domain can time out together, and must not delay other names.
constexpr size_t kMaxConcurrentLookupCount = 256;
// getaddrinfo() does not return the TTL.
constexpr Duration kResultLifetime = std::chrono::seconds(1);

}  // namespace

NameResolver::NameResolver(const Clock* clock, LookupFunction look_up)
    : clock_(clock),
      look_up_(std::move(look_up)),
      threads_(kMaxConcurrentLookupCount, "resolver") {}

void NameResolver::Resolve(const std::string& address, Callback callback) {
  if (const Result numeric = SocketAddress::Parse(address); numeric.ok()) return callback(numeric);
  std::unique_lock lock(mutex_);
  Entry& entry = entries_[address];
  if (!entry.is_lookup_running && clock_->GetMonotonicTime() >= entry.expiry_time) {
    entry.is_lookup_running = true;
    threads_.Submit([this, address] { RunLookup(address); });
  }
  if (entry.is_lookup_running && !entry.result.ok()) {
    entry.callbacks.push_back(std::move(callback));
    return;
  }
  const Result result = entry.result;
  lock.unlock();
  callback(result);
}

void NameResolver::RunLookup(const std::string& address) {
  const Result result = look_up_(address);
  std::unique_lock lock(mutex_);
  Entry& entry = entries_[address];
  if (result.ok() || !entry.result.ok()) entry.result = result;
  entry.expiry_time = clock_->GetMonotonicTime() + kResultLifetime;
  entry.is_lookup_running = false;
  std::vector<Callback> callbacks = std::exchange(entry.callbacks, {});
  lock.unlock();
  for (Callback& callback : callbacks) callback(result);
}

}  // namespace twinleaf::io
