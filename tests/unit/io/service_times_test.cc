#include "tests/support/simulated_io/service_times.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <memory>
#include <string_view>

#include "tests/support/simulated_io/simulator.h"

namespace twinleaf::simulated_io {
namespace {

using namespace std::chrono_literals;

class ServiceTimesTest : public testing::Test, protected io::StreamHandler {
 protected:
  io::Environment CreateLoop(Process& process) {
    return process.CreateLoop("main", io::Runtime::Priority::kNormal);
  }

  Task RecordTime(Duration& time) {
    return [this, &time] { time = simulator_.now(); };
  }

  size_t HandleInput(std::string_view input) override {
    received_size_ += input.size();
    input_time_ = simulator_.now();
    return input.size();
  }
  void HandleClose(const Status& /*reason*/) override { close_time_ = simulator_.now(); }

  static auto IsShortlyAfter(Duration time) {
    return testing::AllOf(testing::Ge(time), testing::Le(time + 2ms));
  }

  Simulator simulator_{1};
  Host& host_ = simulator_.GetHost("busy");
  Process process_{&host_};
  const io::Environment busy_ = CreateLoop(process_);
  size_t received_size_ = 0;
  Duration input_time_{};
  Duration close_time_{};
};

TEST_F(ServiceTimesTest, WorkDelaysOnlyItsOwnThread) {
  host_.SetServiceTimes({.request = 10ms});
  const io::Environment idle = CreateLoop(process_);
  Duration measured_time{};
  Duration busy_timer_time{};
  Duration idle_timer_time{};
  Duration posted_time{};
  busy_.loop->Post([&] {
    const MonotonicTime start_time = busy_.clock->GetMonotonicTime();
    ChargeServiceTime(&ServiceTimes::request, 10);
    measured_time = busy_.clock->GetMonotonicTime() - start_time;
    idle.loop->Post(RecordTime(posted_time));
  });
  busy_.loop->StartTimer(5ms, RecordTime(busy_timer_time));
  idle.loop->StartTimer(5ms, RecordTime(idle_timer_time));
  simulator_.RunFor(1s);
  EXPECT_EQ(measured_time, 100ms);
  EXPECT_EQ(process_.GetCpuTime(), 100ms);
  EXPECT_THAT(busy_timer_time, IsShortlyAfter(100ms));
  EXPECT_THAT(posted_time, IsShortlyAfter(100ms));
  EXPECT_THAT(idle_timer_time, IsShortlyAfter(5ms));
}

TEST_F(ServiceTimesTest, SenderAndReceiverPayForMessagesAndBytes) {
  Host& peer_host = simulator_.GetHost("peer");
  Process peer_process(&peer_host);
  const io::Environment peer = CreateLoop(peer_process);
  host_.SetServiceTimes({.message = 10ms, .byte = 1ms});
  peer_host.SetServiceTimes({.message = 100ms});
  std::unique_ptr<io::Stream> accepted;
  const auto listener = peer.network->Listen("peer:1", [&](std::unique_ptr<io::Socket> socket) {
    accepted = peer.network->Attach(std::move(socket));
    accepted->SetHandler(this);
  });
  // The connection request is still in flight when the long iteration starts.
  std::unique_ptr<io::Stream> stream = busy_.network->Connect("peer:1");
  busy_.loop->Post([&] {
    for (const char* message : {"abc", "de"}) stream->GetOutputBuffer().append(message);
    stream.reset();
  });
  simulator_.RunFor(1s);
  EXPECT_EQ(received_size_, 5);
  EXPECT_THAT(input_time_, IsShortlyAfter(25ms + 200ms));
  EXPECT_GE(close_time_, input_time_);
}

}  // namespace
}  // namespace twinleaf::simulated_io
