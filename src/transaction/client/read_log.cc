#include "transaction/client/read_log.h"

#include <algorithm>
#include <utility>

namespace twinleaf::transaction {
namespace {

constexpr size_t kMaxSize = 32 << 10;
// Each costs a round trip in a validation.
constexpr size_t kMaxReadCount = 32;

bool IsStreaming(const RequestBatch& batch) {
  return std::ranges::any_of(batch.requests(), &Request::is_in_flight);
}

size_t GetReadSize(const Invocation& invocation, const RequestBatch& batch) {
  size_t size = invocation.shared_arguments.size();
  for (const access::Target& target : invocation.targets) {
    size += sizeof(target.partition) + target.arguments.size();
  }
  for (const Request& request : batch.requests()) {
    for (const std::string& chunk : request.outputs) size += chunk.size();
  }
  return size;
}

std::string EncodeAnswers(const RequestBatch& batch) {
  std::string answers;
  ByteWriter writer(&answers);
  for (const Request& request : batch.requests()) {
    Encode(request.outputs.size(), writer);
    for (const std::string_view chunk : request.outputs) Encode(chunk, writer);
  }
  return answers;
}

}  // namespace

void ReadLog::AddRead(std::shared_ptr<const access::Program> program, const Invocation& invocation,
                      const RequestBatch& batch) {
  if (!is_complete_) return;
  size_ += GetReadSize(invocation, batch);
  if (size_ > kMaxSize || reads_.size() == kMaxReadCount || IsStreaming(batch)) {
    return MarkIncomplete();
  }
  reads_.push_back({.program = std::move(program), .answers = EncodeAnswers(batch)});
  ByteWriter writer(&reads_.back().arguments);
  Encode(invocation.shared_arguments, writer);
  for (const access::Target& target : invocation.targets) {
    Encode(target.partition, writer);
    Encode(target.arguments, writer);
  }
}

void ReadLog::MarkIncomplete() {
  is_complete_ = false;
  reads_.clear();
}

bool ReadLog::ValidateReads(RequestBatch& batch, Sender send) const {
  return is_complete_ && std::ranges::all_of(reads_, [&](const Read& read) {
           ByteReader reader(read.arguments);
           Invocation invocation{*read.program};
           Decode(reader, invocation.shared_arguments);
           std::vector<access::Target> targets;
           while (!reader.empty()) {
             Decode(reader, targets.emplace_back().partition);
             Decode(reader, targets.back().arguments);
           }
           invocation.targets = targets;
           const bool is_unchanged = send(invocation, batch).ok() && !IsStreaming(batch) &&
                                     EncodeAnswers(batch) == read.answers;
           batch.Clear();
           return is_unchanged;
         });
}

}  // namespace twinleaf::transaction
