#ifndef TWINLEAF_ARCHIVE_S3_CLIENT_H_
#define TWINLEAF_ARCHIVE_S3_CLIENT_H_

#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "base/time.h"

namespace twinleaf::archive {

struct S3Options {
  // "http://HOST[:PORT]" or "https://HOST[:PORT]".
  std::string endpoint;
  std::string region = "us-east-1";
  // "ACCESS_KEY_ID:SECRET_ACCESS_KEY".
  std::string credentials;
  // PEM certificates that replace those of the system, if it is not empty.
  std::string ca_file;
};

struct S3Request {
  std::string method;
  std::string path;  // "BUCKET" or "BUCKET/KEY", of characters that a URL need not escape.
  std::map<std::string, std::string> query;
  std::string_view body;
  std::string byte_range;  // "FIRST-LAST", or empty for the whole object.
  // The root element that a complete reply has, or null. S3 can send the status 200 before it knows
  // the outcome, and then sends white space until it does.
  const char* result_element = nullptr;
};

struct S3Response {
  std::string body;
  std::string entity_tag;
  std::string content_range;
};

// Sends signed, path-style requests. It connects only to the endpoint: it uses no proxy, follows no
// redirect, and looks for no other credentials. No error contains the credentials. Thread-safe.
class S3Client {
 public:
  explicit S3Client(S3Options options);
  S3Client(const S3Client&) = delete;
  S3Client& operator=(const S3Client&) = delete;
  ~S3Client();

  // Blocks, and repeats `request` for 5 s while the network fails, and for 30 s while the server
  // asks for that. A missing key or upload gives errors::kFileNotFound, and a range beyond the
  // object an empty response.
  StatusOr<S3Response> Send(const S3Request& request);

 private:
  // After a transient failure, `retry_period` is the time for which the request may be repeated.
  StatusOr<S3Response> SendOnce(void* handle, const S3Request& request,
                                std::optional<Duration>& retry_period) const;

  const S3Options options_;
  std::mutex mutex_;
  std::vector<void*> idle_handles_;  // Of libcurl. Each keeps its connection open.
};

}  // namespace twinleaf::archive

#endif  // TWINLEAF_ARCHIVE_S3_CLIENT_H_
