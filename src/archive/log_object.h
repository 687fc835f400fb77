#ifndef TWINLEAF_ARCHIVE_LOG_OBJECT_H_
#define TWINLEAF_ARCHIVE_LOG_OBJECT_H_

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "archive/archive.pb.h"
#include "base/identifiers.h"
#include "base/status.h"
#include "io/disk.h"

// An object is an immutable file with log records of several partitions. A stream is the chain of
// objects that one leaf thread writes between two restarts.
namespace twinleaf::archive {

// Makes a reader wait before it holds much memory.
struct ReadLimit {
  // Of the uncompressed data that it reads from one object or block without `admit_large_read`.
  size_t max_size = SIZE_MAX;
  // Can wait. An error ends the read.
  std::function<Status()> admit_large_read;
};

// Encodes the objects of one stream. It performs no I/O.
class StreamEncoder {
 public:
  // Only copies `payload`, so that a leaf thread can leave the rest to a worker.
  void AddRecord(PartitionId partition, uint64_t timeline, LogPosition position,
                 std::string_view payload);

  // Returns the object of the records since the last call, whose timestamp is at least
  // `min_timestamp`. Its index omits the runs that end below `expiry_timestamp`.
  std::string FinishObject(uint64_t min_timestamp, uint64_t expiry_timestamp,
                           const topology::SchemaChangeAddress& last_schema_change);

  size_t buffered_size() const { return buffered_size_; }
  // Of the last object.
  const ObjectIndex& index() const { return index_; }

 private:
  struct BufferedSection {
    ObjectIndex::Section entry;
    Lsn next_lsn = 0;
    std::string records;
  };

  void ExtendRun(const BufferedSection& section);

  ObjectIndex index_;
  std::map<PartitionId, std::vector<BufferedSection>> sections_;
  size_t buffered_size_ = 0;
};

struct LogObject {
  struct Section {
    uint64_t timeline = 0;
    Epoch epoch = 0;
    Lsn first_lsn = 0;
    std::string records;  // The payloads, as strings of a ByteWriter.
  };

  ObjectIndex index;
  std::vector<Section> sections;
};

// Reads the index of `file`, and the sections of `partition` if one is given. Returns
// errors::kCorruption for damage, and errors::kUnsupported for another format version. Returns
// errors::kOutOfMemory, without reading them, if the sections exceed `max_size` bytes. Blocks.
StatusOr<LogObject> ReadLogObject(io::File& file, std::optional<PartitionId> partition,
                                  size_t max_size = SIZE_MAX);

// Returns the index of `file`, and fails like ReadLogObject() if any of its sections is damaged.
// Its memory does not depend on their sizes. Blocks.
StatusOr<ObjectIndex> VerifyLogObject(io::File& file);

// Returns `bytes` as a compressed block with a format version and a checksum.
std::string EncodeBlock(std::string_view bytes);

// These store `bytes` at `offset` as such a block, and advance `offset` to its end. They block, and
// the second fails like ReadLogObject().
Status WriteBlock(std::string_view bytes, io::File& file, uint64_t& offset);
StatusOr<std::string> ReadBlock(io::File& file, uint64_t& offset, size_t max_size = SIZE_MAX);
// Like ReadBlock(), but checks only the checksum. Its memory does not depend on the block's size.
Status VerifyBlock(io::File& file, uint64_t& offset);

}  // namespace twinleaf::archive

#endif  // TWINLEAF_ARCHIVE_LOG_OBJECT_H_
