#ifndef TWINLEAF_TESTS_SUPPORT_SQL_WORKLOADS_APPLICATION_H_
#define TWINLEAF_TESTS_SUPPORT_SQL_WORKLOADS_APPLICATION_H_

#include <cstdint>
#include <initializer_list>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "tests/support/simulated_io/scheduler.h"
#include "tests/support/sql_workloads/sql_session.h"

// SQL applications that check their own invariants on a simulated cluster.
namespace twinleaf::sql_workloads {

// A schema, its transactions and its invariants. Checks fail with kViolation.
class Application {
 public:
  explicit Application(simulated_io::Scheduler* scheduler) : scheduler_(scheduler) {}
  virtual ~Application() = default;

  // Returns the statements that create and fill the tables.
  virtual std::vector<std::string> DrawSchema() = 0;

  // Returns an ALTER TABLE statement that changes no answer of the application. It may add a column
  // or constraint that exists, or drop one that does not.
  virtual std::string DrawSchemaChange() = 0;

  // Runs one random transaction. Many sessions do so concurrently. The caller rolls back after an
  // error, and reports every error that no fault or conflict explains.
  virtual Status RunTransaction(SqlSession& session) = 0;

  // Checks the session's database, which may be a restored backup, beside running transactions. It
  // must have every write that was acknowledged before `start_time`.
  virtual Status CheckInvariants(SqlSession& session, Duration start_time) = 0;

 protected:
  // Returns a number from 0 to `bound`, exclusive.
  int DrawNumber(int bound) { return static_cast<int>(scheduler_->random()() % bound); }
  std::string DrawText(std::initializer_list<std::string_view> choices) {
    return std::string(choices.begin()[scheduler_->random()() % choices.size()]);
  }
  // Returns one of `choices`, with a number below `bound` in place of each "?".
  std::string DrawStatement(int bound, std::initializer_list<std::string_view> choices);

  // Begins a transaction at `isolation_level`, or at a random one if that is empty.
  Status BeginTransaction(SqlSession& session, std::string isolation_level = "");
  // Suspends the fiber for a random time: mostly none, and rarely long enough to span a failover.
  void SleepRandomly();

  simulated_io::Scheduler* scheduler() const { return scheduler_; }

 private:
  simulated_io::Scheduler* scheduler_;
};

// Returns OK instead of an error with one of `error_numbers`.
Status IgnoreErrors(Status status, std::initializer_list<int> error_numbers);

std::unique_ptr<Application> CreateIndexApplication(simulated_io::Scheduler* scheduler);
std::unique_ptr<Application> CreateForeignKeyApplication(simulated_io::Scheduler* scheduler);
std::unique_ptr<Application> CreateBankApplication(simulated_io::Scheduler* scheduler);
std::unique_ptr<Application> CreateRegisterApplication(simulated_io::Scheduler* scheduler);
std::unique_ptr<Application> CreateLockingApplication(simulated_io::Scheduler* scheduler);
std::unique_ptr<Application> CreateCounterApplication(simulated_io::Scheduler* scheduler);
std::unique_ptr<Application> CreateBulkApplication(simulated_io::Scheduler* scheduler);
std::unique_ptr<Application> CreateViewApplication(simulated_io::Scheduler* scheduler);
std::unique_ptr<Application> CreateLoadApplication(simulated_io::Scheduler* scheduler);

}  // namespace twinleaf::sql_workloads

#endif  // TWINLEAF_TESTS_SUPPORT_SQL_WORKLOADS_APPLICATION_H_
