#include "transaction/participant/call_assembler.h"

#include <algorithm>
#include <optional>
#include <string>

#include "base/errors.h"

namespace twinleaf::transaction {
namespace {

constexpr uint32_t kPartWindow = 4;
// A run holds its call, decodes the values, encodes the rows and buffers them. Large values and
// buffered rows account for themselves, so they count only for the admission.
constexpr size_t kAdmittedCopyCount = 4;
constexpr size_t kRetainedCopyCount = 1;

Status MakeMalformedCallError() {
  return MakeError(errors::kInternal, "a large call is malformed");
}

class Upload final : public Operation {
 public:
  Upload(ShardState* shard, Peer& peer, const CallPart& first_part, std::string* bytes)
      : Operation(shard, peer, first_part.request_id),
        request_id_(first_part.request_id),
        total_size_(first_part.total_size),
        bytes_(*bytes) {
    bytes_ = first_part.bytes;
  }

  // Waits for the remaining parts, or for a cancellation.
  void ReceiveParts() {
    bytes_.reserve(total_size_);
    SendCredit(kPartWindow);
    while (bytes_.size() < total_size_ && !is_cancelled()) event_.Wait();
  }

  void HandleCallPart(std::string_view bytes) override {
    if (bytes_.size() >= total_size_) return;
    bytes_.append(bytes);
    SendCredit(1);
    event_.Notify();
  }

  void Cancel() override {
    Operation::Cancel();
    event_.Notify();
  }

 private:
  void SendCredit(uint32_t credit) const {
    if (Peer* peer = FindPeer()) peer->channel.Send(AcknowledgeCallPart{request_id_, credit});
  }

  const uint64_t request_id_;
  const size_t total_size_;
  std::string& bytes_;
  io::FiberEvent event_;
};

}  // namespace

void CallAssembler::HandlePart(Peer& peer, const CallPart& part) {
  if (const auto entry = peer.operations.find(part.request_id); entry != peer.operations.end()) {
    entry->second->HandleCallPart(part.bytes);
  } else if (part.offset == 0) {
    fibers_.Start([&] { ReceiveCall(peer, part); });
  }
}

void CallAssembler::ReceiveCall(Peer& peer, const CallPart& first_part) {
  const uint64_t request_id = first_part.request_id;
  const uint64_t fencing_token = peer.GetFencingToken(request_id);
  std::string bytes;
  std::optional<Upload> upload(std::in_place, &shard_, peer, first_part, &bytes);
  MemoryReservation memory;
  Status status = io::WaitForMemory(
      "The statement's request to a leaf",
      first_part.total_size * kAdmittedCopyCount + EstimateLoadedSize(first_part.code_size),
      memory);
  if (!status.ok()) return upload->SendStatus(status);
  upload->ReceiveParts();
  if (upload->is_cancelled()) return upload->SendStatus(MakeCancelledError());

  DefineProgram definition;
  ByteReader reader(bytes);
  Decode(reader, definition);
  if (!reader.ok()) return upload->SendStatus(MakeMalformedCallError());
  CachedProgramPointer program;
  io::RunOnWorker(*shard_.environment.compute_workers,
                  [&] { program = programs_.LoadUncachedProgram(definition); });
  if (upload->is_cancelled()) return upload->SendStatus(MakeCancelledError());

  Peer& present_peer = *upload->FindPeer();
  upload.reset();
  memory.ForceResize(bytes.size() * kRetainedCopyCount);
  const FencingToken last_token =
      std::exchange(present_peer.last_token, {request_id, fencing_token});
  present_peer.SetProgram(0, std::move(program));
  if (!handler_(present_peer, reader.remaining())) {
    shard_.SendStatus(present_peer, request_id, MakeMalformedCallError());
  }
  present_peer.last_token = last_token;
  if (const auto entry = present_peer.operations.find(request_id);
      entry != present_peer.operations.end()) {
    entry->second->memory = std::move(memory);
  }
}

}  // namespace twinleaf::transaction
