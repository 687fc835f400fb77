#ifndef TWINLEAF_TESTS_UNIT_WRITE_AHEAD_LOG_LOG_FIXTURE_H_
#define TWINLEAF_TESTS_UNIT_WRITE_AHEAD_LOG_LOG_FIXTURE_H_

#include <gtest/gtest.h>

#include <memory>
#include <vector>

#include "storage/log/log_writer.h"
#include "tests/support/simulated_io/simulator.h"

namespace twinleaf::storage {

// A log on a simulated disk, whose segments hold eight small frames.
class LogFixture : public testing::Test {
 protected:
  using Urgency = LogWriter::Urgency;

  static constexpr BootId kFirstBootId = 1;

  void SetUp() override { ASSERT_TRUE(Restart().ok()); }
  void TearDown() override { process->Kill(); }

  // Cuts the power and recovers into `replayed_lsns`.
  Status Restart() {
    if (process != nullptr) process->LosePower();
    log = nullptr;
    process = nullptr;
    process = std::make_unique<simulated_io::Process>(&simulator.GetHost("leaf"));
    environment = process->CreateLoop("shard", io::Runtime::Priority::kNormal);
    replayed_lsns.clear();
    TL_ASSIGN_OR_RETURN(log, LogWriter::Open(environment, "/log", ++boot_id,
                                             {.max_segment_size = 8 * io::kBlockSize},
                                             [this](const LogRecord& record, FrameNumber) {
                                               replayed_lsns.push_back(record.position.lsn);
                                               return OkStatus();
                                             }));
    log->SetHandlers([] {}, [] {});
    return OkStatus();
  }

  void Truncate(FrameNumber frame, uint64_t catch_up_size) {
    bool is_done = false;
    log->Truncate(frame, catch_up_size, [&] { is_done = true; });
    simulator.RunFor(std::chrono::milliseconds(100));
    ASSERT_TRUE(is_done);
  }

  simulated_io::Simulator simulator{1};
  simulated_io::SimulatedDisk& disk = simulator.GetHost("leaf").disk();
  std::unique_ptr<simulated_io::Process> process;
  io::Environment environment;
  std::unique_ptr<LogWriter> log;
  BootId boot_id = kFirstBootId - 1;
  std::vector<Lsn> replayed_lsns;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_TESTS_UNIT_WRITE_AHEAD_LOG_LOG_FIXTURE_H_
