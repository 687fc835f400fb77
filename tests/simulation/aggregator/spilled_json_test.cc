// The binary log encodes a large JSON document in pieces, with the bytes of the whole encoding.

#include <gmock/gmock.h>

#include <array>
#include <chrono>
#include <memory>
#include <random>
#include <string>
#include <string_view>

#include "base/errors.h"
#include "binlog/json_encoding.h"
#include "io/fiber.h"
#include "tests/support/simulated_io/simulator.h"

namespace twinleaf::binlog {
namespace {

class SpilledJsonTest : public testing::Test {
 protected:
  StatusOr<std::string> EncodeInPieces(const std::string& text) {
    simulated_io::Simulator simulator(1);
    simulated_io::Process process(&simulator.GetHost("host"));
    const io::Environment environment = process.CreateLoop("main", io::Runtime::Priority::kNormal);
    const auto encode = [&]() -> StatusOr<std::string> {
      spill::ChunkSpiller spiller(&environment, /*threshold=*/0);
      // The text is a range in the middle of a row.
      const auto row = std::make_shared<spill::SpilledBytes>();
      TL_RETURN_IF_ERROR(row->Append("[\"" + text + "\"]", spiller));
      TL_ASSIGN_OR_RETURN(const SpilledRange range,
                          EncodeSpilledJson({row, 2, text.size()},
                                            {environment, spiller, [] { return OkStatus(); }}));
      std::string bytes;
      TL_RETURN_IF_ERROR(spill::SpilledBytes::Reader(range.bytes.get())
                             .AppendRange(range.offset, range.size, &bytes));
      return bytes;
    };
    StatusOr<std::string> result;
    io::FiberGroup fibers(environment.loop);
    environment.loop->Post([&] { fibers.Start([&] { result = encode(); }); });
    simulator.RunFor(std::chrono::hours(1));
    process.Kill();
    return result;
  }

  void ExpectWholeEncoding(const std::string& text) {
    const std::string expected_bytes = EncodeBinaryJson(Value::Json(text));
    ASSERT_GT(expected_bytes.size(), UINT16_MAX);
    const StatusOr<std::string> bytes = EncodeInPieces(text);
    ASSERT_EQ(bytes.status(), OkStatus());
    EXPECT_TRUE(*bytes == expected_bytes);
  }

  std::string MakeString(size_t min_size) {
    constexpr std::array<std::string_view, 12> kCharacters = {
        "a", "u", "é", "€", "😀", "\\\\", "\\\"", "\\n", "\\u0001", ",", "]", "{"};
    std::string text = "\"";
    while (text.size() < min_size) text += kCharacters[random_() % kCharacters.size()];
    return text + '"';
  }

  // A tab marks an SQL scalar.
  std::string MakeValue(size_t min_size, int depth = 0) {
    constexpr std::array<std::string_view, 14> kSmallValues = {"null",
                                                               "true",
                                                               "false",
                                                               "-7",
                                                               "70000",
                                                               "5000000000",
                                                               "\t\t7",
                                                               "1.5",
                                                               "\t1.50",
                                                               "[]",
                                                               "{}",
                                                               "\t\"2020-01-02\"",
                                                               "\t\t\"2020-01-02 03:04:05.000000\"",
                                                               "\t\"base64:type15:YWJj\""};
    if (min_size < 8) return std::string(kSmallValues[random_() % kSmallValues.size()]);
    if (depth == 4 || (depth > 0 && random_() % 3 == 0)) return MakeString(min_size);
    const bool is_object = random_() % 2 == 0;
    const size_t large_element_period = size_t{1} << random_() % 16;
    std::string text = is_object ? "{" : "[";
    while (text.size() < min_size) {
      if (text.size() > 1) text += ", ";
      if (is_object) text += MakeString(random_() % 9) + ": ";
      const bool is_large = random_() % large_element_period == 0;
      text += MakeValue(random_() % (is_large ? min_size : 10), depth + 1);
    }
    return text + (is_object ? '}' : ']');
  }

  std::mt19937_64 random_{1};
};

TEST_F(SpilledJsonTest, RandomDocumentsHaveTheWholeEncoding) {
  for (int i = 0; i < 12; ++i) ExpectWholeEncoding(MakeValue(3 * kJsonWindowSize));
}

TEST_F(SpilledJsonTest, WindowCanEndAnywhereInAnElement) {
  for (size_t size = kJsonWindowSize - 24; size <= kJsonWindowSize; ++size) {
    const std::string text = '"' + std::string(size, 'a') + R"(😀\u0001\\\"")";
    ExpectWholeEncoding(size % 2 == 0 ? "[" + text + ", 1]" : R"({"k": )" + text + "}");
    ExpectWholeEncoding(text);
  }
}

TEST_F(SpilledJsonTest, IndivisibleTextsAreRefused) {
  const std::string letters(2 * kJsonWindowSize, 'a');
  for (const std::string& text :
       {"[\t\"base64:type15:" + letters + "\"]", "{\"" + letters + "\": 1}", "[\"" + letters,
        "[\"" + letters + "\"", "[\"" + letters + "\"}", std::string("[1]")}) {
    EXPECT_TRUE(HasErrorCode(EncodeInPieces(text).status(), errors::kUnsupported));
  }
}

}  // namespace
}  // namespace twinleaf::binlog
