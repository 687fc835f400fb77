#ifndef TWINLEAF_BINLOG_LARGE_VALUES_H_
#define TWINLEAF_BINLOG_LARGE_VALUES_H_

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <utility>

#include "base/node_memory.h"
#include "binlog/event.h"
#include "binlog/stream.h"
#include "spill/spilled_bytes.h"
#include "types/data_type.h"
#include "types/value.h"

namespace twinleaf::binlog {

// Keeps the long texts and documents of one reader in spill files. In rows, images and events, each
// is replaced by a placeholder, which is equal for equal bytes and which no stored value contains.
// All calls need a fiber.
class LargeValueStore {
 public:
  static constexpr size_t kMinValueSize = size_t{1} << 20;

  // `context` must outlive this object.
  explicit LargeValueStore(const ReaderContext& context) : context_(context) {}

  // Returns the placeholder of `bytes`, which stays valid until a release past `timestamp`.
  StatusOr<std::string> AddValue(const SpilledRange& bytes, Timestamp timestamp);
  void ReleaseBefore(Timestamp timestamp);

  // Replaces the large values of `row`. Their placeholders are valid until the next release.
  Status ShortenValues(Row& row);
  // The reverse. It adds the values to `memory`.
  Status RestoreValues(Row& row, MemoryReservation& memory) const;

  bool IsPlaceholder(const Value& value) const;
  // Like WriteColumnValue(). The size field is that of the real value.
  Status WriteColumnValue(const Value& placeholder, const DataType& type, ByteWriter& writer);
  // Returns the size that `images` have with their real values.
  uint64_t GetExpandedSize(std::string_view images) const;
  // Moves the placeholders of the body of `event` to its spilled parts.
  Event ExpandEvent(Event event) const;

  spill::ChunkSpiller& spiller() { return spiller_; }

 private:
  struct Entry {
    SpilledRange bytes;
    Timestamp timestamp = 0;
  };

  StatusOr<SpilledRange> SpillBytes(std::string_view bytes);
  // Returns the offset of the first placeholder from `offset` on, or npos.
  size_t FindPlaceholder(std::string_view text, size_t offset) const;
  const SpilledRange& GetBytes(std::string_view placeholder) const;
  StatusOr<std::string> LoadValue(std::string_view placeholder) const;
  StatusOr<SpilledRange> ConvertJson(std::string_view placeholder);
  StatusOr<SpilledRange> ConvertToLatin1(std::string_view placeholder);
  StatusOr<std::string> ConvertValue(std::string_view placeholder, bool is_json);
  Status ReserveMemory(size_t size, MemoryReservation& memory) const;

  const ReaderContext& context_;
  spill::ChunkSpiller spiller_ = context_.CreateSpiller();
  std::string prefix_;                                 // Of all placeholders. Random.
  std::map<std::string, Entry, std::less<>> entries_;  // By placeholder.
  // The results of ConvertValue() since the last release, by its arguments.
  std::map<std::pair<std::string, bool>, std::string> conversions_;
};

}  // namespace twinleaf::binlog

#endif  // TWINLEAF_BINLOG_LARGE_VALUES_H_
