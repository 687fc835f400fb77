#include "types/row_encoding.h"

#include <bit>

#include "types/value_tags.h"

namespace twinleaf {
namespace {

int GetSignedSize(int64_t number) {
  return std::bit_width(static_cast<uint64_t>(number < 0 ? ~number : number)) / 8 + 1;
}

void WriteTagged(int tag, uint64_t bits, int size, ByteWriter& writer) {
  char bytes[1 + sizeof(bits)] = {static_cast<char>(tag)};
  std::memcpy(bytes + 1, &bits, sizeof(bits));
  writer.WriteRaw({bytes, static_cast<size_t>(1 + size)});
}

void WritePrefixed(ValueTag tag, std::string_view bytes, ByteWriter& writer) {
  writer.WriteFixed(tag);
  writer.WriteString(bytes);
}

// Loads 1 to 8 bytes into the upper end of the result, without a loop or a read past `bytes`.
[[gnu::always_inline]] inline uint64_t LoadUpper(std::string_view bytes) {
  const size_t size = bytes.size();
  if (size >= 4) {
    uint32_t low = 0;
    uint32_t high = 0;
    std::memcpy(&low, bytes.data(), sizeof(low));
    std::memcpy(&high, bytes.data() + size - 4, sizeof(high));
    return uint64_t{high} << 32 | uint64_t{low} << (64 - 8 * size);
  }
  const auto get_shifted_byte = [&](size_t index) {
    return uint64_t{static_cast<uint8_t>(bytes[index])} << (64 - 8 * (size - index));
  };
  return get_shifted_byte(0) | get_shifted_byte(size / 2) | get_shifted_byte(size - 1);
}

[[gnu::always_inline]] inline int64_t LoadSigned(std::string_view bytes) {
  return static_cast<int64_t>(LoadUpper(bytes)) >> (64 - 8 * bytes.size());
}

// Returns false for an invalid payload.
[[gnu::always_inline]] inline bool DecodePayload(uint8_t tag, std::string_view payload,
                                                 Value* value) {
  if (tag >= kShortStringTag || (tag == kLongStringTag && payload.size() > Value::kMaxMarkedSize)) {
    value->SetString(payload);
  } else if (tag >= kSmallIntTag) {
    value->SetInt(tag - kSmallIntTag);
  } else if (tag >= kDecimalTag) {
    const auto scale = static_cast<uint8_t>(payload[0]);
    if (scale > Decimal::kMaxScale) return false;
    payload.remove_prefix(1);
    value->SetDecimal(LoadSigned(payload), scale);
  } else if (tag == kNullTag) {
    value->SetNull();
  } else if (tag < kUintTag) {
    value->SetInt(LoadSigned(payload));
  } else if (tag < kDoubleTag) {
    value->SetUint(LoadUpper(payload) >> (64 - 8 * payload.size()));
  } else if (tag <= kTimeTag) {
    value->SetScalar(kFixedSizeKinds[tag - kDoubleTag], LoadUpper(payload));
  } else if (tag == kLongStringTag) {
    *value = Value::MakeMarkedString(payload);
  } else if (tag == kJsonTag) {
    value->SetBytes(ValueKind::kJson, payload);
  } else {
    const std::optional<Decimal> number = Decimal::Parse(payload);
    if (!number) return false;
    value->SetDecimal(*number);
  }
  return true;
}

[[gnu::always_inline]] inline void ReadInline(ByteReader& reader, Value* value) {
  const auto tag = reader.ReadFixed<uint8_t>();
  const std::string_view payload = ReadPayload(tag, reader);
  if (!reader.ok() || !DecodePayload(tag, payload, value)) [[unlikely]] {
    reader.MarkFailed();
    value->SetNull();
  }
}

}  // namespace

void WriteValue(const Value& value, ByteWriter& writer) {
  switch (value.kind()) {
    case ValueKind::kNull:
      return writer.WriteFixed(kNullTag);
    case ValueKind::kInt: {
      if (value.GetUint() < kShortStringTag - kSmallIntTag) {
        return writer.output()->push_back(static_cast<char>(kSmallIntTag + value.GetInt()));
      }
      const int size = GetSignedSize(value.GetInt());
      return WriteTagged(kIntTag + size - 1, value.GetUint(), size, writer);
    }
    case ValueKind::kUint: {
      const int size = (std::bit_width(value.GetUint() | 1) + 7) / 8;
      return WriteTagged(kUintTag + size - 1, value.GetUint(), size, writer);
    }
    case ValueKind::kDouble:
      return WriteTagged(kDoubleTag, value.GetUint(), 8, writer);
    case ValueKind::kDecimal: {
      const Decimal number = value.GetDecimal();
      const auto coefficient = static_cast<int64_t>(number.coefficient());
      if (number.is_wide() || coefficient != number.coefficient()) {
        return WritePrefixed(kLongDecimalTag, number.ToString(), writer);
      }
      const int size = GetSignedSize(coefficient);
      writer.output()->push_back(static_cast<char>(kDecimalTag + size - 1));
      return WriteTagged(number.scale(), coefficient, size, writer);
    }
    case ValueKind::kDate:
      return WriteTagged(kDateTag, value.GetUint() >> 32, 4, writer);
    case ValueKind::kDateTime:
      return WriteTagged(kDateTimeTag, value.GetUint(), 8, writer);
    case ValueKind::kTimestamp:
      return WriteTagged(kTimestampTag, value.GetUint(), 8, writer);
    case ValueKind::kTime:
      return WriteTagged(kTimeTag, value.GetUint(), 8, writer);
    case ValueKind::kString: {
      const std::string_view bytes = value.GetString();
      if (bytes.size() >= 0x80 || value.IsMarked())
        return WritePrefixed(kLongStringTag, bytes, writer);
      writer.output()->push_back(static_cast<char>(kShortStringTag + bytes.size()));
      return writer.WriteRaw(bytes);
    }
    case ValueKind::kJson:
      return WritePrefixed(kJsonTag, value.GetString(), writer);
  }
}

void ReadValue(ByteReader& reader, Value* value) { ReadInline(reader, value); }

void WriteValues(RowView values, ByteWriter& writer) {
  for (const Value& value : values) WriteValue(value, writer);
}

void ReadValues(ByteReader& reader, std::span<Value> values) {
  for (Value& value : values) ReadValue(reader, &value);
}

size_t ReadSelectedValues(ByteReader& reader, std::span<const int32_t> slots,
                          std::span<Value> row) {
  ByteReader local_reader = reader;  // Stores to `row` cannot alias it, so it stays in registers.
  size_t count = 0;
  for (; count < slots.size() && !local_reader.empty(); ++count) {
    if (slots[count] < 0) {
      ReadPayload(local_reader.ReadFixed<uint8_t>(), local_reader);
    } else {
      ReadInline(local_reader, &row[slots[count]]);
    }
  }
  reader = local_reader;
  return count;
}

}  // namespace twinleaf
