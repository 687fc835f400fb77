#include "consensus/state_file.h"

#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <spdlog/spdlog.h>

#include <utility>

#include "base/cluster_version.h"
#include "base/errors.h"
#include "consensus/migrations/unversioned_state_file.h"

namespace twinleaf::consensus {
namespace {

constexpr uint32_t kFormatVersion = GetConstantFormatVersion<StoredFormat::kControlFile>();
constexpr int kPartSize = 256 << 10;

// A cluster map can have many megabytes, so it is written without a serialized copy.
struct PartStream final : google::protobuf::io::CopyingOutputStream {
  explicit PartStream(io::PartWriter writer) : write_part(writer) {}

  bool Write(const void* buffer, int size) override {
    status = write_part({static_cast<const char*>(buffer), static_cast<size_t>(size)});
    return status.ok();
  }

  io::PartWriter write_part;
  Status status;
};

StatusOr<std::string> ReadContents(io::Disk& disk, const std::string& path) {
  StatusOr<std::string> contents = io::ReadCheckedFile(disk, path, kFormatVersion);
  if (!HasErrorCode(contents.status(), errors::kUnsupported)) return contents;
  if (auto old_contents = ReadUnversionedStateFile(disk, path)) return *std::move(old_contents);
  return contents;
}

}  // namespace

Status SerializeInParts(const google::protobuf::MessageLite& message, io::PartWriter write_part) {
  PartStream parts(write_part);
  google::protobuf::io::CopyingOutputStreamAdaptor output(&parts, kPartSize);
  if (message.SerializeToZeroCopyStream(&output) && output.Flush()) return OkStatus();
  parts.status.Update(MakeError(errors::kInternal, "cannot serialize a {}", message.GetTypeName()));
  return parts.status;
}

Status WriteStateFile(io::Disk& disk, const std::string& path,
                      const google::protobuf::MessageLite& message) {
  return io::WriteCheckedFile(disk, path, kFormatVersion, [&](io::PartWriter write_part) {
    return SerializeInParts(message, write_part);
  });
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

StateFileWriter::Serializer StateFileWriter::MakeSerializer(
    std::shared_ptr<const google::protobuf::MessageLite> message) {
  return [message = std::move(message)](io::PartWriter write_part) {
    return SerializeInParts(*message, write_part);
  };
}

StateFileWriter::StateFileWriter(const io::Environment& environment, std::string path,
                                 SerializerSource get_serializer)
    : environment_(environment),
      path_(std::move(path)),
      get_serializer_(std::move(get_serializer)) {}

void StateFileWriter::Write(Task callback) {
  waiting_callbacks_.push_back(std::move(callback));
  ExchangeUnwrittenMessage(get_serializer_());
  if (!is_writing_) StartWrite();
}

StateFileWriter::Serializer StateFileWriter::ExchangeUnwrittenMessage(Serializer message) {
  const std::lock_guard lock(message_mutex_);
  return std::exchange(unwritten_message_, std::move(message));
}

void StateFileWriter::StartWrite() {
  is_writing_ = true;
  environment_.workers->Submit([this, callbacks = std::exchange(waiting_callbacks_, {})]() mutable {
    // It is null if the previous write has already stored it.
    Serializer message = ExchangeUnwrittenMessage(nullptr);
    const auto serialize = [&](io::PartWriter write_part) {
      return std::exchange(message, nullptr)(write_part);
    };
    const Status status = message == nullptr ? OkStatus()
                                             : io::WriteCheckedFile(*environment_.disk, path_,
                                                                    kFormatVersion, serialize);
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
