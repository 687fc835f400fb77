#ifndef TWINLEAF_ACCESS_SORTED_RUN_H_
#define TWINLEAF_ACCESS_SORTED_RUN_H_

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/cursor.h"
#include "base/key_range.h"
#include "base/status.h"

// A bulk load stores its entries as sorted runs, whose compressed blocks are ordinary values in a
// key range of the load. Each copy of a partition later merges the runs and ingests the result.
// A block's key starts with the key of its first entry, so one scan delivers the blocks in the
// order in which a merge needs them. See journal/design/bulk-load.md and
// docs/internals/storage-format.md.
namespace twinleaf::access {

// Never reused in a cluster.
using LoadId = uint32_t;

// The first byte of every key of a load, and of no other key.
inline constexpr char kLoadKeyPrefix = '\xff';
// Entries whose keys agree in this many bytes belong to one index.
inline constexpr size_t kIndexPrefixSize = 4;

// A marker entry permits each stage. A copy that has the marker has all earlier writes.
enum class LoadStage : uint8_t {
  kBuild = 1,   // The runs are complete.
  kIngest = 2,  // The load is irreversible, and no statement uses the keys of its entries.
};

KeyRange GetLoadRange(LoadId load_id);
KeyRange GetBlockRange(LoadId load_id);
std::string MakeMarkerKey(LoadId load_id, LoadStage stage);
// Returns the load whose range starts at `key`, if there is one.
std::optional<LoadId> ParseLoadRangeBegin(std::string_view key);

// An entry of a run whose key another entry or a stored row has too.
struct DuplicateEntry {
  // The error is internal, and carries the members.
  Status ConvertToStatus() const;
  static std::optional<DuplicateEntry> FromStatus(const Status& status);

  uint64_t run_id = 0;
  std::string key;
  std::string value;
};

// Collects the entries of one run. No key may be a proper prefix of another.
class RunWriter {
 public:
  using BlockConsumer = absl::FunctionRef<void(std::string_view key, std::string_view value)>;

  void AddEntry(std::string_view key, std::string_view value);

  // Sorts the entries and passes each block to `consume`. A block has one entry, or at most
  // `block_size` bytes before compression. `run_id` is unique within the load.
  void Finish(LoadId load_id, uint64_t run_id, size_t block_size, BlockConsumer consume);

 private:
  struct Entry {
    unsigned __int128 key_head;
    size_t offset;
    size_t size;
  };

  std::string bytes_;
  std::vector<Entry> entries_;
};

// Returns the entries of all runs in key order. It keeps at most one block of each run in memory.
// A repeated key ends it with a DuplicateEntry status, and a damaged block with kCorruption.
class RunMerger final : public Cursor {
 public:
  // `blocks` scans GetBlockRange() forward.
  explicit RunMerger(std::unique_ptr<Cursor> blocks);
  ~RunMerger() override;

  bool Next() override;

  // Of the current entry.
  uint64_t GetRunId() const;

 private:
  struct Block;
  using BlockPointer = std::unique_ptr<Block>;

  // Replaces `next_block_`, with null at the end or after an error.
  void ReadNextBlock();
  void PushBlock(BlockPointer block);

  std::unique_ptr<Cursor> blocks_;
  BlockPointer current_block_;
  BlockPointer next_block_;
  std::vector<BlockPointer> heap_;
  std::string previous_key_;
  uint64_t previous_run_id_ = 0;
};

}  // namespace twinleaf::access

#endif  // TWINLEAF_ACCESS_SORTED_RUN_H_
