// The input is a script that writes frames to a log and then damages its files.

#include <algorithm>
#include <map>

#include "base/check.h"
#include "storage/log/log_recovery.h"
#include "tests/fuzz/targets.h"
#include "tests/support/simulated_io/simulator.h"

namespace twinleaf::fuzz {
namespace {

using storage::FrameNumber;

constexpr uint64_t kSegmentSize = 6 * io::kBlockSize;
constexpr int kMaxOperationCount = 40;

enum Operation : uint8_t {
  kAppendRecord,
  kAppendArbitraryFrame,
  kStartSegment,
  kOverwriteBytes,
  kRemoveSegment,
  kOperationCount,
};

class DamagedLog {
 public:
  DamagedLog() {
    TL_CHECK(disk_.CreateDirectories(directory_.path()).ok());
    salt_ = Recover(1).value().manifest.salt;
  }

  void Apply(ByteReader& script) {
    const auto operation = static_cast<Operation>(script.ReadFixed<uint8_t>() % kOperationCount);
    const uint64_t number = script.ReadVarint();
    const std::string_view bytes = script.ReadString();
    if (operation == kAppendRecord) {
      std::string records;
      ByteWriter writer(&records);
      written_batches_[next_frame_] =
          std::string(number % (2 * io::kBlockSize), 'x') + std::string(bytes);
      storage::WriteLogRecord({0, {1, next_frame_}, 0, written_batches_[next_frame_]}, writer);
      AppendFrame(next_frame_, records);
    } else if (operation == kAppendArbitraryFrame) {
      has_arbitrary_frame_ = true;
      AppendFrame(next_frame_ + number, bytes);
    } else if (operation == kStartSegment) {
      StartSegment();
    } else if (end_.segment != 0) {
      is_damaged_ = true;
      const storage::SegmentNumber segment = 1 + number / kSegmentSize % end_.segment;
      if (operation == kRemoveSegment) {
        directory_.RemoveSegment(segment).IgnoreError();
      } else if (const auto file = directory_.OpenSegment(segment); file.ok()) {
        TL_CHECK((*file)->Write(number % kSegmentSize, bytes).ok());
      }
    }
  }

  void CheckRecovery() {
    const bool is_recovered = Recover(2).ok();
    if (has_arbitrary_frame_) return;
    // Whatever the damage, the result is an exact prefix of what was written, and it is stable.
    TL_CHECK(is_recovered);
    const Batches first_result = recovered_batches_;
    TL_CHECK(std::ranges::mismatch(first_result, written_batches_).in1 == first_result.end());
    TL_CHECK(is_damaged_ || first_result == written_batches_);
    TL_CHECK(Recover(3).ok() && recovered_batches_ == first_result);
  }

 private:
  using Batches = std::map<FrameNumber, std::string>;

  StatusOr<storage::RecoveredLog> Recover(BootId boot_id) {
    recovered_batches_.clear();
    return storage::RecoverLog(directory_, boot_id, /*must_exist=*/boot_id > 1,
                               [this](const storage::LogRecord& record, FrameNumber frame) {
                                 recovered_batches_[frame] = record.batch;
                                 return OkStatus();
                               });
  }

  void StartSegment() {
    end_ = {end_.segment + 1, 0};
    TL_CHECK(directory_.CreateSegment(end_.segment, kSegmentSize).ok());
  }

  void AppendFrame(FrameNumber number, std::string_view records) {
    std::string frame = std::string(storage::kFrameHeaderSize, '\0') + std::string(records);
    if (end_.segment == 0 || end_.offset + frame.size() > kSegmentSize) StartSegment();
    storage::SealFrame(storage::ComputeFrameTag(salt_, end_), number, &frame);
    if (const auto file = directory_.OpenSegment(end_.segment); file.ok()) {
      TL_CHECK((*file)->Write(end_.offset, frame).ok());
    }
    end_.offset += frame.size();
    ++next_frame_;
  }

  simulated_io::Simulator simulator_{1};
  io::Disk& disk_ = simulator_.GetHost("leaf").disk();
  storage::LogDirectory directory_{&disk_, "/log"};
  Batches written_batches_;
  Batches recovered_batches_;
  uint64_t salt_ = 0;
  storage::LogOffset end_;
  FrameNumber next_frame_ = 1;
  bool is_damaged_ = false;
  bool has_arbitrary_frame_ = false;
};

}  // namespace

void FuzzLogRecovery(std::string_view input) {
  DamagedLog log;
  ByteReader script(input);
  for (int i = 0; i < kMaxOperationCount && !script.empty(); ++i) log.Apply(script);
  log.CheckRecovery();
}

std::vector<std::string> MakeLogSeeds() {
  std::vector<std::string> seeds;
  for (uint8_t operation = 0; operation < kOperationCount; ++operation) {
    ByteWriter writer(&seeds.emplace_back());
    for (int i = 0; i < 8; ++i) {
      writer.WriteFixed(i == 5 ? operation : uint8_t{kAppendRecord});
      writer.WriteVarint(i * 1000);
      writer.WriteString("bytes");
    }
  }
  return seeds;
}

}  // namespace twinleaf::fuzz
