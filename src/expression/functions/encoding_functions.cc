// Functions that encode, decode and hash strings, addresses and UUIDs.

#include <absl/strings/escaping.h>
#include <arpa/inet.h>
#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/rand.h>
#include <re2/re2.h>
#include <zlib.h>

#include <algorithm>
#include <cctype>
#include <charconv>
#include <limits>
#include <ranges>

#include "base/check.h"
#include "base/errors.h"
#include "base/gtid_set.h"
#include "expression/function.h"
#include "types/format.h"
#include "types/utf8.h"

namespace twinleaf::expression {
namespace {

// Returns NULL, with a warning that is an error in strict mode.
Value ReportIncorrectString(const Invocation& call) {
  return call.Report(MakeError(
      errors::kIncorrectFunctionValue, "Incorrect string value: '{:.128}' for function {}",
      FormatValue(call.arguments[0], call.GetType(0)), call.node.GetFunctionName()));
}

template <int Factor, Collation ResultCollation>
DataType InferExpandedString(const TypeInput& input) {
  return MakeStringType(Factor * (TypeInput{input.arguments, Collation::kBinary}.GetLength(0) + 8),
                        ResultCollation);
}

std::string FormatInBase(uint64_t number, int base) {
  char digits[64];
  std::string text(digits, std::to_chars(digits, std::end(digits), number, base).ptr);
  std::ranges::transform(text, text.begin(),
                         [](char digit) { return static_cast<char>(std::toupper(digit)); });
  return text;
}

Value EncodeHex(const Invocation& call) {
  Value value = call.arguments[0];
  const bool is_number = call.GetType(0).IsNumeric();
  ApplyConversion(call.GetType(0), is_number ? Conversion::kBits : Conversion::kText, call.context,
                  &value);
  if (is_number) return Value::String(FormatInBase(value.GetUint(), 16));
  return value.GetString().size() > kMaxStringSize / 2
             ? call.ReportTooLarge()
             : Value::String(FormatHex(value.GetString()));
}

std::optional<std::string> ParseHex(std::string_view text) {
  if (!std::ranges::all_of(text, [](uint8_t digit) { return std::isxdigit(digit) != 0; }))
    return std::nullopt;
  return absl::HexStringToBytes(std::string(text.size() % 2, '0').append(text));
}

Value DecodeHex(const Invocation& call) {
  const std::optional<std::string> bytes = ParseHex(call.GetString(0));
  return bytes ? Value::String(*bytes) : ReportIncorrectString(call);
}

// A negative base means a signed number.
Value ChangeBase(std::string_view text, int64_t from_base, int64_t to_base) {
  const auto is_valid = [](int64_t base) {
    return (base >= 2 && base <= 36) || (base <= -2 && base >= -36);
  };
  if (text.empty() || !is_valid(from_base) || !is_valid(to_base)) return Value::Null();
  text = TrimWhitespace(text);
  const bool negative = text.starts_with('-');
  if (negative || text.starts_with('+')) text.remove_prefix(1);
  uint64_t number = 0;
  const bool overflows = std::from_chars(text.data(), text.data() + text.size(), number,
                                         static_cast<int>(std::abs(from_base)))
                             .ec == std::errc::result_out_of_range;
  if (overflows) number = negative && from_base > 0 ? 0 : std::numeric_limits<uint64_t>::max();
  if (from_base < 0) number = std::min(number, (uint64_t{1} << 63) - (negative ? 0 : 1));
  if (negative) number = -number;
  const bool prints_sign = to_base < 0 && static_cast<int64_t>(number) < 0;
  return Value::String(
      (prints_sign ? "-" : "") +
      FormatInBase(prints_sign ? -number : number, static_cast<int>(std::abs(to_base))));
}

// BIT values and hexadecimal literals are numbers already.
Value ConvertBase(const Invocation& call, int64_t from_base, int64_t to_base) {
  Value value = call.arguments[0];
  const DataType& type = call.GetType(0);
  if (type.id == TypeId::kBit || type.IsHexLiteral()) {
    ApplyConversion(type, Conversion::kBits, call.context, &value);
    return ChangeBase(fmt::to_string(value.GetUint()), 10, to_base);
  }
  return ChangeBase(FormatValue(value, type, call.context.time_zone), from_base, to_base);
}

Value EncodeBase64(const Invocation& call) {
  const std::string lines = FormatBase64(call.GetString(0));
  return lines.size() > kMaxStringSize ? call.ReportTooLarge() : Value::String(lines);
}

Value DecodeBase64(const Invocation& call) {
  std::string encoded(call.GetString(0));
  std::erase_if(encoded, IsSpace);
  std::string bytes;
  const bool is_valid = encoded.size() % 4 == 0 && encoded.find('.') == std::string::npos &&
                        absl::Base64Unescape(encoded, &bytes);
  return is_valid ? Value::String(bytes) : Value::Null();
}

Value ComputeDigest(std::string_view bytes, const EVP_MD* algorithm) {
  unsigned char digest[EVP_MAX_MD_SIZE];
  unsigned size = 0;
  if (EVP_Digest(bytes.data(), bytes.size(), digest, &size, algorithm, nullptr) != 1)
    return Value::Null();
  return Value::String(absl::BytesToHexString({reinterpret_cast<const char*>(digest), size}));
}

Value ComputeSha2(const Invocation& call) {
  const std::string name = fmt::format("SHA{}", call.GetInt(1) == 0 ? 256 : call.GetInt(1));
  if (name == "SHA224" || name == "SHA256" || name == "SHA384" || name == "SHA512")
    return ComputeDigest(call.GetString(0), EVP_get_digestbyname(name.c_str()));
  return call.Report(MakeError(errors::kIncorrectParameters,
                               "Incorrect parameters in the call to native function 'sha2'"));
}

// AES-128 in ECB mode, MySQL's default. The bytes of the key are folded into 16 with XOR.
template <bool Encrypts>
Value ApplyAes(const Invocation& call) {
  constexpr size_t kBlockSize = 16;
  std::array<unsigned char, kBlockSize> key{};
  for (size_t i = 0; i < call.GetString(1).size(); ++i) key[i % kBlockSize] ^= call.GetString(1)[i];
  const std::string_view input = call.GetString(0);
  if (input.size() > kMaxStringSize - kBlockSize) return call.ReportTooLarge();
  std::string output(input.size() + kBlockSize, '\0');
  auto* const bytes = reinterpret_cast<unsigned char*>(output.data());
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher(EVP_CIPHER_CTX_new(),
                                                                               EVP_CIPHER_CTX_free);
  int size = 0;
  int final_size = 0;
  if (EVP_CipherInit(cipher.get(), EVP_aes_128_ecb(), key.data(), nullptr, Encrypts ? 1 : 0) != 1 ||
      EVP_CipherUpdate(cipher.get(), bytes, &size,
                       reinterpret_cast<const unsigned char*>(input.data()),
                       static_cast<int>(input.size())) != 1 ||
      EVP_CipherFinal(cipher.get(), bytes + size, &final_size) != 1) {
    ERR_clear_error();  // TLS connections of this thread read the same queue.
    return Value::Null();
  }
  output.resize(size + final_size);
  return Value::String(output);
}

Value GenerateRandomBytes(const Invocation& call) {
  constexpr int64_t kMaxCount = 1024;
  if (call.GetInt(0) < 1 || call.GetInt(0) > kMaxCount) {
    return call.Fail(
        MakeError(errors::kResultOutOfRange, "length value is out of range in 'random_bytes'"));
  }
  std::string bytes(call.GetInt(0), '\0');
  TL_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()),
                      static_cast<int>(bytes.size())) == 1);
  return Value::String(bytes);
}

Value ComputeCrc32(const Invocation& call) {
  const std::string_view bytes = call.GetString(0);
  return Value::Uint(crc32_z(0, reinterpret_cast<const Bytef*>(bytes.data()), bytes.size()));
}

// In a short form such as 127.1, the last number is the last byte.
Value ParseIpv4Number(const Invocation& call) {
  uint64_t leading = 0;
  uint8_t last = 0;
  int count = 0;
  for (const auto part : std::views::split(call.GetString(0), '.')) {
    leading = leading << 8 | last;
    last = 0;
    const auto [end, error] = std::from_chars(part.data(), part.data() + part.size(), last);
    if ((error != std::errc() && !part.empty()) || end != part.data() + part.size() || ++count > 4)
      return ReportIncorrectString(call);
  }
  return count == 0 || call.GetString(0).ends_with('.')
             ? ReportIncorrectString(call)
             : Value::Uint(leading << 8 * (5 - count) | last);
}

Value FormatIpv4Number(const Invocation& call) {
  const uint64_t number = call.arguments[0].GetUint();
  if (number >> 32 != 0) return ReportIncorrectString(call);
  return Value::String(fmt::format("{}.{}.{}.{}", number >> 24, number >> 16 & 0xff,
                                   number >> 8 & 0xff, number & 0xff));
}

// Returns 4 or 16 bytes, or none for invalid text.
std::string ParseAddress(std::string_view text) {
  if (text.size() >= INET6_ADDRSTRLEN) return "";
  // inet_pton() refuses the leading zeros of a decimal byte.
  static const RE2 dotted_pattern(R"((.*:|)(\d{1,3})\.(\d{1,3})\.(\d{1,3})\.(\d{1,3}))");
  std::string normalized(text);
  std::string groups;
  if (std::array<int, 4> parts{}; RE2::FullMatch(normalized, dotted_pattern, &groups, parts.data(),
                                                 &parts[1], &parts[2], &parts[3])) {
    normalized = fmt::format("{}{}", groups, fmt::join(parts, "."));
  }
  const bool is_ipv6 = text.find(':') != std::string_view::npos;
  std::string bytes(is_ipv6 ? 16 : 4, '\0');
  const bool is_valid =
      text.find('\0') == std::string_view::npos &&
      inet_pton(is_ipv6 ? AF_INET6 : AF_INET, normalized.c_str(), bytes.data()) == 1;
  return is_valid ? bytes : "";
}

Value EncodeAddress(const Invocation& call) {
  const std::string bytes = ParseAddress(call.GetString(0));
  return bytes.empty() ? ReportIncorrectString(call) : Value::String(bytes);
}

Value FormatAddress(const Invocation& call) {
  const std::string_view bytes = call.GetString(0);
  if (!call.GetType(0).IsBinaryString() || (bytes.size() != 4 && bytes.size() != 16))
    return ReportIncorrectString(call);
  char buffer[INET6_ADDRSTRLEN];
  std::string text =
      inet_ntop(bytes.size() == 4 ? AF_INET : AF_INET6, bytes.data(), buffer, sizeof(buffer));
  // Unlike inet_ntop(), MySQL also compresses a single zero group.
  static const RE2 zero_group_pattern("(^|:)0(:|$)");
  if (text.find("::") == std::string::npos) RE2::Replace(&text, zero_group_pattern, "::");
  return Value::String(text);
}

template <size_t Size>
Value IsAddress(const Invocation& call) {
  return Value::Bool(ParseAddress(call.GetString(0)).size() == Size);
}

std::optional<std::string> ParseUuid(std::string_view text) {
  if (text.size() == 38 && text.starts_with('{') && text.ends_with('}')) text = text.substr(1, 36);
  std::string digits(text);
  if (text.size() == 36 && text[8] == '-' && text[13] == '-' && text[18] == '-' && text[23] == '-')
    std::erase(digits, '-');
  return digits.size() == 2 * kUuidSize ? ParseHex(digits) : std::nullopt;
}

Value FormatUuid(const std::string& bytes) {
  std::string text = absl::BytesToHexString(bytes);
  for (const size_t offset : {8, 13, 18, 23}) text.insert(offset, "-");
  return Value::String(text);
}

Value FailOnInvalidUuid(const Invocation& call) {
  return call.Fail(MakeError(errors::kIncorrectFunctionValue,
                             "Incorrect string value: '{:.128}' for function {}", call.GetString(0),
                             call.node.GetFunctionName()));
}

bool SwapsTimeFields(const Invocation& call) { return call.size() > 1 && call.GetInt(1) != 0; }

Value ConvertUuidToBinary(const Invocation& call) {
  const std::optional<std::string> bytes = ParseUuid(call.GetString(0));
  if (!bytes) return FailOnInvalidUuid(call);
  return Value::String(SwapsTimeFields(call) ? bytes->substr(6, 2) + bytes->substr(4, 2) +
                                                   bytes->substr(0, 4) + bytes->substr(8)
                                             : *bytes);
}

Value ConvertBinaryToUuid(const Invocation& call) {
  const std::string bytes(call.GetString(0));
  if (bytes.size() != kUuidSize) return FailOnInvalidUuid(call);
  return FormatUuid(SwapsTimeFields(call) ? bytes.substr(4, 4) + bytes.substr(2, 2) +
                                                bytes.substr(0, 2) + bytes.substr(8)
                                          : bytes);
}

// A version 1 UUID: the statement's time, and a random clock sequence and node, because nodes share
// no counter. Those are 61 random bits. The time rises with each call, since applications cut
// codes from its digits.
Value GenerateUuid(const Invocation& call) {
  constexpr uint64_t kIntervalsFrom1582To1970 = 0x01b21dd213814000;
  const uint64_t time = call.context.statement_time.time_since_epoch().count() / 100 +
                        kIntervalsFrom1582To1970 + call.context.uuid_time_offset;
  call.context.uuid_time_offset += call.context.uuid_time_stride;
  std::string bytes;
  ByteWriter writer(&bytes);
  writer.WriteBigEndian(static_cast<uint32_t>(time));
  writer.WriteBigEndian(static_cast<uint16_t>(time >> 32));
  writer.WriteBigEndian(static_cast<uint16_t>(time >> 48 | 0x1000));
  writer.WriteBigEndian(DrawRandom(call.context) >> 2 | uint64_t{0x8000'01} << 40);
  return FormatUuid(bytes);
}

// Returns the difference of two GTID sets, or whether it is empty.
template <bool TestsSubset>
Value SubtractGtids(const Invocation& call) {
  StatusOr<GtidSet> left = GtidSet::Parse(call.GetString(0));
  const StatusOr<GtidSet> right = GtidSet::Parse(call.GetString(1));
  if (!left.ok() || !right.ok()) return call.Fail(left.ok() ? right.status() : left.status());
  left->SubtractSet(*right);
  return TestsSubset ? Value::Bool(left->empty()) : Value::String(left->Format());
}

constexpr Function kEncodingFunctions[] = {
    {FunctionId::kHex, "hex", "v", InferExpandedString<2, kDefaultCollation>, EncodeHex},
    {FunctionId::kUnhex, "unhex", "x", InferExpandedString<1, Collation::kBinary>, DecodeHex},
    {FunctionId::kConv, "conv", "vii", InferVarchar<65>,
     [](const Invocation& call) { return ConvertBase(call, call.GetInt(1), call.GetInt(2)); }},
    {FunctionId::kBin, "bin", "v", InferVarchar<65>,
     [](const Invocation& call) { return ConvertBase(call, 10, 2); }},
    {FunctionId::kOct, "oct", "v", InferVarchar<65>,
     [](const Invocation& call) { return ConvertBase(call, 10, 8); }},
    {FunctionId::kToBase64, "to_base64", "x", InferExpandedString<2, kDefaultCollation>,
     EncodeBase64},
    {FunctionId::kFromBase64, "from_base64", "x", InferExpandedString<1, Collation::kBinary>,
     DecodeBase64},
    {FunctionId::kMd5, "md5", "x", InferVarchar<32>,
     [](const Invocation& call) { return ComputeDigest(call.GetString(0), EVP_md5()); }},
    {FunctionId::kSha1, "sha1 sha", "x", InferVarchar<40>,
     [](const Invocation& call) { return ComputeDigest(call.GetString(0), EVP_sha1()); }},
    {FunctionId::kSha2, "sha2", "xi", InferVarchar<128>, ComputeSha2},
    {FunctionId::kAesEncrypt, "aes_encrypt", "xx", InferExpandedString<2, Collation::kBinary>,
     ApplyAes<true>},
    {FunctionId::kAesDecrypt, "aes_decrypt", "xx", InferExpandedString<1, Collation::kBinary>,
     ApplyAes<false>},
    {FunctionId::kRandomBytes, "random_bytes", "i", InferVarchar<1024, Collation::kBinary>,
     GenerateRandomBytes, kVolatile},
    {FunctionId::kCrc32, "crc32", "x", InferUnsigned, ComputeCrc32, Function::kNeverNull},
    {FunctionId::kInetAton, "inet_aton", "x", InferUnsigned, ParseIpv4Number},
    {FunctionId::kInetNtoa, "inet_ntoa", "u", InferVarchar<15>, FormatIpv4Number},
    {FunctionId::kInet6Aton, "inet6_aton", "x", InferVarchar<16, Collation::kBinary>,
     EncodeAddress},
    {FunctionId::kInet6Ntoa, "inet6_ntoa", "x", InferVarchar<INET6_ADDRSTRLEN>, FormatAddress},
    {FunctionId::kIsIpv4, "is_ipv4", "x", InferBoolean, IsAddress<4>, Function::kNeverNull},
    {FunctionId::kIsIpv6, "is_ipv6", "x", InferBoolean, IsAddress<16>, Function::kNeverNull},
    {FunctionId::kUuid, "uuid", "", InferVarchar<36>, GenerateUuid, kVolatile},
    {FunctionId::kIsUuid, "is_uuid", "x", InferBoolean,
     [](const Invocation& call) { return Value::Bool(ParseUuid(call.GetString(0)).has_value()); }},
    {FunctionId::kUuidToBin, "uuid_to_bin", "x|i", InferVarchar<kUuidSize, Collation::kBinary>,
     ConvertUuidToBinary},
    {FunctionId::kBinToUuid, "bin_to_uuid", "x|i", InferVarchar<36>, ConvertBinaryToUuid},
    {FunctionId::kGtidSubset, "gtid_subset", "xx", InferBoolean, SubtractGtids<true>},
    {FunctionId::kGtidSubtract, "gtid_subtract", "xx",
     [](const TypeInput&) { return DataType::Text(kLongTextLength); }, SubtractGtids<false>},
};

}  // namespace

std::span<const Function> GetEncodingFunctions() { return kEncodingFunctions; }

}  // namespace twinleaf::expression
