// Independent increments of a few rows. Reads must be fresh, and agree on the order of all commits.

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <deque>
#include <map>
#include <utility>

#include "tests/support/sql_workloads/application.h"
#include "tests/support/sql_workloads/write_history.h"

namespace twinleaf::sql_workloads {
namespace {

constexpr int kRegisterCount = 4;
constexpr size_t kComparedSnapshotCount = 100;

class RegisterApplication final : public Application {
 public:
  using Application::Application;

  std::vector<std::string> DrawSchema() override {
    // With the index, an increment locks its row.
    return {fmt::format("CREATE TABLE registers (id INT PRIMARY KEY, version INT DEFAULT 0{})",
                        DrawText({"", ", KEY (version)"})),
            "INSERT INTO registers (id) VALUES (0), (1), (2), (3)"};
  }

  std::string DrawSchemaChange() override {
    return "ALTER TABLE registers " + DrawText({"ADD note INT FIRST", "DROP note",
                                                "MODIFY version DECIMAL(9)", "MODIFY version INT"});
  }

  Status RunTransaction(SqlSession& session) override {
    if (DrawNumber(2) == 0) return CheckInvariants(session, scheduler()->now());
    std::vector<int> ids(DrawNumber(4) == 0 ? 2 : 1);
    for (int& id : ids) ++registers_[id = DrawNumber(kRegisterCount)].max_version;
    Status status = IncrementVersions(session, ids);
    for (const int id : ids) {
      if (status.ok()) {
        registers_[id].acknowledgement_times.push_back(scheduler()->now());
      } else if (!IsOutcomeUnknown(status)) {
        --registers_[id].max_version;
      }
    }
    return status;
  }

  Status CheckInvariants(SqlSession& session, Duration start_time) override {
    TL_ASSIGN_OR_RETURN(Snapshot snapshot, ReadSnapshot(session));
    for (const auto& [id, version] : snapshot) {
      const auto& [times, max_version] = registers_.at(id);
      const int64_t min_version = std::ranges::lower_bound(times, start_time) - times.begin();
      if (version >= min_version && version <= max_version) continue;
      return MakeError(kViolation, "register {} has version {}, expected {} to {}", id, version,
                       min_version, max_version);
    }
    for (const Snapshot& other : snapshots_) {
      if (!HasNewerVersion(snapshot, other) || !HasNewerVersion(other, snapshot)) continue;
      return MakeError(kViolation, "the snapshots {} and {} order two commits differently", other,
                       snapshot);
    }
    snapshots_.push_back(std::move(snapshot));
    if (snapshots_.size() > kComparedSnapshotCount) snapshots_.pop_front();
    return OkStatus();
  }

 private:
  using Snapshot = std::map<int64_t, int64_t>;  // The versions by id.

  struct Register {
    std::vector<Duration> acknowledgement_times;
    int64_t max_version = 0;  // The increments that were started and not refused.
  };

  static bool HasNewerVersion(const Snapshot& left, const Snapshot& right) {
    return std::ranges::any_of(left, [&](const auto& entry) {
      return right.contains(entry.first) && entry.second > right.at(entry.first);
    });
  }

  Status IncrementVersions(SqlSession& session, const std::vector<int>& ids) {
    const bool is_explicit = ids.size() > 1 || DrawNumber(3) == 0;
    if (is_explicit) TL_RETURN_IF_ERROR(session.Execute("BEGIN"));
    for (const int id : ids) {
      TL_RETURN_IF_ERROR(
          session.Execute("UPDATE registers SET version = version + 1 WHERE id = {}", id));
    }
    return is_explicit ? session.Execute("COMMIT") : OkStatus();
  }

  StatusOr<Snapshot> ReadSnapshot(SqlSession& session) {
    const bool is_explicit = DrawNumber(3) == 0;
    if (is_explicit) TL_RETURN_IF_ERROR(BeginTransaction(session, "REPEATABLE READ"));
    Snapshot snapshot;
    for (int count = is_explicit ? 3 : 1; count > 0; --count) {
      TL_ASSIGN_OR_RETURN(
          const Answer answer,
          session.Query(
              "SELECT id, version FROM registers {}",
              DrawStatement(
                  kRegisterCount,
                  {"", "WHERE id = ?", "WHERE id IN (0, 1, 2, 3)",
                   "WHERE id = ? UNION ALL SELECT id, version FROM registers WHERE id = ?"})));
      for (const std::vector<int64_t>& row : answer.rows) {
        const int64_t expected = snapshot.emplace(row[0], row[1]).first->second;
        if (row[1] == expected) continue;
        return MakeError(kViolation, "a repeated read of register {} gives {}, expected {}", row[0],
                         row[1], expected);
      }
      if (is_explicit) SleepRandomly();
    }
    if (is_explicit) TL_RETURN_IF_ERROR(session.Execute("COMMIT"));
    return snapshot;
  }

  std::array<Register, kRegisterCount> registers_;
  std::deque<Snapshot> snapshots_;
};

}  // namespace

std::unique_ptr<Application> CreateRegisterApplication(simulated_io::Scheduler* scheduler) {
  return std::make_unique<RegisterApplication>(scheduler);
}

}  // namespace twinleaf::sql_workloads
