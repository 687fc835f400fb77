#include "aggregator/connection/client_connection.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <utility>

#include "aggregator/accounts/login.h"
#include "aggregator/diagnostics/lock_tables.h"
#include "aggregator/replication/binary_log.h"
#include "aggregator/statements/dispatch.h"
#include "aggregator/statements/generated_tables.h"
#include "aggregator/statements/prepared_execution.h"
#include "base/errors.h"
#include "base/overload_error.h"
#include "mysql/password.h"
#include "sql/lexer.h"
#include "sql/text_conversion.h"
#include "types/latin1.h"
#include "types/message_text.h"
#include "types/utf8.h"

namespace twinleaf::aggregator {
namespace {

using mysql::Command;

// An idle connection keeps space for this many parameters.
constexpr size_t kMaxIdleParameterCount = 32;
// The time to free a message and its literals grows with their pages.
constexpr size_t kMaxInlineFreedSize = size_t{4} << 20;
constexpr size_t kMaxListedStatementSize = 4096;
// The second of the two options of COM_SET_OPTION.
constexpr uint16_t kMultiStatementsOff = 1;
// Node's mysql2 sends this in COM_CHANGE_USER once it has tracked a change to latin1.
constexpr uint16_t kFirstLatin1CollationId = 5;

std::string GetHost(const std::string& address) {
  const std::string host = address.substr(0, address.rfind(':'));
  return host.starts_with('[') ? host.substr(1, host.size() - 2) : host;
}

std::string ReadFirstWord(std::string_view text, const SessionSettings& settings) {
  return ToLowerAscii(sql::Lexer(text.substr(0, 1024), settings.dialect).ReadToken().text);
}

// Returns whether the statement `text` can be short, and has no effect if it is interrupted.
bool CanUseReserve(std::string_view text, const SessionSettings& settings) {
  constexpr size_t kMaxTextSize = size_t{16} << 10;
  constexpr std::string_view kWords[] = {"(",      "begin",   "delete",  "do",        "execute",
                                         "insert", "release", "replace", "savepoint", "select",
                                         "set",    "start",   "update",  "use",       "with"};
  return text.size() <= kMaxTextSize &&
         std::ranges::count(kWords, ReadFirstWord(text, settings)) != 0;
}

// Returns whether the statement `text` waits for no lock, and can help to end those that do.
bool CanEndWaits(std::string_view text, const SessionSettings& settings) {
  const std::string word = ReadFirstWord(text, settings);
  return word == "commit" || word == "rollback" || word == "kill" || word == "show";
}

}  // namespace

ClientConnection::ClientConnection(SqlThread* thread, CommandFibers* fibers,
                                   std::unique_ptr<io::Stream> stream, uint32_t id, Task destroy)
    : thread_(thread),
      fibers_(fibers),
      destroy_(std::move(destroy)),
      channel_(std::move(stream), this),
      nonce_(mysql::GenerateNonce()),
      id_(id),
      capabilities_(mysql::capability::kSupported |
                    (thread->options().tls_context ? mysql::capability::kTls : 0)) {
  // Drivers escape strings, and decide whether to set autocommit, by these flags.
  const uint16_t status_flags = thread->GetMetadata()->global_variables.settings().GetStatusFlags();
  channel_.Send(mysql::WriteGreeting,
                mysql::Greeting{kServerVersion, id, capabilities_, nonce_, status_flags});
  thread_->connection_memory().AddConnection();
}

ClientConnection::~ClientConnection() {
  thread_->connection_memory().RemoveConnection(has_tls_state_);
}

void ClientConnection::HandleTick() {
  // Logins that timed out because of this thread's backlog would return and add to it.
  if (!session_ && fibers_->handshakes.empty() &&
      std::chrono::seconds(seconds_since_connect_++) >= thread_->options().connect_timeout) {
    return channel_.CloseWithError(
        MakeError(errors::kLoginTimeout, "The login did not finish within connect_timeout"));
  }
  if (session_) EnforceReserveTimeout();
  // An interruption does not end a wait for the client.
  if (drain_state_ == DrainState::kAwaitingStatement && channel_.is_waiting()) return Close();
  if (std::exchange(observed_progress_count_, channel_.progress_count()) !=
      channel_.progress_count()) {
    seconds_without_progress_ = 0;
    return;
  }
  ++seconds_without_progress_;
  const bool is_sending = session_ && channel_.HasPendingOutput() &&
                          drain_state_ != DrainState::kAwaitingStatement &&
                          seconds_without_progress_ < session_->settings().write_timeout_seconds;
  const bool is_idle = !channel_.is_in_exchange() && !is_sending;
  if (is_idle && CloseIfDrained()) return;
  if (!session_) return;
  const SessionSettings& settings = session_->settings();
  if (is_idle && seconds_without_progress_ >= settings.idle_timeout_seconds) {
    channel_.CloseWithError(
        MakeError(errors::kIdleTimeout,
                  "The client was disconnected because it was idle for longer than wait_timeout"));
  } else if (channel_.is_waiting() && seconds_without_progress_ >= settings.write_timeout_seconds) {
    channel_.Close();
  }
}

void ClientConnection::Interrupt() {
  is_command_interrupted_ = true;
  if (session_) session_->Interrupt();
  if (queue_token_ == nullptr) return;
  thread_->environment().loop->Defer([this, token = std::weak_ptr(queue_token_)] {
    if (!token.expired()) QueueExchange();
  });
}

Status ClientConnection::AdmitStatement(std::string_view text) {
  if (is_command_interrupted_) [[unlikely]] {
    return MakeError(errors::kInterrupted, "Query execution was interrupted");
  }
  if (has_unreported_rollback_) [[unlikely]] {
    TL_RETURN_IF_ERROR(ReportRollback(text));
  }
  if (std::exchange(is_command_refused_, false) && CanUseReserve(text, session_->settings()))
      [[unlikely]] {
    return MakeOverloadError("This aggregator gets more statements than it can serve");
  }
  if (!ExceedsCommandLimit(fibers_->size()) || CanEndWaits(text, session_->settings())) [[likely]] {
    return OkStatus();
  }
  if (thread_->connection_memory().IsReserveFull() || !CanUseReserve(text, session_->settings())) {
    return MakeCommandLimitError();
  }
  thread_->connection_memory().AcquireReserve();
  session_->set_uses_reserve(true);
  reserve_tick_count_ = 0;
  return OkStatus();
}

bool ClientConnection::ExceedsCommandLimit(size_t command_count) {
  // The running commands may all wait for a lock of this session, which a refusal would not
  // release.
  return !thread_->connection_memory()
              .CheckCommands(command_count, session_->transaction().IsOpen())
              .ok() &&
         !session_->HasSessionLocks();
}

Status ClientConnection::ReleaseReserve(Status status) {
  thread_->connection_memory().ReleaseReserve();
  session_->set_uses_reserve(false);
  if (HasErrorCode(status, errors::kLockWaitTimeout) ||
      (HasErrorCode(status, errors::kInterrupted) && !is_command_interrupted_)) {
    return MakeCommandLimitError();
  }
  return status;
}

void ClientConnection::EnforceReserveTimeout() {
  if (!(waits_for_reserve_ || session_->uses_reserve()) || ++reserve_tick_count_ < 2) return;
  if (!std::exchange(waits_for_reserve_, false)) return session_->Interrupt();
  StartExchange();
}

std::string_view ClientConnection::GetUser() const {
  return session_ ? session_->identity().user : std::string_view();
}

void ClientConnection::Describe(Process* process) const {
  process->set_id(id_);
  process->set_user(session_ ? session_->identity().user : "unauthenticated user");
  process->set_client_address(channel_.GetPeerAddress());
  process->set_is_running(channel_.is_in_exchange());
  process->set_elapsed_seconds(
      observed_progress_count_ == channel_.progress_count() ? seconds_without_progress_ : 0);
  if (!session_) return;
  process->set_waits_for_table_lock(session_->table_locks().is_waiting());
  DescribeTransaction(*session_, process);
  process->set_database(std::string(session_->GetDatabase()));
  process->set_statement(
      std::string(session_->statement_text().substr(0, kMaxListedStatementSize)));
}

void ClientConnection::HandleExchange() {
  arrival_time_ = thread_->environment().loop->GetPollWindow(*thread_->environment().clock).end;
  is_command_interrupted_ = false;
  is_command_refused_ = false;
  if (!fibers_->new_commands.CanStartAtOnce() && TryQueueNewExchange()) [[unlikely]] {
    return;
  }
  fibers_->new_commands.CountDirectStart();
  AdmitExchange();
}

std::string_view ClientConnection::GetCommandText() {
  mysql::MessageReader reader(channel_.message());
  const auto command = reader.ReadFixed<Command>();
  if (command == Command::kQuery)
    return mysql::ReadQueryText(reader.remaining(), capabilities_).value_or("");
  if (command != Command::kExecuteStatement) return {};
  const StatusOr<PreparedStatement*> statement = statements_.Find(reader.ReadFixed<uint32_t>());
  return statement.ok() ? std::string_view((*statement)->prepared->text()) : std::string_view();
}

bool ClientConnection::TryQueueNewExchange() {
  if (&ChooseQueue() != &fibers_->ordinary) return false;
  const TransactionControl& transaction = session_->transaction();
  const io::FlowId flow{transaction.data().account_id(),
                        HashStatementShape(GetCommandText()) << 1 | uint32_t{transaction.IsOpen()}};
  queue_token_ = std::make_shared<const bool>();
  fibers_->new_commands.Push(flow, [this, token = std::weak_ptr(queue_token_)](bool is_refused) {
    if (token.expired()) return;
    is_command_refused_ = is_refused;
    AdmitExchange();
  });
  return true;
}

void ClientConnection::AdmitExchange() {
  if (!thread_->connection_memory().IsReserveFull() || !session_ ||
      !ExceedsCommandLimit(fibers_->size() + 1) || &ChooseQueue() == &fibers_->urgent) [[likely]] {
    return StartExchange();
  }
  waits_for_reserve_ = true;
  reserve_tick_count_ = 0;
  queue_token_ = std::make_shared<const bool>();
  thread_->connection_memory().WaitForReserve([this, token = std::weak_ptr(queue_token_)] {
    if (!token.expired()) StartExchange();
  });
}

void ClientConnection::StartExchange() {
  queue_token_ = nullptr;
  if (fibers_->ordinary.CanStartAtOnce()) [[likely]] {
    return fibers_->ordinary.Start([this] { RunExchange(); });
  }
  QueueExchange();
}

io::FiberGroup& ClientConnection::ChooseQueue() {
  if (!session_) return fibers_->logins;
  mysql::MessageReader reader(channel_.message());
  const auto command = reader.ReadFixed<Command>();
  if (is_command_interrupted_ || command == Command::kQuit ||
      command == Command::kResetConnection ||
      (command == Command::kQuery &&
       CanEndWaits(mysql::ReadQueryText(reader.remaining(), capabilities_).value_or(""),
                   session_->settings()))) {
    return fibers_->urgent;
  }
  return session_->transaction().MayHoldLocks() || session_->HasSessionLocks()
             ? fibers_->lock_holders
             : fibers_->ordinary;
}

void ClientConnection::QueueExchange() {
  queue_token_ = std::make_shared<const bool>();
  ChooseQueue().StartOrQueue([this, token = std::weak_ptr(queue_token_)] {
    if (token.expired()) return;
    queue_token_ = nullptr;
    RunExchange();
  });
}

void ClientConnection::HandleDisconnect() {
  if (channel_.is_in_exchange()) return Interrupt();
  thread_->environment().loop->Defer(std::move(destroy_));
}

bool ClientConnection::CloseIfDrained() {
  if (drain_state_ == DrainState::kNone) [[likely]]
    return false;
  if (drain_state_ == DrainState::kAwaitingTransaction && session_ &&
      (session_->transaction().IsOpen() || session_->table_locks().HasLocks()))
    return false;
  channel_.CloseWithError(
      MakeError(errors::kServerShutdown, "Server shutdown in progress: the command did not run"));
  return true;
}

void ClientConnection::RunExchange() {
  waits_for_reserve_ = false;
  if (session_) [[likely]] {
    if (!CloseIfDrained()) RunCommand(channel_.message());
  } else {
    LogIn(ReadHandshakeResponse());
  }
  if (channel_.message().size() > kMaxInlineFreedSize) [[unlikely]] {
    std::string message = channel_.TakeMessage();
    io::RunOnWorker(*thread_->environment().compute_workers, [&] {
      std::string().swap(message);
      parameters_.clear();
    });
  }
  parameters_.clear();
  if (parameters_.capacity() > kMaxIdleParameterCount) parameters_.shrink_to_fit();
  // A client that sends commands and reads no answers must not fill the memory.
  if (channel_.IsOutputFull()) channel_.WaitForOutputSpace().IgnoreError();
  channel_.FinishExchange();
  if (channel_.is_closed()) HandleDisconnect();
}

StatusOr<mysql::LoginRequest> ClientConnection::ReadHandshakeResponse() {
  TL_ASSIGN_OR_RETURN(mysql::LoginRequest request,
                      mysql::ParseHandshakeResponse(channel_.message(), capabilities_));
  const bool uses_tls = request.is_tls_request;
  if (uses_tls) {
    // A burst of connections passes the test of ConnectionSet before any of them has this state.
    TL_RETURN_IF_ERROR(thread_->connection_memory().CheckCommands(fibers_->size(), false));
    thread_->connection_memory().AddTlsState();
    has_tls_state_ = true;
    channel_.StartTls(*thread_->options().tls_context, thread_->environment().loop,
                      &fibers_->handshakes);
    std::string message;
    TL_RETURN_IF_ERROR(channel_.ReadMessage(&message));
    TL_ASSIGN_OR_RETURN(
        request, mysql::ParseHandshakeResponse(message, capabilities_ & ~mysql::capability::kTls));
  }
  // From here on, the flag says whether the connection is encrypted.
  capabilities_ =
      (request.capabilities & ~mysql::capability::kTls) | (uses_tls ? mysql::capability::kTls : 0);
  return request;
}

void ClientConnection::LogIn(const StatusOr<mysql::LoginRequest>& request) {
  Identity identity{.connection_id = id_,
                    .client_host = GetHost(channel_.GetPeerAddress()),
                    .uses_tls = (capabilities_ & mysql::capability::kTls) != 0,
                    .tls_parameters = channel_.GetTlsParameters()};
  Status status = request.status();
  if (status.ok() && !session_) status = thread_->connection_memory().CheckConnections();
  if (status.ok()) status = Authenticate(*request, nonce_, *thread_, channel_, &identity);
  if (status.ok()) {
    identity.is_dump_program = request->program_name == "mysqldump";
    // COM_CHANGE_USER can omit the collation.
    if (request->collation_id != 0) collation_id_ = request->collation_id;
    if (collation_id_ == kFirstLatin1CollationId && session_ &&
        session_->settings().is_client_latin1) {
      collation_id_ = GetMysqlId(Collation::kLatin1SwedishCi);
    }
    StartSession(identity);
    status = ConfigureSession(*request);
  }
  if (!status.ok()) {
    thread_->statistics().failed_login_count.Add();
    return channel_.CloseWithError(status);
  }
  channel_.set_max_message_size(thread_->options().max_allowed_packet);
  SendStatus(status);
}

void ClientConnection::StartSession(const Identity& identity) {
  statements_.Clear();
  has_unreported_rollback_ = false;
  if (session_) session_->table_locks().HandleQuit();
  session_.emplace(thread_, identity);
}

Status ClientConnection::ConfigureSession(const mysql::LoginRequest& request) {
  if (collation_id_ != 0) {
    const std::optional<Collation> collation = FindCollationById(collation_id_);
    if (!collation) {
      return MakeUnsupportedError(
          fmt::format("the client's collation (id {}); connect with utf8mb4", collation_id_));
    }
    TL_RETURN_IF_ERROR(session_->variables().SetConnectionCollation(*collation));
  }
  if (capabilities_ & mysql::capability::kIgnoreSpace) {
    TL_RETURN_IF_ERROR(session_->variables().AddSqlMode("IGNORE_SPACE"));
  }
  if (capabilities_ & mysql::capability::kInteractive) {
    SystemVariables& variables = session_->variables();
    TL_RETURN_IF_ERROR(
        variables.Set("wait_timeout", variables.Get(**FindVariable("interactive_timeout"))));
  }
  return request.database.empty() ? OkStatus() : UseDatabase(request.database);
}

Status ClientConnection::UseDatabase(std::string_view name) {
  return RunSessionCommand([&]() -> Status {
    if (session_->identity().is_dump_program) {
      TL_RETURN_IF_ERROR(GeneratedTableReader(&*session_).ConfirmCatalog());
    }
    return session_->UseDatabase(DecodeName(name));
  });
}

Status ClientConnection::RunSessionCommand(absl::FunctionRef<Status()> command) {
  const bool was_open = session_->transaction().IsOpen();
  Status status = session_->RunCommand(command);
  if (was_open && HasErrorCode(status, errors::kRetryable)) {
    has_unreported_rollback_ = true;
    has_refused_read_ = false;
  }
  return status;
}

// In MySQL, only a statement can end a transaction. So drivers ignore the error of
// COM_STMT_PREPARE, and would commit the rest of the transaction. They can also ignore that of a
// statement of their own, such as SELECT 1, so only the error of a write or a commit is the last.
Status ClientConnection::ReportRollback(std::string_view text) {
  const std::string word = ReadFirstWord(text, session_->settings());
  if (word == "show") return OkStatus();
  const bool is_read =
      word == "select" || word == "do" || word == "use" ||
      (word == "set" && !absl::StrContains(absl::AsciiStrToLower(std::string(text)), "autocommit"));
  if (is_read && std::exchange(has_refused_read_, true)) return OkStatus();
  has_unreported_rollback_ = is_read;
  if (word == "rollback" || word == "begin" || word == "start") return OkStatus();
  return MakeError(errors::kRetryable,
                   "The transaction was rolled back by the error of an earlier command; try "
                   "restarting transaction");
}

void ClientConnection::RunCommand(std::string_view message) {
  // A connection of a large pool is mostly idle, so a short delay costs its client no throughput.
  constexpr int kPollIntervalsPerCommand = 20;
  const MonotonicTime now = thread_->GetTime();
  const Duration command_period = now - std::exchange(last_command_time_, now);
  thread_->environment().loop->AllowPollInterval(command_period / kPollIntervalsPerCommand,
                                                 /*is_sender_saturated=*/false);

  mysql::MessageReader reader(message);
  const auto command = reader.ReadFixed<Command>();
  const std::string_view arguments = reader.remaining();
  switch (command) {
    case Command::kQuery:
      return RunQuery(arguments);
    case Command::kExecuteStatement:
      return ExecuteStatement(arguments);
    case Command::kPrepareStatement:
    case Command::kFieldList: {
      const Status status = RunSessionCommand([&] {
        return command == Command::kFieldList ? ListFields(arguments) : PrepareStatement(arguments);
      });
      if (status.ok()) return;
      statements_.CancelReservation();
      return SendStatus(status);
    }
    case Command::kFetchRows:
      if (const Status status = FetchRows(arguments); !status.ok()) SendStatus(status);
      return;
    case Command::kSendLongData:
      return statements_.AppendLongData(arguments, thread_->options().max_allowed_packet);
    case Command::kCloseStatement:
      return statements_.Remove(reader.ReadFixed<uint32_t>());
    case Command::kResetStatement: {
      const StatusOr<PreparedStatement*> statement = statements_.Find(reader.ReadFixed<uint32_t>());
      if (statement.ok()) {
        statements_.ClearLongData(**statement);
        (*statement)->cursor.reset();
      }
      return SendStatus(statement.status());
    }
    case Command::kInitDatabase:
      return SendStatus(UseDatabase(arguments));
    case Command::kPing:
      return SendStatus(session_->table_locks().CheckValidity());
    case Command::kQuit:
      session_->table_locks().HandleQuit();
      return channel_.Close();
    case Command::kStatistics:
      return SendStatistics();
    case Command::kProcessKill:
      return RunStatements(fmt::format("KILL {}", reader.ReadFixed<uint32_t>()));
    case Command::kRegisterReplica:
      return SendStatus(OkStatus());
    case Command::kDumpBinaryLog:
    case Command::kDumpBinaryLogByGtids:
      return SendBinaryLog(arguments, command == Command::kDumpBinaryLogByGtids);
    case Command::kChangeUser:
      return LogIn(mysql::ParseChangeUser(arguments, capabilities_));
    case Command::kResetConnection: {
      const std::string database(session_->GetDatabase());
      RoleSet roles = session_->active_roles();
      StartSession(Identity(session_->identity()));
      session_
          ->RunCommand([&] {
            session_->ActivateRoles(std::move(roles));
            return OkStatus();
          })
          .IgnoreError();
      if (!database.empty()) session_->set_database(database);
      return SendStatus(OkStatus());
    }
    case Command::kSetOption: {
      const auto option = reader.ReadFixed<uint16_t>();
      if (!reader.ok() || option > kMultiStatementsOff) break;
      capabilities_ |= mysql::capability::kMultiStatements;
      if (option == kMultiStatementsOff) capabilities_ &= ~mysql::capability::kMultiStatements;
      return SendEndOfRows();
    }
  }
  SendStatus(MakeError(errors::kUnknownCommand, "Unknown command {}", static_cast<int>(command)));
}

ResultWriter ClientConnection::CreateResultWriter(bool is_binary) {
  const SessionSettings& settings = session_->settings();
  return {&channel_,
          &thread_->long_work(),
          capabilities_,
          {is_binary, settings.result_collation, settings.time_zone}};
}

template <typename Execute>
Status ClientConnection::RunStatement(ResultWriter& result, const std::string_view& remaining_text,
                                      Execute execute) {
  Session& session = *session_;
  session.BeginStatement(std::exchange(arrival_time_, MonotonicTime::max()));
  session.transaction().set_statement_start_time(session.start_time());
  Status status = session.table_locks().CheckValidity();
  if (status.ok()) status = execute();
  // A write that has succeeded was made under the locks, but no leaf checks that for a read.
  if (session.table_locks().HasLocks() &&
      (result.has_rows() || HasErrorCode(status, errors::kInterrupted) ||
       HasErrorCode(status, errors::kRetryable))) [[unlikely]] {
    if (Status loss = session.table_locks().CheckValidity(); !loss.ok()) status = std::move(loss);
  }
  if (!abort_reason_.ok() && HasErrorCode(status, errors::kInterrupted)) status = abort_reason_;
  if (session.uses_reserve()) status = ReleaseReserve(std::move(status));
  session.EndStatement(status, result);
  result.state_changes = session.TakeStateChanges();
  const uint16_t more_flag = remaining_text.empty() ? 0 : mysql::server_status::kMoreResults;
  result.Finish(status.ok() ? status : EncodeError(status), session.GetStatusFlags() | more_flag,
                session.evaluation().warnings.count());
  return status;
}

void ClientConnection::RunQuery(std::string_view arguments) {
  StatusOr<std::string_view> text = mysql::ReadQueryText(arguments, capabilities_);
  if (!text.ok()) return SendStatus(text.status());
  RunStatements(*text);
}

void ClientConnection::RunStatements(std::string_view text) {
  const bool allows_multiple = capabilities_ & mysql::capability::kMultiStatements;
  while (true) {
    ResultWriter result = CreateResultWriter(/*is_binary=*/false);
    std::string storage;
    const Status status = RunStatement(result, text, [&] {
      TL_RETURN_IF_ERROR(AdmitStatement(text));
      session_->set_has_converted_text(false);
      const SessionSettings& settings = session_->settings();
      if (!settings.is_client_latin1) [[likely]] {
        return ExecuteText(&text, allows_multiple, *session_, result, parameters_);
      }
      // A statement can change the character set of those that follow it.
      std::string_view statement =
          allows_multiple ? sql::GetFirstStatement(text, settings.dialect) : text;
      text.remove_prefix(statement.size());
      statement = DecodeText(statement, &storage);
      session_->set_has_converted_text(!storage.empty());
      return ExecuteText(&statement, allows_multiple, *session_, result, parameters_);
    });
    if (!status.ok() || text.empty()) return;
    io::YieldFiber();
    if (!channel_.WaitForOutputSpace().ok()) return;
  }
}

std::string_view ClientConnection::DecodeText(std::string_view text, std::string* storage) const {
  const SessionSettings& settings = session_->settings();
  if (!settings.is_client_latin1 || IsAscii(text)) return text;
  std::string decoded = sql::DecodeLatin1Statement(text, settings.dialect);
  if (decoded.size() == text.size()) return text;
  return *storage = std::move(decoded);
}

std::string ClientConnection::DecodeName(std::string_view name) const {
  return session_->settings().is_client_latin1 ? DecodeLatin1(name) : std::string(name);
}

Status ClientConnection::EncodeError(const Status& error) const {
  const std::string message = EscapeMessage(GetMessage(error));
  const bool is_latin1 = IsLatin1(session_->settings().result_collation);
  return MakeErrorFromText(GetErrorCode(error), is_latin1 ? EncodeLatin1(message) : message);
}

Status ClientConnection::PrepareStatement(std::string_view text) {
  std::string storage;
  text = DecodeText(text, &storage);
  TL_RETURN_IF_ERROR(statements_.CheckLimits(text.size(), thread_->options()));
  PreparedStatement statement{.settings = session_->CopySettingsForPrepare(),
                              .has_converted_text = !storage.empty()};
  TL_ASSIGN_OR_RETURN(
      statement.prepared,
      thread_->statements().Prepare(text, session_->settings().dialect, session_->compiler()));
  const uint32_t parameter_count = statement.prepared->parameter_count;
  if (parameter_count > UINT16_MAX) {
    return MakeError(errors::kTooManyPlaceholders,
                     "Prepared statement contains more than {} placeholders", UINT16_MAX);
  }
  statement.parameters.count = parameter_count;
  TL_RETURN_IF_ERROR(statements_.Reserve(statement));
  TL_ASSIGN_OR_RETURN(const PlanPointer plan, DescribePrepared(*statement.prepared, *session_));
  const size_t column_count = plan && plan->into_variables.empty() ? plan->columns.size() : 0;
  channel_.Send(mysql::WritePrepareOk, statements_.Add(std::move(statement)), column_count,
                parameter_count);
  for (uint32_t i = 0; i < parameter_count; ++i) {
    const planner::ResultColumn parameter{
        "?", plan ? plan->parameter_types[i].type : DataType::Varchar(kStringParameterLength)};
    channel_.Send(mysql::WriteColumnDefinition,
                  DescribeResultColumn(parameter, session_->settings().result_collation));
  }
  if (parameter_count > 0) SendColumnsEnd();
  if (column_count == 0) return OkStatus();
  plan->columns.SendDefinitions(session_->settings().result_collation, channel_);
  SendColumnsEnd();
  return OkStatus();
}

void ClientConnection::ExecuteStatement(std::string_view arguments) {
  ResultWriter result = CreateResultWriter(/*is_binary=*/true);
  PreparedStatement* statement = nullptr;
  RunStatement(result, {}, [&]() -> Status {
    mysql::MessageReader reader(arguments);
    TL_ASSIGN_OR_RETURN(statement, statements_.Find(reader.ReadFixed<uint32_t>()));
    statement->cursor.reset();
    if (mysql::RequestsCursor(reader.remaining())) result.set_cursor(statements_.CreateCursor());
    // A driver sends new parameter types only once, so they count even if the execution fails.
    Status status = statement->long_data_status;
    status.Update(mysql::ReadParameters(reader.remaining(), capabilities_, &statement->parameters,
                                        &parameters_));
    statements_.ClearLongData(*statement);
    TL_RETURN_IF_ERROR(status);
    TL_RETURN_IF_ERROR(AdmitStatement(statement->prepared->text()));
    const bool has_converted_parameters =
        session_->settings().is_client_latin1 &&
        mysql::DecodeLatin1Parameters(statement->parameters, &parameters_);
    session_->set_has_converted_text(statement->has_converted_text || has_converted_parameters);
    if (has_converted_parameters) {
      TL_RETURN_IF_ERROR(EncodeLatin1Parameters(*statement->prepared, statement->settings,
                                                *session_, statement->parameters.blob_indexes,
                                                parameters_));
    }
    return ExecutePrepared(*statement->prepared, statement->settings,
                           {.session = *session_,
                            .result = result,
                            .parameters = parameters_,
                            .blob_indexes = statement->parameters.blob_indexes});
  }).IgnoreError();
  if (statement != nullptr) statement->cursor = result.TakeCursor();
}

Status ClientConnection::FetchRows(std::string_view arguments) {
  mysql::MessageReader reader(arguments);
  const auto id = reader.ReadFixed<uint32_t>();
  TL_ASSIGN_OR_RETURN(PreparedStatement* const statement, statements_.Find(id));
  std::unique_ptr<ResultCursor>& cursor = statement->cursor;
  if (!cursor)
    return MakeError(errors::kNoOpenCursor, "The statement ({}) has no open cursor.", id);
  const auto row_count = reader.ReadFixed<uint32_t>();
  // As in MySQL, only a fetch that gets fewer rows than it asks for closes the cursor.
  const bool is_last_fetch = cursor->remaining_row_count() < row_count;
  TL_RETURN_IF_ERROR(cursor->SendRows(row_count, channel_));
  if (is_last_fetch) cursor.reset();
  SendEndOfRows(cursor ? mysql::server_status::kCursorExists : mysql::server_status::kLastRowSent);
  return OkStatus();
}

Status ClientConnection::ListFields(std::string_view arguments) {
  mysql::MessageReader reader(arguments);
  const std::string name = DecodeName(reader.ReadNullTerminatedString());
  const std::string pattern =
      DecodeName(reader.remaining().substr(0, reader.remaining().find('\0')));
  TL_ASSIGN_OR_RETURN(const catalog::TablePointer table,
                      OpenTable({"", name}, privilege::kSelect, *session_));
  for (uint32_t position = 0; position < table->columns.size(); ++position) {
    const catalog::Column& column = table->columns[position];
    if (column.is_hidden) continue;
    if (!pattern.empty() && !MatchLike(column.name, pattern, "\\", kDefaultCollation)) continue;
    mysql::MessageWriter writer = channel_.BeginMessage();
    mysql::WriteColumnDefinition(
        DescribeResultColumn({column.name, column.type, name, table, position},
                             session_->settings().result_collation),
        writer);
    writer.WriteLengthEncodedString("");  // The default value.
  }
  SendEndOfRows();
  return OkStatus();
}

void ClientConnection::SendBinaryLog(std::string_view arguments, bool has_gtids) {
  const Status status = session_->RunCommand([&] {
    return DumpBinaryLog(arguments, has_gtids, *session_, channel_, [this] {
      return drain_state_ == DrainState::kNone
                 ? OkStatus()
                 : MakeError(errors::kInterrupted, "Server shutdown in progress");
    });
  });
  if (status.ok()) return SendEndOfRows();
  // A replica reconnects after a lost connection, and stops after most errors.
  if (HasErrorCode(status, errors::kInterrupted)) return channel_.Close();
  channel_.CloseWithError(status);
}

void ClientConnection::SendStatistics() {
  const ServerStatistics statistics = thread_->server().SumStatistics();
  channel_.BeginMessage().WriteRaw(
      fmt::format("Uptime: {}  Threads: {}  Questions: {}", thread_->GetUptimeSeconds(),
                  statistics.open_connection_count.value(), statistics.GetStatementCount()));
}

void ClientConnection::SendColumnsEnd() {
  if ((capabilities_ & mysql::capability::kDeprecateEof) == 0) SendEndOfRows();
}

void ClientConnection::SendEndOfRows(uint16_t cursor_flag) {
  const uint16_t flags = session_->GetStatusFlags() | cursor_flag;
  channel_.Send(mysql::WriteEndOfRows, mysql::Completion{.status_flags = flags}, capabilities_);
}

void ClientConnection::SendStatus(const Status& status) {
  ResultWriter result(&channel_, &thread_->long_work(), capabilities_, {});
  result.state_changes = session_->TakeStateChanges();
  result.Finish(status.ok() ? status : EncodeError(status), session_->GetStatusFlags(), 0);
}

}  // namespace twinleaf::aggregator
