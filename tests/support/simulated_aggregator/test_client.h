#ifndef TWINLEAF_TESTS_SUPPORT_SIMULATED_AGGREGATOR_TEST_CLIENT_H_
#define TWINLEAF_TESTS_SUPPORT_SIMULATED_AGGREGATOR_TEST_CLIENT_H_

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "io/environment.h"
#include "io/fiber.h"
#include "mysql/packet.h"
#include "tests/support/simulated_io/simulator.h"

namespace twinleaf::aggregator {

// A minimal MySQL client for the simulator. Until the answer is there, its calls suspend the
// current fiber, or run the simulator if there is none.
//
// An answer is text: "OK" and the affected rows if there are any; "ERROR number: message"; or the
// rows, with "," between values and ";" between rows; or "CLOSED" or "TIMEOUT".
class TestClient final : private io::StreamHandler {
 public:
  using TextRow = std::vector<std::optional<std::string>>;

  TestClient(simulated_io::Simulator* simulator, const io::Environment& environment,
             const std::string& address);

  // Sets the connection attribute program_name of the login.
  void set_program_name(std::string name) { program_name_ = std::move(name); }
  std::string LogIn(std::string_view user, std::string_view password,
                    std::string_view database = "",
                    std::string_view plugin = "caching_sha2_password");

  std::string Query(std::string_view text) {
    SendQuery(text);
    return ReadAnswer();
  }
  void SendQuery(std::string_view text) { SendCommand("\3" + std::string(text)); }
  void SendCommand(std::string_view message);
  void SendMessage(std::string_view message);
  void SendBytes(std::string_view bytes) { stream_->GetOutputBuffer().append(bytes); }

  // Sets what the client sends when LOAD DATA LOCAL asks for a file.
  void SetLocalFile(std::string contents) { local_file_ = std::move(contents); }

  std::string ReadAnswer();
  // Returns nothing if the connection closes first.
  std::optional<std::string> ReadMessage();

  // The rows of the last answer, if it was a complete result set.
  const std::optional<std::vector<TextRow>>& rows() const { return rows_; }

  bool HasInput() const { return input_offset_ < input_.size(); }
  void SetInputPaused(bool is_paused) { stream_->SetInputPaused(is_paused); }

 private:
  size_t HandleInput(std::string_view input) override;
  void HandleClose(const Status& /*reason*/) override;
  void WaitUntil(absl::FunctionRef<bool()> condition);
  std::string DecodeAnswer(const std::optional<std::string>& first_message);

  simulated_io::Simulator* simulator_;
  std::unique_ptr<io::Stream> stream_;
  io::Timer timeout_;
  io::FiberEvent event_;
  std::string program_name_;
  std::string local_file_;
  std::string input_;
  std::optional<std::vector<TextRow>> rows_;
  size_t input_offset_ = 0;
  uint8_t sequence_ = 0;
  bool is_closed_ = false;
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_TESTS_SUPPORT_SIMULATED_AGGREGATOR_TEST_CLIENT_H_
