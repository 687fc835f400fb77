#include "consensus/state_file.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/cluster_version.h"
#include "base/errors.h"
#include "consensus/migrations/unversioned_state_file.h"

namespace twinleaf::consensus {
namespace {

constexpr uint32_t kFormatVersion = GetConstantFormatVersion<StoredFormat::kControlFile>();

StatusOr<std::string> ReadContents(io::Disk& disk, const std::string& path) {
  StatusOr<std::string> contents = io::ReadCheckedFile(disk, path, kFormatVersion);
  if (!HasErrorCode(contents.status(), errors::kUnsupported)) return contents;
  if (auto old_contents = ReadUnversionedStateFile(disk, path)) return *std::move(old_contents);
  return contents;
}

}  // namespace

Status WriteStateFile(io::Disk& disk, const std::string& path,
                      const google::protobuf::MessageLite& message) {
  return io::WriteCheckedFile(disk, path, kFormatVersion, message.SerializeAsString());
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
