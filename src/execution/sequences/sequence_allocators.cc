#include "execution/sequences/sequence_allocators.h"

#include <algorithm>
#include <bit>
#include <chrono>

#include "base/cluster_version.h"
#include "execution/fragment/program_kinds.h"
#include "execution/malformed_error.h"
#include "execution/table_codec.h"

namespace twinleaf::execution {
namespace {

constexpr uint32_t kMaxAllocatorCount = 8;
constexpr uint64_t kMinStripeSize = 16;
constexpr uint64_t kMaxStripeSize = uint64_t{1} << 20;
// Version 1 has no lease count.
constexpr uint8_t kAllocatorFormatVersion =
    GetConstantFormatVersion<StoredFormat::kSequenceAllocator>();
constexpr Duration kAllocatorTimeout = std::chrono::seconds(2);

struct StoredAllocator {
  uint64_t value = 0;
  uint64_t lease_count = 0;
};

std::optional<StoredAllocator> DecodeAllocator(std::string_view entry) {
  ByteReader reader(entry);
  const auto version = reader.ReadFixed<uint8_t>();
  const StoredAllocator allocator{reader.ReadVarint(), version == 1 ? 0 : reader.ReadVarint()};
  if (version == 0 || version > kAllocatorFormatVersion || !reader.ok()) return std::nullopt;
  return allocator;
}

class SequenceProgram : public access::LoadedProgram {
 public:
  Status Run(access::ProgramContext& context) const override {
    ByteReader arguments(context.GetSharedArguments());
    const std::string key = MakeKeyPrefix(arguments.ReadFixed<catalog::StorageId>());
    const uint64_t floor = arguments.ReadVarint();
    const uint64_t count = arguments.ReadVarint();
    const uint64_t limit = arguments.ReadVarint();
    const bool is_leased = arguments.ReadBool();
    if (!arguments.ok() || key.front() == '\0') return MakeMalformedError("sequence request");

    access::PartitionAccess& partition = context.GetPartition(0);
    TL_RETURN_IF_ERROR(partition.Lock(key, access::LockMode::kExclusive, access::LockWait::kWait));
    std::string entry;
    TL_ASSIGN_OR_RETURN(const bool exists, partition.Get(key, &entry));
    const std::optional<StoredAllocator> stored =
        exists ? DecodeAllocator(entry) : StoredAllocator{};
    if (!stored) return MakeMalformedError("sequence allocator");
    const auto [previous, lease_count] = *stored;
    ByteWriter output(&context.GetOutput());
    output.WriteVarint(previous);
    output.WriteVarint(lease_count);

    const uint64_t next = std::min(std::max(previous, floor) + count, limit);
    if (next <= previous) return OkStatus();
    entry.assign(1, kAllocatorFormatVersion);
    ByteWriter writer(&entry);
    writer.WriteVarint(next);
    writer.WriteVarint(lease_count + (is_leased ? 1 : 0));
    return partition.Put(key, entry);
  }
};

// After these, values may have been lost but none has been handed out.
bool IsAllocatorUnavailable(const Status& status) {
  return HasErrorCode(status, errors::kRetryable) ||
         HasErrorCode(status, errors::kOutcomeUnknown) ||
         HasErrorCode(status, errors::kStatementTimeout);
}

}  // namespace

LoadedProgramPointer LoadSequenceProgram() { return std::make_shared<SequenceProgram>(); }

std::optional<uint64_t> DecodeAllocatorValue(std::string_view entry) {
  const std::optional<StoredAllocator> allocator = DecodeAllocator(entry);
  return allocator ? std::optional(allocator->value) : std::nullopt;
}

ValueRange GetStripe(uint64_t value) {
  const uint64_t size =
      std::clamp(std::bit_floor(value) / kMaxAllocatorCount, kMinStripeSize, kMaxStripeSize);
  const uint64_t begin = value - value % size;
  return {begin, begin + size};
}

SequenceAllocators::SequenceAllocators(access::DataClient& client, Sequence sequence)
    : client_(client),
      session_(client.CreateSession()),
      sequence_id_(sequence.table.columns[sequence.position].sequence_id),
      partition_count_(client.GetPartitionCount()),
      allocator_count_(std::min(partition_count_, kMaxAllocatorCount)),
      program_(std::make_shared<access::Program>(
          access::Program::Kind::kWrite,
          std::vector<access::TableVersion>{{sequence.table.id, sequence.table.version}},
          MakeProgramHeader(ProgramKind::kSequence))) {}

StatusOr<ValueRange> SequenceAllocators::Claim(uint64_t floor, uint64_t count, ClaimKind kind) {
  while (true) {
    TL_RETURN_IF_ERROR(CheckAvailability());
    if (floor > kMaxSequenceValue) return ValueRange{floor, floor + 1};
    const ValueRange stripe = GetStripe(floor);
    const uint32_t owner = GetOwner(stripe);
    TL_ASSIGN_OR_RETURN(const std::optional<State> previous,
                        Advance(owner, floor, count, stripe.end, kind));
    floor = std::max(floor, previous ? previous->value : stripe.end);
    if (floor >= stripe.end) continue;
    const ValueRange range{floor, std::min(floor + count, stripe.end)};
    if (kind == ClaimKind::kPlain) return range;
    TL_ASSIGN_OR_RETURN(floor, ReadMissedFloor(owner));
    if (floor <= range.begin) return range;
  }
}

StatusOr<SequenceAllocators::Summary> SequenceAllocators::RaiseAll(uint64_t floor) {
  Summary summary;
  for (uint32_t allocator = 0; allocator < allocator_count_; ++allocator) {
    TL_ASSIGN_OR_RETURN(const std::optional<State> previous, Advance(allocator, floor, 0, floor));
    if (!previous) {
      summary.lease_count.reset();
      continue;
    }
    summary.highest = std::max(summary.highest, previous->value);
    if (summary.lease_count) *summary.lease_count += previous->lease_count;
  }
  return summary;
}

StatusOr<SequenceAllocators::Summary> SequenceAllocators::RaiseFloor(uint64_t floor) {
  TL_ASSIGN_OR_RETURN(const Summary summary, RaiseAll(floor));
  TL_RETURN_IF_ERROR(CheckAvailability());
  if (!unavailable_allocators_.empty()) {
    TL_RETURN_IF_ERROR(client_.RaiseMapCounter(sequence_id_, floor));
  }
  return summary;
}

// Such a floor is in the cluster map, and in at least one other allocator.
StatusOr<uint64_t> SequenceAllocators::ReadMissedFloor(uint32_t owner) {
  uint64_t highest = 0;
  for (uint32_t allocator = 0; allocator < allocator_count_; ++allocator) {
    if (allocator == owner) continue;
    TL_ASSIGN_OR_RETURN(const std::optional<State> state, Advance(allocator, 0, 0, 0));
    if (state) highest = std::max(highest, state->value);
  }
  if (unavailable_allocators_.empty()) return highest;
  TL_ASSIGN_OR_RETURN(const uint64_t floor, client_.ReadMapCounter(sequence_id_));
  return std::max(highest, floor);
}

Status SequenceAllocators::SkipLostValues(uint64_t floor,
                                          absl::FunctionRef<bool(PartitionId)> has_lost_writes) {
  is_repair_ = true;
  TL_ASSIGN_OR_RETURN(const Summary summary, RaiseAll(0));
  floor = std::max(floor, summary.highest);
  // Claims cannot have passed the next stripe of an allocator that has lost nothing.
  uint64_t next = floor;
  for (uint32_t i = 0; i < allocator_count_; ++i, next = GetStripe(next).end) {
    if (has_lost_writes(GetPartition(GetOwner(GetStripe(next))))) continue;
    floor = next;
    break;
  }
  TL_RETURN_IF_ERROR(RaiseAll(floor).status());
  if (unavailable_allocators_.empty()) return OkStatus();
  return MakeError(errors::kRetryable,
                   "Partition {}, which allocates AUTO_INCREMENT values, is unavailable",
                   GetPartition(*unavailable_allocators_.begin()));
}

StatusOr<ValueRange> SequenceAllocators::ClaimForRepair(uint64_t count) {
  is_repair_ = true;
  return Claim(1, count, ClaimKind::kPlain);
}

uint32_t SequenceAllocators::GetOwner(ValueRange stripe) const {
  return static_cast<uint32_t>(stripe.begin / (stripe.end - stripe.begin) % allocator_count_);
}

// The allocators differ both in the quotient and in the remainder of their partition ids, so they
// are on different pairs whether placement assigns partitions in ranges or in turn.
PartitionId SequenceAllocators::GetPartition(uint32_t allocator) const {
  const uint32_t stride = partition_count_ / allocator_count_;
  return (sequence_id_ + allocator * stride + allocator % stride) % partition_count_;
}

Status SequenceAllocators::CheckAvailability() const {
  if (unavailable_allocators_.size() < allocator_count_) return OkStatus();
  return MakeError(errors::kRetryable,
                   "None of the partitions that allocate AUTO_INCREMENT values is available");
}

StatusOr<std::optional<SequenceAllocators::State>> SequenceAllocators::Advance(
    uint32_t allocator, uint64_t floor, uint64_t count, uint64_t limit, ClaimKind kind) {
  if (unavailable_allocators_.contains(allocator)) return std::nullopt;
  const access::Target target{GetPartition(allocator)};
  std::string arguments;
  ByteWriter writer(&arguments);
  writer.WriteFixed(sequence_id_);
  writer.WriteVarint(floor);
  writer.WriteVarint(count);
  writer.WriteVarint(limit);
  writer.WriteBool(kind == ClaimKind::kLeased);

  CallChannel channel(
      session_.get(), partition_count_,
      {.needs_outcome = false, .is_repair = is_repair_, .timeout = kAllocatorTimeout});
  std::optional<State> previous;
  const Status status = channel.Finish([&]() -> Status {
    TL_ASSIGN_OR_RETURN(const CallResultPointer result,
                        channel.Call(program_, arguments, {&target, 1}, /*is_last=*/true));
    return ReadRecords(*result, [&](ByteReader& reader) {
      previous = {.value = reader.ReadVarint(), .lease_count = reader.ReadVarint()};
      return OkStatus();
    });
  }());
  if (IsAllocatorUnavailable(status)) {
    unavailable_allocators_.insert(allocator);
    return std::nullopt;
  }
  TL_RETURN_IF_ERROR(status);
  return previous;
}

}  // namespace twinleaf::execution
