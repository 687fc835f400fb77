#include "transaction/coordinator/write_result.h"

#include <utility>

#include "transaction/coordinator/commit_round.h"
#include "transaction/coordinator/message_exchange.h"

namespace twinleaf::transaction {

StatusOr<std::string_view> WriteResult::ReadChunk(size_t stream_index) {
  Stream& stream = streams_[stream_index];
  if (stream.part_count != 0) [[unlikely]] {
    std::string().swap(stream.fetched_chunk);
    stream.memory.ForceResize(0);
    if (stream.next_part_index < stream.part_count) {
      TL_RETURN_IF_ERROR(session_.NoteFailure(FetchChunk(stream)));
      return stream.fetched_chunk;
    }
  }
  if (std::exchange(stream.has_ended, true)) return std::string_view();
  return stream.last_chunk;
}

void WriteResult::TakeOutputs(uint64_t call_number, Request& request) {
  call_number_ = call_number;
  for (size_t i = 0; i < request.outputs.size(); ++i) {
    Stream& stream = streams_[request.target_indexes[i]];
    stream.last_chunk = std::move(request.outputs[i]);
    if (i >= request.output_part_counts.size() || i >= request.partitions.size()) continue;
    stream.partition = request.partitions[i];
    stream.part_count = request.output_part_counts[i];
  }
}

Status WriteResult::FetchChunk(Stream& stream) {
  for (bool is_complete = false; !is_complete;) {
    const OpenTransaction* transaction = session_.transaction.get();
    Link* link = transaction == nullptr ? nullptr : transaction->FindBranchLink(stream.partition);
    if (!IsUsable(link)) return MakeFailedLeafError(stream.partition);
    TL_ASSIGN_OR_RETURN(
        const std::string part,
        ExchangeMessage(session_, link,
                        FetchOutput{0, transaction->start_timestamp(), stream.partition,
                                    call_number_, stream.next_part_index++}));
    if (part.size() < 2)
      return MakeError(errors::kInternal, "a leaf has sent an empty part of an output");
    is_complete = part.back() != 0;
    stream.fetched_chunk.append(part, 0, part.size() - 1);
    stream.memory.ForceResize(stream.fetched_chunk.size());
  }
  return OkStatus();
}

}  // namespace twinleaf::transaction
