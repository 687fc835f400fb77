#include "storage/lsm/non_blocking_reader.h"

#include <absl/container/inlined_vector.h>

#include <cstdlib>
#include <cstring>
#include <utility>

#include "base/check.h"
#include "io/disk.h"
#include "io/fiber.h"

namespace twinleaf::storage {

struct BlockRead {
  std::unique_ptr<char, decltype(&std::free)> buffer{nullptr, std::free};
  size_t buffer_size = 0;
  bool is_finished = false;
  const char* bytes = nullptr;  // The requested ones, after a success.
  absl::InlinedVector<std::shared_ptr<io::FiberEvent>, 1> waiters;
};

namespace {

constexpr size_t kAttemptBudget = 768 << 10;
// What a system call costs beside its bytes.
constexpr size_t kReadOverheadSize = 2 << 10;
constexpr size_t kMaxRecentSize = 2 << 20;
constexpr size_t kMaxBufferedSize = 2 * kMaxRecentSize;
constexpr double kMissRatioWeight = 1.0 / 64;
constexpr double kMinBypassMissRatio = 0.75;
// One read in this many still tries the operating system's cache, and fills it.
constexpr uint32_t kProbePeriod = 16;

thread_local NonBlockingReader* active_reader = nullptr;

}  // namespace

std::optional<MissingBlock> NonBlockingReader::RunAttempt(absl::FunctionRef<void()> read) {
  TL_CHECK(active_reader == nullptr, "a non-blocking read has suspended its fiber");
  active_reader = this;
  remaining_budget_ = kAttemptBudget;
  read();
  active_reader = nullptr;
  if (missing_block_.reads.empty()) return std::nullopt;
  return std::exchange(missing_block_, {});
}

void NonBlockingReader::WaitForBlock(const MissingBlock& block) {
  for (const std::shared_ptr<BlockRead>& read : block.reads) {
    if (read->is_finished) continue;
    const auto event = std::make_shared<io::FiberEvent>();
    read->waiters.push_back(event);
    event->Wait();
  }
}

bool NonBlockingReader::ChargeBudget(size_t size) {
  if (active_reader == nullptr || size > active_reader->remaining_budget_) return false;
  active_reader->remaining_budget_ -= size;
  return true;
}

bool NonBlockingReader::ReadBytes(const Table& table, uint64_t offset, std::span<char> output) {
  return ChargeBudget(kReadOverheadSize + output.size()) &&
         active_reader->ReadOrStart(table, offset, output);
}

bool NonBlockingReader::ReadOrStart(const Table& table, uint64_t offset, std::span<char> output) {
  const ReadKey key(table.instance_id(), offset, output.size());
  if (const auto entry = recent_reads_.find(key); entry != recent_reads_.end()) {
    const std::shared_ptr<BlockRead>& read = entry->second;
    if (!read->is_finished) missing_block_.reads.push_back(read);
    if (read->bytes != nullptr) std::memcpy(output.data(), read->bytes, output.size());
    return read->bytes != nullptr;
  }
  const bool is_direct = miss_ratio_ > kMinBypassMissRatio && ++read_count_ % kProbePeriod != 0 &&
                         table.file().GetDescriptor(io::CacheUse::kDirect) >= 0;
  if (!is_direct) {
    const bool is_cached = table.file().TryRead(offset, output);
    miss_ratio_ += ((is_cached ? 0 : 1) - miss_ratio_) * kMissRatioWeight;
    if (is_cached) return true;
  }
  StartRead(table, key, is_direct);
  return false;
}

void NonBlockingReader::StartRead(const Table& table, const ReadKey& key, bool is_direct) {
  for (; recent_size_ > kMaxRecentSize; recent_keys_.pop_front()) {
    const auto oldest = recent_reads_.find(recent_keys_.front());
    if (!oldest->second->is_finished) break;
    recent_size_ -= oldest->second->buffer_size;
    recent_reads_.erase(oldest);
  }
  if (!file_reader_) file_reader_ = io::AsyncFileReader::Create(loop_);
  const int descriptor =
      table.file().GetDescriptor(is_direct ? io::CacheUse::kDirect : io::CacheUse::kBuffered);
  if (*file_reader_ == nullptr || descriptor < 0 || recent_size_ > kMaxBufferedSize) return;

  const auto [instance_id, offset, size] = key;
  const size_t padding_size = offset % io::kBlockSize;
  const size_t min_size = padding_size + size;
  auto read = std::make_shared<BlockRead>();
  read->buffer_size = (min_size + io::kBlockSize - 1) / io::kBlockSize * io::kBlockSize;
  read->buffer.reset(static_cast<char*>(std::aligned_alloc(io::kBlockSize, read->buffer_size)));
  // It keeps the file, and so its descriptors.
  auto finish = [read, padding_size, min_size, owner = table.shared_from_this()](size_t read_size) {
    read->is_finished = true;
    if (read_size >= min_size) read->bytes = read->buffer.get() + padding_size;
    for (const auto& waiter : std::exchange(read->waiters, {})) waiter->Notify();
  };
  if (!(*file_reader_)
           ->StartRead(descriptor, offset - padding_size, {read->buffer.get(), read->buffer_size},
                       std::move(finish))) {
    return;
  }
  recent_size_ += read->buffer_size;
  recent_keys_.push_back(key);
  recent_reads_.emplace(key, read);
  missing_block_.reads.push_back(std::move(read));
}

}  // namespace twinleaf::storage
