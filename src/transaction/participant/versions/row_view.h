#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_VERSIONS_ROW_VIEW_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_VERSIONS_ROW_VIEW_H_

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/cursor.h"
#include "storage/row_store.h"
#include "transaction/participant/versions/overlay.h"

namespace twinleaf::transaction {

// Which versions of an overlay a reader sees. Every plain read sees the transactions up to some
// commit timestamp, so no two reads see two commits in opposite orders.
struct Visibility {
  enum class Kind : uint8_t {
    // The transactions that commit at or below `timestamp`.
    kSnapshot,
    // The same, without a pinned state: a version above `timestamp` that a client may have seen
    // committed is an error.
    kTimestamp,
    // Pending records too. For writers, whose reply then waits for these records. Undecided
    // increments above `timestamp` are skipped, since a busy row always has some.
    kLatest,
  };

  Kind kind = Kind::kSnapshot;
  Timestamp timestamp = 0;
  bool waits_for_prepared_rows = true;  // See Safeguards.
  // With kLatest: a set that counts as visible or not, whatever its state.
  const WriteSet* assumed_set = nullptr;
  bool is_assumed_visible = false;
};

// Decides how a reader proceeds; it differs between the shard's loop, workers and scan loops.
class ReadController {
 public:
  virtual ~ReadController() = default;

  // Runs before each lookup and between the batches of a cursor. An error ends the read.
  virtual Status CountRows(size_t row_count) = 0;

  // Returns OK once the state of `write_set` is final.
  virtual Status WaitForOutcome(WriteSet& write_set) = 0;
};

// The rows of one partition as one reader sees them: the row store, below the visible versions of
// the overlay, below the reader's own writes. None of them may change while a cursor is in use.
class RowView {
 public:
  struct Sources {
    PartitionId partition = 0;
    storage::RowReader* rows = nullptr;
    storage::ReadMode mode = storage::ReadMode::kCacheOnly;
    const Overlay* overlay = nullptr;
    const WriteBuffer* own_writes = nullptr;  // May be null.
  };

  RowView(const Sources& sources, Visibility visibility, ReadController* controller)
      : sources_(sources), visibility_(visibility), controller_(controller) {}

  StatusOr<bool> Get(std::string_view key, std::string* value);
  // Returns the value below the reader's own writes.
  StatusOr<std::optional<std::string>> GetCommitted(std::string_view key);
  // See access::PartitionAccess.
  StatusOr<std::optional<access::OwnWrite>> FindOwnWrite(std::string_view key);

  // The cursor must not outlive this view.
  std::unique_ptr<Cursor> Scan(const KeyRange& range, ScanDirection direction);

  PartitionId partition() const { return sources_.partition; }
  // The highest pending record that a result has depended on, or zero.
  Lsn dependency_lsn() const { return dependency_lsn_; }
  // The row store has returned errors::kCorruption.
  bool has_store_error() const { return has_store_error_; }

 private:
  class MergingCursor;

  // What the layers above the row store say about a key.
  struct Override {
    bool exists = false;
    std::optional<std::string_view> value;  // Empty for a deletion.
  };

  // The value of the result can point into `buffer`. `cursor`, if any, is at `key`, and supplies
  // the spilled writes.
  StatusOr<Override> FindOverride(std::string_view key, std::string* buffer,
                                  const MergingCursor* cursor = nullptr);
  StatusOr<Override> FindOwnOverride(std::string_view key, std::string* buffer,
                                     const MergingCursor* cursor);
  StatusOr<Override> FindOverrideWithSpilledSets(std::string_view key, std::string* buffer,
                                                 const MergingCursor* cursor);
  StatusOr<Override> ResolveVersions(std::string_view key, const Overlay::Versions& versions,
                                     std::string* buffer);
  // The value of the result points into `buffer`.
  StatusOr<Override> FindSpilledWrite(const SpilledRuns& runs, std::string_view key,
                                      std::string* buffer, const MergingCursor* cursor);
  StatusOr<bool> IsVisible(const Overlay::Version& version);
  void NoteStoreError(const Status& status);

  Sources sources_;
  Visibility visibility_;
  ReadController* controller_;
  Lsn dependency_lsn_ = 0;
  bool has_store_error_ = false;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_VERSIONS_ROW_VIEW_H_
