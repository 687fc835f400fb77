#ifndef TWINLEAF_DDL_BACKUP_LOG_REPLAY_H_
#define TWINLEAF_DDL_BACKUP_LOG_REPLAY_H_

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <utility>

#include "access/increment.h"
#include "access/sorted_run.h"
#include "base/cursor.h"
#include "base/status.h"
#include "io/environment.h"
#include "spill/external_sorter.h"
#include "storage/write_batch.h"
#include "transaction/log/write_decoder.h"

namespace twinleaf::ddl {

// Computes the rows that one partition had at a timestamp, from a backup and the partition's log.
// It needs no commit order, because the log orders the writes of each key. It sorts the changes by
// key in temporary files, so its memory is bounded. Used on a fiber.
class LogReplay {
 public:
  using RowVisitor = absl::FunctionRef<Status(std::string_view key, std::string_view value)>;

  struct Options {
    std::set<uint32_t> storage_ids;  // Of the primary indexes. Other keys are ignored.
    // For storage ids below this one, the backup has all changes up to `backup_timestamp`.
    uint32_t first_unused_id = 0;
    uint64_t backup_timestamp = 0;
    // The backup has no change above it.
    uint64_t until_timestamp = 0;
    access::FieldCodec field_codec;
    size_t max_memory_size = size_t{8} << 20;
  };

  // `count_entry` is called for each entry of a merge. It may yield, and its error ends the merge.
  LogReplay(const io::Environment& environment, Options options,
            absl::AnyInvocable<Status()> count_entry)
      : environment_(environment), options_(std::move(options)), events_(std::move(count_entry)) {}

  // Takes consecutive records, up to one that closes `until_timestamp`.
  Status AddRecord(const transaction::Record& record);

  // Visits the rows in key order. `backup_rows` are those of the partition.
  Status VisitRows(twinleaf::Cursor& backup_rows, RowVisitor visit);

 private:
  class RowHistory;

  enum class EventKind : uint8_t {
    kBackedUpWrite,   // The backup has this write, or a later one.
    kWrite,           // With the row, or with nothing for a deletion.
    kLaterWrite,      // Above `until_timestamp`, like all events of the key that follow.
    kCounterRow,      // With the row after all increments that were logged so far.
    kLaterIncrement,  // With the operand of one of those, which is above `until_timestamp`.
    kLoadedRow,       // With a load id and a row. It takes effect at the load's commit.
  };

  struct LoadCommit {
    uint64_t record_number = 0;
    uint64_t timestamp = 0;
  };

  bool IsRestored(std::string_view key) const;
  EventKind ClassifyWrite(std::string_view key, uint64_t timestamp) const;
  Status AddMutation(const transaction::Record& record, const storage::Mutation& mutation);
  Status AddWrite(std::string_view key, std::string_view value, uint64_t timestamp);
  Status AddLoadBlock(std::string_view key, std::string_view block);
  Status AddEvent(std::string_view key, EventKind kind, std::string_view data,
                  access::LoadId load_id = 0);

  const io::Environment environment_;
  const Options options_;
  spill::ExternalSorter events_;
  uint64_t record_count_ = 0;
  std::set<access::LoadId> load_ids_;  // Of the loads with restored rows.
  std::map<access::LoadId, LoadCommit> load_commits_;
  transaction::WriteDecoder writes_;
  std::string encoded_event_;
};

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_BACKUP_LOG_REPLAY_H_
