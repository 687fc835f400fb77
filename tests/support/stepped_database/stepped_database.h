#ifndef TWINLEAF_TESTS_SUPPORT_STEPPED_DATABASE_STEPPED_DATABASE_H_
#define TWINLEAF_TESTS_SUPPORT_STEPPED_DATABASE_STEPPED_DATABASE_H_

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <random>
#include <string>
#include <string_view>
#include <vector>

#include "access/program.h"
#include "base/status.h"
#include "ddl/context.h"
#include "ddl/definitions/change_builder.h"
#include "ddl/jobs/job.h"
#include "sql/ast.h"
#include "tests/simulation/harness/simulated_partitions.h"

namespace twinleaf::test_support {

// The SQL layer over simulated leaves, in the database "test". A test advances schema jobs one
// action at a time, and can run statements against any catalog version in between.
class SteppedDatabase {
 public:
  explicit SteppedDatabase(uint32_t partition_count, access::ProgramLoader loader = nullptr);

  const catalog::CatalogPointer& catalog() const { return snapshot_.catalog; }
  const topology::CatalogState& state() const { return state_; }
  simulation::SimulatedPartitions& data() { return data_; }

  // Runs any schema change to its end, or a planned statement against the newest catalog. Returns
  // the rows, each with its values separated by commas.
  StatusOr<std::vector<std::string>> Run(std::string_view text);
  // Runs a planned statement as an aggregator does that has the version `catalog`.
  StatusOr<std::vector<std::string>> RunWith(const catalog::Catalog& catalog,
                                             std::string_view text);

  // These apply to later statements and schema changes.
  void SetTimeZone(std::string_view name) { session_.time_zone = *TimeZone::Find(name); }
  void SetStrictMode(bool is_strict) { session_.plan_settings.is_strict = is_strict; }
  void EnableAutoGlobalIndexes() { snapshot_.has_auto_global_indexes = true; }

  // Publishes the first step of a schema change.
  Status StartJob(std::string_view text);
  Status StartJob(absl::FunctionRef<Status(ddl::ChangeBuilder&)> plan);
  // Returns null once the job has ended.
  const ddl::Job* FindRunningJob() const;
  // Fences the current step, or runs one batch of its task, or publishes the next step.
  void AdvanceJob();
  // Requires a running, reversible job.
  void RollBackJob(const Status& reason);
  Status GetJobOutcome() const;
  void Apply(const catalog::CatalogEditor& editor);

 private:
  Status StartJob(const sql::DdlStatement& statement);

  std::mt19937_64 random_{1};
  simulation::SimulatedPartitions data_;
  execution::SequenceCache sequences_{data_.environment().clock};
  ddl::Resources resources_;
  ddl::SessionContext session_{.database = "test"};
  topology::CatalogState state_;
  ddl::CatalogSnapshot snapshot_;
  uint64_t job_id_ = 0;
  bool is_fenced_ = false;
  ddl::Cursor cursor_;
};

}  // namespace twinleaf::test_support

#endif  // TWINLEAF_TESTS_SUPPORT_STEPPED_DATABASE_STEPPED_DATABASE_H_
