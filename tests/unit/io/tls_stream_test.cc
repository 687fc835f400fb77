#include "io/tls_stream.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>
#include <utility>
#include <vector>

#include "io/buffered_stream.h"
#include "io/handshake_queue.h"
#include "tests/support/simulated_io/simulator.h"

namespace twinleaf::io {
namespace {

// A stream whose output the test moves to its peer.
class ManualStream final : public BufferedStream {
 public:
  explicit ManualStream(EventLoop* loop) : BufferedStream(loop, {}) {}

  std::string& GetOutputBuffer() override { return output_; }
  size_t GetPendingOutputSize() const override { return output_.size(); }
  std::string GetPeerAddress() const override { return "peer:1"; }

  using BufferedStream::is_accepting_input;
  void TransferOutput(ManualStream& peer) { peer.DeliverInput(std::exchange(output_, {})); }

 private:
  std::string output_;
};

struct InputRecorder final : StreamHandler {
  size_t HandleInput(std::string_view input) override {
    received.append(input);
    return input.size();
  }
  void HandleClose(const Status& reason) override { ADD_FAILURE() << reason; }

  std::string received;
};

TEST(TlsStreamTest, ReplacesItsKeyAtTheUsageLimit) {
  simulated_io::Simulator simulator(1);
  simulated_io::Process process(&simulator.GetHost("node"));
  EventLoop* loop = process.CreateLoop("main", Runtime::Priority::kNormal).loop;
  const auto context = *TlsContext::CreateWithSharedSecret("secret");
  context->set_key_usage_limit(300);
  auto* sending = new ManualStream(loop);
  auto* receiving = new ManualStream(loop);
  const auto client =
      context->WrapStream(std::unique_ptr<Stream>(sending), TlsContext::Role::kClient, loop);
  const auto server =
      context->WrapStream(std::unique_ptr<Stream>(receiving), TlsContext::Role::kServer, loop);
  InputRecorder recorder;
  client->SetHandler(&recorder);
  server->SetHandler(&recorder);
  sending->TransferOutput(*receiving);
  receiving->TransferOutput(*sending);
  sending->TransferOutput(*receiving);

  // A KeyUpdate message makes the output longer than that of the first message.
  const std::string message(100, 'x');
  std::set<int> update_indexes;
  size_t record_size = 0;
  for (int i = 0; i < 8; ++i) {
    client->GetOutputBuffer().append(message);
    simulator.RunFor(std::chrono::milliseconds(10));
    if (i == 0) record_size = sending->GetPendingOutputSize();
    if (sending->GetPendingOutputSize() > record_size) update_indexes.insert(i);
    sending->TransferOutput(*receiving);
    EXPECT_EQ(std::exchange(recorder.received, {}), message);
  }
  EXPECT_EQ(update_indexes, std::set({3, 6}));
  process.Kill();
}

TEST(TlsStreamTest, TransportStaysPausedUntilTheDecryptedInputIsConsumed) {
  // Takes one byte, and pauses.
  struct SlowReader final : StreamHandler {
    size_t HandleInput(std::string_view /*input*/) override {
      stream->SetInputPaused(true);
      return 1;
    }
    void HandleClose(const Status& reason) override { ADD_FAILURE() << reason; }

    Stream* stream = nullptr;
  };
  simulated_io::Simulator simulator(1);
  simulated_io::Process process(&simulator.GetHost("node"));
  EventLoop* loop = process.CreateLoop("main", Runtime::Priority::kNormal).loop;
  const auto context = *TlsContext::CreateWithSharedSecret("secret");
  auto* sending = new ManualStream(loop);
  auto* receiving = new ManualStream(loop);
  const auto client =
      context->WrapStream(std::unique_ptr<Stream>(sending), TlsContext::Role::kClient, loop);
  const auto server =
      context->WrapStream(std::unique_ptr<Stream>(receiving), TlsContext::Role::kServer, loop);
  SlowReader reader;
  reader.stream = server.get();
  server->SetHandler(&reader);
  client->GetOutputBuffer().append("abc");
  sending->TransferOutput(*receiving);
  receiving->TransferOutput(*sending);
  sending->TransferOutput(*receiving);

  for (int index = 0; index < 3; ++index) {
    server->SetInputPaused(false);
    EXPECT_FALSE(receiving->is_accepting_input());
    simulator.RunFor(std::chrono::milliseconds(10));
  }
  EXPECT_TRUE(receiving->is_accepting_input());
  process.Kill();
}

TEST(TlsStreamTest, BurstOfHandshakesSharesTheLoopWithOtherWork) {
  constexpr int kConnectionCount = 30;
  simulated_io::Simulator simulator(1);
  simulated_io::Process process(&simulator.GetHost("node"));
  EventLoop* loop = process.CreateLoop("main", Runtime::Priority::kNormal).loop;
  const auto context = *TlsContext::CreateWithSharedSecret("secret");
  std::vector<ManualStream*> server_transports;
  const auto count_answers = [&] {
    return std::ranges::count_if(
        server_transports, [](const Stream* stream) { return stream->GetPendingOutputSize() > 0; });
  };
  HandshakeQueue queue(loop);
  InputRecorder recorder;
  std::vector<ManualStream*> client_transports;
  std::vector<std::unique_ptr<Stream>> streams;
  int64_t answers_before_greeting = 0;
  queue.Push(HandshakeQueue::Step::kGreeting, [&] { answers_before_greeting = count_answers(); });
  for (int i = 0; i < kConnectionCount; ++i) {
    auto* client = client_transports.emplace_back(new ManualStream(loop));
    auto* server = server_transports.emplace_back(new ManualStream(loop));
    streams.push_back(context->WrapStream(std::unique_ptr<Stream>(server),
                                          TlsContext::Role::kServer, loop, &queue));
    streams.back()->SetHandler(&recorder);
    streams.push_back(
        context->WrapStream(std::unique_ptr<Stream>(client), TlsContext::Role::kClient, loop));
    streams.back()->GetOutputBuffer().append("x");
    client->TransferOutput(*server);
  }

  // Other work precedes the handshakes in each of four iterations.
  std::vector<int64_t> answer_counts;
  const auto run_other_work = [&](const auto& self) -> void {
    answer_counts.push_back(count_answers());
    if (answer_counts.size() < 4) loop->Post([&self] { self(self); });
  };
  loop->Post([&] { run_other_work(run_other_work); });
  simulator.RunFor(std::chrono::seconds(1));
  EXPECT_EQ(answer_counts, std::vector<int64_t>({0, 10, 20, 30}));
  EXPECT_EQ(answers_before_greeting, kConnectionCount);

  // The last handshake message arrives together with data. One stream is destroyed in the queue.
  for (int i = 0; i < kConnectionCount; ++i) {
    server_transports[i]->TransferOutput(*client_transports[i]);
    client_transports[i]->TransferOutput(*server_transports[i]);
  }
  streams[0].reset();
  simulator.RunFor(std::chrono::seconds(1));
  EXPECT_EQ(recorder.received, std::string(kConnectionCount - 1, 'x'));
  process.Kill();
}

}  // namespace
}  // namespace twinleaf::io
