#ifndef TWINLEAF_STORAGE_DISK_CLAIM_H_
#define TWINLEAF_STORAGE_DISK_CLAIM_H_

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <memory>
#include <utility>

namespace twinleaf::storage {

// The sum of the claims on the disk of one leaf. Its stores add that to their reserve.
using ClaimedDiskSize = std::shared_ptr<std::atomic<uint64_t>>;

inline ClaimedDiskSize MakeClaimedDiskSize() { return std::make_shared<std::atomic<uint64_t>>(0); }

// Disk space for rows that a commit will write later, when it can no longer fail. Compactions,
// copies and other commits do not take that space. It is released on destruction.
class DiskClaim {
 public:
  explicit DiskClaim(ClaimedDiskSize total_size) : total_size_(std::move(total_size)) {}
  DiskClaim(const DiskClaim&) = delete;
  DiskClaim& operator=(const DiskClaim&) = delete;
  ~DiskClaim() { Resize(0); }

  // Does not check whether the disk has that space.
  void Resize(uint64_t size) { *total_size_ += size - std::exchange(size_, size); }
  void Release(uint64_t size) { Resize(size_ - std::min(size, size_)); }

 private:
  const ClaimedDiskSize total_size_;
  uint64_t size_ = 0;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_DISK_CLAIM_H_
