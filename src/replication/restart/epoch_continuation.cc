#include "replication/restart/epoch_continuation.h"

#include <algorithm>
#include <iterator>
#include <utility>
#include <vector>

#include "storage/write_batch.h"

namespace twinleaf::replication {
namespace {

using Continuation = std::pair<Lsn, BootId>;

// transaction::MetadataKind lists the other keys.
constexpr std::string_view kContinuationsKey("\0b", 2);
constexpr size_t kMaxContinuationCount = 16;

std::vector<Continuation> DecodeContinuations(std::string_view bytes) {
  std::vector<Continuation> continuations;
  for (ByteReader reader(bytes); reader.ok() && !reader.empty();) {
    const Lsn lsn = reader.ReadVarint();
    continuations.emplace_back(lsn, reader.ReadFixed<BootId>());
  }
  return continuations;
}

// Returns the LSN from which `continuations` is complete.
Lsn GetFirstCoveredLsn(const std::vector<Continuation>& continuations) {
  return continuations.size() < kMaxContinuationCount ? 0 : continuations.front().first;
}

}  // namespace

std::string ReadContinuations(const storage::RowStore& store, const PartitionLog& log) {
  for (Lsn lsn = log.last().lsn; lsn > log.committed().lsn; --lsn) {
    ByteReader reader(log.GetRecord(lsn).batch);
    reader.ReadFixed<storage::Mutation::Kind>();
    if (reader.ReadString() == kContinuationsKey) return std::string(reader.ReadString());
  }
  const storage::Metadata& metadata = store.GetMetadata(log.id());
  const auto entry = metadata.find(kContinuationsKey);
  return entry == metadata.end() ? std::string() : std::string(entry->second);
}

std::string EncodeContinuation(const storage::RowStore& store, const PartitionLog& log,
                               BootId boot_id) {
  std::vector<Continuation> continuations = DecodeContinuations(ReadContinuations(store, log));
  if (continuations.size() == kMaxContinuationCount) continuations.erase(continuations.begin());
  continuations.emplace_back(log.last().lsn + 1, boot_id);
  std::string value;
  ByteWriter writer(&value);
  for (const auto& [lsn, continuing_boot_id] : continuations) {
    writer.WriteVarint(lsn);
    writer.WriteFixed(continuing_boot_id);
  }
  std::string batch;
  storage::AppendMutation({storage::Mutation::Kind::kPut, kContinuationsKey, value}, &batch);
  return batch;
}

std::optional<Lsn> FindForkLsn(const storage::RowStore& store, const PartitionLog& log,
                               std::string_view other_continuations, Lsn common_lsn) {
  const std::vector<Continuation> own = DecodeContinuations(ReadContinuations(store, log));
  const std::vector<Continuation> other = DecodeContinuations(other_continuations);
  const Lsn first_lsn = std::max(GetFirstCoveredLsn(own), GetFirstCoveredLsn(other));
  std::vector<Continuation> differences;
  std::ranges::set_symmetric_difference(own, other, std::back_inserter(differences));
  for (const auto& [lsn, boot_id] : differences) {
    if (lsn >= first_lsn && lsn <= common_lsn) return lsn - 1;
  }
  return std::nullopt;
}

}  // namespace twinleaf::replication
