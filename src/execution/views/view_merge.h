#ifndef TWINLEAF_EXECUTION_VIEWS_VIEW_MERGE_H_
#define TWINLEAF_EXECUTION_VIEWS_VIEW_MERGE_H_

#include <cstdint>
#include <string_view>

#include "access/data_session.h"
#include "base/cluster_version.h"
#include "execution/call_channel.h"
#include "plan/view_definition.h"

namespace twinleaf::execution {

// Moves the log entries of a materialized view into its groups, and builds the groups of a new
// view. Neither changes the result of a query. A batch reads a snapshot and then writes only the
// view's own keys, so it locks no row. Any number of mergers can run at once. Immutable.
class ViewMerger {
 public:
  struct Progress {
    uint64_t entry_count = 0;
    uint64_t row_count = 0;  // That the build has read.
    bool has_more = false;
    bool is_deferred = false;  // The batch did nothing, because of LargeBatch::kDefer.
  };

  // What to do with a batch that large rows take beyond the usual size. The leaf has several copies
  // of it, so such batches should not run at the same time.
  enum class LargeBatch : uint8_t { kRun, kDefer };

  explicit ViewMerger(const plan::ViewDefinition& definition);

  // `can_build` requires that the table versions without the view have been fenced. `version` is
  // the active one. Must be called on a fiber.
  StatusOr<Progress> RunBatch(access::DataClient& client, PartitionId partition, bool can_build,
                              ClusterVersion version,
                              LargeBatch large_batch = LargeBatch::kRun) const;

  // Discards the groups of `partition`, so that queries read its rows and batches drop its log
  // entries unevaluated until it is built again. It does nothing if another batch overtakes it.
  // Requires cluster_version::kSafetyFixes, because older builds do not delete the old groups.
  Status RestartBuild(access::DataClient& client, PartitionId partition) const;

 private:
  StatusOr<Progress> CallPrograms(access::DataClient& client, PartitionId partition,
                                  std::string_view arguments) const;

  ProgramPointer read_program_;
  ProgramPointer write_program_;
};

struct ViewStatus {
  uint64_t built_partition_count = 0;
  uint64_t unmerged_entry_count = 0;
};

// Reads the header and the log of the view in every partition. Must be called on a fiber.
StatusOr<ViewStatus> ReadViewStatus(access::DataClient& client,
                                    const plan::ViewDefinition& definition);

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_VIEWS_VIEW_MERGE_H_
