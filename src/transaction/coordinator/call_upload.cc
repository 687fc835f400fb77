#include "transaction/coordinator/call_upload.h"

#include <string>
#include <utility>

#include "base/node_memory.h"
#include "io/fiber.h"
#include "io/phase_timer.h"

namespace twinleaf::transaction {

void UploadCall(const access::Program& program, size_t argument_size,
                absl::FunctionRef<void(ByteWriter&)> encode_call, Request& request,
                StatementWaiter& waiter, io::WorkerPool& compute_workers) {
  constexpr size_t kMaxInlineCopySize = size_t{4} << 20;
  std::string bytes;
  bytes.reserve(program.code.size() + argument_size + kMessagePartSize);
  MemoryReservation memory;
  memory.ForceResize(bytes.capacity() - kMessagePartSize);
  const auto encode = [&] {
    ByteWriter writer(&bytes);
    Encode(DefineProgram::Describe(0, program), writer);
    encode_call(writer);
  };
  memory.size() > kMaxInlineCopySize ? io::RunOnWorker(compute_workers, encode) : encode();
  // The shard keeps only the latest token, and another request may have sent one meanwhile.
  if (request.is_in_flight() && request.fencing_token != 0) {
    request.link->channel.DeferMessage(FencingToken{request.id, request.fencing_token});
  }
  for (size_t offset = 0; offset < bytes.size(); offset += kMessagePartSize) {
    while (request.is_in_flight() && request.call_part_credit == 0 && waiter.interruption.ok()) {
      const io::PhaseScope phase(Phase::kNetwork);
      waiter.event.Wait();
    }
    if (!request.is_in_flight() || request.call_part_credit == 0) break;
    --request.call_part_credit;
    request.link->channel.Send(CallPart{request.id, offset, bytes.size(), program.code.size(),
                                        std::string_view(bytes).substr(offset, kMessagePartSize)});
  }
  // The worker frees both.
  if (memory.size() > kMaxInlineCopySize) {
    compute_workers.Submit([memory = std::move(memory), bytes = std::move(bytes)] {});
  }
}

}  // namespace twinleaf::transaction
