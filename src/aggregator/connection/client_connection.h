#ifndef TWINLEAF_AGGREGATOR_CONNECTION_CLIENT_CONNECTION_H_
#define TWINLEAF_AGGREGATOR_CONNECTION_CLIENT_CONNECTION_H_

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "aggregator/connection/client_channel.h"
#include "aggregator/connection/command_fibers.h"
#include "aggregator/session/prepared_statement_table.h"
#include "aggregator/session/session.h"
#include "mysql/handshake.h"

namespace twinleaf::aggregator {

// One client: its login, and then its commands, each on a fiber.
class ClientConnection final : private ClientChannel::Handler {
 public:
  // Sends the greeting. Once the connection has closed and no command runs, `destroy` is deferred
  // to the loop. `fibers` must be destroyed before a connection that has not closed.
  ClientConnection(SqlThread* thread, CommandFibers* fibers, std::unique_ptr<io::Stream> stream,
                   uint32_t id, Task destroy);
  ~ClientConnection() override;

  // Enforces the timeouts. Call it once a second.
  void HandleTick();

  void Interrupt();
  void Close() { channel_.Close(); }
  // Like Close(), and an idle client or an interrupted statement gets `reason`.
  void Abort(const Status& reason) {
    abort_reason_ = reason;
    channel_.is_in_exchange() ? channel_.Close() : channel_.CloseWithError(reason);
  }

  // For a shutdown. The connection closes once it is idle outside a transaction. A command that
  // arrives first does not run, and gets an error that says so.
  void CloseAfterTransaction() { drain_state_ = DrainState::kAwaitingTransaction; }
  // The same, but interrupts the running statement and does not wait for its transaction.
  void CloseAfterInterruption() {
    drain_state_ = DrainState::kAwaitingStatement;
    Interrupt();
  }

  // Empty before the login.
  std::string_view GetUser() const;
  void Describe(Process* process) const;

  bool HasTemporaryTables() { return session_ && !session_->temporary_tables().empty(); }

 private:
  using PreparedStatement = PreparedStatementTable::Statement;
  enum class DrainState : uint8_t { kNone, kAwaitingTransaction, kAwaitingStatement };

  void HandleExchange() override;
  void HandleDisconnect() override;

  // Closes the connection and returns true if a shutdown need not wait for it any longer.
  bool CloseIfDrained();
  io::FiberGroup& ChooseQueue();
  // Returns the SQL text of the present command, or an empty one if that is no statement.
  std::string_view GetCommandText();
  // Puts the exchange into the thread's CommandQueue, unless others may be waiting for its session.
  bool TryQueueNewExchange();
  // Starts the exchange once the memory for commands allows that.
  void AdmitExchange();
  void StartExchange();
  void QueueExchange();
  void RunExchange();
  // Fails after a KILL that no statement has seen, because the command was queued or between two.
  // Also fails if the thread is overloaded or too many commands run, unless `text` can help to end
  // them or gets the reserve.
  Status AdmitStatement(std::string_view text);
  bool ExceedsCommandLimit(size_t command_count);
  // Returns the result of the statement for the client.
  Status ReleaseReserve(Status status);
  // Ends the statement in the reserve, or the wait for the reserve, at its second tick.
  void EnforceReserveTimeout();
  StatusOr<mysql::LoginRequest> ReadHandshakeResponse();
  // Closes the connection if the login fails.
  void LogIn(const StatusOr<mysql::LoginRequest>& request);
  // Replaces the session by one with the global variables.
  void StartSession(const Identity& identity);
  // Applies the character set, the flags and the database of `request` to the new session.
  Status ConfigureSession(const mysql::LoginRequest& request);
  Status UseDatabase(std::string_view name);
  void RunCommand(std::string_view message);
  // Runs `command`, which is not a statement, in the session.
  Status RunSessionCommand(absl::FunctionRef<Status()> command);
  // Fails if the statement `text` would continue a transaction that such a command has ended.
  Status ReportRollback(std::string_view text);

  ResultWriter CreateResultWriter(bool is_binary);
  // Runs `execute` as one statement of the session, and finishes `result`. Another result follows
  // if `remaining_text` is then not empty.
  template <typename Execute>
  Status RunStatement(ResultWriter& result, const std::string_view& remaining_text,
                      Execute execute);

  void RunQuery(std::string_view arguments);
  void RunStatements(std::string_view text);
  // Returns the SQL `text` as UTF-8. Uses `*storage` only if the text has to change.
  std::string_view DecodeText(std::string_view text, std::string* storage) const;
  // Returns the `name` of a database, table or column as UTF-8.
  std::string DecodeName(std::string_view name) const;
  // Returns `error` with its message in character_set_results.
  Status EncodeError(const Status& error) const;
  Status PrepareStatement(std::string_view text);
  void ExecuteStatement(std::string_view arguments);
  Status FetchRows(std::string_view arguments);
  Status ListFields(std::string_view arguments);
  void SendBinaryLog(std::string_view arguments, bool has_gtids);
  void SendStatistics();
  void SendColumnsEnd();
  void SendEndOfRows(uint16_t cursor_flag = 0);
  void SendStatus(const Status& status);

  SqlThread* thread_;
  MonotonicTime last_command_time_;
  CommandFibers* fibers_;
  // Set while the exchange waits for a fiber. A queued task whose token has expired does nothing.
  std::shared_ptr<const bool> queue_token_;
  Task destroy_;
  Status abort_reason_;
  ClientChannel channel_;
  // Of the present command, until its first statement begins.
  MonotonicTime arrival_time_ = MonotonicTime::max();
  std::string nonce_;
  uint32_t id_;
  uint32_t capabilities_;
  uint16_t collation_id_ = 0;  // From the login.
  std::optional<Session> session_;
  Row parameters_;
  PreparedStatementTable statements_;
  uint32_t observed_progress_count_ = 0;
  uint32_t seconds_without_progress_ = 0;
  uint32_t seconds_since_connect_ = 0;
  DrainState drain_state_ = DrainState::kNone;
  uint8_t reserve_tick_count_ = 0;
  bool waits_for_reserve_ = false;
  bool has_tls_state_ = false;
  bool is_command_interrupted_ = false;
  bool is_command_refused_ = false;  // By the CommandQueue. It applies to the first statement.
  bool has_unreported_rollback_ = false;
  bool has_refused_read_ = false;  // Since that rollback.
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_CONNECTION_CLIENT_CONNECTION_H_
