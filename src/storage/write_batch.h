#ifndef TWINLEAF_STORAGE_WRITE_BATCH_H_
#define TWINLEAF_STORAGE_WRITE_BATCH_H_

#include <cstdint>
#include <string>
#include <string_view>

#include "base/bytes.h"

// The payload of a log record: blind writes to one partition, applied in order and atomically.
// A batch is a plain string, and appending the mutations of another one gives a batch.
namespace twinleaf::storage {

struct Mutation {
  // kIngest puts the entries of the runs in the range of a load (access/sorted_run.h), and then
  // deletes that range. Only metadata mutations may precede it in a batch.
  //
  // The last two are for metadata keys, and let several records build one large row. kAppend
  // extends the key's value. kMoveToRow deletes the key, and puts its value at the row key `value`.
  enum class Kind : uint8_t {
    kPut = 1,
    kDelete = 2,
    kDeleteRange = 3,
    kIngest = 4,
    kAppend = 5,
    kMoveToRow = 6
  };

  Kind kind = Kind::kPut;
  std::string_view key;
  // The new value, or for a range its exclusive end, which is not empty.
  std::string_view value;
};

inline void AppendMutation(const Mutation& mutation, std::string* batch) {
  ByteWriter writer(batch);
  writer.WriteFixed(mutation.kind);
  writer.WriteString(mutation.key);
  writer.WriteString(mutation.value);
}

// A batch can start with this byte and a string, its header. The header describes the mutations for
// readers of the log (transaction/log/record.h), and has no effect when the batch is applied.
inline constexpr char kBatchHeaderTag = 7;

// Reads the header at the start of a batch. Returns an empty view if the batch has none.
inline std::string_view ReadBatchHeader(ByteReader& reader) {
  if (!reader.remaining().starts_with(kBatchHeaderTag)) return {};
  reader.ReadFixed<char>();
  return reader.ReadString();
}

// Calls `visit(mutation)` for each mutation of `batch`. Returns false if `batch` is malformed.
template <typename Visitor>
bool VisitMutations(std::string_view batch, Visitor visit) {
  ByteReader reader(batch);
  ReadBatchHeader(reader);
  while (!reader.empty()) {
    const Mutation mutation{reader.ReadFixed<Mutation::Kind>(), reader.ReadString(),
                            reader.ReadString()};
    if (!reader.ok() || mutation.kind < Mutation::Kind::kPut ||
        mutation.kind > Mutation::Kind::kMoveToRow) {
      return false;
    }
    visit(mutation);
  }
  return reader.ok();
}

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_WRITE_BATCH_H_
