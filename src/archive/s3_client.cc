#include "archive/s3_client.h"

#include <absl/cleanup/cleanup.h>
#include <curl/curl.h>
#include <fmt/format.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <memory>
#include <pugixml.hpp>
#include <random>
#include <thread>
#include <utility>

#include "base/errors.h"

namespace twinleaf::archive {
namespace {

using CurlInteger = decltype(0L);

using SteadyClock = std::chrono::steady_clock;

constexpr int kMinAttemptCount = 4;
constexpr Duration kNetworkRetryPeriod = std::chrono::seconds(5);
constexpr Duration kServerRetryPeriod = std::chrono::seconds(30);
constexpr Duration kFirstRetryDelay = std::chrono::milliseconds(100);
constexpr Duration kMaxRetryDelay = std::chrono::seconds(1);
constexpr CurlInteger kConnectTimeoutSeconds = 5;
// A transfer fails after this time without a byte.
constexpr Duration kStallTimeout = std::chrono::seconds(20);
// The same for a request with a `result_element`.
constexpr Duration kResultStallTimeout = std::chrono::seconds(60);
// These can come with any status, including 200 and 400.
constexpr std::string_view kTransientErrorCodes[] = {
    "InternalError", "OperationAborted", "RequestTimeout", "ServiceUnavailable", "SlowDown"};

struct TransferProgress {
  Duration timeout{};
  curl_off_t byte_count = 0;
  SteadyClock::time_point time = SteadyClock::now();
};

// Returns nonzero to abort the transfer.
int CheckProgress(void* state, curl_off_t /*download_size*/, curl_off_t downloaded_size,
                  curl_off_t /*upload_size*/, curl_off_t uploaded_size) {
  auto& progress = *static_cast<TransferProgress*>(state);
  const curl_off_t byte_count = downloaded_size + uploaded_size;
  const SteadyClock::time_point now = SteadyClock::now();
  if (std::exchange(progress.byte_count, byte_count) != byte_count) progress.time = now;
  return now - progress.time > progress.timeout ? 1 : 0;
}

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

// The jitter keeps throttled clients from returning together.
Duration AddJitter(Duration delay) {
  std::random_device random;
  return Duration(std::uniform_int_distribution(delay.count() / 2, delay.count())(random));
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
  const SteadyClock::time_point start_time = SteadyClock::now();
  Duration delay = kFirstRetryDelay;
  for (int attempt = 1;; ++attempt) {
    std::optional<Duration> retry_period;
    StatusOr<S3Response> response = SendOnce(handle, request, retry_period);
    if (!retry_period ||
        (attempt >= kMinAttemptCount && SteadyClock::now() > start_time + *retry_period)) {
      return response;
    }
    std::this_thread::sleep_for(AddJitter(delay));
    delay = std::min(2 * delay, kMaxRetryDelay);
  }
}

StatusOr<S3Response> S3Client::SendOnce(CURL* handle, const S3Request& request,
                                        std::optional<Duration>& retry_period) const {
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
  TransferProgress progress{request.result_element == nullptr ? kStallTimeout
                                                              : kResultStallTimeout};
  curl_easy_setopt(handle, CURLOPT_NOPROGRESS, 0L);
  curl_easy_setopt(handle, CURLOPT_XFERINFOFUNCTION, CheckProgress);
  curl_easy_setopt(handle, CURLOPT_XFERINFODATA, &progress);
  curl_easy_setopt(handle, CURLOPT_AWS_SIGV4, ("aws:amz:" + options_.region + ":s3").c_str());
  curl_easy_setopt(handle, CURLOPT_USERPWD, options_.credentials.c_str());
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, AppendToString);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &response.body);

  const auto make_error = [&](std::string_view cause) {
    return MakeError(
        cause == "NoSuchKey" || cause == "NoSuchUpload" ? errors::kFileNotFound : errors::kIo,
        "{} of s3://{} failed: {}", request.method, request.path, cause);
  };
  if (const CURLcode code = curl_easy_perform(handle); code != CURLE_OK) {
    if (code != CURLE_PEER_FAILED_VERIFICATION) retry_period = kNetworkRetryPeriod;
    return make_error(
        curl_easy_strerror(code == CURLE_ABORTED_BY_CALLBACK ? CURLE_OPERATION_TIMEDOUT : code));
  }
  CurlInteger http_status = 0;
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &http_status);
  if (http_status == 416) return S3Response{};
  const bool is_success = http_status / 100 == 2;
  if (!is_success || request.method != "GET") {
    pugi::xml_document document;
    const bool is_complete = document.load_buffer(response.body.data(), response.body.size());
    // The rest of an error document can repeat the access key.
    const std::string_view code = document.child("Error").child_value("Code");
    const bool lacks_result = is_success && code.empty() && request.result_element != nullptr &&
                              (!is_complete || document.child(request.result_element).empty());
    if (http_status >= 500 || http_status == 408 || http_status == 429 || lacks_result ||
        std::ranges::count(kTransientErrorCodes, code) != 0) {
      retry_period = kServerRetryPeriod;
    }
    if (!code.empty()) return make_error(code);
    if (lacks_result) return make_error(fmt::format("no {}", request.result_element));
    if (!is_success) return make_error(fmt::format("HTTP status {}", http_status));
  }
  response.entity_tag = GetHeader(handle, "ETag");
  response.content_range = GetHeader(handle, "Content-Range");
  return response;
}

}  // namespace twinleaf::archive
