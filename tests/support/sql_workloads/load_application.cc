// LOAD DATA, as a transaction and as a job, beside INSERT. A file appears whole or not at all, and
// its unique keys are enforced.

#include "base/errors.h"
#include "tests/support/sql_workloads/application.h"
#include "tests/support/sql_workloads/write_history.h"

namespace twinleaf::sql_workloads {
namespace {

constexpr int kLineCount = 20;
// The discarded field of each line that makes a file large enough for a job.
constexpr size_t kPaddingSize = size_t{1} << 20;
constexpr Duration kMeanJobInterval = std::chrono::seconds(3);

class LoadApplication final : public Application {
 public:
  using Application::Application;

  std::vector<std::string> DrawSchema() override {
    return {
        fmt::format("CREATE TABLE events (id BIGINT AUTO_INCREMENT PRIMARY KEY, file_number INT, "
                    "line INT, code INT, UNIQUE KEY (code), {} (file_number))",
                    DrawText({"KEY", "GLOBAL KEY"}))};
  }

  std::string DrawSchemaChange() override {
    return "ALTER TABLE events " + DrawText({"ADD KEY by_line (line)", "DROP KEY by_line",
                                             "MODIFY line DECIMAL(9)", "MODIFY line INT"});
  }

  Status RunTransaction(SqlSession& session) override {
    if (DrawNumber(3) != 0) return CheckFiles(session, last_number_ - 3).status();
    return IgnoreErrors(
        history_.RecordWrite([&](int64_t number) { return LoadFile(session, number); }),
        {errors::kDuplicateEntry.number});
  }

  Status CheckInvariants(SqlSession& session, Duration start_time) override {
    TL_ASSIGN_OR_RETURN(const Answer files, CheckFiles(session, 0));
    return history_.CheckRead(files, start_time);
  }

 private:
  // Returns the numbers of the files from `first_number` on.
  StatusOr<Answer> CheckFiles(SqlSession& session, int64_t first_number) {
    TL_ASSIGN_OR_RETURN(Answer files, session.Query("SELECT file_number, COUNT({}) FROM events "
                                                    "WHERE file_number >= {} GROUP BY file_number",
                                                    DrawText({"*", "line"}), first_number));
    for (const std::vector<int64_t>& file : files.rows) {
      if (file[1] == kLineCount) continue;
      return MakeError(kViolation, "file {} has {} rows, expected {}", file[0], file[1],
                       kLineCount);
    }
    return files;
  }

  Status LoadFile(SqlSession& session, int64_t number) {
    last_number_ = number;
    const bool is_job = scheduler()->now() >= next_job_time_;
    if (is_job)
      next_job_time_ = scheduler()->now() + scheduler()->DrawDuration({}, 2 * kMeanJobInterval);
    const bool is_insert = !is_job && DrawNumber(2) == 0;
    std::string text;
    for (int line = 0; line < kLineCount; ++line) {
      // Two consecutive files compete for one code.
      const std::string code = line == 0 ? std::to_string(number / 2) : is_insert ? "NULL" : "\\N";
      const std::string fields = fmt::format("{},{},{}", number, line, code);
      text += is_insert ? fmt::format("{}({})", line == 0 ? "" : ",", fields)
                        : fields + "," + std::string(is_job ? kPaddingSize : 0, 'x') + "\n";
    }
    if (is_insert)
      return session.Execute("INSERT INTO events (file_number, line, code) VALUES {}", text);
    session.SetLocalFile(std::move(text));
    return session.Execute(
        "LOAD DATA LOCAL INFILE '{}.csv' INTO TABLE events FIELDS TERMINATED BY ',' (file_number, "
        "line, code, @padding)",
        number);
  }

  WriteHistory history_{scheduler()};
  int64_t last_number_ = 0;
  Duration next_job_time_{};
};

}  // namespace

std::unique_ptr<Application> CreateLoadApplication(simulated_io::Scheduler* scheduler) {
  return std::make_unique<LoadApplication>(scheduler);
}

}  // namespace twinleaf::sql_workloads
