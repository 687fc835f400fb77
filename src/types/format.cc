#include "types/format.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <charconv>
#include <cmath>
#include <iterator>

#include "types/coercion.h"
#include "types/conversion.h"
#include "types/json.h"
#include "types/utf8.h"

namespace twinleaf {
namespace {

// Rewrites "[-]d.ddde±xx" as MySQL prints it: positional for exponents from -15 to 14, unless
// `needs_exponent`.
std::string FormatScientific(std::string_view scientific, bool needs_exponent = false) {
  const bool negative = scientific.starts_with('-');
  const size_t exponent_offset = scientific.find('e');
  if (exponent_offset == std::string_view::npos) return "0";  // Infinity and NaN are no SQL values.
  const int exponent = std::stoi(std::string(scientific.substr(exponent_offset + 1)));
  std::string digits;
  std::ranges::copy_if(scientific.substr(0, exponent_offset), std::back_inserter(digits), IsDigit);
  while (digits.size() > 1 && digits.back() == '0') digits.pop_back();
  const auto digit_count = static_cast<int>(digits.size());
  const int integer_digits = exponent + 1;
  if (needs_exponent || integer_digits < -14 ||
      (integer_digits > 15 && digit_count <= integer_digits)) {
    if (digit_count > 1) digits.insert(1, ".");
    digits += fmt::format("e{}", exponent);
  } else if (integer_digits <= 0) {
    digits.insert(0, "0." + std::string(-integer_digits, '0'));
  } else if (integer_digits < digit_count) {
    digits.insert(integer_digits, ".");
  } else {
    digits.append(integer_digits - digit_count, '0');
  }
  return negative ? "-" + digits : digits;
}

void AppendDouble(double number, const DataType& type, std::string* output) {
  if (type.IsFloatingPoint() && type.scale < kFloatingScale) {
    // Digits beyond the shortest form are zeros, not the binary expansion.
    const Decimal shortest = Decimal::FromDouble(number);
    const bool is_exact = shortest.scale() <= type.scale && std::abs(number) < 1e80 && number != 0;
    output->append(is_exact ? shortest.Rescale(type.scale).ToString()
                            : fmt::format("{:.{}f}", number, type.scale));
  } else if (type.id == TypeId::kFloat) {
    output->append(FormatScientific(fmt::format("{:.5e}", number)));
  } else {
    output->append(FormatDouble(number));
  }
}

void AppendUnsigned(uint64_t number, const DataType& type, std::string* output) {
  if (type.id == TypeId::kBit) {
    for (int byte = static_cast<int>(type.length + 7) / 8 - 1; byte >= 0; --byte) {
      output->push_back(static_cast<char>(number >> (8 * byte)));
    }
  } else if (type.id == TypeId::kYear && number == 0) {
    output->append("0000");
  } else {
    const fmt::format_int digits(number);
    output->append(digits.data(), digits.size());
  }
}

}  // namespace

void AppendValueText(const Value& value, const DataType& type, TimeZone time_zone,
                     std::string* output) {
  switch (value.kind()) {
    case ValueKind::kNull:
      output->append("NULL");
      break;
    case ValueKind::kInt: {
      const fmt::format_int digits(value.GetInt());
      output->append(digits.data(), digits.size());
      break;
    }
    case ValueKind::kUint:
      AppendUnsigned(value.GetUint(), type, output);
      break;
    case ValueKind::kDouble:
      AppendDouble(value.GetDouble(), type, output);
      break;
    case ValueKind::kDecimal: {
      const Decimal number = value.GetDecimal();
      output->append(
          (type.id == TypeId::kDecimal ? number.Rescale(type.scale) : number).ToString());
      break;
    }
    case ValueKind::kDate:
      AppendDate(value.GetDateTime(), output);
      break;
    case ValueKind::kDateTime:
    case ValueKind::kTimestamp:
      AppendDateTime(GetLocalDateTime(value, time_zone), type.scale, output);
      break;
    case ValueKind::kTime:
      AppendTime(value.GetInt(), type.scale, output);
      break;
    case ValueKind::kString:
      output->append(value.GetString());
      break;
    case ValueKind::kJson:
      AppendJsonText(value, output);
      break;
  }
}

std::string FormatValue(const Value& value, const DataType& type, TimeZone time_zone) {
  std::string text;
  AppendValueText(value, type, time_zone, &text);
  return text;
}

std::string FormatDouble(double number) {
  char text[32];
  const auto result = std::to_chars(text, std::end(text), number, std::chars_format::scientific);
  return FormatScientific({text, result.ptr});
}

std::string FormatDouble(double number, size_t width) {
  std::string text = FormatDouble(number);
  if (text.size() <= width) return text;
  char shortest[32];
  const auto result =
      std::to_chars(shortest, std::end(shortest), number, std::chars_format::scientific);
  text = FormatScientific({shortest, result.ptr}, /*needs_exponent=*/true);
  for (int digit_count = 15; text.size() > width; --digit_count) {
    text = FormatScientific(fmt::format("{:.{}e}", number, digit_count), /*needs_exponent=*/true);
  }
  return text;
}

std::string FormatHex(std::string_view bytes) {
  return fmt::format(
      "{:02X}",
      fmt::join(std::span(reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size()), ""));
}

std::string FormatBase64(std::string_view bytes) {
  constexpr size_t kLineLength = 76;
  const std::string encoded = absl::Base64Escape(std::string(bytes));
  std::string lines;
  for (size_t offset = 0; offset < encoded.size(); offset += kLineLength)
    lines.append(offset == 0 ? "" : "\n").append(encoded, offset, kLineLength);
  return lines;
}

std::string FormatLiteral(const Value& value) {
  const DataType type = GetLiteralType(value);
  std::string text = FormatValue(value, type);
  return value.is_null() || type.IsNumeric() ? text : FormatStringLiteral(text);
}

std::string FormatStringLiteral(std::string_view bytes) {
  const bool is_utf8 = GetRepresentablePrefixSize(bytes, kDefaultCollation) == bytes.size();
  return is_utf8 ? QuoteString(bytes) : fmt::format("x'{}'", FormatHex(bytes));
}

std::string QuoteString(std::string_view text) {
  std::string quoted = "'";
  for (const char byte : text) {
    switch (byte) {
      case '\'':
        quoted += "''";
        break;
      case '\\':
        quoted += "\\\\";
        break;
      case '\0':
        quoted += "\\0";
        break;
      case '\n':
        quoted += "\\n";
        break;
      case '\r':
        quoted += "\\r";
        break;
      default:
        quoted += byte;
    }
  }
  return quoted + "'";
}

}  // namespace twinleaf
