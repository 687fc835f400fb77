#include "execution/operators/resumable_read.h"

#include <algorithm>
#include <utility>
#include <variant>
#include <vector>

#include "execution/malformed_error.h"

namespace twinleaf::execution {
namespace {

// The pieces of all partitions together should not exceed the first size.
constexpr size_t kTotalPieceSize = size_t{16} << 20;
constexpr size_t kMinPieceSize = size_t{32} << 10;
constexpr size_t kMaxPieceSize = size_t{1} << 20;

// Returns `node` with a resumable scan, or null.
plan::NodePointer RewriteForResumption(plan::Node node) {
  plan::NodePointer* input = nullptr;
  if (auto* scan = std::get_if<plan::Scan>(&node.operation)) {
    const catalog::Index& index = scan->table->indexes[scan->index];
    const bool is_point =
        index.is_unique && scan->ranges.size() == 1 &&
        scan->ranges[0].prefix.size() == index.columns.size() &&
        std::ranges::none_of(scan->ranges[0].prefix, &plan::KeyValue::matches_null);
    if (is_point || !scan->lock || !scan->lock->is_acquired ||
        scan->lock->wait == plan::RowLock::Wait::kSkipLocked) {
      return nullptr;
    }
    scan->is_resumable = true;
    return std::make_shared<const plan::Node>(std::move(node));
  }
  if (const auto* sort = std::get_if<plan::Sort>(&node.operation)) {
    // A run that locks has one partition, so there is nothing to merge.
    return sort->has_sorted_partitions && !sort->top ? RewriteForResumption(*sort->input) : nullptr;
  }
  if (auto* join = std::get_if<plan::Join>(&node.operation)) input = &join->left;
  if (auto* filter = std::get_if<plan::Filter>(&node.operation)) input = &filter->input;
  if (auto* project = std::get_if<plan::Project>(&node.operation)) input = &project->input;
  if (auto* check = std::get_if<plan::Precondition>(&node.operation)) input = &check->input;
  if (auto* each = std::get_if<plan::EachPartition>(&node.operation)) input = &each->input;
  if (auto* aggregate = std::get_if<plan::Aggregate>(&node.operation);
      aggregate != nullptr && aggregate->phase == plan::Aggregate::Phase::kPartial) {
    input = &aggregate->input;
  }
  if (input == nullptr) return nullptr;
  *input = RewriteForResumption(**input);
  return *input == nullptr ? nullptr : std::make_shared<const plan::Node>(std::move(node));
}

// Holds at most one unread piece of each partition.
class ResumedResult final : public access::CallResult {
 public:
  ResumedResult(std::span<const access::Target> targets, bool keeps_streams, Frame& frame,
                ResumeFunction resume)
      : keeps_streams_(keeps_streams), resume_(std::move(resume)), charge_(frame.memory()) {
    for (const access::Target& target : targets) scans_.push_back({target.partition});
  }

  size_t GetStreamCount() const override { return keeps_streams_ ? scans_.size() : 1; }

  StatusOr<std::string_view> ReadChunk(size_t stream_index) override {
    if (keeps_streams_) return ReadPiece(scans_[stream_index]);
    // In round-robin order, so that one call resumes all partitions.
    for (size_t i = 0; i < scans_.size(); ++i) {
      std::string().swap(scans_[current_index_].current_piece);
      current_index_ =
          (current_index_ + (std::exchange(has_started_, true) ? 1 : 0)) % scans_.size();
      TL_ASSIGN_OR_RETURN(const std::string_view piece, ReadPiece(scans_[current_index_]));
      if (!piece.empty()) return piece;
    }
    return std::string_view();
  }

  // `result` has a stream for each scan that NeedsPiece().
  Status StorePieces(access::CallResult& result) {
    size_t stream_index = 0;
    size_t buffered_size = 0;
    for (PartitionScan& scan : scans_) {
      if (scan.NeedsPiece()) TL_RETURN_IF_ERROR(StorePiece(result, stream_index++, scan));
      buffered_size += scan.next_piece.size() + scan.current_piece.size();
    }
    return charge_.Resize(buffered_size);
  }

 private:
  struct PartitionScan {
    bool NeedsPiece() const { return !is_finished && next_piece.empty(); }

    PartitionId partition = 0;
    bool is_finished = false;
    std::string resume_key;
    std::string current_piece;
    std::string next_piece;
  };

  static Status StorePiece(access::CallResult& result, size_t stream_index, PartitionScan& scan) {
    std::string& piece = scan.next_piece;
    while (true) {
      TL_ASSIGN_OR_RETURN(const std::string_view chunk, result.ReadChunk(stream_index));
      if (chunk.empty()) break;
      piece.append(chunk);
    }
    const size_t key_end = piece.size() - std::min(piece.size(), sizeof(uint32_t));
    ByteReader reader(std::string_view(piece).substr(key_end));
    const auto key_size = reader.ReadFixed<uint32_t>();
    if (!reader.ok() || key_size > key_end) return MakeMalformedError("resume key");
    scan.resume_key.assign(piece, key_end - key_size, key_size);
    scan.is_finished = key_size == 0;
    piece.resize(key_end - key_size);
    return OkStatus();
  }

  StatusOr<std::string_view> ReadPiece(PartitionScan& scan) {
    while (scan.NeedsPiece()) {
      Targets targets;
      for (const PartitionScan& other : scans_) {
        if (other.NeedsPiece()) targets.push_back({other.partition, other.resume_key});
      }
      TL_ASSIGN_OR_RETURN(const CallResultPointer result, resume_(targets));
      TL_RETURN_IF_ERROR(StorePieces(*result));
    }
    scan.current_piece = std::exchange(scan.next_piece, {});
    return scan.current_piece;
  }

  bool keeps_streams_;
  bool has_started_ = false;
  ResumeFunction resume_;
  MemoryCharge charge_;
  std::vector<PartitionScan> scans_;
  size_t current_index_ = 0;
};

}  // namespace

bool MakeResumable(Fragment& fragment) {
  if (fragment.action != Fragment::Action::kSelect || fragment.locks_all_copies) return false;
  if (plan::NodePointer root = RewriteForResumption(*fragment.root)) {
    fragment.root = std::move(root);
    fragment.is_resumable = true;
  }
  return fragment.is_resumable;
}

size_t GetPieceSize(const Frame& frame) {
  return std::clamp(kTotalPieceSize / frame.partition_count(), kMinPieceSize, kMaxPieceSize);
}

void AppendResumeKey(std::string_view key, std::string* output) {
  ByteWriter writer(output);
  writer.WriteRaw(key);
  writer.WriteFixed<uint32_t>(key.size());
}

StatusOr<CallResultPointer> ResumeReads(access::CallResult& first_result,
                                        std::span<const access::Target> targets, bool keeps_streams,
                                        Frame& frame, ResumeFunction resume) {
  auto result = std::make_unique<ResumedResult>(targets, keeps_streams, frame, std::move(resume));
  TL_RETURN_IF_ERROR(result->StorePieces(first_result));
  return result;
}

}  // namespace twinleaf::execution
