#include "transaction/engine/read_coalescer.h"

#include <utility>

namespace twinleaf::transaction {
namespace {

// The runs end at different times, so a request queues for a fraction of one.
constexpr int kMaxRunCount = 8;
constexpr size_t kMaxArgumentSize = 1024;

}  // namespace

std::string ReadCoalescer::MakeKey(const Call& call, const CachedProgram& program) {
  if (call.snapshot_id != 0 || call.read_timestamp != 0 || call.targets.size() != 1 ||
      call.targets[0].has_branch || call.GetArgumentSize() > kMaxArgumentSize) {
    return {};
  }
  std::string key;
  ByteWriter writer(&key);
  // A run keeps its program, so the address is not reused while the key exists.
  writer.WriteFixed(reinterpret_cast<uintptr_t>(&program));
  Encode(call.shared_arguments, writer);
  Encode(call.targets[0], writer);
  return key;
}

ReadCoalescer::Queue* ReadCoalescer::StartRun(const std::string& key) {
  Entry& entry = entries_[key];
  if (entry.run_count == kMaxRunCount) return &entry.queue;
  ++entry.run_count;
  return nullptr;
}

ReadCoalescer::Queue ReadCoalescer::EndRun(const std::string& key) {
  const auto entry = entries_.find(key);
  Queue queue = std::exchange(entry->second.queue, {});
  if (--entry->second.run_count == 0) entries_.erase(entry);
  return queue;
}

}  // namespace twinleaf::transaction
