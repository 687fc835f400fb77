#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_TABLE_WRITE_TIMES_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_TABLE_WRITE_TIMES_H_

#include <absl/container/btree_map.h>

#include <cstdint>
#include <deque>
#include <utility>

#include "base/identifiers.h"
#include "base/time.h"

// The history from which TableLockFence reports the writes that a table lock has missed.
namespace twinleaf::transaction {

struct TableWriter {
  // Stands for the tables of a branch that names none.
  static constexpr TableId kUnknownTableId = ~TableId{0};

  auto operator<=>(const TableWriter&) const = default;

  uint64_t coordinator_id = 0;
  TableId table_id = 0;
};

// When a commit or prepare record of each writer was last appended or committed.
using TableWriteTimes = absl::btree_map<TableWriter, MonotonicTime>;

// The writers of one partition's uncommitted records, in log order.
using PendingTableWrites = std::deque<std::pair<Lsn, TableWriter>>;

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_TABLE_WRITE_TIMES_H_
