#include "binlog/source/source_connection.h"

#include <absl/strings/numbers.h>
#include <errmsg.h>
#include <fmt/format.h>
#include <mysql.h>
#include <mysql/plugin_auth.h>

#include <algorithm>
#include <chrono>
#include <condition_variable>
#include <cstdlib>
#include <cstring>
#include <functional>
#include <future>
#include <mutex>
#include <span>
#include <string_view>
#include <thread>
#include <utility>

#include "base/errors.h"
#include "binlog/event.h"

namespace twinleaf::binlog {
namespace {

constexpr size_t kMaxQueuedSize = size_t{1} << 20;
constexpr unsigned kTimeoutSeconds = 10;
constexpr auto kDumpByGtidsCommand = static_cast<enum_server_command>(0x1e);
// The heartbeats, in nanoseconds, let the thread notice its end and a silent source.
// The channel takes no events while SourceDefinitions searches the backlog. If net_write_timeout
// ended the connection, each new one would repeat that search.
constexpr const char* kSessionSettings =
    "SET @source_binlog_checksum = 'NONE', @master_binlog_checksum = 'NONE', "
    "@source_heartbeat_period = 500000000, @master_heartbeat_period = 500000000, "
    "SESSION net_write_timeout = 86400";

std::string EncodeDumpRequest(uint32_t server_id, const GtidSet& known_gtids) {
  constexpr uint16_t kHasGtidsFlag = 4;
  const std::string gtids = known_gtids.Encode();
  std::string request;
  ByteWriter writer(&request);
  writer.WriteFixed(kHasGtidsFlag);
  writer.WriteFixed(server_id);
  writer.WriteFixed<uint32_t>(0);  // The size of the file name.
  writer.WriteFixed(kFirstEventOffset);
  writer.WriteFixed<uint32_t>(gtids.size());
  return request + gtids;
}

Status GetClientError(MYSQL* client) {
  // The source ends a connection with the same error when another thread has taken the channel
  // over.
  const bool is_permanent = mysql_errno(client) == errors::kBinaryLogUnreadable.number &&
                            std::strstr(mysql_error(client), "same server_uuid") == nullptr;
  return MakeError(is_permanent ? errors::kBinaryLogUnreadable : errors::kRetryable,
                   "Error {} from the source: {}", mysql_errno(client), mysql_error(client));
}

// Without certificate verification, the client library logs in although the source offers no TLS.
// So a connection that requires TLS starts without its password, and with this plugin, which
// supplies the password once TLS is established. The source then switches to the account's plugin.
constexpr const char* kTlsPluginName = "twinleaf_require_tls";
constexpr const char* kPasswordKey = "password";

int StartTls(MYSQL_PLUGIN_VIO* stream, MYSQL* client) {
  if ((client->server_capabilities & CLIENT_SSL) == 0) return CR_SSL_CONNECTION_ERROR;
  if (stream->write_packet(stream, nullptr, 0) != 0) return CR_ERROR;
  if (mysql_get_ssl_cipher(client) == nullptr) return CR_SSL_CONNECTION_ERROR;
  const char* password = nullptr;
  mysql_get_optionv(client, MARIADB_OPT_USERDATA, const_cast<char*>(kPasswordKey), &password);
  std::free(std::exchange(client->passwd, strdup(password)));  // The library frees it.
  return CR_OK;
}

void RequireTls(const std::string& password, MYSQL* client) {
  // As in mysql/client_plugin.h, which includes a header that the library does not install.
  constexpr int kAuthenticationType = 2;
  constexpr unsigned kInterfaceVersion = 0x0100;
  static struct {
    st_mysql_client_plugin header;
    int (*authenticate_user)(MYSQL_PLUGIN_VIO*, MYSQL*);
  } plugin = {
      {.type = kAuthenticationType, .interface_version = kInterfaceVersion, .name = kTlsPluginName},
      StartTls};
  static std::once_flag registration;
  std::call_once(registration, mysql_client_register_plugin, client, &plugin.header);
  const my_bool is_enabled = 1;
  mysql_options(client, MYSQL_OPT_SSL_ENFORCE, &is_enabled);
  mysql_options(client, MYSQL_DEFAULT_AUTH, kTlsPluginName);
  mysql_optionsv(client, MARIADB_OPT_USERDATA, kPasswordKey, password.c_str());
}

Status Connect(const SourceOptions& options, MYSQL* client) {
  const unsigned protocol = MYSQL_PROTOCOL_TCP;
  const unsigned allows_local_files = 0;
  const my_bool is_enabled = 1;
  mysql_options(client, MYSQL_OPT_PROTOCOL, &protocol);
  mysql_options(client, MYSQL_OPT_LOCAL_INFILE, &allows_local_files);
  for (const auto option :
       {MYSQL_OPT_CONNECT_TIMEOUT, MYSQL_OPT_READ_TIMEOUT, MYSQL_OPT_WRITE_TIMEOUT}) {
    mysql_options(client, option, &kTimeoutSeconds);
  }
  const bool requires_tls = options.requires_tls || !options.certificate_authority.empty();
  if (requires_tls) RequireTls(options.password, client);
  if (!options.certificate_authority.empty()) {
    mysql_options(client, MYSQL_OPT_SSL_CA, options.certificate_authority.c_str());
    mysql_options(client, MYSQL_OPT_SSL_VERIFY_SERVER_CERT, &is_enabled);
  }
  const char* password = requires_tls ? "" : options.password.c_str();
  const bool is_connected = mysql_real_connect(client, options.host.c_str(), options.user.c_str(),
                                               password, nullptr, options.port, nullptr, 0);
  const bool lacks_tls = is_connected ? mysql_get_ssl_cipher(client) == nullptr
                                      : client->server_capabilities != 0 &&
                                            (client->server_capabilities & CLIENT_SSL) == 0;
  if (requires_tls && lacks_tls) {
    return MakeError(errors::kRetryable, "SOURCE_SSL is 1, but the source does not offer TLS");
  }
  if (!is_connected) return GetClientError(client);
  return mysql_query(client, kSessionSettings) == 0 ? OkStatus() : GetClientError(client);
}

StatusOr<SourceRows> QueryRows(MYSQL* client, const std::string& query) {
  if (mysql_query(client, query.c_str()) != 0) return GetClientError(client);
  const std::unique_ptr<MYSQL_RES, decltype(&mysql_free_result)> result(mysql_store_result(client),
                                                                        mysql_free_result);
  if (result == nullptr) return GetClientError(client);
  SourceRows rows;
  while (MYSQL_ROW row = mysql_fetch_row(result.get())) {
    std::vector<std::string>& values = rows.emplace_back();
    for (const char* text : std::span(row, mysql_num_fields(result.get())))
      values.emplace_back(text == nullptr ? "" : text);
  }
  return rows;
}

StatusOr<std::vector<int>> QueryIntegers(MYSQL* client, const std::string& query) {
  TL_ASSIGN_OR_RETURN(const SourceRows rows, QueryRows(client, query));
  if (rows.empty()) return GetClientError(client);
  std::vector<int> numbers;
  for (const std::string& text : rows[0]) {
    if (!absl::SimpleAtoi(text, &numbers.emplace_back())) {
      return MakeError(errors::kRetryable, "The source has not returned an integer");
    }
  }
  return numbers;
}

StatusOr<SourceRows> ConnectAndQuery(const SourceOptions& options, const std::string& query) {
  const std::unique_ptr<MYSQL, decltype(&mysql_close)> client(mysql_init(nullptr), mysql_close);
  TL_RETURN_IF_ERROR(Connect(options, client.get()));
  if (mysql_query(client.get(), "SET NAMES utf8mb4, sql_mode = ''") != 0)
    return GetClientError(client.get());
  return QueryRows(client.get(), query);
}

}  // namespace

StatusOr<SourceRows> QuerySource(const SourceOptions& options, const std::string& query,
                                 absl::FunctionRef<bool()> wait) {
  std::promise<StatusOr<SourceRows>> promise;
  std::future<StatusOr<SourceRows>> rows = promise.get_future();
  std::thread([options, query, promise = std::move(promise)]() mutable {
    promise.set_value(ConnectAndQuery(options, query));
    mysql_thread_end();
  }).detach();
  while (rows.wait_for(std::chrono::seconds(0)) != std::future_status::ready) {
    if (!wait()) return MakeError(errors::kInterrupted, "The connection was closed");
  }
  return rows.get();
}

class SourceConnection::Receiver {
 public:
  void Run(const SourceOptions& options, const std::string& request) {
    Status status = ReceiveEvents(options, request);
    mysql_thread_end();
    Finish(std::move(status));
  }

  void Finish(Status reason) {
    const std::lock_guard lock(mutex_);
    status_.Update(std::move(reason));
    has_room_.notify_one();
  }

  StatusOr<std::vector<std::string>> TakeEvents() {
    const std::lock_guard lock(mutex_);
    if (events_.empty() && !status_.ok()) return status_;
    queued_size_ = 0;
    has_room_.notify_one();
    return std::exchange(events_, {});
  }

  SystemTimeZone GetSystemTimeZone() {
    const std::lock_guard lock(mutex_);
    return system_time_zone_;
  }

 private:
  Status ReceiveEvents(const SourceOptions& options, const std::string& request) {
    const std::unique_ptr<MYSQL, decltype(&mysql_close)> client(mysql_init(nullptr), mysql_close);
    TL_RETURN_IF_ERROR(Connect(options, client.get()));
    {
      TL_ASSIGN_OR_RETURN(SystemTimeZone time_zone,
                          SystemTimeZone::Read(std::bind_front(QueryIntegers, client.get())));
      const std::lock_guard lock(mutex_);
      system_time_zone_ = std::move(time_zone);
    }
    if (client->methods->db_command(client.get(), kDumpByGtidsCommand, request.data(),
                                    request.size(),
                                    /*skip_check=*/1, nullptr) != 0) {
      return GetClientError(client.get());
    }
    while (true) {
      const uint64_t size = mysql_net_read_packet(client.get());
      if (size == packet_error || size == 0 || client->net.read_pos[0] != 0) {
        return GetClientError(client.get());
      }
      std::string event(reinterpret_cast<const char*>(client->net.read_pos) + 1, size - 1);
      std::unique_lock lock(mutex_);
      has_room_.wait(lock, [this] { return queued_size_ < kMaxQueuedSize || !status_.ok(); });
      TL_RETURN_IF_ERROR(status_);
      queued_size_ += size;
      events_.push_back(std::move(event));
    }
  }

  std::mutex mutex_;
  std::condition_variable has_room_;
  std::vector<std::string> events_;
  size_t queued_size_ = 0;
  Status status_;
  SystemTimeZone system_time_zone_;
};

SourceConnection::SourceConnection(SourceOptions options, const GtidSet& known_gtids)
    : receiver_(std::make_shared<Receiver>()) {
  std::string request = EncodeDumpRequest(options.server_id, known_gtids);
  std::thread(&Receiver::Run, receiver_, std::move(options), std::move(request)).detach();
}

SourceConnection::~SourceConnection() {
  receiver_->Finish(MakeError(errors::kInterrupted, "The connection was closed"));
}

StatusOr<std::vector<std::string>> SourceConnection::TakeEvents() {
  return receiver_->TakeEvents();
}

SystemTimeZone SourceConnection::GetSystemTimeZone() const {
  return receiver_->GetSystemTimeZone();
}

}  // namespace twinleaf::binlog
