#include "binlog/stream.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <utility>

#include "base/errors.h"
#include "base/node_memory.h"
#include "ddl/parallel.h"
#include "io/fiber.h"
#include "topology/change_log_state.h"

namespace twinleaf::binlog {
namespace {

// The parts of a UUID before the stream's index.
constexpr size_t kLogIdSize = 8;
constexpr size_t kClusterIdSize = 7;

}  // namespace

StatusOr<Stream> Stream::Find(const topology::ClusterMap& map, uint32_t index) {
  topology::BinaryLogState state = ReadChangeLogState(map.state().catalog()).binary_log();
  if (state.start_timestamp() == 0) {
    return MakeError(errors::kNoBinaryLog, "You are not using binary logging");
  }
  return Create(map, std::move(state), index);
}

StatusOr<Stream> Stream::Create(const topology::ClusterMap& map, topology::BinaryLogState state,
                                uint32_t index) {
  Stream stream;
  stream.index_ = index;
  stream.state_ = std::move(state);
  const uint32_t parallel_count = stream.state_.parallel_stream_count();
  if (index > parallel_count) {
    return MakeError(errors::kNoBinaryLog,
                     "The binary log has no stream {}: it was started with "
                     "binlog_parallel_streams = {}",
                     index, parallel_count);
  }
  ByteWriter writer(&stream.uuid_);
  writer.WriteBigEndian(stream.state_.id());
  writer.WriteBigEndian(map.state().cluster_id() << 8 | index);
  for (PartitionId id = 0; id < map.partition_count(); ++id) {
    if (index == 0 || id % parallel_count == index - 1) stream.partitions_.push_back(id);
  }
  return stream;
}

Status Stream::CheckValidity(const topology::ClusterMap& map) const {
  if (ReadChangeLogState(map.state().catalog()).binary_log().id() != state_.id()) {
    return MakeError(errors::kBinaryLogUnreadable, "The binary log has been turned off");
  }
  if (SumLossEpochs(map.state()) == state_.loss_epoch_sum()) return OkStatus();
  return MakeError(errors::kBinaryLogUnreadable,
                   "The binary log has ended, because a forced recovery may have lost changes that "
                   "it has. Set log_bin to OFF and to ON, and take a new snapshot");
}

// A position of an earlier activation must not be valid in this one.
std::string Stream::FormatFileName(uint64_t file_number) const {
  return fmt::format("binlog-{:08x}{}.{:06}", state_.id() >> 32,
                     index_ == 0 ? "" : fmt::format("-{:02}", index_), file_number);
}

std::optional<uint64_t> Stream::ParseFileName(std::string_view name) const {
  const std::string_view digits = name.substr(name.rfind('.') + 1);
  uint64_t number = 0;
  std::from_chars(digits.begin(), digits.end(), number);
  return number != 0 && name == FormatFileName(number) ? std::optional(number) : std::nullopt;
}

// Replicas have small ids, and some clients read an id as a signed number.
uint32_t Stream::GetServerId() const {
  constexpr uint32_t kMinServerId = 1U << 30;
  return kMinServerId + state_.id() % (kMinServerId / 2) + index_;
}

bool Stream::IsUuidOfCluster(std::string_view uuid, const topology::ClusterMap& map) {
  ByteReader reader(uuid.substr(kLogIdSize));
  return reader.ReadBigEndian<uint64_t>() >> 8 == map.state().cluster_id() << 8 >> 8;
}

bool Stream::IsUuidOfEarlierLog(std::string_view uuid) const {
  const std::string_view own_uuid = uuid_;
  return uuid.substr(0, kLogIdSize) != own_uuid.substr(0, kLogIdSize) &&
         uuid.substr(kLogIdSize, kClusterIdSize) == own_uuid.substr(kLogIdSize, kClusterIdSize);
}

spill::ChunkSpiller ReaderContext::CreateSpiller() const {
  constexpr size_t kMinSpillThreshold = size_t{4} << 20;
  constexpr size_t kBudgetDivisor = 64;
  return {&resources.environment, std::max(kMinSpillThreshold, GetMemoryBudget() / kBudgetDivisor)};
}

Status ReaderContext::RunWithRetries(absl::FunctionRef<Status()> attempt) const {
  while (true) {
    Status status = attempt();
    if (!ddl::IsTransient(status)) return status;
    io::SleepFiber(ddl::kRetryDelay);
    TL_RETURN_IF_ERROR(check_interrupt());
  }
}

}  // namespace twinleaf::binlog
