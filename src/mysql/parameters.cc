#include "mysql/parameters.h"

#include <cmath>

#include "base/errors.h"
#include "mysql/packet.h"
#include "types/conversion.h"
#include "types/data_type.h"
#include "types/format.h"
#include "types/latin1.h"

namespace twinleaf::mysql {
namespace {

constexpr uint8_t kHasParameterCount = 0x08;
constexpr uint8_t kUnsignedFlag = 0x80;

Status MakeMalformedError(std::string_view cause) {
  return MakeError(errors::kMalformedPacket, "Malformed communication packet: {}", cause);
}

Status MakeInvalidValueError(std::string_view type_name) {
  return MakeError(errors::kInvalidArgument, "A parameter holds an invalid {} value", type_name);
}

bool IsBlob(FieldType type) { return type >= FieldType::kTinyBlob && type <= FieldType::kBlob; }

// Integers of one signedness share a plan, whatever their width on the wire.
template <typename Signed>
void ReadInteger(MessageReader& reader, bool is_unsigned, Value* value) {
  const auto bits = reader.ReadFixed<std::make_unsigned_t<Signed>>();
  if (!is_unsigned) {
    value->SetInt(static_cast<Signed>(bits));
  } else {
    value->SetUint(bits);
  }
}

Status SetDouble(double number, Value* value) {
  if (!std::isfinite(number)) return MakeInvalidValueError("DOUBLE");
  value->SetDouble(number);
  return OkStatus();
}

// Trailing fields that are zero are omitted, and a reader returns zero for them.
Status DecodeDateTime(std::string_view bytes, bool is_date, Value* value) {
  MessageReader fields(bytes);
  DateTime time{fields.ReadFixed<uint16_t>(),
                fields.ReadByte(),
                fields.ReadByte(),
                fields.ReadByte(),
                fields.ReadByte(),
                fields.ReadByte()};
  const auto fraction = fields.ReadFixed<uint32_t>();
  if (fraction >= kMicrosecondsPerSecond || !time.IsValid()) {
    return MakeInvalidValueError("DATETIME");
  }
  time.microsecond = static_cast<int>(fraction);
  *value = is_date ? Value::FromDate(time) : Value::FromDateTime(time);
  if (is_date || fields.empty()) return OkStatus();
  // Only text can carry a UTC offset to the conversion that knows the session's time zone.
  const int offset_minutes = static_cast<int16_t>(fields.ReadFixed<uint16_t>());
  value->SetString(fmt::format("{}{}{:02}:{:02}", FormatValue(*value, GetLiteralType(*value), {}),
                               offset_minutes < 0 ? '-' : '+', std::abs(offset_minutes) / 60,
                               std::abs(offset_minutes) % 60));
  return OkStatus();
}

Status DecodeTime(std::string_view bytes, Value* value) {
  MessageReader fields(bytes);
  const bool is_negative = fields.ReadBool();
  Int128 magnitude = Int128{fields.ReadFixed<uint32_t>()} * kMicrosecondsPerDay;
  for (const int64_t unit :
       {kMicrosecondsPerHour, kMicrosecondsPerMinute, kMicrosecondsPerSecond}) {
    magnitude += fields.ReadByte() * unit;
  }
  magnitude += fields.ReadFixed<uint32_t>();
  if (magnitude > kMaxTime) return MakeInvalidValueError("TIME");
  *value = Value::Time(static_cast<int64_t>(is_negative ? -magnitude : magnitude));
  return OkStatus();
}

Status DecodeDecimal(std::string_view text, Value* value) {
  const std::optional<Decimal> number = Decimal::Parse(text);
  if (!number || number->GetIntegerDigits() > kMaxDecimalPrecision) {
    return MakeInvalidValueError("DECIMAL");
  }
  value->SetDecimal(number->Rescale(std::min(number->scale(), kMaxDecimalScale)));
  return OkStatus();
}

Status ReadValue(MessageReader& reader, ParameterType type, Value* value) {
  switch (type.type) {
    case FieldType::kNull:
      value->SetNull();
      break;
    case FieldType::kTiny:
      ReadInteger<int8_t>(reader, type.is_unsigned, value);
      break;
    case FieldType::kShort:
    case FieldType::kYear:
      ReadInteger<int16_t>(reader, type.is_unsigned, value);
      break;
    case FieldType::kLong:
    case FieldType::kInt24:
      ReadInteger<int32_t>(reader, type.is_unsigned, value);
      break;
    case FieldType::kLongLong:
      ReadInteger<int64_t>(reader, type.is_unsigned, value);
      break;
    case FieldType::kFloat:
      return SetDouble(reader.ReadFixed<float>(), value);
    case FieldType::kDouble:
      return SetDouble(reader.ReadFixed<double>(), value);
    case FieldType::kDate:
    case FieldType::kDateTime:
    case FieldType::kTimestamp:
      return DecodeDateTime(reader.ReadLengthEncodedString(), type.type == FieldType::kDate, value);
    case FieldType::kTime:
      return DecodeTime(reader.ReadLengthEncodedString(), value);
    case FieldType::kDecimal:
    case FieldType::kNewDecimal:
      return DecodeDecimal(reader.ReadLengthEncodedString(), value);
    default:
      value->SetString(reader.ReadLengthEncodedString());
  }
  return OkStatus();
}

// Reads the NULL bitmap, the types and the values of `count` parameters and query attributes.
Status ReadValues(MessageReader& reader, uint64_t count, bool has_names, ParameterState* state,
                  Row* values) {
  if (count < state->count || count > UINT16_MAX) {
    return MakeMalformedError(fmt::format("{} parameters, expected {}", count, state->count));
  }
  if (count == 0) {
    values->clear();
    return OkStatus();
  }
  const std::string_view null_bitmap = reader.ReadRaw((count + 7) / 8);
  if (reader.ReadBool()) {
    state->types.clear();
    state->blob_indexes.clear();
    while (state->types.size() < count && reader.ok()) {
      state->types.push_back({reader.ReadFixed<FieldType>(), reader.ReadByte() >= kUnsignedFlag});
      if (has_names) reader.ReadLengthEncodedString();
      if (IsBlob(state->types.back().type) && state->types.size() <= state->count) {
        state->blob_indexes.push_back(state->types.size() - 1);
      }
    }
  }
  if (!reader.ok() || state->types.size() < count) {
    return MakeMalformedError("the parameter types are missing");
  }
  values->resize(count);
  for (size_t i = 0; i < count; ++i) {
    if (const auto data = state->long_data.find(i); data != state->long_data.end()) {
      (*values)[i].SetString(data->second);
    } else if (null_bitmap[i / 8] >> i % 8 & 1) {
      (*values)[i].SetNull();
    } else {
      TL_RETURN_IF_ERROR(ReadValue(reader, state->types[i], &(*values)[i]));
    }
  }
  values->resize(state->count);
  return reader.ok() ? OkStatus() : MakeMalformedError("a parameter value is truncated");
}

}  // namespace

Status ReadParameters(std::string_view arguments, uint32_t capabilities, ParameterState* state,
                      Row* values) {
  MessageReader reader(arguments);
  const uint8_t flags = reader.ReadByte();
  reader.ReadFixed<uint32_t>();  // The iteration count, which is always 1.
  const bool has_names = capabilities & capability::kQueryAttributes;
  const bool has_count = has_names && (state->count > 0 || (flags & kHasParameterCount));
  const uint64_t count =
      has_count && !reader.empty() ? reader.ReadLengthEncodedInteger() : state->count;
  if (!reader.ok()) return MakeMalformedError("COM_STMT_EXECUTE is truncated");
  return ReadValues(reader, count, has_names, state, values);
}

bool DecodeLatin1Parameters(const ParameterState& state, Row* values) {
  bool has_changed = false;
  for (size_t i = 0; i < values->size(); ++i) {
    Value& value = (*values)[i];
    if (value.kind() != ValueKind::kString || IsBlob(state.types[i].type)) continue;
    const std::string text = DecodeLatin1(value.GetString());
    has_changed |= text.size() != value.GetString().size();
    value.SetString(text);
  }
  return has_changed;
}

StatusOr<std::string_view> ReadQueryText(std::string_view arguments, uint32_t capabilities) {
  if ((capabilities & capability::kQueryAttributes) == 0) return arguments;
  MessageReader reader(arguments);
  const uint64_t count = reader.ReadLengthEncodedInteger();
  reader.ReadLengthEncodedInteger();  // The number of parameter sets, which is always 1.
  if (!reader.ok()) return MakeMalformedError("COM_QUERY lacks its attribute count");
  if (count > 0) {
    ParameterState state;
    Row attributes;
    TL_RETURN_IF_ERROR(ReadValues(reader, count, true, &state, &attributes));
  }
  return reader.remaining();
}

}  // namespace twinleaf::mysql
