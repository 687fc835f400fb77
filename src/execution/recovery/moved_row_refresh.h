#ifndef TWINLEAF_EXECUTION_RECOVERY_MOVED_ROW_REFRESH_H_
#define TWINLEAF_EXECUTION_RECOVERY_MOVED_ROW_REFRESH_H_

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "execution/call_channel.h"
#include "execution/recovery/key_change_record.h"

namespace twinleaf::execution {

// A key change record has the row as of its move, but FORCE must restore the committed row. So this
// class rewrites the records of one statement's moves if their rows are changed, moved or deleted
// again: at once if the statement does that, and before the commit if a later one may have.
class MovedRowTracker {
 public:
  // Call it after the mutations of a moved row, and AddStoredMove() once its records are written.
  void WatchTarget(const RowMove& move);
  void AddStoredMove(StoredMove move);

  // Call it for each put or deletion of the statement.
  void HandleWrite(PartitionId partition, std::string_view key) {
    if (!move_indexes_.empty()) MarkIfWatched(partition, key);
  }

  // Call it whenever all mutations so far have been sent. `tables` are those of the statement.
  Status RefreshRecords(CallChannel& channel, std::span<const access::TableVersion> tables) {
    return moves_.empty() ? OkStatus() : RefreshChangedRows(channel, tables);
  }

 private:
  void MarkIfWatched(PartitionId partition, std::string_view key);
  Status RefreshChangedRows(CallChannel& channel, std::span<const access::TableVersion> tables);

  std::vector<StoredMove> moves_;
  // The transaction's commit hook has this many of `moves_`.
  size_t hooked_count_ = 0;
  // By the hash of each watched address, the indexes of the `moves_` to it.
  absl::flat_hash_map<uint64_t, absl::InlinedVector<size_t, 1>> move_indexes_;
  std::vector<uint64_t> changed_hashes_;
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_RECOVERY_MOVED_ROW_REFRESH_H_
