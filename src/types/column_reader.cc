#include "types/column_reader.h"

#include <algorithm>
#include <cstring>
#include <numeric>
#include <utility>

#include "base/bytes.h"
#include "types/value_tags.h"

namespace twinleaf {
namespace {

// How to get a scalar from the eight bytes that end with its encoding.
struct ScalarLayout {
  uint8_t encoded_size = 1;  // With the tag.
  uint8_t unused_bit_count = 56;
  uint8_t bias = 0;
  ValueKind kind = ValueKind::kString;  // For all values that are no scalars.
};

constexpr auto kScalarLayouts = [] {
  std::array<ScalarLayout, 256> layouts{};
  const auto describe = [&](int tag, ValueKind kind, int size) {
    layouts[tag] = {static_cast<uint8_t>(1 + kPayloadSizes[tag]),
                    static_cast<uint8_t>(64 - 8 * size), 0, kind};
  };
  layouts[kNullTag].kind = ValueKind::kNull;
  for (int size = 1; size <= 8; ++size) {
    describe(kIntTag + size - 1, ValueKind::kInt, size);
    describe(kUintTag + size - 1, ValueKind::kUint, size);
    describe(kDecimalTag + size - 1, ValueKind::kDecimal, size);
  }
  for (int tag = kDoubleTag; tag <= kTimeTag; ++tag)
    describe(tag, kFixedSizeKinds[tag - kDoubleTag], kPayloadSizes[tag]);
  for (int tag = kSmallIntTag; tag < kShortStringTag; ++tag)
    layouts[tag] = {.bias = kSmallIntTag, .kind = ValueKind::kInt};
  return layouts;
}();

uint8_t LoadTag(const char* position) { return static_cast<uint8_t>(*position); }

// Returns null if the value at `position` is malformed.
[[gnu::noinline]] const char* SkipIrregularValue(const char* position, const char* end) {
  ByteReader reader({position + 1, end});
  ReadPayload(LoadTag(position), reader);
  return reader.ok() ? end - reader.remaining().size() : nullptr;
}

}  // namespace

ColumnReader::ColumnReader(std::vector<uint32_t> ordinals)
    : ordinals_(std::move(ordinals)), columns_(ordinals_.size()) {}

bool ColumnReader::SelectRows(std::span<const Cursor::Entry> entries, uint8_t header) {
  located_count_ = 0;
  row_count_ = entries.size();
  std::iota(selection_.begin(), selection_.end(), uint8_t{0});
  if (ordinals_.empty()) return true;
  for (size_t i = 0; i < entries.size(); ++i) {
    std::string_view row = entries[i].value;
    if (row.empty() || LoadTag(row.data()) != header) return false;
    row.remove_prefix(1);
    if (row.size() < sizeof(uint64_t)) [[unlikely]] {
      row = {short_rows_[i].data(), row.copy(short_rows_[i].data(), row.size())};
    }
    begins_[i] = row.data();
    ends_[i] = row.data() + row.size();
  }
  return true;
}

void ColumnReader::FilterRows(const ScalarVector& condition) {
  size_t kept_count = 0;
  for (size_t i = 0, count = row_count_; i < count; ++i) {
    selection_[kept_count] = selection_[i];
    kept_count += condition.scalars[i] != 0 ? 1 : 0;
  }
  row_count_ = kept_count;
}

bool ColumnReader::LocateNextColumns(size_t last_column) {
  for (; located_count_ <= last_column; ++located_count_) {
    const bool is_first = located_count_ == 0;
    const Pointers* positions = is_first ? &begins_ : &columns_[located_count_ - 1];
    Pointers& column = columns_[located_count_];
    for (uint32_t ordinal = is_first ? 0 : ordinals_[located_count_ - 1];
         ordinal < ordinals_[located_count_]; ++ordinal) {
      if (!SkipValues(*std::exchange(positions, &column), column)) return false;
    }
    if (positions != &column) column = *positions;
  }
  return true;
}

bool ColumnReader::SkipValues(const Pointers& positions, Pointers& next_positions) const {
  for (const uint8_t row : selection()) {
    const char* position = positions[row];
    const size_t remaining_size = ends_[row] - position;
    if (remaining_size != 0) [[likely]] {
      const size_t payload_size = kPayloadSizes[LoadTag(position)];
      if (payload_size < std::min<size_t>(remaining_size, kPrefixedSize)) [[likely]] {
        position += 1 + payload_size;
      } else if (position = SkipIrregularValue(position, ends_[row]); position == nullptr) {
        return false;
      }
    }
    next_positions[row] = position;
  }
  return true;
}

bool ColumnReader::ReadScalars(size_t column, ScalarVector& vector) const {
  const Pointers& positions = columns_[column];
  vector.format = {};
  for (const uint8_t row : selection()) {
    if (positions[row] == ends_[row]) return false;
    vector.format.kind = kScalarLayouts[LoadTag(positions[row])].kind;
    if (vector.format.kind == ValueKind::kDecimal && ends_[row] - positions[row] > 1)
      vector.format.scale = positions[row][1];
    if (vector.format.kind != ValueKind::kNull) break;
  }
  switch (vector.format.kind) {
    case ValueKind::kString:
      return false;
    case ValueKind::kUint:
      return ReadScalarsOfKind<ValueKind::kUint>(positions, vector);
    case ValueKind::kDecimal:
      return vector.format.scale <= Decimal::kMaxScale &&
             ReadScalarsOfKind<ValueKind::kDecimal>(positions, vector);
    case ValueKind::kDate:
      return ReadScalarsOfKind<ValueKind::kDate>(positions, vector);
    default:  // The bits of the other kinds are stored like those of an integer.
      return ReadScalarsOfKind<ValueKind::kInt>(positions, vector);
  }
}

template <ValueKind Kind>
bool ColumnReader::ReadScalarsOfKind(const Pointers& positions, ScalarVector& vector) const {
  const ScalarFormat format = vector.format;
  for (size_t i = 0, count = row_count_; i < count; ++i) {
    const uint8_t row = selection_[i];
    const char* const position = positions[row];
    if (position == ends_[row]) return false;
    const ScalarLayout& layout = kScalarLayouts[LoadTag(position)];
    if (layout.encoded_size > ends_[row] - position) return false;
    const bool is_null = layout.kind == ValueKind::kNull;
    const size_t end_offset = position + layout.encoded_size - begins_[row];
    const size_t word_end_offset = std::max(end_offset, sizeof(uint64_t));
    uint64_t word = 0;
    std::memcpy(&word, begins_[row] + word_end_offset - sizeof(word), sizeof(word));
    word <<= 8 * (word_end_offset - end_offset);

    bool has_format = layout.kind == format.kind;
    int64_t scalar = static_cast<int64_t>(word) >> layout.unused_bit_count;
    if constexpr (Kind == ValueKind::kUint) {
      scalar = static_cast<int64_t>(word >> layout.unused_bit_count);
      has_format &= scalar >= 0;
    } else if constexpr (Kind == ValueKind::kDecimal) {
      has_format &= LoadTag(position + (has_format ? 1 : 0)) == format.scale;
    } else if constexpr (Kind == ValueKind::kDate) {
      scalar <<= 32;
    } else {
      scalar -= layout.bias;
    }
    if (!(has_format | is_null)) return false;
    vector.scalars[i] = scalar;
    vector.is_null[i] = is_null ? 1 : 0;
  }
  return true;
}

bool ColumnReader::ReadTexts(size_t column, std::span<std::string_view> texts,
                             ScalarVector& vector) const {
  for (size_t i = 0, count = row_count_; i < count; ++i) {
    ByteReader reader(GetRemainingBytes(column, i));
    if (reader.empty()) return false;
    const auto tag = reader.ReadFixed<uint8_t>();
    texts[i] = ReadPayload(tag, reader);
    if (!reader.ok()) return false;
    if (static_cast<int8_t>(tag) > kNullTag &&
        (tag != kLongStringTag || texts[i].size() <= Value::kMaxMarkedSize)) {
      return false;
    }
    vector.scalars[i] = 0;
    vector.is_null[i] = tag == kNullTag ? 1 : 0;
  }
  return true;
}

}  // namespace twinleaf
