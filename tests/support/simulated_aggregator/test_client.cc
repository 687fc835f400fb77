#include "tests/support/simulated_aggregator/test_client.h"

#include <fmt/format.h>

#include <vector>

#include "mysql/constants.h"
#include "mysql/password.h"

namespace twinleaf::aggregator {
namespace {

constexpr Duration kAnswerTimeout = std::chrono::seconds(100);

bool IsEof(std::string_view message) { return message.starts_with('\xfe') && message.size() < 9; }

TestClient::TextRow DecodeRow(std::string_view message) {
  TestClient::TextRow values;
  for (mysql::MessageReader reader(message); !reader.empty();) {
    if (reader.remaining().starts_with('\xfb')) {
      reader.ReadByte();
      values.emplace_back();
    } else {
      values.emplace_back(reader.ReadLengthEncodedString());
    }
  }
  return values;
}

std::string FormatRow(const TestClient::TextRow& row) {
  std::vector<std::string> values;
  for (const auto& value : row) values.push_back(value.value_or("NULL"));
  return fmt::to_string(fmt::join(values, ","));
}

}  // namespace

TestClient::TestClient(simulated_io::Simulator* simulator, const io::Environment& environment,
                       const std::string& address)
    : simulator_(simulator),
      stream_(environment.network->Connect(address)),
      timeout_(environment.loop) {
  stream_->SetHandler(this);
}

std::string TestClient::LogIn(std::string_view user, std::string_view password,
                              std::string_view database, std::string_view plugin) {
  std::optional<std::string> message = ReadMessage();
  if (!message || message->starts_with('\xff')) return DecodeAnswer(message);
  mysql::MessageReader greeting(*message);
  greeting.ReadNullTerminatedString();
  greeting.ReadFixed<uint32_t>();
  std::string nonce(greeting.ReadNullTerminatedString());
  greeting.ReadRaw(18);
  nonce += greeting.ReadNullTerminatedString();
  const std::string scramble = mysql::ComputeScramble(password, nonce);
  {
    mysql::MessageWriter writer(&stream_->GetOutputBuffer(), &sequence_);
    writer.WriteFixed(mysql::capability::kSupported & ~mysql::capability::kDeprecateEof &
                      ~mysql::capability::kQueryAttributes & ~mysql::capability::kFoundRows);
    writer.WriteFixed<uint32_t>(0);
    writer.WriteByte(mysql::kDefaultCollationId);
    writer.WriteRaw(std::string(23, '\0'));
    writer.WriteNullTerminatedString(user);
    writer.WriteLengthEncodedString(scramble);
    writer.WriteNullTerminatedString(database);
    writer.WriteNullTerminatedString(plugin);
    if (!program_name_.empty()) {
      writer.WriteLengthEncodedString(
          fmt::format("\14program_name{:c}{}", program_name_.size(), program_name_));
    }
  }
  message = ReadMessage();
  if (message && message->starts_with('\xfe')) {
    SendMessage(scramble);
    message = ReadMessage();
  }
  return DecodeAnswer(message == "\1\3" ? ReadMessage() : message);
}

void TestClient::SendCommand(std::string_view message) {
  sequence_ = 0;
  SendMessage(message);
}

void TestClient::SendMessage(std::string_view message) {
  mysql::MessageWriter(&stream_->GetOutputBuffer(), &sequence_).WriteRaw(message);
}

std::string TestClient::ReadAnswer() { return DecodeAnswer(ReadMessage()); }

std::optional<std::string> TestClient::ReadMessage() {
  std::string_view input;
  std::optional<mysql::Frame> frame;
  WaitUntil([&] {
    input = std::string_view(input_).substr(input_offset_);
    if (input.size() >= mysql::kPacketHeaderSize) {
      frame = *mysql::FindFrame(input, input[3], SIZE_MAX);
    }
    return frame || is_closed_;
  });
  if (!frame) return std::nullopt;
  std::string message;
  frame->CopyPayload(input, &message);
  input_offset_ += frame->input_size;
  sequence_ = frame->next_sequence;
  return message;
}

size_t TestClient::HandleInput(std::string_view input) {
  input_.append(input);
  event_.Notify();
  return input.size();
}

void TestClient::HandleClose(const Status& /*reason*/) {
  is_closed_ = true;
  event_.Notify();
}

void TestClient::WaitUntil(absl::FunctionRef<bool()> condition) {
  const bool is_on_fiber = io::GetRemainingStackSize() != SIZE_MAX;
  if (!is_on_fiber) {
    simulator_->RunUntil(condition, kAnswerTimeout);
    return;
  }
  while (!condition()) {
    timeout_.Start(kAnswerTimeout, [this] { event_.Notify(); });
    event_.Wait();
    if (!timeout_.is_pending()) return;
    timeout_.Cancel();
  }
}

std::string TestClient::DecodeAnswer(const std::optional<std::string>& first_message) {
  rows_.reset();
  if (!first_message) return is_closed_ ? "CLOSED" : "TIMEOUT";
  mysql::MessageReader reader(*first_message);
  const uint8_t header = reader.ReadByte();
  if (header == 0xff) {
    const auto number = reader.ReadFixed<uint16_t>();
    reader.ReadRaw(6);
    return fmt::format("ERROR {}: {}", number, reader.remaining());
  }
  if (header == 0xfb) {
    if (!local_file_.empty()) SendMessage(local_file_);
    SendMessage("");
    return ReadAnswer();
  }
  if (header == 0) {
    const uint64_t row_count = reader.ReadLengthEncodedInteger();
    return row_count == 0 ? "OK" : fmt::format("OK {}", row_count);
  }
  std::vector<TextRow> rows;
  for (int eof_count = 0; eof_count < 2;) {
    const std::optional<std::string> message = ReadMessage();
    if (!message || message->starts_with('\xff')) return DecodeAnswer(message);
    if (IsEof(*message)) {
      ++eof_count;
    } else if (eof_count == 1) {
      rows.push_back(DecodeRow(*message));
    }
  }
  std::vector<std::string> lines;
  for (const TextRow& row : rows_.emplace(std::move(rows))) lines.push_back(FormatRow(row));
  return fmt::to_string(fmt::join(lines, ";"));
}

}  // namespace twinleaf::aggregator
