#ifndef TWINLEAF_TESTS_SUPPORT_SIMULATED_IO_SIMULATED_BUCKET_H_
#define TWINLEAF_TESTS_SUPPORT_SIMULATED_IO_SIMULATED_BUCKET_H_

#include <functional>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "tests/support/simulated_io/simulator.h"

namespace twinleaf::simulated_io {

// Storage that all simulated nodes share in place of S3, and that outlives their cluster.
class SimulatedBucket final : public io::Disk {
 public:
  using RequestHandler = std::function<Status(const std::string& path)>;

  StatusOr<std::unique_ptr<io::File>> OpenFile(const std::string& path, OpenMode mode) override {
    TL_RETURN_IF_ERROR(AdmitRequest(path));
    return disk().OpenFile(path, mode);
  }
  Status CreateDirectories(const std::string& path) override {
    TL_RETURN_IF_ERROR(AdmitRequest(path));
    return disk().CreateDirectories(path);
  }
  StatusOr<std::vector<std::string>> ListDirectory(const std::string& path) override {
    TL_RETURN_IF_ERROR(AdmitRequest(path));
    return disk().ListDirectory(path);
  }
  Status RenameFile(const std::string& old_path, const std::string& new_path) override {
    TL_RETURN_IF_ERROR(AdmitRequest(new_path));
    return disk().RenameFile(old_path, new_path);
  }
  Status RemoveFile(const std::string& path) override {
    TL_RETURN_IF_ERROR(AdmitRequest(path));
    return disk().RemoveFile(path);
  }
  StatusOr<std::unique_ptr<io::TemporaryFile>> CreateTemporaryFile() override {
    return disk().CreateTemporaryFile();
  }

  void SetReachable(bool is_reachable) {
    status_ = is_reachable ? OkStatus() : MakeError(errors::kIo, "the bucket is unreachable");
  }
  // While it is not mounted, requests succeed on other storage, as they do below a mount point.
  void SetMounted(bool is_mounted) { is_mounted_ = is_mounted; }
  // `handler` sees each request, and can fail it. It may be null.
  void SetRequestHandler(RequestHandler handler) { request_handler_ = std::move(handler); }
  SimulatedDisk& disk() { return simulator_.GetHost(is_mounted_ ? "bucket" : "mount").disk(); }

 private:
  Status AdmitRequest(const std::string& path) const {
    return status_.ok() && request_handler_ ? request_handler_(path) : status_;
  }

  Simulator simulator_{1};
  Status status_;
  bool is_mounted_ = true;
  RequestHandler request_handler_;
};

}  // namespace twinleaf::simulated_io

#endif  // TWINLEAF_TESTS_SUPPORT_SIMULATED_IO_SIMULATED_BUCKET_H_
