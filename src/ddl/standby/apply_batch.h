#ifndef TWINLEAF_DDL_STANDBY_APPLY_BATCH_H_
#define TWINLEAF_DDL_STANDBY_APPLY_BATCH_H_

#include <cstddef>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "access/data_session.h"
#include "ddl/standby/standby.pb.h"
#include "execution/recovery/repair_access.h"

namespace twinleaf::ddl {

// The changes that one transaction applies to one partition of a standby. It writes each key once,
// however often the source has changed it.
class ApplyBatch {
 public:
  // `progress` is the value that the partition has stored.
  ApplyBatch(access::DataClient& client, PartitionId partition, const StandbyProgress& progress)
      : client_(client), partition_(partition), stored_progress_(progress.SerializeAsString()) {}

  // Without a `value`, it deletes the key.
  void AddWrite(std::string_view key, std::optional<std::string_view> value);
  Status AddIncrement(std::string_view key, const access::Increment& increment);

  bool IsFull() const;

  // Commits the changes with `progress`, and starts the next batch. Fails with errors::kRetryable
  // if another attempt has changed the stored progress. Needs a fiber. No call may follow an error.
  Status Commit(StandbyProgress& progress);

 private:
  Status AddToTransaction(execution::RepairTransaction& transaction);
  // Commits the parts of a large row under temporary keys, and returns those. A call with the whole
  // row would need more memory than the source has needed for it.
  StatusOr<std::vector<std::string>> StoreParts(std::string_view key, std::string_view row);

  access::DataClient& client_;
  const PartitionId partition_;
  std::string stored_progress_;
  std::map<std::string, std::optional<std::string>, std::less<>> writes_;
  // Of the keys that are not in `writes_`. They apply to the stored rows.
  std::map<std::string, std::vector<access::Increment>, std::less<>> increments_;
  size_t size_ = 0;
};

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_STANDBY_APPLY_BATCH_H_
