#include <gtest/gtest.h>

#include <random>

#include "types/comparison.h"
#include "types/conversion.h"
#include "types/format.h"
#include "types/key_encoding.h"
#include "types/row_encoding.h"
#include "types/utf8.h"

namespace twinleaf {
namespace {

constexpr SortOrder kAscending = SortOrder::kAscending;

// The values of one type, as text, in strictly ascending order.
struct OrderedValues {
  DataType type;
  std::vector<std::string> texts;
};

std::vector<OrderedValues> GetOrderedValues() {
  using std::string_literals::operator""s;
  const std::string wide(45, '7');
  return {
      {DataType::BigInt(),
       {"-9223372036854775808", "-257", "-256", "-2", "-1", "0", "1", "63", "64", "255", "256",
        "9223372036854775807"}},
      {DataType::BigInt(true), {"0", "255", "9223372036854775808", "18446744073709551615"}},
      {DataType::Numeric(65, 3),
       {"-" + wide, "-100", "-99.999", "-1.5", "-1.05", "-1", "-0.001", "0", "0.001", "0.01", "1",
        "1.001", "10", "12345678901234567890", wide}},
      {DataType::Double(), {"-1e300", "-1", "-1e-300", "0", "1e-300", "0.5", "1e300"}},
      {DataType::Temporal(TypeId::kDate), {"0001-01-01", "2024-02-29", "2024-03-01", "9999-12-31"}},
      {DataType::Temporal(TypeId::kDateTime, 6),
       {"1000-01-01", "2024-01-01 00:00:00.000001", "2024-01-01 23:00:00"}},
      {DataType::Temporal(TypeId::kTimestamp), {"1970-01-01 00:00:01", "2038-01-19"}},
      {DataType::Temporal(TypeId::kTime, 1),
       {"-838:59:59", "-00:00:00.1", "00:00:00", "838:59:59"}},
      {DataType::Varchar(300, Collation::kBinary),
       {"", "\0"s, "\0\0"s, "\1", "\1\1", "\2", "A", "a", "a\0"s, std::string(200, 'b'), "\xff"}},
      {DataType::Varchar(9, Collation::kLegacyUtf8mb4AiCi),
       {"", " ", "_", "9", "a", "a ", "Áb", "B", "z", "я", "日"}},
      {DataType::Varchar(9, Collation::kUtf8mb4Bin),
       {"\t", "", "A", "a\t", "a \t", "a", "a  x", "a x", "ab"}},
      {DataType::Varchar(9, Collation::kLegacyUtf8mb4GeneralCi), {"", "9", "a", "Éa", "eb", "_"}},
      {DataType::Enum({"z", "a", "m"}), {"z", "a", "m"}},
      {DataType::Set({"z", "a"}), {"", "z", "a", "z,a"}},
      {DataType::Json(),
       {"null", "-1", "0.5", "9007199254740992", "9007199254740993", R"("B")", R"("a")", "{}", "[]",
        "[1]", "[1, 2]", "[2]", "false", "true"}},
  };
}

// Returns NULL, then the values.
Row MakeValues(const OrderedValues& ordered) {
  Row values(1);
  ConversionContext context{.strict = true};
  for (const std::string& text : ordered.texts) {
    Value& value = values.emplace_back(Value::String(text));
    EXPECT_EQ(AssignToColumn(DataType::Text(), ordered.type, {"c"}, context, &value), OkStatus());
  }
  return values;
}

std::string MakeKey(const Value& value, const DataType& type, SortOrder order = kAscending) {
  std::string key;
  AppendKeyPart(value, type, order, &key);
  return key;
}

TEST(KeyEncodingTest, KeysAndComparisonsAgreeWithTheOrderOfValues) {
  for (const OrderedValues& ordered : GetOrderedValues()) {
    const DataType& type = ordered.type;
    const Row values = MakeValues(ordered);
    for (size_t i = 0; i < values.size(); ++i) {
      for (size_t j = i + 1; j < values.size(); ++j) {
        SCOPED_TRACE(fmt::format("{}: {} < {}", FormatType(type), FormatLiteral(values[i]),
                                 FormatLiteral(values[j])));
        EXPECT_LT(CompareValues(values[i], values[j], type), 0);
        EXPECT_GT(CompareValues(values[j], values[i], type), 0);
        // Whatever parts follow, the first one decides.
        EXPECT_LT(MakeKey(values[i], type) + "\xff\xff", MakeKey(values[j], type));
        EXPECT_LT(MakeKey(values[j], type, SortOrder::kDescending) + "\xff\xff",
                  MakeKey(values[i], type, SortOrder::kDescending));
      }
    }
  }
}

TEST(KeyEncodingTest, NoPartIsAPrefixOfAnother) {
  for (const OrderedValues& ordered : GetOrderedValues()) {
    const auto values = MakeValues(ordered);
    for (const SortOrder order : {kAscending, SortOrder::kDescending}) {
      for (const Value& left : values) {
        const std::string part = MakeKey(left, ordered.type, order);
        for (const Value& right : values) {
          const std::string other = MakeKey(right, ordered.type, order);
          EXPECT_TRUE(other == part || !other.starts_with(part)) << FormatLiteral(left);
        }
      }
    }
  }
}

TEST(KeyEncodingTest, RandomTextsHaveKeysInTheOrderOfTheirComparison) {
  const std::vector<std::string> pieces = {"a", "A", "á", " ", "\t",     "\1", "ß",
                                           "s", "_", "1", "я", "\u0301", "😀",  "\xff"};
  std::mt19937 random(1);
  const auto make_text = [&] {
    std::string text;
    for (size_t i = random() % 4; i > 0; --i) text += pieces[random() % pieces.size()];
    return text;
  };
  for (const CollationInfo& info : GetAllCollations()) {
    const DataType type = DataType::Varchar(9, info.id);
    for (int i = 0; i < 5000; ++i) {
      const Value left = Value::String(make_text());
      const Value right = Value::String(make_text());
      ASSERT_EQ(CompareValues(left, right, type) <=> 0,
                MakeKey(left, type) <=> MakeKey(right, type))
          << info.name << " " << FormatLiteral(left) << " " << FormatLiteral(right);
    }
  }
}

// A change of these bytes makes existing data unreadable or moves rows to other partitions.
TEST(StoredFormatTest, KeysRowsAndHashesAreUnchanged) {
  EXPECT_EQ(VerifyCollationWeights(), OkStatus());
  std::string keys;
  std::string rows;
  ByteWriter writer(&rows);
  for (const OrderedValues& ordered : GetOrderedValues()) {
    for (const Value& value : MakeValues(ordered)) {
      keys += MakeKey(value, ordered.type);
      WriteValue(value, writer);
    }
  }
  EXPECT_EQ(FormatHex(MakeKey(Value::Int(256), DataType::BigInt())), "820100");
  EXPECT_EQ(HashShardKey(keys), 4362410298440905566U);
  EXPECT_EQ(HashShardKey(rows), 11208244248757990517U);
}

TEST(KeyEncodingTest, SuccessorsOfLegacyCollationsKeepTheOrderOfCommonTexts) {
  for (const OrderedValues& ordered : GetOrderedValues()) {
    DataType type = ordered.type;
    type.collation = *FindCollationById(GetMysqlId(type.collation));
    const Row values = MakeValues(ordered);
    for (size_t i = 1; i < values.size(); ++i) {
      EXPECT_LT(MakeKey(values[i - 1], type), MakeKey(values[i], type));
    }
  }
}

TEST(StoredFormatTest, WeightsOfAllCharactersAreUnchanged) {
  std::string text;
  for (char32_t character = 0; character < kInvalidCharacterBase; ++character) {
    if (character < 0xd800 || character > 0xdfff) AppendCharacter(character, &text);
  }
  std::string keys;
  using enum Collation;
  for (const Collation collation :
       {kUtf8mb4AsCs, kUtf8mb4UnicodeCi, kUtf8mb4Unicode520Ci, kUtf8mb4GeneralCi}) {
    AppendSortKey(text, collation, &keys);
  }
  EXPECT_EQ(HashShardKey(keys), 8157850598224115859U);
}

TEST(RowEncodingTest, SelectedValuesRoundTripAndTruncationIsDetected) {
  for (const OrderedValues& ordered : GetOrderedValues()) {
    for (const Value& value : MakeValues(ordered)) {
      std::string bytes;
      ByteWriter writer(&bytes);
      WriteValues(Row{value, value}, writer);
      Row row(2);
      ByteReader reader(bytes);
      EXPECT_EQ(ReadSelectedValues(reader, std::vector<int32_t>{-1, 1, 0}, row), 2U);
      EXPECT_TRUE(reader.ok() && row[0].is_null() && row[1] == value) << FormatLiteral(value);

      ByteReader truncated(std::string_view(bytes).substr(0, bytes.size() - 1));
      ReadValues(truncated, row);
      EXPECT_FALSE(truncated.ok()) << FormatLiteral(value);
    }
  }
}

TEST(RowEncodingTest, RandomBytesGiveAnErrorOrAValueThatEncodesAgain) {
  std::mt19937 random(1);
  for (int i = 0; i < 20'000; ++i) {
    std::string bytes(1, static_cast<char>(random() % 0x30));
    for (size_t j = random() % 12; j > 0; --j) bytes.push_back(static_cast<char>(random()));
    ByteReader reader(bytes);
    Value value;
    ReadValue(reader, &value);
    ASSERT_TRUE(reader.ok() || value.is_null());
    std::string encoded;
    ByteWriter writer(&encoded);
    WriteValue(value, writer);
    ByteReader second_reader(encoded);
    Value copy;
    ReadValue(second_reader, &copy);
    ASSERT_TRUE(copy == value) << FormatHex(bytes);
  }
}

TEST(KeyValueTest, OperandsOfOtherTypesRouteAlike) {
  const DataType column = DataType::Integer(TypeId::kInt);
  for (const Value& operand : {Value::Uint(7), Value::String(" 7"), Value::String("7.0"),
                               Value::Double(7), Value::FromDecimal(Decimal(700, 2))}) {
    Value converted;
    EXPECT_EQ(ConvertToKeyValue(operand, column, {}, &converted), KeyMatch::kExact);
    EXPECT_EQ(MakeKey(converted, column), MakeKey(Value::Int(7), DataType::BigInt()));
  }
  EXPECT_EQ(MakeKey(Value::String("résumé"), DataType::Varchar(9)),
            MakeKey(Value::String("RESUME"), DataType::Text()));
  EXPECT_EQ(MakeKey(Value::Double(-0.0), DataType::Double()),
            MakeKey(Value::Double(0), DataType::Float()));
}

TEST(KeyValueTest, ReportsOperandsThatNoColumnValueEquals) {
  Value converted;
  const auto convert = [&](const Value& operand, const DataType& column) {
    return ConvertToKeyValue(operand, column, {}, &converted);
  };
  EXPECT_EQ(convert(Value::String("-7.5"), DataType::BigInt()), KeyMatch::kRoundedDown);
  EXPECT_EQ(converted.GetInt(), -8);
  EXPECT_EQ(convert(Value::Int(-1), DataType::BigInt(true)), KeyMatch::kRoundedUp);
  EXPECT_EQ(convert(Value::String("2024-01-01 00:00:01"), DataType::Temporal(TypeId::kDate)),
            KeyMatch::kRoundedDown);
  EXPECT_EQ(convert(Value::Null(), DataType::BigInt()), KeyMatch::kNull);
  EXPECT_EQ(convert(Value::Int(7), DataType::Varchar(9)), KeyMatch::kUnusable);
  EXPECT_EQ(convert(Value::Double(0x1p60), DataType::BigInt()), KeyMatch::kUnusable);
}

TEST(IntegerKeyPartTest, ReadingReturnsWhatWasAppendedAndRefusesTruncatedParts) {
  for (const Value& value : {Value::Int(INT64_MIN), Value::Int(-257), Value::Int(-1),
                             Value::Uint(0), Value::Uint(256), Value::Uint(UINT64_MAX)}) {
    std::string key;
    AppendKeyPart(value, DataType::BigInt(), SortOrder::kAscending, &key);
    std::string_view remaining = key;
    const Value result = ReadIntegerKeyPart(&remaining).value_or(Value::Null());
    ASSERT_EQ(result.kind(), value.kind());
    EXPECT_EQ(result.GetUint(), value.GetUint());
    EXPECT_EQ(remaining, "");
    remaining = std::string_view(key).substr(0, key.size() - 1);
    EXPECT_FALSE(ReadIntegerKeyPart(&remaining).has_value());
  }
}

}  // namespace
}  // namespace twinleaf
