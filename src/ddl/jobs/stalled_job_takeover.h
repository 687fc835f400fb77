#ifndef TWINLEAF_DDL_JOBS_STALLED_JOB_TAKEOVER_H_
#define TWINLEAF_DDL_JOBS_STALLED_JOB_TAKEOVER_H_

#include <cstdint>
#include <map>
#include <string>

#include "ddl/catalog_store.h"
#include "ddl/context.h"
#include "io/fiber.h"

namespace twinleaf::ddl {

// A job needs a link from the master to every primary, and no failover follows if only the master
// lacks one. So the master stores that cause as the error of a stalled job, and an aggregator that
// reaches all partitions then takes its role. One instance per aggregator.
class StalledJobTakeover {
 public:
  // The arguments must outlive this object.
  StalledJobTakeover(const Resources& resources, CatalogStore& store);

 private:
  struct Progress {
    std::string position;
    MonotonicTime time;  // Since which the job has had `position` without a check of the links.
    std::string error;
  };

  void CheckJobs();
  void UpdateProgress(const topology::CatalogState& catalog, MonotonicTime now);
  bool ReachesAllPartitions() const;
  void ReportMissingLink(uint64_t job_id);
  void ReplaceMaster(NodeId master_id);

  const Resources& resources_;
  CatalogStore& store_;
  uint64_t catalog_version_ = 0;
  std::map<uint64_t, Progress> progress_;  // Of the running jobs of `catalog_version_`.
  io::Timer timer_;
  io::FiberGroup fibers_;
};

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_JOBS_STALLED_JOB_TAKEOVER_H_
