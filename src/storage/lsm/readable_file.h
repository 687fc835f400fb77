#ifndef TWINLEAF_STORAGE_LSM_READABLE_FILE_H_
#define TWINLEAF_STORAGE_LSM_READABLE_FILE_H_

#include <cstdint>
#include <memory>

#include "io/linux/file_descriptor.h"

namespace twinleaf::storage {

// The descriptors of an immutable file. An asynchronous read shares the ownership of the object.
class ReadableFile : public std::enable_shared_from_this<ReadableFile> {
 public:
  uint64_t instance_id() const { return instance_id_; }  // Unique in the process.
  int descriptor() const { return descriptor_.get(); }
  int direct_descriptor() const { return direct_descriptor_.get(); }  // Has O_DIRECT.

 protected:
  explicit ReadableFile(uint64_t instance_id) : instance_id_(instance_id) {}
  ~ReadableFile() = default;

  const uint64_t instance_id_;
  io::FileDescriptor descriptor_;
  io::FileDescriptor direct_descriptor_;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LSM_READABLE_FILE_H_
