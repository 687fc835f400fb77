// Patterns that are safe on MySQL because of its locks on rows, on gaps and on a write's sources.

#include "tests/support/sql_workloads/application.h"

namespace twinleaf::sql_workloads {
namespace {

constexpr int kRoomCount = 3;
constexpr int kTokenCount = 2;

class LockingApplication final : public Application {
 public:
  using Application::Application;

  std::vector<std::string> DrawSchema() override {
    const std::string room_key =
        DrawText({"", ", KEY (room)", ", GLOBAL KEY (room)", ", KEY (room), SHARD KEY (room)",
                  ", FOREIGN KEY (room) REFERENCES rooms (id)"});
    has_foreign_key_ = room_key.starts_with(", FOREIGN KEY");
    return {
        "CREATE TABLE rooms (id INT PRIMARY KEY)",
        "INSERT INTO rooms VALUES (0), (1), (2)",
        fmt::format(
            "CREATE TABLE bookings (id INT AUTO_INCREMENT PRIMARY KEY, room INT NOT NULL{})",
            room_key),
        fmt::format("CREATE TABLE tokens (id INT PRIMARY KEY, code INT, use_count INT{})",
                    DrawText({"", ", KEY (code)", ", GLOBAL KEY (code)", ", UNIQUE KEY (code)"})),
        "CREATE TABLE doctors (id INT PRIMARY KEY, is_on_call INT)",
        "CREATE TABLE nurses (id INT PRIMARY KEY, is_on_call INT)",
        "CREATE TABLE jobs (id INT AUTO_INCREMENT PRIMARY KEY, priority INT, KEY (priority))",
        "CREATE TABLE invoices (number INT)",
        fmt::format("CREATE TABLE tickets (queue INT DEFAULT 0, number INT NOT NULL, {})",
                    DrawText({"KEY (number)", "GLOBAL KEY (number)",
                              "KEY (queue, number), SHARD KEY (queue)"})),
        "INSERT INTO tickets (number) VALUES (0)",
        "INSERT INTO tokens VALUES (0, 0, 0), (1, 1, 0)",
        "INSERT INTO doctors VALUES (1, 1)",
        "INSERT INTO nurses VALUES (2, 1)"};
  }

  std::string DrawSchemaChange() override {
    return "ALTER TABLE " +
           DrawText({"bookings ADD KEY by_room (room, id)",
                     "bookings ADD GLOBAL KEY by_room (room)", "bookings DROP KEY by_room",
                     has_foreign_key_ ? "bookings MODIFY id BIGINT UNSIGNED AUTO_INCREMENT"
                                      : "bookings MODIFY room DECIMAL(9) NOT NULL",
                     "bookings MODIFY room INT NOT NULL", "tokens MODIFY id DECIMAL(12)",
                     "tokens MODIFY id INT", "doctors MODIFY id DECIMAL(9)",
                     "doctors MODIFY id INT"});
  }

  Status RunTransaction(SqlSession& session) override {
    // Clients that run at the same time mostly use the same tables.
    switch (scheduler()->now() / std::chrono::seconds(1) % 7) {
      case 0:
        return DrawNumber(2) == 0 ? UseToken(session) : MoveToken(session);
      case 1:
        return ChangeShift(session);
      case 2:
        return ProcessJob(session);
      case 3:
        return NumberInvoice(session);
      case 4:
        return NumberTicket(session);
      default:
        return DrawNumber(3) == 0 ? CancelBookings(session) : BookRoom(session);
    }
  }

  Status CheckInvariants(SqlSession& session, Duration /*start_time*/) override {
    TL_RETURN_IF_ERROR(CheckBookings(session));
    TL_RETURN_IF_ERROR(CheckShift(session));
    for (const std::string table : {"invoices", "tickets"}) {
      TL_RETURN_IF_ERROR(session.ExpectNoRows(
          "repeated numbers of " + table,
          "SELECT number FROM " + table + " GROUP BY number HAVING COUNT(*) > 1"));
    }
    return session.ExpectNoRows(
        "wrong token count",
        fmt::format("SELECT COUNT(*) FROM tokens HAVING COUNT(*) <> {}", kTokenCount));
  }

 private:
  static Status CheckBookings(SqlSession& session) {
    return session.ExpectNoRows("rooms that are booked twice",
                                "SELECT room FROM bookings GROUP BY room HAVING COUNT(*) > 1");
  }

  static Status CheckShift(SqlSession& session) {
    return session.ExpectNoRows(
        "write skew: nobody is on call",
        "SELECT 0 FROM doctors, nurses WHERE doctors.is_on_call + nurses.is_on_call = 0");
  }

  static Status ExpectOneChangedRow(SqlSession& session, const std::string& statement) {
    TL_ASSIGN_OR_RETURN(const Answer answer, session.Query("{}", statement));
    if (answer.affected_row_count == 1) return OkStatus();
    return MakeError(kViolation, "{} changed {} rows, expected 1", statement,
                     answer.affected_row_count);
  }

  static Status CancelBookings(SqlSession& session) {
    TL_RETURN_IF_ERROR(CheckBookings(session));
    return session.Execute("DELETE FROM bookings");
  }

  StatusOr<Answer> BeginWithLockingRead(SqlSession& session, const std::string& query) {
    const std::string lock_clause = DrawText({"", "FOR UPDATE", "FOR SHARE"});
    TL_RETURN_IF_ERROR(BeginTransaction(session, lock_clause.empty() ? "SERIALIZABLE" : ""));
    StatusOr<Answer> answer = session.Query("{} {}", query, lock_clause);
    SleepRandomly();
    return answer;
  }

  // Runs `statement` if `query` returns 0, in one transaction.
  Status WriteIfZero(SqlSession& session, const std::string& query, const std::string& statement) {
    TL_ASSIGN_OR_RETURN(const Answer answer, BeginWithLockingRead(session, query));
    if (answer.text == "0") TL_RETURN_IF_ERROR(session.Execute("{}", statement));
    SleepRandomly();
    return session.Execute("COMMIT");
  }

  Status BookRoom(SqlSession& session) {
    const int room = DrawNumber(kRoomCount);
    if (DrawNumber(3) == 0) {
      return session.Execute(
          "INSERT INTO bookings (room) SELECT {0} FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM "
          "bookings WHERE room = {0})",
          room);
    }
    return WriteIfZero(session, fmt::format("SELECT COUNT(*) FROM bookings WHERE room = {}", room),
                       fmt::format("INSERT INTO bookings (room) VALUES ({})", room));
  }

  Status ChangeShift(SqlSession& session) {
    const int id = 1 + DrawNumber(2);
    const std::string_view table = id == 1 ? "doctors" : "nurses";
    const std::string_view other_table = id == 1 ? "nurses" : "doctors";
    const std::string query =
        fmt::format("SELECT 1 - is_on_call FROM {} WHERE id = {}", other_table, 3 - id);
    const std::string statement =
        fmt::format("UPDATE {} SET is_on_call = 0 WHERE id = {}", table, id);
    switch (DrawNumber(5)) {
      case 0:
        return WriteIfZero(session, query, statement);
      case 1:
        return session.Execute("{} AND ({}) = 0", statement, query);
      case 2:
        return session.Execute(
            "UPDATE {} AS own, {} AS other SET own.is_on_call = 0 WHERE other.is_on_call = 1",
            table, other_table);
      default:
        TL_RETURN_IF_ERROR(CheckShift(session));
        return session.Execute(
            "UPDATE doctors, nurses SET doctors.is_on_call = 1, nurses.is_on_call = 1");
    }
  }

  // Each code has one row at all times, wherever it moves.
  Status UseToken(SqlSession& session) {
    return ExpectOneChangedRow(
        session, fmt::format("UPDATE tokens SET use_count = use_count + 1 WHERE code = {}",
                             DrawNumber(kTokenCount)));
  }

  Status MoveToken(SqlSession& session) {
    const int code = DrawNumber(kTokenCount);
    const int id = ++last_token_id_ * (DrawNumber(2) == 0 ? 1 : -1);
    TL_RETURN_IF_ERROR(BeginTransaction(session));
    if (DrawNumber(2) == 0) {
      TL_RETURN_IF_ERROR(ExpectOneChangedRow(
          session, fmt::format("UPDATE tokens SET id = {} WHERE code = {}", id, code)));
    } else {
      TL_RETURN_IF_ERROR(
          ExpectOneChangedRow(session, fmt::format("DELETE FROM tokens WHERE code = {}", code)));
      TL_RETURN_IF_ERROR(session.Execute("INSERT INTO tokens VALUES ({}, {}, 0)", id, code));
    }
    SleepRandomly();
    return session.Execute("COMMIT");
  }

  // No two workers get the same job.
  Status ProcessJob(SqlSession& session) {
    TL_RETURN_IF_ERROR(session.Execute("INSERT INTO jobs (priority) VALUES ({})", DrawNumber(3)));
    TL_RETURN_IF_ERROR(BeginTransaction(session));
    TL_ASSIGN_OR_RETURN(
        const Answer jobs,
        session.Query("SELECT id FROM jobs ORDER BY priority LIMIT 2 FOR UPDATE SKIP LOCKED"));
    SleepRandomly();
    for (const std::vector<int64_t>& job : jobs.rows) {
      TL_RETURN_IF_ERROR(
          ExpectOneChangedRow(session, fmt::format("DELETE FROM jobs WHERE id = {}", job[0])));
    }
    return session.Execute("COMMIT");
  }

  // Only a user-level lock separates the read from the write.
  Status NumberInvoice(SqlSession& session) {
    TL_ASSIGN_OR_RETURN(const Answer is_locked, session.Query("SELECT GET_LOCK('invoices', 1)"));
    if (is_locked.text != "1") return OkStatus();
    TL_ASSIGN_OR_RETURN(const Answer highest, session.Query("SELECT MAX(number) FROM invoices"));
    SleepRandomly();
    TL_RETURN_IF_ERROR(
        session.Execute("INSERT INTO invoices VALUES ({})", highest.GetFirstValue() + 1));
    return session.Execute("DO RELEASE_LOCK('invoices')");
  }

  // The read stops at its first row, so it locks only one end of the index.
  Status NumberTicket(SqlSession& session) {
    const std::string query = DrawText(
        {"SELECT MAX(number) + 1 FROM tickets WHERE queue = 0",
         "SELECT MIN(number) - 1 FROM tickets",
         "SELECT number + 1 FROM tickets WHERE queue = 0 ORDER BY number DESC LIMIT 1",
         "SELECT number - 1 FROM tickets WHERE queue = 0 AND number <= 0 ORDER BY number LIMIT 1"});
    if (DrawNumber(3) == 0) return session.Execute("INSERT INTO tickets (number) {}", query);
    TL_ASSIGN_OR_RETURN(const Answer next, BeginWithLockingRead(session, query));
    TL_RETURN_IF_ERROR(
        session.Execute("INSERT INTO tickets (number) VALUES ({})", next.GetFirstValue()));
    return session.Execute("COMMIT");
  }

  int last_token_id_ = kTokenCount;
  bool has_foreign_key_ = false;
};

}  // namespace

std::unique_ptr<Application> CreateLockingApplication(simulated_io::Scheduler* scheduler) {
  return std::make_unique<LockingApplication>(scheduler);
}

}  // namespace twinleaf::sql_workloads
