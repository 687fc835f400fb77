#ifndef TWINLEAF_TESTS_SUPPORT_SIMULATED_IO_SIMULATED_BUCKET_H_
#define TWINLEAF_TESTS_SUPPORT_SIMULATED_IO_SIMULATED_BUCKET_H_

#include <memory>
#include <string>
#include <vector>

#include "base/errors.h"
#include "tests/support/simulated_io/simulator.h"

namespace twinleaf::simulated_io {

// Storage that all simulated nodes share in place of S3, and that outlives their cluster.
class SimulatedBucket final : public io::Disk {
 public:
  StatusOr<std::unique_ptr<io::File>> OpenFile(const std::string& path, OpenMode mode) override {
    TL_RETURN_IF_ERROR(status_);
    return disk().OpenFile(path, mode);
  }
  Status CreateDirectories(const std::string& path) override {
    return status_.ok() ? disk().CreateDirectories(path) : status_;
  }
  StatusOr<std::vector<std::string>> ListDirectory(const std::string& path) override {
    TL_RETURN_IF_ERROR(status_);
    return disk().ListDirectory(path);
  }
  Status RenameFile(const std::string& old_path, const std::string& new_path) override {
    return status_.ok() ? disk().RenameFile(old_path, new_path) : status_;
  }
  Status RemoveFile(const std::string& path) override {
    return status_.ok() ? disk().RemoveFile(path) : status_;
  }
  StatusOr<std::unique_ptr<io::TemporaryFile>> CreateTemporaryFile() override {
    return disk().CreateTemporaryFile();
  }

  void SetReachable(bool is_reachable) {
    status_ = is_reachable ? OkStatus() : MakeError(errors::kIo, "the bucket is unreachable");
  }
  SimulatedDisk& disk() { return simulator_.GetHost("bucket").disk(); }

 private:
  Simulator simulator_{1};
  Status status_;
};

}  // namespace twinleaf::simulated_io

#endif  // TWINLEAF_TESTS_SUPPORT_SIMULATED_IO_SIMULATED_BUCKET_H_
