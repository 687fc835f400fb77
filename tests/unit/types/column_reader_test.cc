#include "types/column_reader.h"

#include <gtest/gtest.h>

#include <array>
#include <random>
#include <string>
#include <vector>

#include "types/row_encoding.h"

namespace twinleaf {
namespace {

constexpr uint8_t kHeader = 1;
constexpr uint32_t kColumnCount = 3;

Value DrawValue(uint64_t kind_index, std::mt19937_64& random) {
  const int shift = static_cast<int>(random() % 64);
  const int64_t number = static_cast<int64_t>(random()) >> shift;
  const std::array values = {Value::Int(number),
                             Value::Uint(number & INT64_MAX),
                             Value::Double(static_cast<double>(number)),
                             Value::FromDecimal(Decimal(number, 2)),
                             Value::FromDate({.year = 9999, .month = 12, .day = 31}),
                             Value::Time(number),
                             Value::String(std::string(3 * shift, 'a'))};
  return random() % 4 == 0 ? Value() : values[kind_index % values.size()];
}

// Each row has an allocation of its exact size, so that AddressSanitizer sees a read beyond it.
std::vector<std::vector<char>> DrawRows(bool is_damaged, std::mt19937_64& random) {
  const uint64_t kinds = random();
  std::vector<std::vector<char>> rows(3);
  for (std::vector<char>& row : rows) {
    std::string bytes(1, kHeader);
    ByteWriter writer(&bytes);
    for (uint32_t i = 0; i < kColumnCount; ++i)
      WriteValue(DrawValue(kinds >> 8 * i, random), writer);
    if (is_damaged && random() % 2 == 0)
      bytes[random() % bytes.size()] = static_cast<char>(random());
    if (is_damaged && random() % 4 == 0) bytes.resize(random() % bytes.size());
    row.assign(bytes.begin(), bytes.end());
  }
  return rows;
}

TEST(ColumnReaderTest, AgreesWithReadValueOrRefusesADamagedRow) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 20'000; ++round) {
    const bool is_damaged = round % 2 == 0;
    const uint32_t ordinal = random() % kColumnCount;
    const auto rows = DrawRows(is_damaged, random);
    std::vector<Cursor::Entry> entries(rows.size());
    for (size_t i = 0; i < rows.size(); ++i) entries[i].value = {rows[i].data(), rows[i].size()};

    ColumnReader columns({ordinal});
    ScalarVector vector;
    std::vector<std::string_view> texts(rows.size());
    const bool is_located = columns.SelectRows(entries, kHeader) && columns.LocateColumn(0);
    const bool has_scalars = is_located && columns.ReadScalars(0, vector);
    if (!has_scalars && !(is_located && columns.ReadTexts(0, texts, vector))) {
      ASSERT_TRUE(is_damaged) << round;
      continue;
    }
    std::vector<int32_t> slots(ordinal, -1);
    slots.push_back(0);
    for (size_t i = 0; i < rows.size(); ++i) {
      ByteReader reader(entries[i].value.substr(1));
      Row expected(1);
      ASSERT_EQ(ReadSelectedValues(reader, slots, expected), slots.size()) << round;
      Value actual = Value::String(texts[i]);
      if (has_scalars || vector.is_null[i] != 0) vector.DecodeValue(i, &actual);
      ASSERT_TRUE(reader.ok() && actual == expected[0]) << round;
    }
  }
}

}  // namespace
}  // namespace twinleaf
