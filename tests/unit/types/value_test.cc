#include "types/value.h"

#include <gtest/gtest.h>

#include <random>

#include "types/conversion.h"
#include "types/data_type.pb.h"
#include "types/format.h"
#include "types/latin1.h"

namespace twinleaf {
namespace {

TEST(Latin1Test, ReplacesEachMissingCharacter) {
  EXPECT_EQ(EncodeLatin1("a\u200b\u2764\ufe0f\x1a€"), "a???\x1a\x80");
  for (int number = 0; number < 256; ++number) {
    const std::string byte(1, static_cast<char>(number));
    EXPECT_EQ(EncodeLatin1(DecodeLatin1(byte)), byte);
  }
}

TEST(ValueTest, ChangingAValueLeavesItsCopies) {
  const std::string text(100, 'a');
  Value value = Value::String(text);
  const Value copy = value;
  value.SetString(std::string(90, 'b'));
  EXPECT_EQ(copy.GetString(), text);
  EXPECT_EQ(value.GetString(), std::string(90, 'b'));
}

TEST(ValueTest, ReusesAnUnsharedBufferEvenForAPartOfItself) {
  Value value = Value::String(std::string(50, 'a') + std::string(50, 'b'));
  const char* const buffer = value.GetString().data();
  value.SetString(value.GetString().substr(50));
  EXPECT_EQ(value.GetString().data(), buffer);
  value.SetString(value.GetString().substr(47));
  EXPECT_EQ(value.GetString(), "bbb");
}

TEST(DecimalTest, IdentitiesHoldAcrossTheLimitOf128Bits) {
  std::mt19937 random(1);
  const auto make_number = [&] {
    std::string text = random() % 2 == 0 ? "-1" : "9";
    for (size_t i = random() % 45; i > 0; --i)
      text.push_back(static_cast<char>('0' + random() % 10));
    return *Decimal::Parse(fmt::format("{}e-{}", text, random() % 12));
  };
  for (int i = 0; i < 5000; ++i) {
    const Decimal left = make_number();
    const Decimal right = make_number();
    SCOPED_TRACE(left.ToString() + " " + right.ToString());
    ASSERT_TRUE(left + right - right == left);
    ASSERT_TRUE((left * right).Divide(right, left.scale()) == left);
    ASSERT_EQ(left < right, (left - right).is_negative());
    ASSERT_TRUE(left.Rescale(0, Rounding::kFloor) <= left &&
                left <= left.Rescale(0, Rounding::kCeiling));
    ASSERT_EQ(Value::FromDecimal(left).GetDecimal().ToString(), left.ToString());
  }
}

TEST(DecimalTest, ExtremeExponentsSaturate) {
  EXPECT_EQ(Decimal::Parse("1e99999999999999999999")->ToString(), std::string(81, '9'));
  EXPECT_TRUE(Decimal::Parse("1e-99999999999999999999")->is_zero());
  EXPECT_TRUE(Decimal::Parse("0e99999999999999999999")->is_zero());
  EXPECT_FALSE(Decimal::Parse("1e").has_value());
}

struct AssignmentCase {
  DataType column;
  std::string text;
  uint16_t strict_error;
  std::string stored;  // With IGNORE.
};

TEST(AssignmentTest, StrictModeRefusesWhatIgnoreAdjusts) {
  const AssignmentCase cases[] = {
      {DataType::Integer(TypeId::kTinyInt), "128", 1264, "127"},
      {DataType::Integer(TypeId::kInt, true), "-1", 1264, "0"},
      {DataType::Integer(TypeId::kInt), "12abc", 1265, "12"},
      {DataType::Integer(TypeId::kInt), "", 1366, "0"},
      {DataType::Numeric(4, 2), "-99.995", 1264, "-99.99"},
      {DataType::Varchar(2), "äöü", 1406, "äö"},
      {DataType::Varchar(5), "a\xff", 1366, "a"},
      {DataType::Varchar(5, Collation::kUtf8mb3GeneralCi), "a😀", 1366, "a?"},
      {DataType::Temporal(TypeId::kDate), "2023-02-29", 1292, "0000-00-00"},
      {DataType::Temporal(TypeId::kTimestamp), "2039-01-01", 1292, "0000-00-00 00:00:00"},
      {DataType::Temporal(TypeId::kTime), "839:00:00", 1292, "838:59:59"},
      {DataType::Enum({"a"}), "b", 1265, ""},
      {DataType::Set({"a", "b"}), "B,x,a", 1265, "a,b"},
  };
  for (const auto& [column, text, strict_error, stored] : cases) {
    SCOPED_TRACE(FormatType(column) + " " + text);
    ConversionContext context{.strict = true};
    Value value = Value::String(text);
    EXPECT_EQ(GetErrorCode(AssignToColumn(DataType::Text(), column, {"c"}, context, &value)).number,
              strict_error);
    context.strict = false;
    EXPECT_EQ(AssignToColumn(DataType::Text(), column, {"c"}, context, &value), OkStatus());
    EXPECT_EQ(FormatValue(value, column), stored);
    EXPECT_EQ(context.warnings.count(), 1U);
  }
}

TEST(TimeZoneTest, TimestampsAreStoredInUtc) {
  const DataType column = DataType::Temporal(TypeId::kTimestamp);
  ConversionContext context{.time_zone = *TimeZone::Find("Europe/Berlin")};
  Value value = Value::String("2024-07-01 12:00:00");
  ASSERT_EQ(AssignToColumn(DataType::Text(), column, {"c"}, context, &value), OkStatus());
  EXPECT_EQ(FormatValue(value, column), "2024-07-01 10:00:00");
  EXPECT_EQ(FormatValue(value, column, *TimeZone::Find("-05:30")), "2024-07-01 04:30:00");
  EXPECT_FALSE(context.time_zone.IsUnique({2024, 10, 27, 2, 30}));
}

TEST(TimeZoneTest, RefusesNamesThatAreNoZones) {
  for (const char* name : {"", "+14:01", "Europe", "Nowhere/City", "Europe/../UTC", "/UTC"}) {
    EXPECT_EQ(GetErrorCode(TimeZone::Find(name).status()).number, 1298) << name;
  }
}

TEST(DataTypeTest, RoundTripsAndRefusesMalformedTypes) {
  DataTypeProto proto;
  const DataType type = DataType::Enum({"a", "it's"}, Collation::kUtf8mb4Bin).WithNullable(false);
  EXPECT_EQ(FormatType(type), "enum('a','it''s')");
  ConvertToProto(type, &proto);
  EXPECT_TRUE(*ConvertFromProto(proto) == type);
  proto.clear_members();
  EXPECT_FALSE(ConvertFromProto(proto).ok());
}

}  // namespace
}  // namespace twinleaf
