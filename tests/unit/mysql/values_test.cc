#include <gtest/gtest.h>

#include <random>

#include "base/errors.h"
#include "mysql/handshake.h"
#include "mysql/parameters.h"
#include "mysql/row_format.h"

namespace twinleaf::mysql {
namespace {

using namespace std::string_literals;

// The flags and the iteration count of a COM_STMT_EXECUTE.
const std::string kExecuteHeader = "\0\1\0\0\0"s;

std::string EncodeRow(const RowFormat& format, const std::vector<std::pair<Value, DataType>>& row) {
  std::string output;
  uint8_t sequence = 0;
  MessageWriter message(&output, &sequence);
  RowWriter writer(format, row.size(), &message);
  for (const auto& [value, type] : row) writer.WriteValue(value, type);
  return output.substr(kPacketHeaderSize);
}

TEST(RowWriterTest, EncodesTextAndBinaryRows) {
  const std::vector<std::pair<Value, DataType>> row = {
      {Value::Int(-2), DataType::Integer(TypeId::kSmallInt)},
      {Value::Null(), DataType::BigInt()},
      {Value::FromDate({2027, 1, 7}), DataType::Temporal(TypeId::kDate)}};
  EXPECT_EQ(EncodeRow({}, row), "\2-2\xfb\0122027-01-07");
  EXPECT_EQ(EncodeRow({.is_binary = true}, row), "\0\x08\xfe\xff\4\xeb\7\1\7"s);
}

TEST(RowWriterTest, ConvertsTextButNotBinaryStringsToLatin1) {
  EXPECT_EQ(EncodeRow({.result_collation = Collation::kLatin1SwedishCi},
                      {{Value::String("é€ж"), DataType::Varchar(3)},
                       {Value::String("é"), DataType::Varchar(2, Collation::kBinary)}}),
            "\3\xe9\x80?\2é");
}

TEST(ParametersTest, RemembersTypesAndUsesLongData) {
  ParameterState state{.count = 3};
  Row values;
  ASSERT_TRUE(
      ReadParameters(kExecuteHeader + "\2\1\1\0\x08\0\xfd\0\xff\2ab"s, 0, &state, &values).ok());
  EXPECT_EQ(values, (Row{Value::Int(-1), Value::Null(), Value::String("ab")}));

  state.long_data[2] = "long";
  ASSERT_TRUE(ReadParameters(kExecuteHeader + "\2\0\7"s, 0, &state, &values).ok());
  EXPECT_EQ(values, (Row{Value::Int(7), Value::Null(), Value::String("long")}));
}

TEST(ParametersTest, RefusesMissingTypesAndInvalidDates) {
  ParameterState state{.count = 1};
  Row values;
  EXPECT_TRUE(HasErrorCode(ReadParameters(kExecuteHeader + "\0\0\7"s, 0, &state, &values),
                           errors::kMalformedPacket));
  EXPECT_TRUE(
      HasErrorCode(ReadParameters(kExecuteHeader + "\0\1\x0a\0\4\xeb\7\15\1"s, 0, &state, &values),
                   errors::kInvalidArgument));
}

TEST(ParametersTest, SkipsQueryAttributes) {
  EXPECT_EQ(*ReadQueryText("\1\1\0\1\xfe\0\1k\1vSELECT 1"s, capability::kQueryAttributes),
            "SELECT 1");
}

TEST(ParametersTest, RandomInputGivesAnErrorOrTheDeclaredCount) {
  std::mt19937_64 random(1);
  for (int iteration = 0; iteration < 100000; ++iteration) {
    std::string input(random() % 40, '\0');
    for (char& byte : input) byte = static_cast<char>(random() % (random() % 2 == 0 ? 16 : 256));
    ParameterState state{.count = static_cast<uint16_t>(random() % 3)};
    Row values;
    if (ReadParameters(input, random(), &state, &values).ok()) {
      ASSERT_EQ(values.size(), state.count);
    }
    const auto login = ParseHandshakeResponse(input, capability::kSupported);
    ASSERT_FALSE(login.ok() && login->is_tls_request);
  }
}

TEST(DateTimeParameterTest, KeepsItsUtcOffset) {
  ParameterState state{.count = 1};
  Row values;
  const std::string parameter = "\0\1\x0c\0\x0d\xe8\7\2\1\1\0\0\5\0\0\0\xb6\xfe"s;
  ASSERT_TRUE(ReadParameters(kExecuteHeader + parameter, 0, &state, &values).ok());
  EXPECT_EQ(values[0], Value::String("2024-02-01 01:00:00.000005-05:30"));
}

}  // namespace
}  // namespace twinleaf::mysql
