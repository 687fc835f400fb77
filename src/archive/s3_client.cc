#include "archive/s3_client.h"

#include <absl/cleanup/cleanup.h>
#include <curl/curl.h>
#include <fmt/format.h>
#include <openssl/sha.h>

#include <array>
#include <chrono>
#include <memory>
#include <pugixml.hpp>
#include <thread>
#include <utility>

#include "base/errors.h"

namespace twinleaf::archive {
namespace {

using CurlInteger = decltype(0L);

constexpr int kMaxAttemptCount = 4;
constexpr std::chrono::milliseconds kFirstRetryDelay{100};
constexpr CurlInteger kConnectTimeoutSeconds = 5;
// A transfer fails once it has been slower than kMinBytesPerSecond for this long.
constexpr CurlInteger kStallTimeoutSeconds = 20;
constexpr CurlInteger kMinBytesPerSecond = 1;

size_t AppendToString(char* data, size_t /*unit_size*/, size_t size, void* output) {
  static_cast<std::string*>(output)->append(data, size);
  return size;
}

std::string ComputeHexDigest(std::string_view bytes) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

// libcurl 7.88 signs the query as it is, so it must be in SigV4's canonical form.
std::string FormatQuery(CURL* handle, const std::map<std::string, std::string>& query) {
  std::string text;
  for (const auto& [name, value] : query) {
    const std::unique_ptr<char, decltype(&curl_free)> escaped(
        curl_easy_escape(handle, value.c_str(), 0), curl_free);
    text += fmt::format("{}{}={}", text.empty() ? '?' : '&', name, escaped.get());
  }
  return text;
}

std::string GetHeader(CURL* handle, const char* name) {
  curl_header* header = nullptr;
  return curl_easy_header(handle, name, 0, CURLH_HEADER, -1, &header) == CURLHE_OK ? header->value
                                                                                   : "";
}

// Returns only the code, because the rest of an error document can repeat the access key.
std::string ParseErrorCode(const std::string& body) {
  pugi::xml_document document;
  document.load_buffer(body.data(), body.size());
  return document.child("Error").child_value("Code");
}

}  // namespace

S3Client::S3Client(S3Options options) : options_(std::move(options)) {
  curl_global_init(CURL_GLOBAL_DEFAULT);
}

S3Client::~S3Client() {
  for (CURL* handle : idle_handles_) curl_easy_cleanup(handle);
  curl_global_cleanup();
}

StatusOr<S3Response> S3Client::Send(const S3Request& request) {
  CURL* handle = nullptr;
  if (const std::scoped_lock lock(mutex_); !idle_handles_.empty()) {
    handle = idle_handles_.back();
    idle_handles_.pop_back();
  }
  if (handle == nullptr) handle = curl_easy_init();
  if (handle == nullptr) return MakeError(errors::kIo, "libcurl cannot create a handle");
  const absl::Cleanup release_handle = [&] {
    const std::scoped_lock lock(mutex_);
    idle_handles_.push_back(handle);
  };
  for (int attempt = 1;; ++attempt) {
    bool is_transient = false;
    StatusOr<S3Response> response = SendOnce(handle, request, is_transient);
    if (!is_transient || attempt == kMaxAttemptCount) return response;
    std::this_thread::sleep_for(kFirstRetryDelay * (1 << (attempt - 1)));
  }
}

StatusOr<S3Response> S3Client::SendOnce(CURL* handle, const S3Request& request,
                                        bool& is_transient) const {
  curl_slist* headers = nullptr;
  const absl::Cleanup reset_handle = [&] {
    curl_easy_reset(handle);
    curl_slist_free_all(headers);
  };
  const auto add_header = [&](const std::string& line) {
    headers = curl_slist_append(headers, line.c_str());
  };
  add_header("x-amz-content-sha256: " + ComputeHexDigest(request.body));
  if (request.method == "PUT" || request.method == "POST") {
    add_header("Content-Type: application/octet-stream");
    curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE_LARGE,
                     static_cast<curl_off_t>(request.body.size()));
    curl_easy_setopt(handle, CURLOPT_POSTFIELDS, request.body.empty() ? "" : request.body.data());
  }
  if (!request.byte_range.empty()) {
    curl_easy_setopt(handle, CURLOPT_RANGE, request.byte_range.c_str());
  }
  if (!options_.ca_file.empty()) {
    curl_easy_setopt(handle, CURLOPT_CAINFO, options_.ca_file.c_str());
    curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);  // Its default has the system's authorities.
  }
  const std::string url =
      fmt::format("{}/{}{}", options_.endpoint, request.path, FormatQuery(handle, request.query));
  S3Response response;
  curl_easy_setopt(handle, CURLOPT_URL, url.c_str());
  curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.method.c_str());
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers);
  curl_easy_setopt(handle, CURLOPT_PROXY, "");
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_LIMIT, kMinBytesPerSecond);
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_TIME, kStallTimeoutSeconds);
  curl_easy_setopt(handle, CURLOPT_AWS_SIGV4, ("aws:amz:" + options_.region + ":s3").c_str());
  curl_easy_setopt(handle, CURLOPT_USERPWD, options_.credentials.c_str());
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, AppendToString);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &response.body);

  const auto make_error = [&](std::string_view cause) {
    return MakeError(cause == "NoSuchKey" ? errors::kFileNotFound : errors::kIo,
                     "{} of s3://{} failed: {}", request.method, request.path, cause);
  };
  if (const CURLcode code = curl_easy_perform(handle); code != CURLE_OK) {
    is_transient = code != CURLE_PEER_FAILED_VERIFICATION;
    return make_error(curl_easy_strerror(code));
  }
  CurlInteger http_status = 0;
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &http_status);
  if (http_status == 416) return S3Response{};
  if (http_status / 100 != 2 || request.method == "POST") {
    // The completion of a multipart upload can fail after the status 200.
    const std::string code = ParseErrorCode(response.body);
    is_transient = http_status >= 500 || http_status == 429;
    if (!code.empty()) return make_error(code);
    if (http_status / 100 != 2) return make_error(fmt::format("HTTP status {}", http_status));
  }
  response.entity_tag = GetHeader(handle, "ETag");
  response.content_range = GetHeader(handle, "Content-Range");
  return response;
}

}  // namespace twinleaf::archive
