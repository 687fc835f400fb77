#include "execution/sequences/allocator_group.h"

#include <algorithm>
#include <chrono>
#include <memory>
#include <string>
#include <vector>

#include "base/cluster_version.h"
#include "base/errors.h"
#include "execution/fragment/program_kinds.h"
#include "execution/malformed_error.h"
#include "execution/table_codec.h"

namespace twinleaf::execution {
namespace {

// Version 1 has no lease count.
constexpr uint8_t kAllocatorFormatVersion =
    GetConstantFormatVersion<StoredFormat::kSequenceAllocator>();
constexpr Duration kAllocatorTimeout = std::chrono::seconds(2);

std::optional<AllocatorState> DecodeAllocator(std::string_view entry) {
  ByteReader reader(entry);
  const auto version = reader.ReadFixed<uint8_t>();
  const AllocatorState state{reader.ReadVarint(), version == 1 ? 0 : reader.ReadVarint()};
  if (version == 0 || version > kAllocatorFormatVersion || !reader.ok()) return std::nullopt;
  return state;
}

class SequenceProgram : public access::LoadedProgram {
 public:
  Status Run(access::ProgramContext& context) const override {
    using enum AllocatorRequest::Kind;
    ByteReader arguments(context.GetSharedArguments());
    const std::string key = MakeKeyPrefix(arguments.ReadFixed<catalog::StorageId>());
    const uint64_t floor = arguments.ReadVarint();
    const uint64_t count = arguments.ReadVarint();
    const uint64_t limit = arguments.ReadVarint();
    const auto kind = static_cast<AllocatorRequest::Kind>(arguments.ReadFixed<uint8_t>());
    if (!arguments.ok() || key.front() == '\0' || kind > kRewrite)
      return MakeMalformedError("sequence request");

    access::PartitionAccess& partition = context.GetPartition(0);
    if (kind != kRead) {
      TL_RETURN_IF_ERROR(
          partition.Lock(key, access::LockMode::kExclusive, access::LockWait::kWait));
    }
    std::string entry;
    TL_ASSIGN_OR_RETURN(const bool exists, partition.Get(key, &entry));
    const std::optional<AllocatorState> stored = exists ? DecodeAllocator(entry) : AllocatorState{};
    if (!stored) return MakeMalformedError("sequence allocator");
    const auto [previous, lease_count] = *stored;
    ByteWriter output(&context.GetOutput());
    output.WriteVarint(previous);
    output.WriteVarint(lease_count);

    const uint64_t next =
        kind == kRewrite ? previous : std::min(std::max(previous, floor) + count, limit);
    if (kind == kRead || (kind != kRewrite && next <= previous)) return OkStatus();
    entry.assign(1, kAllocatorFormatVersion);
    ByteWriter writer(&entry);
    writer.WriteVarint(next);
    writer.WriteVarint(lease_count + (kind == kAdvanceWithLease ? 1 : 0));
    return partition.Put(key, entry);
  }
};

// After these, values may have been lost but none has been handed out.
bool IsAllocatorUnavailable(const Status& status) {
  return HasErrorCode(status, errors::kRetryable) ||
         HasErrorCode(status, errors::kOutcomeUnknown) ||
         HasErrorCode(status, errors::kStatementTimeout);
}

ProgramPointer MakeSequenceProgram(access::Program::Kind kind, Sequence sequence) {
  return std::make_shared<access::Program>(
      kind, std::vector<access::TableVersion>{{sequence.table.id, sequence.table.version}},
      sequence.column().sequence_mode == catalog::SequenceMode::kUnordered
          ? MakeProgramHeader(ProgramKind::kSequence)
          : MakeProgramHeader(ProgramKind::kSequence, cluster_version::kPeakLoad));
}

}  // namespace

LoadedProgramPointer LoadSequenceProgram() { return std::make_shared<SequenceProgram>(); }

bool NeedsLeases(Sequence sequence) {
  return !sequence.column().is_hidden &&
         std::ranges::none_of(sequence.table.indexes, [&](const catalog::Index& index) {
           return index.is_unique && index.state == catalog::SchemaState::kPublic &&
                  index.columns.size() == 1 && index.columns[0].position == sequence.position;
         });
}

std::optional<uint64_t> DecodeAllocatorValue(std::string_view entry) {
  const std::optional<AllocatorState> state = DecodeAllocator(entry);
  return state ? std::optional(state->value) : std::nullopt;
}

AllocatorGroup::AllocatorGroup(Sequence sequence, uint32_t partition_count)
    : sequence_id_(sequence.column().sequence_id),
      partition_count_(partition_count),
      allocator_count_(std::min(partition_count, kMaxAllocatorCount)),
      layout_(sequence.column().sequence_mode, allocator_count_),
      write_program_(MakeSequenceProgram(access::Program::Kind::kWrite, sequence)),
      read_program_(MakeSequenceProgram(access::Program::Kind::kShortRead, sequence)) {}

// The allocators differ both in the quotient and in the remainder of their partition ids, so they
// are on different pairs whether placement assigns partitions in ranges or in turn.
PartitionId AllocatorGroup::GetPartition(uint32_t allocator) const {
  const uint32_t stride = partition_count_ / allocator_count_;
  return (sequence_id_ + allocator * stride + allocator % stride) % partition_count_;
}

StatusOr<std::optional<AllocatorState>> AllocatorGroup::CallAllocator(
    access::DataSession& session, uint32_t allocator, const AllocatorRequest& request,
    bool is_repair) const {
  const access::Target target{GetPartition(allocator)};
  std::string arguments;
  ByteWriter writer(&arguments);
  writer.WriteFixed(sequence_id_);
  writer.WriteVarint(request.floor);
  writer.WriteVarint(request.count);
  writer.WriteVarint(request.limit);
  writer.WriteFixed(static_cast<uint8_t>(request.kind));

  const ProgramPointer& program =
      request.kind == AllocatorRequest::Kind::kRead ? read_program_ : write_program_;
  CallChannel channel(
      &session, partition_count_,
      {.needs_outcome = false, .is_repair = is_repair, .timeout = kAllocatorTimeout});
  std::optional<AllocatorState> previous;
  const Status status = channel.Finish([&]() -> Status {
    TL_ASSIGN_OR_RETURN(const CallResultPointer result,
                        channel.Call(program, arguments, {&target, 1}, /*is_last=*/true));
    return ReadRecords(*result, [&](ByteReader& reader) {
      previous = {.value = reader.ReadVarint(), .lease_count = reader.ReadVarint()};
      return OkStatus();
    });
  }());
  if (IsAllocatorUnavailable(status)) return std::nullopt;
  TL_RETURN_IF_ERROR(status);
  return previous;
}

Status MakeNoAllocatorError() {
  return MakeError(errors::kRetryable,
                   "None of the partitions that allocate AUTO_INCREMENT values is available");
}

}  // namespace twinleaf::execution
