#include "execution/call_channel.h"

#include "execution/malformed_error.h"

namespace twinleaf::execution {

std::vector<access::Target> MakeTargets(const PartitionArguments& arguments) {
  std::vector<access::Target> targets;
  targets.reserve(arguments.size());
  for (const auto& [partition, bytes] : arguments) targets.push_back({partition, bytes});
  return targets;
}

StatusOr<CallResultPointer> CallChannel::CallEnclosing(const ProgramPointer& program,
                                                       std::string_view shared_arguments,
                                                       std::span<const access::Target> targets) {
  ++call_count_;
  target_count_ += targets.size();
  has_nested_write_ |= program->kind == access::Program::Kind::kWrite;
  return enclosing_->Call(program, shared_arguments, targets, /*is_last=*/false);
}

Status ReadRecords(access::CallResult& result, absl::FunctionRef<Status(ByteReader&)> read_record) {
  const size_t stream_count = result.GetStreamCount();
  for (size_t stream = 0; stream < stream_count; ++stream) {
    while (true) {
      TL_ASSIGN_OR_RETURN(const std::string_view chunk, result.ReadChunk(stream));
      if (chunk.empty()) break;
      ByteReader reader(chunk);
      while (!reader.empty()) TL_RETURN_IF_ERROR(read_record(reader));
      if (!reader.ok()) return MakeMalformedError("output of a leaf");
    }
  }
  return OkStatus();
}

}  // namespace twinleaf::execution
