#include "types/latin1.h"

#include <unicode/ucnv.h>

#include <algorithm>

namespace twinleaf {
namespace {

constexpr const char* kLatin1Converter = "windows-1252";

std::string ConvertEncoding(std::string_view text, const char* source, const char* target) {
  constexpr size_t kMaxExpansion = 3;
  std::string result(text.size() * kMaxExpansion, '\0');
  UErrorCode error = U_ZERO_ERROR;
  result.resize(
      ucnv_convert(target, source, result.data(), result.size(), text.data(), text.size(), &error));
  return result;
}

}  // namespace

std::string DecodeLatin1(std::string_view text) {
  return ConvertEncoding(text, kLatin1Converter, "UTF-8");
}

std::string EncodeLatin1(std::string_view text) {
  constexpr char kIcuSubstitute = '\x1a';
  std::string result = ConvertEncoding(text, "UTF-8", kLatin1Converter);
  if (text.find(kIcuSubstitute) == std::string_view::npos) {
    std::ranges::replace(result, kIcuSubstitute, '?');
  }
  return result;
}

}  // namespace twinleaf
