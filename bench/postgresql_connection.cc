// SqlConnection on libpq, for comparisons with PostgreSQL.

#include <absl/container/flat_hash_map.h>
#include <libpq-fe.h>

#include <cstdlib>
#include <utility>

#include "base/errors.h"
#include "bench/sql_connection.h"
#include "io/fiber.h"
#include "io/linux/epoll_loop.h"

namespace twinleaf::bench {
namespace {

using ResultPointer = std::unique_ptr<PGresult, decltype(&PQclear)>;

// The SQLSTATE class of serialization failures and deadlocks.
constexpr std::string_view kRollbackClass = "40";

std::string NumberParameters(std::string_view sql) {
  std::string text;
  int count = 0;
  for (const char character : sql)
    text += character == '?' ? fmt::format("${}", ++count) : std::string(1, character);
  return text;
}

// Connecting and sending block, which suits a server on the same machine; only results are awaited.
class PostgresqlConnection final : public SqlConnection, private io::EpollLoop::Watcher {
 public:
  PostgresqlConnection(const Options& options, io::EventLoop* loop)
      : options_(options), loop_(static_cast<io::EpollLoop*>(loop)) {}
  ~PostgresqlConnection() override { Close(); }

  Status Open(const std::string& address, const std::string& database) override {
    Close();
    const std::string uri =
        fmt::format("postgresql://{}/{}", address, database.empty() ? "postgres" : database);
    const char* const keywords[] = {"dbname", "user", "password", "sslmode", nullptr};
    const char* const values[] = {uri.c_str(), options_.user.c_str(), options_.password.c_str(),
                                  "disable", nullptr};
    connection_ = PQconnectdbParams(keywords, values, 1);
    if (!IsOpen()) return MakeConnectionError();
    PQsetNoticeProcessor(
        connection_, [](void*, const char*) {}, nullptr);
    descriptor_ = PQsocket(connection_);
    loop_->Watch(descriptor_, this);
    return OkStatus();
  }

  bool IsOpen() const override { return PQstatus(connection_) == CONNECTION_OK; }

  StatusOr<QueryResult> ExecuteText(std::string_view sql) override {
    PQsendQuery(connection_, std::string(sql).c_str());
    return AwaitResult();
  }

  StatusOr<QueryResult> ExecutePrepared(const char* sql,
                                        std::initializer_list<Parameter> parameters) override {
    if (!statement_names_.contains(sql)) {
      const std::string name = std::to_string(statement_names_.size() + 1);
      PQsendPrepare(connection_, name.c_str(), NumberParameters(sql).c_str(), 0, nullptr);
      TL_RETURN_IF_ERROR(AwaitResult().status());
      statement_names_[sql] = name;
    }
    std::vector<std::string> texts;
    std::vector<const char*> values;
    texts.reserve(parameters.size());
    values.reserve(parameters.size());
    for (const Parameter& parameter : parameters)
      values.push_back(texts.emplace_back(FormatParameter(parameter)).c_str());
    PQsendQueryPrepared(connection_, statement_names_[sql].c_str(), static_cast<int>(values.size()),
                        values.data(), nullptr, nullptr, 0);
    return AwaitResult();
  }

 private:
  void HandleEvents(uint32_t) override { socket_event_.Notify(); }

  StatusOr<QueryResult> AwaitResult() {
    ResultPointer result(nullptr, PQclear);
    for (;;) {
      while (PQconsumeInput(connection_) == 1 && PQisBusy(connection_) == 1) socket_event_.Wait();
      PGresult* next = PQgetResult(connection_);
      if (next == nullptr) break;
      result.reset(next);
    }
    if (!result || !IsOpen()) return MakeConnectionError();
    if (const char* state = PQresultErrorField(result.get(), PG_DIAG_SQLSTATE)) {
      const bool is_retryable = std::string_view(state).starts_with(kRollbackClass);
      return MakeErrorFromText(is_retryable ? errors::kRetryable : errors::kInternal,
                               PQresultErrorMessage(result.get()));
    }
    QueryResult converted{.affected_row_count =
                              std::strtoull(PQcmdTuples(result.get()), nullptr, 10)};
    for (int row = 0; row < PQntuples(result.get()); ++row) {
      auto& values = converted.rows.emplace_back(PQnfields(result.get()), "NULL");
      for (int column = 0; column < PQnfields(result.get()); ++column) {
        if (PQgetisnull(result.get(), row, column) == 0)
          values[column] = PQgetvalue(result.get(), row, column);
      }
    }
    return converted;
  }

  Status MakeConnectionError() {
    Status status = MakeErrorFromText(errors::kNetwork, PQerrorMessage(connection_));
    Close();
    return status;
  }

  void Close() {
    if (descriptor_ >= 0) loop_->Unwatch(std::exchange(descriptor_, -1));
    PQfinish(std::exchange(connection_, nullptr));
    statement_names_.clear();
  }

  const Options& options_;
  io::EpollLoop* loop_;
  PGconn* connection_ = nullptr;
  int descriptor_ = -1;
  io::FiberEvent socket_event_;
  absl::flat_hash_map<const void*, std::string> statement_names_;
};

}  // namespace

std::unique_ptr<SqlConnection> CreatePostgresqlConnection(const Options& options,
                                                          io::EventLoop* loop) {
  return std::make_unique<PostgresqlConnection>(options, loop);
}

}  // namespace twinleaf::bench
