#include "io/tls_stream.h"

#include <gtest/gtest.h>

#include <set>
#include <utility>

#include "io/buffered_stream.h"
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

}  // namespace
}  // namespace twinleaf::io
