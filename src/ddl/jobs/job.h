#ifndef TWINLEAF_DDL_JOBS_JOB_H_
#define TWINLEAF_DDL_JOBS_JOB_H_

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <string_view>

#include "base/status.h"
#include "base/time.h"
#include "catalog/catalog.h"
#include "ddl/jobs/job.pb.h"

// The state transitions of jobs. They perform no I/O.
namespace twinleaf::ddl {

using JobMap = std::map<uint64_t, Job>;

// One version of the schemas and of the jobs that change them.
struct CatalogSnapshot {
  // Returns null if there is no such job, or if it ended long ago.
  const Job* FindJob(uint64_t id) const;
  const Job* FindJobByToken(uint64_t token) const;

  catalog::CatalogPointer catalog;
  JobMap jobs;
  bool has_binary_log = false;
  bool has_auto_global_indexes = false;
};

StatusOr<JobMap> DecodeJobs(const topology::CatalogState& state);

inline bool HasEnded(const Job& job) {
  return job.state() == Job::SUCCEEDED || job.state() == Job::FAILED;
}
inline bool IsReversible(const Job& job) {
  return job.state() == Job::RUNNING && job.steps(0).is_reversible();
}
// Requires that the current step of `job` has a task.
inline TableId GetTaskTableId(const Job& job) {
  const TableId child_id = job.steps(0).tasks(0).child_table_id();
  return child_id != 0 ? child_id : job.table_id();
}

std::string EncodeStatus(const Status& status);
Status DecodeStatus(std::string_view bytes);

// Adds `table` to `step`, as a new table or as the next version of an existing one.
TableChange& AddDefinition(const catalog::Table& table, Step& step);
// Adds the removal of `table` and of its data to `step`.
void AddDrop(const catalog::Table& table, Step& step);
// Gives a table a new version in `step`, unless it already gets one there.
TableChange& AddVersionChange(TableId table_id, Step& step);
// Adds the entries that `editor` changes to `step`.
void AddEntries(const catalog::CatalogEditor& editor, Step& step);
// Inserts `step` before the step at `index`.
Step& InsertStep(Step step, int index, Job& job);

// Returns the definition after `change`, but with any version. That is `table` itself if only the
// version changes, and null after a drop. `table` is null if it does not exist yet.
StatusOr<catalog::TablePointer> ApplyTableChange(const TableChange& change,
                                                 catalog::TablePointer table);

// Builds one atomic change of a snapshot's jobs.
class JobEditor {
 public:
  // `snapshot` and `editor`, which is based on it, must outlive this object.
  JobEditor(const CatalogSnapshot& snapshot, catalog::CatalogEditor& editor, WallTime now)
      : snapshot_(snapshot), editor_(editor), now_(now) {}

  // Stores a new job, publishes its first step, and forgets the oldest ended jobs. Returns its id.
  StatusOr<uint64_t> StartJob(Job job);
  // Ends the current task of a job, or its current step if no task is left after that.
  Status AdvanceJob(Job job);
  // Requires IsReversible(job).
  Status RollBackJob(Job job, const Status& reason);
  void PutJob(Job job);
  void DeleteJob(uint64_t id);

 private:
  Status PublishFirstStep(Job job);

  const CatalogSnapshot& snapshot_;
  catalog::CatalogEditor& editor_;
  WallTime now_;
};

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_JOBS_JOB_H_
