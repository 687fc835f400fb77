#include "archive/s3_disk.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <mutex>
#include <pugixml.hpp>
#include <string>
#include <utility>
#include <vector>

#include "base/errors.h"

namespace twinleaf::archive {
namespace {

// S3 allows 10,000 parts of at least 5 MiB. Parts grow by this size every kPartsPerSizeStep parts.
constexpr size_t kPartSize = size_t{5} << 20;
constexpr size_t kPartsPerSizeStep = 500;
constexpr size_t kFirstReadSize = size_t{64} << 10;
constexpr size_t kMaxReadAheadSize = size_t{2} << 20;

Status MakeOperationError(std::string_view operation) {
  return MakeError(errors::kInternal, "This S3 object does not support {}", operation);
}

// Refuses every operation.
class S3File : public io::File {
 public:
  StatusOr<std::string> Read(uint64_t /*offset*/, size_t /*size*/) override {
    return MakeOperationError("reads");
  }
  Status Write(uint64_t /*offset*/, std::string_view /*data*/) override {
    return MakeOperationError("writes");
  }
  Status Sync() override { return MakeOperationError("syncs"); }
  StatusOr<Duration> MeasureReadLatency() override { return MakeOperationError("direct I/O"); }
  void WriteDurably(uint64_t /*offset*/, std::string_view /*data*/, io::EventLoop& loop,
                    StatusCallback callback) override {
    loop.Defer([callback = std::move(callback)]() mutable {
      callback(MakeOperationError("asynchronous writes"));
    });
  }
};

class S3Download final : public S3File {
 public:
  S3Download(S3Client& client, std::string path) : client_(client), path_(std::move(path)) {}

  Status Open() { return FillBuffer(0, kFirstReadSize); }

  StatusOr<std::string> Read(uint64_t offset, size_t size) override {
    const std::scoped_lock lock(mutex_);
    if (offset >= size_ || size == 0) return std::string();
    size = std::min<uint64_t>(size, size_ - offset);
    const uint64_t buffer_end = buffer_offset_ + buffer_.size();
    if (offset < buffer_offset_ || offset + size > buffer_end) {
      const bool is_sequential = offset >= buffer_offset_ && offset <= buffer_end;
      TL_RETURN_IF_ERROR(FillBuffer(
          offset, std::max(size, is_sequential ? std::min(2 * buffer_.size(), kMaxReadAheadSize)
                                               : kFirstReadSize)));
    }
    return buffer_.substr(offset - buffer_offset_, size);
  }

  StatusOr<uint64_t> GetSize() override {
    const std::scoped_lock lock(mutex_);
    return size_;
  }

 private:
  Status FillBuffer(uint64_t offset, size_t size) {
    const S3Request request{.method = "GET",
                            .path = path_,
                            .byte_range = fmt::format("{}-{}", offset, offset + size - 1)};
    TL_ASSIGN_OR_RETURN(S3Response response, client_.Send(request));
    buffer_ = std::move(response.body);
    buffer_offset_ = offset;
    const std::string& range = response.content_range;
    if (absl::SimpleAtoi(range.substr(range.rfind('/') + 1), &size_)) return OkStatus();
    // Without a Content-Range, the response is the whole object.
    size_ = buffer_.size();
    buffer_offset_ = 0;
    if (offset <= size_) return OkStatus();
    return MakeError(errors::kIo, "s3://{} has become shorter than {} bytes", path_, offset);
  }

  S3Client& client_;
  const std::string path_;
  std::mutex mutex_;
  uint64_t size_ = 0;
  uint64_t buffer_offset_ = 0;
  std::string buffer_;
};

// The destructor must not block, so a bucket's lifecycle rule has to delete unfinished uploads.
class S3Upload final : public S3File {
 public:
  S3Upload(S3Client& client, std::string path) : client_(client), path_(std::move(path)) {}

  Status Write(uint64_t offset, std::string_view data) override {
    const std::scoped_lock lock(mutex_);
    if (offset < size_ - buffer_.size() || is_complete_) {
      return MakeOperationError("a write at this offset");
    }
    if (offset == size_ && buffer_.size() >= kPartSize * (1 + part_count_ / kPartsPerSizeStep)) {
      TL_RETURN_IF_ERROR(UploadPart());
    }
    const uint64_t uploaded_size = size_ - buffer_.size();
    size_ = std::max<uint64_t>(size_, offset + data.size());
    buffer_.resize(size_ - uploaded_size);
    buffer_.replace(offset - uploaded_size, data.size(), data);
    return OkStatus();
  }

  Status Sync() override {
    const std::scoped_lock lock(mutex_);
    if (std::exchange(is_complete_, true)) return MakeOperationError("a second sync");
    if (part_count_ == 0) return client_.Send({"PUT", path_, {}, buffer_}).status();
    if (!buffer_.empty()) TL_RETURN_IF_ERROR(UploadPart());
    const std::string body =
        fmt::format("<CompleteMultipartUpload>{}</CompleteMultipartUpload>", part_elements_);
    Status status = client_
                        .Send({"POST",
                               path_,
                               {{"uploadId", upload_id_}},
                               body,
                               "",
                               "CompleteMultipartUploadResult"})
                        .status();
    if (!HasErrorCode(status, errors::kFileNotFound)) return status;
    // The upload was aborted, or an attempt whose reply was lost has completed it.
    S3Download object(client_, path_);
    if (object.Open().ok() && object.GetSize().value_or(0) == size_) return OkStatus();
    return status;
  }

  StatusOr<uint64_t> GetSize() override {
    const std::scoped_lock lock(mutex_);
    return size_;
  }

 private:
  Status UploadPart() {
    if (upload_id_.empty()) {
      const S3Request request{"POST", path_, {{"uploads", ""}},
                              "",     "",    "InitiateMultipartUploadResult"};
      TL_ASSIGN_OR_RETURN(const S3Response response, client_.Send(request));
      pugi::xml_document document;
      document.load_buffer(response.body.data(), response.body.size());
      upload_id_ = document.child("InitiateMultipartUploadResult").child_value("UploadId");
      if (upload_id_.empty()) return MakeError(errors::kIo, "s3://{} got no UploadId", path_);
    }
    const S3Request request{
        "PUT",
        path_,
        {{"partNumber", std::to_string(part_count_ + 1)}, {"uploadId", upload_id_}},
        buffer_};
    TL_ASSIGN_OR_RETURN(const S3Response response, client_.Send(request));
    part_elements_ +=
        fmt::format("<Part><PartNumber>{}</PartNumber><ETag>{}</ETag></Part>", ++part_count_,
                    absl::StrReplaceAll(response.entity_tag, {{"&", "&amp;"}, {"<", "&lt;"}}));
    buffer_.clear();
    return OkStatus();
  }

  S3Client& client_;
  const std::string path_;
  std::mutex mutex_;
  std::string buffer_;
  uint64_t size_ = 0;
  std::string upload_id_;
  size_t part_count_ = 0;
  std::string part_elements_;
  bool is_complete_ = false;
};

class S3Disk final : public io::Disk {
 public:
  explicit S3Disk(S3Options options) : client_(std::move(options)) {}

  StatusOr<std::unique_ptr<io::File>> OpenFile(const std::string& path, OpenMode mode) override {
    if (mode == OpenMode::kCreateIfMissing) return std::make_unique<S3Upload>(client_, path);
    auto file = std::make_unique<S3Download>(client_, path);
    TL_RETURN_IF_ERROR(file->Open());
    return file;
  }

  Status CreateDirectories(const std::string& /*path*/) override { return OkStatus(); }

  StatusOr<std::vector<std::string>> ListDirectory(const std::string& path) override {
    const std::string bucket = path.substr(0, path.find('/'));
    const std::string prefix = (path + '/').substr(bucket.size() + 1);
    S3Request request{"GET", bucket, {{"delimiter", "/"}, {"list-type", "2"}, {"prefix", prefix}}};
    std::vector<std::string> names;
    while (true) {
      TL_ASSIGN_OR_RETURN(const S3Response response, client_.Send(request));
      pugi::xml_document document;
      const bool is_valid = document.load_buffer(response.body.data(), response.body.size());
      const pugi::xml_node page = document.child("ListBucketResult");
      const std::string token = page.child_value("NextContinuationToken");
      const bool is_truncated = page.child("IsTruncated").text().as_bool();
      if (!is_valid || page.empty() || (is_truncated && token.empty())) {
        return MakeError(errors::kIo, "The list of s3://{} is malformed", path);
      }
      for (const pugi::xpath_node& entry :
           page.select_nodes("Contents/Key|CommonPrefixes/Prefix")) {
        std::string_view name = entry.node().child_value();
        if (name.ends_with('/')) name.remove_suffix(1);
        if (name.size() > prefix.size()) names.emplace_back(name.substr(prefix.size()));
      }
      if (!is_truncated) break;
      request.query["continuation-token"] = token;
    }
    std::ranges::sort(names);
    return names;
  }

  Status RenameFile(const std::string& old_path, const std::string& new_path) override {
    TL_ASSIGN_OR_RETURN(const S3Response object, client_.Send({"GET", old_path}));
    TL_RETURN_IF_ERROR(client_.Send({"PUT", new_path, {}, object.body}).status());
    return RemoveFile(old_path);
  }

  Status RemoveFile(const std::string& path) override {
    return client_.Send({"DELETE", path}).status();
  }

  StatusOr<std::unique_ptr<io::TemporaryFile>> CreateTemporaryFile() override {
    return MakeError(errors::kInternal, "S3 has no temporary files");
  }

 private:
  S3Client client_;
};

}  // namespace

StatusOr<std::shared_ptr<io::Disk>> OpenS3Disk(S3Options options) {
  std::string& endpoint = options.endpoint;
  if (endpoint.ends_with('/')) endpoint.pop_back();
  const bool has_scheme = endpoint.starts_with("http://") || endpoint.starts_with("https://");
  if (!has_scheme ||
      endpoint.find_first_of("/@?# ", endpoint.find("//") + 2) != std::string::npos) {
    return MakeError(errors::kInvalidArgument,
                     "The S3 endpoint must be http://HOST[:PORT] or https://HOST[:PORT]");
  }
  const size_t colon = options.credentials.find(':');
  if (colon == 0 || colon >= options.credentials.size() - 1 ||
      options.credentials.find_first_of(" \t\r\n") != std::string::npos) {
    return MakeError(errors::kInvalidArgument,
                     "The S3 credentials must be one line, ACCESS_KEY_ID:SECRET_ACCESS_KEY");
  }
  return std::make_shared<S3Disk>(std::move(options));
}

}  // namespace twinleaf::archive
