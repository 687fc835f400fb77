// SqlConnection on the non-blocking interface of libmariadb.

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/strings/numbers.h>
#include <errmsg.h>
#include <fcntl.h>
#include <mysql.h>
#include <mysqld_error.h>
#include <openssl/err.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <array>
#include <memory>
#include <utility>

#include "base/errors.h"
#include "bench/sql_connection.h"
#include "io/fiber.h"
#include "io/linux/epoll_loop.h"
#include "io/linux/socket_address.h"

namespace twinleaf::bench {
namespace {

constexpr size_t kMaxColumnCount = 8;
constexpr size_t kMaxPreparedValueSize = 128;
constexpr unsigned kTlsConnectTimeoutSeconds = 10;

bool IsClientError(unsigned number) { return number >= CR_MIN_ERROR && number <= CR_MAX_ERROR; }

class MysqlConnection final : public SqlConnection, private io::EpollLoop::Watcher {
 public:
  MysqlConnection(const Options& options, const io::Environment& environment)
      : options_(options),
        loop_(static_cast<io::EpollLoop*>(environment.loop)),
        workers_(environment.workers) {}
  ~MysqlConnection() override { Close(); }

  // The library would try a name's next address on a new socket with the same descriptor number,
  // which the loop does not watch. Its TLS connections block, and so need no such help.
  Status Open(const std::string& address, const std::string& database) override {
    if (!options_.tls_ca_path.empty()) return OpenAddress(address, database);
    TL_ASSIGN_OR_RETURN(const auto socket_addresses, io::SocketAddress::LookUp(address));
    Status status;
    for (const io::SocketAddress& socket_address : socket_addresses) {
      status = OpenAddress(socket_address.Format(), database);
      if (status.ok() || !IsClientError(GetErrorCode(status).number)) break;
    }
    return status;
  }

  bool IsOpen() const override { return is_open_; }

  StatusOr<QueryResult> ExecuteText(std::string_view sql) override {
    if (Await(mysql_real_query_start, mysql_real_query_cont, mysql_, sql.data(), sql.size()) != 0) {
      return TakeError();
    }
    if (mysql_field_count(mysql_) == 0) return QueryResult{{}, mysql_affected_rows(mysql_)};
    MYSQL_RES* stored = Await(mysql_store_result_start, mysql_store_result_cont, mysql_);
    if (stored == nullptr) return TakeError();
    QueryResult result;
    while (MYSQL_ROW row = mysql_fetch_row(stored)) {
      auto& values = result.rows.emplace_back(mysql_num_fields(stored));
      for (size_t i = 0; i < values.size(); ++i) values[i] = row[i] != nullptr ? row[i] : "NULL";
    }
    mysql_free_result(stored);
    return result;
  }

  StatusOr<QueryResult> ExecutePrepared(const char* sql,
                                        std::initializer_list<Parameter> parameters) override {
    TL_ASSIGN_OR_RETURN(MYSQL_STMT * statement, Prepare(sql));
    if (statement == nullptr) return ExecuteText(InterpolateParameters(sql, parameters));
    absl::InlinedVector<MYSQL_BIND, 12> binds(parameters.size());
    absl::InlinedVector<std::string, 12> decimals(parameters.size());
    for (size_t i = 0; i < binds.size(); ++i) {
      const Parameter& parameter = parameters.begin()[i];
      MYSQL_BIND& bind = binds[i];
      if (const auto* integer = std::get_if<int64_t>(&parameter)) {
        bind.buffer_type = MYSQL_TYPE_LONGLONG;
        bind.buffer = const_cast<int64_t*>(integer);
        continue;
      }
      const auto* cents = std::get_if<Cents>(&parameter);
      if (cents != nullptr) decimals[i] = FormatCents(cents->value);
      const std::string& text = cents != nullptr ? decimals[i] : std::get<std::string>(parameter);
      bind.buffer_type = cents != nullptr ? MYSQL_TYPE_NEWDECIMAL : MYSQL_TYPE_STRING;
      bind.buffer = const_cast<char*>(text.data());
      bind.buffer_length = text.size();
    }
    if (mysql_stmt_bind_param(statement, binds.data()) != 0 ||
        Await(mysql_stmt_execute_start, mysql_stmt_execute_cont, statement) != 0) {
      return TakeError(statement);
    }
    if (mysql_stmt_field_count(statement) > 0) return FetchRows(statement);
    return QueryResult{{}, mysql_stmt_affected_rows(statement)};
  }

 private:
  Status OpenAddress(const std::string& address, const std::string& database) {
    const size_t separator = address.rfind(':');
    uint32_t port = 0;
    if (separator == std::string::npos || !absl::SimpleAtoi(address.substr(separator + 1), &port)) {
      return MakeError(errors::kInvalidArgument, "host '{}' is not of the form HOST:PORT", address);
    }
    std::string host = address.substr(0, separator);
    if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
    Close();
    mysql_ = mysql_init(nullptr);
    const unsigned protocol = MYSQL_PROTOCOL_TCP;
    mysql_options(mysql_, MYSQL_OPT_NONBLOCK, nullptr);
    mysql_options(mysql_, MYSQL_OPT_PROTOCOL, &protocol);
    mysql_options(mysql_, MYSQL_SET_CHARSET_NAME, "utf8mb4");
    if (options_.tls_ca_path.empty()) {
      is_open_ = Await(mysql_real_connect_start, mysql_real_connect_cont, mysql_, host.c_str(),
                       options_.user.c_str(), options_.password.c_str(),
                       database.empty() ? nullptr : database.c_str(), port, nullptr, 0) != nullptr;
    } else {
      ConnectWithTls(host, port, database);
    }
    if (!is_open_) return TakeError();
    // After a TLS handshake, the library leaves the socket blocking.
    fcntl(mysql_get_socket(mysql_), F_SETFL, O_NONBLOCK);
    return OkStatus();
  }

  // The library's TLS handshake blocks even in its non-blocking interface. On the loop, it would
  // stall all other connections, so it runs on a worker thread, which owns the handle meanwhile.
  void ConnectWithTls(const std::string& host, uint32_t port, const std::string& database) {
    mysql_options(mysql_, MYSQL_OPT_SSL_CA, options_.tls_ca_path.c_str());
    mysql_options(mysql_, MYSQL_OPT_CONNECT_TIMEOUT, &kTlsConnectTimeoutSeconds);
    std::unique_ptr<MYSQL, decltype(&mysql_close)> handle(std::exchange(mysql_, nullptr),
                                                          mysql_close);
    // Expires if the fiber is unwound.
    const auto event = std::make_shared<io::FiberEvent>();
    workers_->Submit([this, &options = options_, loop = loop_, handle = std::move(handle),
                      weak_event = std::weak_ptr(event), host, port, database]() mutable {
      const bool is_open = mysql_real_connect(handle.get(), host.c_str(), options.user.c_str(),
                                              options.password.c_str(),
                                              database.empty() ? nullptr : database.c_str(), port,
                                              nullptr, 0) != nullptr;
      loop->Post([this, handle = std::move(handle), weak_event, is_open]() mutable {
        if (weak_event.expired()) return;
        mysql_ = handle.release();
        is_open_ = is_open;
        weak_event.lock()->Notify();
      });
    });
    event->Wait();
  }

  // Calls a `_start` function of libmariadb, and its `_cont` function whenever the socket is ready.
  template <typename Start, typename Result, typename Handle, typename... Arguments>
  Result Await(Start start, int (*resume)(Result*, Handle*, int), Handle* handle,
               Arguments... arguments) {
    Result result{};
    for (int awaited = start(&result, handle, arguments...); awaited != 0;) {
      if (descriptor_ < 0) {
        descriptor_ = mysql_get_socket(mysql_);
        loop_->Watch(descriptor_, this);
      }
      socket_event_.Wait();
      awaited = resume(&result, handle, awaited & (MYSQL_WAIT_READ | MYSQL_WAIT_WRITE));
    }
    // The library closes the socket after a failure, and another connection may reuse its number.
    if (mysql_get_socket(mysql_) != descriptor_) {
      Unwatch();
      // An entry in the thread's error queue would fail the next TLS read of any connection.
      ERR_clear_error();
    }
    return result;
  }

  void HandleEvents(uint32_t) override { socket_event_.Notify(); }

  // Returns null if the server has too many prepared statements. Like Connector/J, the connection
  // then sends that statement as text.
  StatusOr<MYSQL_STMT*> Prepare(const char* sql) {
    if (const auto entry = statements_.find(sql); entry != statements_.end()) return entry->second;
    MYSQL_STMT* statement = mysql_stmt_init(mysql_);
    if (Await(mysql_stmt_prepare_start, mysql_stmt_prepare_cont, statement, sql,
              std::string_view(sql).size()) != 0) {
      Status status = TakeError(statement);
      Await(mysql_stmt_close_start, mysql_stmt_close_cont, statement);
      if (GetErrorCode(status).number != ER_MAX_PREPARED_STMT_COUNT_REACHED) return status;
      static bool has_warned = false;
      if (!std::exchange(has_warned, true)) {
        fmt::print(stderr, "warning: some statements are sent as text: {}\n", GetMessage(status));
      }
      statement = nullptr;
    }
    return statements_[sql] = statement;
  }

  StatusOr<QueryResult> FetchRows(MYSQL_STMT* statement) {
    if (Await(mysql_stmt_store_result_start, mysql_stmt_store_result_cont, statement) != 0) {
      return TakeError(statement);
    }
    struct Column {
      std::array<char, kMaxPreparedValueSize> text;
      unsigned long size;
      my_bool is_null;
    };
    std::array<Column, kMaxColumnCount> columns;
    std::array<MYSQL_BIND, kMaxColumnCount> binds;
    for (size_t i = 0; i < kMaxColumnCount; ++i) {
      binds[i] = {.length = &columns[i].size,
                  .is_null = &columns[i].is_null,
                  .buffer = columns[i].text.data(),
                  .buffer_length = kMaxPreparedValueSize,
                  .buffer_type = MYSQL_TYPE_STRING};
    }
    mysql_stmt_bind_result(statement, binds.data());
    QueryResult result;
    while (mysql_stmt_fetch(statement) == 0) {
      auto& values = result.rows.emplace_back(mysql_stmt_field_count(statement), "NULL");
      for (size_t i = 0; i < values.size(); ++i) {
        if (columns[i].is_null == 0) values[i].assign(columns[i].text.data(), columns[i].size);
      }
    }
    return result;
  }

  Status TakeError(MYSQL_STMT* statement = nullptr) {
    ERR_clear_error();
    const bool is_prepared = statement != nullptr;
    const unsigned number = is_prepared ? mysql_stmt_errno(statement) : mysql_errno(mysql_);
    if (IsClientError(number)) is_open_ = false;
    return MakeErrorFromText(
        ErrorCode(number, is_prepared ? mysql_stmt_sqlstate(statement) : mysql_sqlstate(mysql_)),
        is_prepared ? mysql_stmt_error(statement) : mysql_error(mysql_));
  }

  void Unwatch() {
    if (descriptor_ >= 0) loop_->Unwatch(std::exchange(descriptor_, -1));
  }

  void Close() {
    if (mysql_ == nullptr) return;
    // A blocking call on a dead server must fail instead of waiting.
    if (descriptor_ >= 0) shutdown(descriptor_, SHUT_RD);
    Unwatch();
    mysql_close(std::exchange(mysql_, nullptr));
    for (const auto& [sql, statement] : std::exchange(statements_, {})) {
      if (statement != nullptr) mysql_stmt_close(statement);
    }
    ERR_clear_error();
  }

  const Options& options_;
  io::EpollLoop* loop_;
  io::WorkerPool* workers_;
  MYSQL* mysql_ = nullptr;
  int descriptor_ = -1;
  bool is_open_ = false;
  io::FiberEvent socket_event_;
  absl::flat_hash_map<const void*, MYSQL_STMT*> statements_;
};

}  // namespace

std::unique_ptr<SqlConnection> CreateMysqlConnection(const Options& options,
                                                     const io::Environment& environment) {
  return std::make_unique<MysqlConnection>(options, environment);
}

}  // namespace twinleaf::bench
