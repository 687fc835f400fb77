#include "base/check.h"
#include "mysql/constants.h"
#include "mysql/handshake.h"
#include "mysql/packet.h"
#include "mysql/parameters.h"
#include "rpc/frame.h"
#include "storage/write_batch.h"
#include "tests/fuzz/targets.h"
#include "transaction/clock/clock_protocol.h"
#include "transaction/protocol/protocol.h"
#include "types/conversion.h"
#include "types/format.h"

namespace twinleaf::fuzz {
namespace {

using namespace std::string_literals;

constexpr size_t kMaxMessageSize = 1 << 16;

// Treats `message` as each kind that a client sends, with the capabilities that `flags` select.
void DecodeClientMessage(std::string_view message, uint8_t flags, mysql::ParameterState& state) {
  const uint32_t capabilities =
      (flags & 0x80) != 0 ? ~uint32_t{0} : ~mysql::capability::kQueryAttributes;
  mysql::ParseHandshakeResponse(message, capabilities).IgnoreError();
  mysql::ParseChangeUser(message, capabilities).IgnoreError();
  mysql::ReadQueryText(message, capabilities).IgnoreError();
  Row values;
  if (!mysql::ReadParameters(message, capabilities, &state, &values).ok()) return;
  TL_CHECK(values.size() == state.count);
  mysql::DecodeLatin1Parameters(state, &values);
  for (const Value& value : values) FormatValue(value, GetParameterType(value));
}

// The messages of the transaction layer, whose codec is our own. The other services use Protobuf.
template <typename... Messages>
struct MessageSet {
  static void CheckRoundTrip(std::string_view payload) {
    transaction::DispatchMessages<Messages...>(payload, [](const auto& message) {
      const std::string bytes = Encode(message);
      TL_CHECK(transaction::DispatchMessages<Messages...>(
          bytes, [&](const auto& copy) { TL_CHECK(Encode(copy) == bytes); }));
    });
  }

  static std::vector<std::string> EncodeDefaults() { return {Encode(Messages{})...}; }

  static std::string Encode(const auto& message) {
    std::string bytes;
    ByteWriter writer(&bytes);
    transaction::EncodeMessage(message, writer);
    return bytes;
  }
};

using TransactionMessages = transaction::WithAllMessages<MessageSet>;
using ClockMessages =
    MessageSet<transaction::ClockDemand, transaction::ClockPoll, transaction::ClockSample,
               transaction::ClockHeartbeat, transaction::ClockEnrollment,
               transaction::ClockInvitation, transaction::ClockStop, transaction::ClockEnd>;

}  // namespace

// The first byte selects capabilities and a parameter count; packets follow.
void FuzzMysqlPackets(std::string_view input) {
  if (input.empty()) return;
  const uint8_t flags = input.front();
  input.remove_prefix(1);
  mysql::ParameterState state{.count = static_cast<uint16_t>(flags & 0xf)};
  if ((flags & 0x10) != 0) state.long_data[0] = "long data";
  while (true) {
    const auto frame = mysql::FindFrame(input, 0, kMaxMessageSize);
    if (!frame.ok() || !frame->has_value()) break;
    std::string message;
    (*frame)->CopyPayload(input, &message);
    DecodeClientMessage(message, flags, state);
    input.remove_prefix((*frame)->input_size);
  }
  DecodeClientMessage(input, flags, state);
}

std::vector<std::string> MakeMysqlSeeds() {
  const std::string login =
      "\x08\x82\x38\0\0\0\0\1\xff"s + std::string(23, '\0') + "root\0\2pwdb\0plugin\0"s;
  const std::string execution =
      "\0\1\0\0\0\0\1\x08\0\xf6\0\x0c\0"s + "12345678\0031.5\x07\xe4\x07\1\2\3\4\5";
  std::vector<std::string> seeds;
  for (const std::string& message : {login, execution, "\0\1SELECT 1"s}) {
    for (const char flags : {'\x03', '\x83'}) {
      uint8_t sequence = 0;
      mysql::MessageWriter(&seeds.emplace_back(1, flags), &sequence).WriteRaw(message);
    }
  }
  return seeds;
}

// Mutation rarely gets past a checksum, so the input is also treated as a verified payload.
void FuzzNodeMessages(std::string_view input) {
  if (input.size() >= rpc::kPreambleSize) {
    rpc::ParsePreamble(input.substr(0, rpc::kPreambleSize)).IgnoreError();
  }
  const auto frame = rpc::ParseFrame(input, kMaxMessageSize);
  TL_CHECK(!frame.ok() || !frame->has_value() || (*frame)->GetEncodedSize() <= input.size());
  rpc::Hello::Parse({rpc::kHelloFrameType, input}).IgnoreError();
  TransactionMessages::CheckRoundTrip(input);
  ClockMessages::CheckRoundTrip(input);
  storage::VisitMutations(input, [](const storage::Mutation& /*mutation*/) {});
}

std::vector<std::string> MakeNodeMessageSeeds() {
  std::vector<std::string> seeds = TransactionMessages::EncodeDefaults();
  rpc::AppendPreamble(1, &seeds.emplace_back());
  rpc::AppendFrame(
      rpc::kHelloFrameType, [](ByteWriter& writer) { rpc::Hello().Write(writer); },
      &seeds.emplace_back());
  storage::AppendMutation({storage::Mutation::Kind::kPut, "key", "value"}, &seeds.emplace_back());
  return seeds;
}

}  // namespace twinleaf::fuzz
