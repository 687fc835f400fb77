#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_PARTITION_CHANGE_LOG_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_PARTITION_CHANGE_LOG_H_

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "storage/row_store.h"
#include "transaction/protocol/protocol.h"

namespace twinleaf::transaction {

// The change logs of one partition. See access::DataClient::StartChangeLog().
class ChangeLogs {
 public:
  explicit ChangeLogs(const storage::Metadata& metadata);

  // These append the mutations that make them durable to `metadata_batch`.
  void StartLog(TableId id, const SchemaVersionBarrier::ChangeLog& definition,
                std::string* metadata_batch);
  void EndLog(TableId id, std::string* metadata_batch);
  void EndLogsInRange(const SchemaVersionBarrier::Range& range, std::string* metadata_batch);

  // Appends the entries for the mutations of `batch` to it. The batch of every write set passes
  // through here, so that the entries commit, and become visible, together with their keys.
  void AppendEntries(std::string* batch) const {
    if (!logs_.empty()) batch->append(EncodeEntries(*batch));
  }
  std::string EncodeEntries(std::string_view batch) const;

  bool empty() const { return logs_.empty(); }

 private:
  struct Log {
    std::string key_prefix;
    std::vector<std::string> tracked_prefixes;  // Sorted.
  };

  void AddLog(TableId id, const SchemaVersionBarrier::ChangeLog& definition);

  std::map<TableId, Log> logs_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_PARTITION_CHANGE_LOG_H_
