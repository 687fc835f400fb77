#ifndef TWINLEAF_EXECUTION_MAINTENANCE_BULK_LOAD_H_
#define TWINLEAF_EXECUTION_MAINTENANCE_BULK_LOAD_H_

#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "access/data_session.h"
#include "access/sorted_run.h"
#include "base/node_memory.h"
#include "catalog/table.h"
#include "execution/fulltext_keys.h"
#include "execution/table_codec.h"
#include "execution/views/view_log.h"

// The data steps of a load through sorted runs (access/sorted_run.h). A function that takes a
// DataClient is one short transaction, must be called on a fiber, and can be repeated.
namespace twinleaf::execution {

// Identifies a run within a load by the input lines that it has. Errors name them.
struct LineRange {
  uint64_t first = 0;
  uint64_t last = 0;
};

// Returns the argument of StoreRun() for the entries of `writer`. `earlier_run_count` is about the
// number of runs that the partition has already.
std::string EncodeRun(access::RunWriter writer, access::LoadId load_id, uint64_t run_id,
                      uint64_t earlier_run_count);

// Turns rows into one run for each partition. It may be used on any thread.
class RunBuilder {
 public:
  // `table` must outlive the builder, and its indexes must be public or have duplicates. The latter
  // get no entries. If `is_included` is not empty, it has an element for each index, and selects
  // the entries. Otherwise the runs also have the log entries of the materialized views.
  RunBuilder(const catalog::Table& table, uint32_t partition_count,
             const std::vector<bool>& is_included = {});

  // Limits the bytes of the full-text entries in the runs of one call of Finish(). Each of them
  // repeats the primary key, so they can be hundreds of times as large as their rows.
  void set_max_fulltext_size(size_t size) { max_fulltext_size_ = size; }

  // `row` has all columns.
  void AddRow(RowView row);

  // Replaces the runs. Call it again while HasRemainingEntries(). `earlier_run_count` is the number
  // of calls of the load that precede this one. Equal calls give equal runs.
  void Finish(access::LoadId load_id, LineRange lines, uint64_t earlier_run_count);
  bool HasRemainingEntries() const { return !documents_.empty(); }

  // Returns the argument of StoreRun() for `partition`; empty if it gets no entry.
  std::string_view GetRun(PartitionId partition) const {
    return runs_[runs_.size() == 1 ? 0 : partition];
  }

  // The number of entries in the runs of all partitions so far.
  uint64_t GetEntryCount() const { return entry_count_ * copy_count_; }

 private:
  // A row whose entries in one full-text index are not all in runs yet.
  struct Document {
    const IndexCodec* codec = nullptr;
    PartitionId partition = 0;
    Row row;
  };

  void AddFulltextEntries();

  const uint32_t copy_count_;  // Of each entry.
  uint64_t entry_count_ = 0;
  IndexCodec primary_codec_;
  std::vector<IndexCodec> codecs_;
  std::vector<ViewLogEncoder> view_logs_;
  std::vector<access::RunWriter> writers_;  // Only one for a reference table.
  std::vector<std::string> runs_;
  size_t max_fulltext_size_ = SIZE_MAX;
  std::deque<Document> documents_;
  // Of the first document, unless `next_key_index_` is 0.
  FulltextKeys document_keys_;
  size_t next_key_index_ = 0;
  MemoryReservation fulltext_memory_;
  std::string key_;
  std::string value_;
};

Status StoreRun(access::DataClient& client, const catalog::Table& table, PartitionId partition,
                std::string_view run);

// The entries of the storage `source_id` become entries of the index `target_id` in a load.
struct RunCopy {
  access::LoadId load_id = 0;
  catalog::StorageId source_id = 0;
  catalog::StorageId target_id = 0;
};

struct CopiedRun {
  uint64_t entry_count = 0;
  std::string next_key;  // The first key of the next run, or empty after the last.
};

// Stores one run with the entries from `first_key` on. The source must not change between two
// calls.
StatusOr<CopiedRun> CopyEntriesToRun(access::DataClient& client, const catalog::Table& table,
                                     PartitionId partition, const RunCopy& copy,
                                     std::string_view first_key);

Status StoreLoadMarker(access::DataClient& client, const catalog::Table& table,
                       PartitionId partition, access::LoadId load_id, access::LoadStage stage);

// Fails with error 1062 if a unique key of the load's runs exists in `partition`.
Status CheckLoadedKeys(access::DataClient& client, const catalog::Table& table,
                       PartitionId partition, access::LoadId load_id);

struct KeyViolation {
  const catalog::Index* index = nullptr;  // The unique index whose key is repeated.
  std::string message;
};
// Returns nothing unless `duplicate` is a well-formed entry of an index of `table`.
std::optional<KeyViolation> FindKeyViolation(const access::DuplicateEntry& duplicate,
                                             const catalog::Table& table);

// Turns an access::DuplicateEntry into error 1062. Returns any other status unchanged.
Status ExplainDuplicateEntry(const Status& status, const catalog::Table& table);

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_MAINTENANCE_BULK_LOAD_H_
