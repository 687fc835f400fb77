#include "consensus/state_file.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/errors.h"

namespace twinleaf::consensus {
namespace {

// Each version adds fields and record kinds, in the whole data directory, that a reader of an
// earlier one would ignore. A file of an earlier version is valid as the present one.
constexpr uint32_t kFormatVersion = 5;

StatusOr<std::string> ReadContents(io::Disk& disk, const std::string& path) {
  StatusOr<std::string> contents = io::ReadCheckedFile(disk, path, kFormatVersion);
  if (!HasErrorCode(contents.status(), errors::kUnsupported)) return contents;
  for (uint32_t version = 1; version < kFormatVersion; ++version) {
    StatusOr<std::string> old_contents = io::ReadCheckedFile(disk, path, version);
    if (old_contents.ok()) return old_contents;
  }
  return contents;
}

}  // namespace

Status WriteStateFile(io::Disk& disk, const std::string& path,
                      const google::protobuf::MessageLite& message) {
  return io::WriteCheckedFile(disk, path, kFormatVersion, message.SerializeAsString());
}

Status UpgradeStateFile(io::Disk& disk, const std::string& path,
                        absl::FunctionRef<Status()> check) {
  if (io::ReadCheckedFile(disk, path, kFormatVersion).ok()) return OkStatus();
  TL_RETURN_IF_ERROR(check());
  TL_ASSIGN_OR_RETURN(const std::string contents, ReadContents(disk, path));
  return io::WriteCheckedFile(disk, path, kFormatVersion, contents);
}

Status ReadStateFile(io::Disk& disk, const std::string& path,
                     google::protobuf::MessageLite& message) {
  TL_ASSIGN_OR_RETURN(const std::string contents, ReadContents(disk, path));
  if (message.ParseFromString(contents)) return OkStatus();
  return MakeError(errors::kCorruption, "{} does not hold a {}", path, message.GetTypeName());
}

Status ReadRestorableStateFile(io::Disk& disk, const std::string& path,
                               google::protobuf::MessageLite& message) {
  Status status = ReadStateFile(disk, path, message);
  if (HasErrorCode(status, errors::kCorruption)) {
    spdlog::warn("{}; its contents will be restored from other nodes", GetMessage(status));
  } else if (!HasErrorCode(status, errors::kFileNotFound)) {
    return status;
  }
  message.Clear();
  return OkStatus();
}

StateFileWriter::StateFileWriter(const io::Environment& environment, std::string path,
                                 Serializer serializer)
    : environment_(environment), path_(std::move(path)), serializer_(std::move(serializer)) {}

void StateFileWriter::Write(Task callback) {
  waiting_callbacks_.push_back(std::move(callback));
  if (!is_writing_) StartWrite();
}

void StateFileWriter::StartWrite() {
  is_writing_ = true;
  environment_.workers->Submit([this, contents = serializer_(),
                                callbacks = std::exchange(waiting_callbacks_, {})]() mutable {
    const Status status = io::WriteCheckedFile(*environment_.disk, path_, kFormatVersion, contents);
    if (!status.ok()) {
      environment_.runtime->Terminate(status);
      return;
    }
    environment_.loop->Post([this, callbacks = std::move(callbacks)]() mutable {
      for (Task& callback : callbacks) {
        if (callback) callback();
      }
      is_writing_ = false;
      if (!waiting_callbacks_.empty()) StartWrite();
    });
  });
}

}  // namespace twinleaf::consensus
