#include "storage/log/log_writer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "base/errors.h"
#include "tests/unit/write_ahead_log/log_fixture.h"

namespace twinleaf::storage {
namespace {

using simulated_io::SimulatedDisk;
using std::chrono::milliseconds;
using testing::ElementsAre;
using testing::IsEmpty;

std::vector<Lsn> MakeRange(Lsn first, Lsn last) {
  std::vector<Lsn> lsns(last + 1 - first);
  std::iota(lsns.begin(), lsns.end(), first);
  return lsns;
}

class LogWriterTest : public LogFixture {
 protected:
  FrameNumber Append(Lsn lsn, size_t size = 10, PartitionId partition = 0,
                     Urgency urgency = Urgency::kImmediate) {
    return log->Append({partition, {1, lsn}, 0, std::string(size, 'x')}, urgency);
  }

  // Writes one frame for each LSN.
  void AppendDurably(Lsn first, Lsn last, size_t size = 10) {
    for (Lsn lsn = first; lsn <= last; ++lsn) {
      const FrameNumber frame = Append(lsn, size);
      simulator.RunFor(milliseconds(20));
      ASSERT_EQ(log->durable_frame(), frame);
    }
  }

  // Returns the LSNs of all chunks from the segment of `frame` on.
  std::vector<Lsn> ReadFrom(FrameNumber frame) {
    std::vector<Lsn> lsns;
    for (StatusOr<LogChunk> chunk = LogChunk{{}, log->GetSegmentStart(frame)}; chunk.ok();) {
      for (ByteReader reader(chunk->records); !reader.empty();) {
        lsns.push_back(ReadLogRecord(reader).position.lsn);
      }
      log->ReadChunk(chunk->end, [&](StatusOr<LogChunk> result) { chunk = std::move(result); });
      simulator.RunFor(milliseconds(100));
    }
    return lsns;
  }
};

TEST_F(LogWriterTest, BusyLoopWritesAFullGroupAtOnceAndOthersAfterTheWindow) {
  static_cast<simulated_io::SimulatedLoop*>(environment.loop)
      ->set_delay_allowance({.delay = milliseconds(1), .request_count = 1});
  int write_count = 0;
  log->SetHandlers([&] { ++write_count; }, [] {});
  const auto wait_until_durable = [&] {
    ASSERT_TRUE(simulator.RunUntil([&] { return log->durable_frame() == log->GetLastFrame(); },
                                   milliseconds(2)));
  };
  const auto count_writes = [&] {
    simulator.RunFor(std::chrono::microseconds(200));
    return write_count;
  };
  simulator.RunFor(milliseconds(10));
  Append(1);
  wait_until_durable();
  Append(2);
  Append(3, 10, 0, Urgency::kLazy);
  EXPECT_EQ(count_writes(), 1);
  Append(4);
  EXPECT_EQ(count_writes(), 2);
  wait_until_durable();
  Append(5);
  EXPECT_EQ(count_writes(), 2);
  simulator.RunFor(milliseconds(3));
  EXPECT_EQ(write_count, 3);

  // The end of the allowance closes an open window at the next record.
  auto* loop = static_cast<simulated_io::SimulatedLoop*>(environment.loop);
  loop->set_delay_allowance({.delay = milliseconds(1), .request_count = 100});
  wait_until_durable();
  Append(6);
  EXPECT_EQ(count_writes(), 3);
  loop->set_delay_allowance({});
  Append(7);
  EXPECT_EQ(count_writes(), 4);
}

TEST_F(LogWriterTest, RecordsThatArriveDuringAWriteShareTheNextFrame) {
  EXPECT_EQ(Append(1), 1);
  EXPECT_EQ(Append(2), 1);
  disk.SetStalled(true);
  for (Lsn lsn = 3; lsn <= 5; ++lsn) {
    simulator.RunFor(milliseconds(10));
    EXPECT_EQ(Append(lsn), 2);
  }
  EXPECT_EQ(log->durable_frame(), 0);
  disk.SetStalled(false);
  simulator.RunFor(milliseconds(200));
  EXPECT_EQ(log->durable_frame(), 2);
}

TEST_F(LogWriterTest, LazyRecordWaitsForAnotherOrForItsDelay) {
  Append(1, 10, 0, Urgency::kLazy);
  simulator.RunFor(milliseconds(48));
  EXPECT_EQ(Append(2, 10, 0, Urgency::kLazy), 1);
  simulator.RunFor(milliseconds(10));
  EXPECT_EQ(log->durable_frame(), 1);
}

TEST_F(LogWriterTest, TornWritesLoseNothingDurableAndAreNotDamage) {
  Lsn last_lsn = 0;
  for (int round = 0; round < 200; ++round) {
    AppendDurably(last_lsn + 1, last_lsn + 1, simulator.random()() % 50'000);
    Append(last_lsn + 2, simulator.random()() % 20'000);
    simulator.RunFor(std::chrono::microseconds(50));
    ASSERT_TRUE(Restart().ok());
    ASSERT_GT(replayed_lsns.size(), last_lsn);
    last_lsn = replayed_lsns.size();
    ASSERT_EQ(replayed_lsns, MakeRange(1, last_lsn));
    ASSERT_FALSE(log->HasLostRecordsOf(kFirstBootId));
  }
}

TEST_F(LogWriterTest, RecycledSegmentsDoNotReplayTheirOldFrames) {
  for (Lsn lsn = 1; lsn <= 200; lsn += 20) {
    AppendDurably(lsn, lsn + 19);
    Truncate(lsn + 19, 0);
  }
  EXPECT_LE(disk.ListFiles().size(), 7);
  AppendDurably(201, 203);
  ASSERT_TRUE(Restart().ok());
  EXPECT_EQ(replayed_lsns, MakeRange(193, 203));
  EXPECT_FALSE(log->HasLostRecordsOf(kFirstBootId));
}

TEST_F(LogWriterTest, DamageCutsTheLogAndIsRememberedUntilItIsForgotten) {
  AppendDurably(1, 20);
  disk.CorruptByte("/log/000000000002.log", 2 * io::kBlockSize + 40);
  ASSERT_TRUE(Restart().ok());
  EXPECT_EQ(replayed_lsns, MakeRange(1, 10));
  AppendDurably(11, 12);
  ASSERT_TRUE(Restart().ok());
  EXPECT_EQ(replayed_lsns, MakeRange(1, 12));
  EXPECT_TRUE(log->HasLostRecordsOf(kFirstBootId));
  EXPECT_FALSE(log->HasLostRecordsOf(kFirstBootId + 1));
  log->ForgetLoss();
  simulator.RunFor(milliseconds(100));
  ASSERT_TRUE(Restart().ok());
  EXPECT_FALSE(log->HasLostRecordsOf(kFirstBootId));
}

TEST_F(LogWriterTest, WriteThatOutlivesItsProcessDoesNotReplaceLaterFrames) {
  constexpr uint64_t kOffset = 2 * io::kBlockSize;
  const auto open_segment = [&] {
    return *disk.OpenFile("/log/000000000001.log", io::Disk::OpenMode::kExisting);
  };
  const auto write_block = [&](std::string_view block) {
    const auto file = open_segment();
    ASSERT_TRUE(file->Write(kOffset, block).ok() && file->Sync().ok());
  };
  AppendDurably(1, 2);
  AppendDurably(99, 99);
  const std::string delayed_frame = *open_segment()->Read(kOffset, io::kBlockSize);
  write_block(std::string(io::kBlockSize, '\0'));
  ASSERT_TRUE(Restart().ok());
  AppendDurably(3, 5);
  write_block(delayed_frame);
  ASSERT_TRUE(Restart().ok());
  EXPECT_EQ(replayed_lsns, MakeRange(1, 5));
  EXPECT_EQ(ReadFrom(1), MakeRange(1, 5));
  EXPECT_FALSE(log->HasLostRecordsOf(kFirstBootId));
}

TEST_F(LogWriterTest, MissingSegmentIsDamage) {
  AppendDurably(1, 20);
  ASSERT_TRUE(disk.RemoveFile("/log/000000000001.log").ok());
  ASSERT_TRUE(Restart().ok());
  EXPECT_THAT(replayed_lsns, IsEmpty());
  EXPECT_TRUE(log->HasLostRecordsOf(kFirstBootId));
}

TEST_F(LogWriterTest, DamagedManifestLosesTheLog) {
  AppendDurably(1, 3);
  disk.CorruptByte("/log/manifest", 14);
  ASSERT_TRUE(Restart().ok());
  EXPECT_THAT(replayed_lsns, IsEmpty());
  EXPECT_TRUE(log->HasLostRecordsOf(kFirstBootId));
}

TEST_F(LogWriterTest, OtherFormatVersionIsRefusedAndLeftIntact) {
  AppendDurably(1, 3);
  ASSERT_TRUE(io::WriteCheckedFile(disk, "/log/manifest", 99, "").ok());
  const std::vector<std::string> paths = disk.ListFiles();
  EXPECT_TRUE(HasErrorCode(Restart(), errors::kUnsupported));
  EXPECT_EQ(disk.ListFiles(), paths);
}

TEST_F(LogWriterTest, DiscardedRecordsAreNotReplayed) {
  AppendDurably(1, 2);
  Append(3);
  Append(100, 10, /*partition=*/1);
  log->DiscardPartition(0, 7, [] {});
  AppendDurably(50, 50);
  simulator.RunFor(milliseconds(100));
  ASSERT_TRUE(Restart().ok());
  EXPECT_THAT(replayed_lsns, ElementsAre(100, 50));
  EXPECT_EQ(log->GetDiscardEpoch(0), 7);
}

TEST_F(LogWriterTest, RetainedSegmentsCanBeRead) {
  AppendDurably(1, 40);
  AppendDurably(41, 41, /*size=*/5 << 20);
  Truncate(41, 2 * 8 * io::kBlockSize);
  EXPECT_EQ(ReadFrom(1), MakeRange(25, 41));
  EXPECT_EQ(ReadFrom(35), MakeRange(33, 41));
}

TEST_F(LogWriterTest, FailedSyncTerminatesTheNode) {
  disk.SetFault(SimulatedDisk::Fault::kSyncFails);
  Append(1);
  simulator.RunFor(milliseconds(20));
  EXPECT_FALSE(process->termination_reason().ok());
  EXPECT_EQ(log->durable_frame(), 0);
}

}  // namespace
}  // namespace twinleaf::storage
