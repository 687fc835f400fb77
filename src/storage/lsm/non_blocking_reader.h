#ifndef TWINLEAF_STORAGE_LSM_NON_BLOCKING_READER_H_
#define TWINLEAF_STORAGE_LSM_NON_BLOCKING_READER_H_

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <tuple>

#include "io/linux/async_file_reader.h"
#include "storage/lsm/table.h"
#include "storage/row_store.h"

namespace twinleaf::storage {

// Reads table files for the cache-only reads of one event loop, and is used on that loop.
//
// Bytes that the operating system has not cached are read asynchronously, and kept for the next
// attempt. While that cache lacks most blocks, most reads bypass it, which takes less CPU.
class NonBlockingReader {
 public:
  // Without an io::AsyncFileReader for `loop`, no block is ever reported as missing.
  explicit NonBlockingReader(io::EventLoop* loop) : loop_(loop) {}

  // See RowStore. An attempt has a budget of about half a millisecond.
  std::optional<MissingBlock> RunAttempt(absl::FunctionRef<void()> read);
  static void WaitForBlock(const MissingBlock& block);

  // These two return false outside an attempt of this thread, and beyond its budget.

  // Charges for processing `size` bytes.
  static bool ChargeBudget(size_t size);
  // Also returns false if the bytes are not in memory, and after any error.
  static bool ReadBytes(const Table& table, uint64_t offset, std::span<char> output);

 private:
  using ReadKey = std::tuple<uint64_t, uint64_t, size_t>;  // File instance, offset and size.

  bool ReadOrStart(const Table& table, uint64_t offset, std::span<char> output);
  void StartRead(const Table& table, const ReadKey& key, bool is_direct);

  io::EventLoop* const loop_;
  size_t remaining_budget_ = 0;
  MissingBlock missing_block_;
  // The moving average of the operating system's cache misses.
  double miss_ratio_ = 0;
  uint32_t read_count_ = 0;
  absl::flat_hash_map<ReadKey, std::shared_ptr<BlockRead>> recent_reads_;
  std::deque<ReadKey> recent_keys_;  // The oldest first.
  size_t recent_size_ = 0;
  std::optional<std::unique_ptr<io::AsyncFileReader>> file_reader_;  // Created on first use.
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LSM_NON_BLOCKING_READER_H_
