#include "storage/log/committed_log_reader.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <string>

#include "io/fiber.h"
#include "tests/unit/write_ahead_log/log_fixture.h"

namespace twinleaf::storage {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kSegmentSize = 8 * io::kBlockSize;
const RetentionPolicy kOneHour{1h, UINT64_MAX};

class CommittedLogReaderTest : public LogFixture {
 protected:
  void WriteFrame(LogPosition position, Lsn committed_lsn, PartitionId partition = 0) {
    log->Append({partition, position, committed_lsn, "batch"}, Urgency::kImmediate);
    simulator.RunFor(20ms);
  }

  void WriteFrames(Lsn first, Lsn last) {
    for (Lsn lsn = first; lsn <= last; ++lsn) WriteFrame({1, lsn}, lsn - 1);
  }

  // Returns each run of consecutive records of one epoch as "epoch:first-last", and each gap.
  std::string ReadRuns(CommittedLogReader reader) {
    std::string runs;
    io::FiberGroup fibers(environment.loop);
    environment.loop->Post([&] {
      fibers.Start([&] {
        LogPosition last;
        const auto end_run = [&] { runs += last.lsn == 0 ? "" : fmt::format("-{} ", last.lsn); };
        while (reader.ReadNextRecords([&](const CommittedRecord& record) {
          EXPECT_EQ(record.batch, "batch");
          if (record.follows_gap || record.position.epoch != last.epoch) {
            end_run();
            runs += fmt::format("{}{}:{}", record.follows_gap ? "gap " : "", record.position.epoch,
                                record.position.lsn);
          }
          last = record.position;
        })) {
        }
        end_run();
        runs += reader.HasReachedEnd(0) ? "end" : "gap";
      });
    });
    simulator.RunFor(2s);
    return runs;
  }

  std::string ReadRuns(Lsn end_lsn, WallTime start_time = {}) {
    return ReadRuns(CommittedLogReader(log.get(), {{0, end_lsn}}, start_time));
  }
};

TEST_F(CommittedLogReaderTest, OmitsUncommittedReplacedAndRepeatedRecords) {
  for (Lsn lsn = 1; lsn <= 6; ++lsn) WriteFrame({1, lsn}, std::min<Lsn>(lsn - 1, 2));
  WriteFrame({7, 1}, 0, /*partition=*/1);
  for (int attempt = 0; attempt < 2; ++attempt) {
    WriteFrame({2, 4}, 2);
    WriteFrame({2, 5}, 3);
  }
  WriteFrame({2, 6}, 3);
  EXPECT_EQ(ReadRuns(5), "1:1-3 2:4-5 end");
}

TEST_F(CommittedLogReaderTest, RetainedSegmentsSurviveRestartsAndAreNotReplayed) {
  log->ApplyRetentionPolicy(kOneHour);
  WriteFrames(1, 41);
  Truncate(41, 0);
  EXPECT_EQ(log->GetFirstCatchUpFrame(), 41);
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    ASSERT_TRUE(Restart().ok());
    log->ApplyRetentionPolicy(kOneHour);
    EXPECT_EQ(replayed_lsns, std::vector<Lsn>{41});
    EXPECT_EQ(ReadRuns(41), "1:1-41 end");
  }
}

TEST_F(CommittedLogReaderTest, SizeLimitAndPeriodReleaseTheOldestSegments) {
  log->ApplyRetentionPolicy(kOneHour);
  WriteFrames(1, 25);
  simulator.RunFor(40min);
  WriteFrames(26, 41);
  Truncate(41, 0);
  log->ApplyRetentionPolicy({1h, 4 * kSegmentSize});
  EXPECT_EQ(log->GetRetainedSize(), 4 * kSegmentSize);
  EXPECT_EQ(ReadRuns(41), "gap 1:9-41 end");
  ASSERT_TRUE(Restart().ok());
  simulator.RunFor(40min);
  log->ApplyRetentionPolicy(kOneHour);
  EXPECT_EQ(ReadRuns(41), "gap 1:25-41 end");
}

TEST_F(CommittedLogReaderTest, RetainsTheStartOfAPeriodAsLongAsItsEnd) {
  log->ApplyRetentionPolicy(kOneHour);
  WriteFrames(1, 12);
  const WallTime start = environment.clock->GetWallTime();
  WriteFrames(13, 36);
  const WallTime end = environment.clock->GetWallTime();
  WriteFrames(37, 41);
  Truncate(41, 0);
  log->ApplyRetentionPolicy({1h, kSegmentSize, {{start, end}}, UINT64_MAX});
  EXPECT_EQ(ReadRuns(41), "gap 1:9-41 end");
  log->ApplyRetentionPolicy({1h, kSegmentSize, {{start, end}}, 3 * kSegmentSize});
  EXPECT_EQ(ReadRuns(41), "gap 1:17-41 end");
  log->ApplyRetentionPolicy({1h, 0, {{start, end}}, UINT64_MAX});
  EXPECT_EQ(log->GetRetainedSize(), 0);
}

TEST_F(CommittedLogReaderTest, SkipsTheSegmentsBeforeTheStartTime) {
  WriteFrames(1, 20);
  const WallTime start_time = environment.clock->GetWallTime();
  WriteFrames(21, 30);
  EXPECT_EQ(ReadRuns(30, start_time), "gap 1:17-30 end");
}

TEST_F(CommittedLogReaderTest, DamageOfARetainedSegmentIsAGapAndNoLoss) {
  log->ApplyRetentionPolicy(kOneHour);
  WriteFrames(1, 41);
  Truncate(41, 0);
  disk.CorruptByte("/log/000000000002.log", 2 * io::kBlockSize + 36);
  ASSERT_TRUE(Restart().ok());
  EXPECT_FALSE(log->HasLostRecordsOf(kFirstBootId));
  EXPECT_EQ(ReadRuns(41), "1:1-9 gap 1:17-41 end");
}

TEST_F(CommittedLogReaderTest, DamageOfTheLastFrameIsAGapAtTheEnd) {
  WriteFrames(1, 3);
  disk.CorruptByte("/log/000000000001.log", 2 * io::kBlockSize + 36);
  EXPECT_EQ(ReadRuns(3), "1:1-1 gap");
}

TEST_F(CommittedLogReaderTest, OpenReaderKeepsNoSegment) {
  WriteFrames(1, 20);
  const CommittedLogReader reader(log.get(), {{0, 20}}, {});
  WriteFrames(21, 30);
  Truncate(17, 0);
  EXPECT_EQ(ReadRuns(reader), "gap 1:17-20 end");
}

TEST_F(CommittedLogReaderTest, OmitsTheRecordsOfADiscardedCopy) {
  WriteFrames(1, 5);
  log->DiscardPartition(0, 2, [] {});
  WriteFrame({2, 4}, 3);
  EXPECT_EQ(ReadRuns(4), "gap 2:4-4 end");
}

TEST_F(CommittedLogReaderTest, ExtendedReaderOmitsOnlyTheUncommittedTailOfADiscardedCopy) {
  CommittedLogReader reader(log.get(), {}, {});
  reader.IncludeDiscardedCopies();
  WriteFrames(1, 5);
  log->DiscardPartition(0, 2, [] {});
  WriteFrame({2, 6}, 5);
  WriteFrame({2, 7}, 6);
  reader.Extend({{0, 7}});
  log->DiscardPartition(0, 3, [] {});
  EXPECT_EQ(ReadRuns(reader), "1:1-4 gap 2:6-7 end");
}

TEST_F(CommittedLogReaderTest, ReadsDiscardedCopiesAfterARestart) {
  WriteFrames(1, 5);
  log->DiscardPartition(0, 2, [] {});
  WriteFrame({2, 6}, 5);
  WriteFrame({2, 7}, 6);
  ASSERT_TRUE(Restart().ok());
  CommittedLogReader reader(log.get(), {{0, 7}}, {});
  reader.IncludeDiscardedCopies();
  EXPECT_EQ(ReadRuns(reader), "1:1-4 gap 2:6-7 end");
}

TEST_F(CommittedLogReaderTest, LostRecordsOfADiscardedCopyDoNotHideTheirReplacements) {
  WriteFrames(1, 6);
  log->DiscardPartition(0, 2, [] {});
  for (Lsn lsn = 3; lsn <= 7; ++lsn) WriteFrame({2, lsn}, lsn - 1);
  CommittedLogReader reader(log.get(), {{0, 7}}, {});
  reader.IncludeDiscardedCopies();
  EXPECT_EQ(ReadRuns(reader), "1:1-5 gap 2:3-7 end");
}

}  // namespace
}  // namespace twinleaf::storage
