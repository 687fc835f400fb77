#include "types/weight_table.h"

#include <unicode/uchar.h>

#include <map>
#include <memory>
#include <set>
#include <utility>

#include "base/check.h"
#include "types/character_map.h"
#include "types/latin1.h"
#include "types/migrations/icu_weights.h"

namespace twinleaf {
namespace {

// Returns `character` itself if latin1 lacks it.
char32_t GetLatin1Byte(char32_t character) {
  std::string text;
  AppendCharacter(character, &text);
  const auto byte = static_cast<uint8_t>(EncodeLatin1(text)[0]);
  return byte == '?' ? character : byte;
}

// latin1_swedish_ci compares one byte for each character. Swedish letters follow Z.
char32_t FoldSwedish(char32_t character) {
  // The weights of the characters from U+00C0 and from U+00E0, in which '.' is the character
  // itself.
  constexpr std::string_view kLetterWeights = R"(AAAA\[\CEEEEIIIIDNOOOO]..UUUYY..)";
  if (character < 0x80) return u_toupper(character);
  if (character < 0xc0 || character > 0xff) return GetLatin1Byte(character);
  if (character == U'ø' || character == U'þ') return character - 0x20;
  const char weight = kLetterWeights[character % 0x20];
  return weight == '.' ? character : weight;
}

// latin1_general_ci ignores the case, and sorts a letter with an accent after its base letter.
char32_t FoldLatin1General(char32_t character) {
  // What MySQL's WEIGHT_STRING() gives for the bytes from 0x40. The lower ones are their own
  // weights.
  constexpr uint8_t kWeights[] = {
      0x40, 0x41, 0x51, 0x53, 0x57, 0x5b, 0x65, 0x67, 0x69, 0x6b, 0x75, 0x77, 0x79, 0x7b, 0x7d,
      0x81, 0x8f, 0x91, 0x93, 0x95, 0x98, 0x9a, 0xa4, 0xa6, 0xa8, 0xaa, 0xaf, 0xb3, 0xb4, 0xb5,
      0xb6, 0xb7, 0xb8, 0x41, 0x51, 0x53, 0x57, 0x5b, 0x65, 0x67, 0x69, 0x6b, 0x75, 0x77, 0x79,
      0x7b, 0x7d, 0x81, 0x8f, 0x91, 0x93, 0x95, 0x98, 0x9a, 0xa4, 0xa6, 0xa8, 0xaa, 0xaf, 0xb9,
      0xba, 0xbb, 0xbc, 0xbf, 0xc0, 0xc1, 0xc2, 0xc3, 0xc4, 0xc5, 0xc6, 0xc7, 0xc8, 0xc9, 0xca,
      0xcb, 0xcc, 0xcd, 0xce, 0xcf, 0xd0, 0xd1, 0xd2, 0xd3, 0xd4, 0xd5, 0xd6, 0xd7, 0xd8, 0xd9,
      0xda, 0xdb, 0xdc, 0xdd, 0xde, 0xdf, 0xe0, 0xe1, 0xe2, 0xe3, 0xe4, 0xe5, 0xe6, 0xe7, 0xe8,
      0xe9, 0xea, 0xeb, 0xec, 0xed, 0xee, 0xef, 0xf0, 0xf1, 0xf2, 0xf3, 0xf4, 0xf5, 0xf6, 0xf7,
      0xf8, 0xf9, 0xfa, 0xfb, 0xfc, 0xfd, 0xfe, 0xff, 0x43, 0x45, 0x47, 0x49, 0x4b, 0x4d, 0x4f,
      0x55, 0x5d, 0x5f, 0x61, 0x63, 0x6d, 0x6f, 0x71, 0x73, 0x59, 0x7f, 0x83, 0x85, 0x87, 0x89,
      0x8b, 0xbd, 0x8d, 0x9c, 0x9e, 0xa0, 0xa2, 0xac, 0xb1, 0x97, 0x43, 0x45, 0x47, 0x49, 0x4b,
      0x4d, 0x4f, 0x55, 0x5d, 0x5f, 0x61, 0x63, 0x6d, 0x6f, 0x71, 0x73, 0x59, 0x7f, 0x83, 0x85,
      0x87, 0x89, 0x8b, 0xbe, 0x8d, 0x9c, 0x9e, 0xa0, 0xa2, 0xac, 0xb1, 0xae};
  const char32_t byte = GetLatin1Byte(character);
  return byte < 0x40 || byte > 0xff ? byte : kWeights[byte - 0x40];
}

std::string EscapeBytes(std::string_view bytes) {
  std::string escaped;
  for (const char byte : bytes) AppendEscapedKeyByte(byte, &escaped);
  return escaped;
}

std::string EncodeCodePoint(char32_t character) {
  std::string text;
  AppendCharacter(character, &text);
  return EscapeBytes(text);
}

// Encodes the 16-bit weights of a CharacterMap in an order-preserving, prefix-free code without the
// bytes 0 and 1. A lead byte stands for a range of weights, and up to two digits select one.
// Frequent weights have a range of their own, so an ASCII character takes one byte.
class WeightEncoder {
 public:
  explicit WeightEncoder(std::string_view map_name)
      : map_(std::make_shared<CharacterMap>(map_name)) {
    // The first weights of the common Han characters.
    std::set<uint32_t> frequent_weights = {0xfb40, 0xfb41};
    for (char32_t character = 0; character < 0x80; ++character) {
      for (const uint32_t weight : map_->GetValues(character)) frequent_weights.insert(weight);
    }
    for (uint32_t weight = 0; weight < kWeightLimit;) {
      const auto next = frequent_weights.lower_bound(weight);
      const uint32_t gap = (next != frequent_weights.end() ? *next : kWeightLimit) - weight;
      const int digit_count = gap == 0 ? 0 : weight < kAlphabetLimit ? 1 : 2;
      ranges_.emplace(weight, Range{static_cast<char>(kMinByte + ranges_.size()), digit_count});
      weight += digit_count == 2 ? gap : std::clamp(gap, 1U, kRadix);
    }
    TL_CHECK(kMinByte + ranges_.size() <= 0xff);
  }

  std::string operator()(char32_t character) const {
    if (character >= kInvalidCharacterBase) return {'\xff', static_cast<char>(character)};
    std::string bytes;
    for (const uint32_t weight : map_->GetValues(character)) {
      const auto& [first_weight, range] = *std::prev(ranges_.upper_bound(weight));
      const uint32_t index = weight - first_weight;
      bytes.push_back(range.lead_byte);
      if (range.digit_count > 1) bytes.push_back(static_cast<char>(kMinByte + index / kRadix));
      if (range.digit_count > 0) bytes.push_back(static_cast<char>(kMinByte + index % kRadix));
    }
    return bytes;
  }

 private:
  static constexpr uint32_t kMinByte = 2;
  static constexpr uint32_t kRadix = 0x100 - kMinByte;
  // The letters of all alphabets have lower weights.
  static constexpr uint32_t kAlphabetLimit = 0x5800;
  static constexpr uint32_t kWeightLimit = 0x10000;

  struct Range {
    char lead_byte;
    int digit_count;
  };

  std::shared_ptr<const CharacterMap> map_;
  std::map<uint32_t, Range> ranges_;  // By their first weight.
};

// Each call site has its own instance of the static table, because `Factory` is a lambda's type.
template <typename Factory>
std::span<const WeightTable> GetSingleLevel(Factory create_function) {
  static const auto* const table = new WeightTable(create_function());
  return {table, 1};
}

template <char32_t (*Fold)(char32_t)>
std::string EncodeFoldedCharacter(char32_t character) {
  return EncodeCodePoint(Fold(character));
}

std::string EncodeIcuRootWeight(char32_t character) {
  return EscapeBytes(GetIcuRootWeight(character));
}

std::span<const WeightTable> GetUca900Levels(size_t level_count) {
  static const auto* const tables = new std::array<WeightTable, 3>{
      WeightTable(WeightEncoder("uca900")), WeightTable(WeightEncoder("uca900_secondary")),
      WeightTable(WeightEncoder("uca900_tertiary"))};
  return {tables->data(), level_count};
}

}  // namespace

std::span<const WeightTable> WeightTable::GetLevels(Weighting weighting) {
  switch (weighting) {
    case Weighting::kBytes:
      return GetSingleLevel([] { return EncodeCodePoint; });
    case Weighting::kLatin1Bytes:
      return GetSingleLevel([] { return EncodeFoldedCharacter<GetLatin1Byte>; });
    case Weighting::kSwedish:
      return GetSingleLevel([] { return EncodeFoldedCharacter<FoldSwedish>; });
    case Weighting::kLatin1General:
      return GetSingleLevel([] { return EncodeFoldedCharacter<FoldLatin1General>; });
    case Weighting::kGeneral:
      return GetSingleLevel([] { return WeightEncoder("general"); });
    case Weighting::kIcuGeneral:
      return GetSingleLevel([] { return EncodeFoldedCharacter<FoldWithIcu>; });
    case Weighting::kIcuRoot:
      return GetSingleLevel([] { return EncodeIcuRootWeight; });
    case Weighting::kUca400:
      return GetSingleLevel([] { return WeightEncoder("uca400"); });
    case Weighting::kUca520:
      return GetSingleLevel([] { return WeightEncoder("uca520"); });
    case Weighting::kUca900:
      return GetUca900Levels(1);
    case Weighting::kUca900Accents:
      return GetUca900Levels(2);
    case Weighting::kUca900AccentsAndCase:
      return GetUca900Levels(3);
  }
  FailCheck(__FILE__, __LINE__, "weighting is known");
}

WeightTable::WeightTable(WeightFunction compute_weight)
    : compute_weight_(std::move(compute_weight)), first_page_(GetPage(0)) {
  for (size_t i = 0; i < 0x80; ++i) {
    if (first_page_.GetWeight(i).size() == 1) short_weights_[i] = first_page_.GetWeight(i)[0];
  }
}

const WeightTable::Page& WeightTable::GetPage(size_t page_index) const {
  const Page* page = pages_[page_index].load(std::memory_order_acquire);
  if (page != nullptr) return *page;
  auto new_page = std::make_unique<Page>();
  for (size_t i = 0; i < kPageSize; ++i) {
    new_page->bytes += compute_weight_(static_cast<char32_t>(page_index * kPageSize + i));
    new_page->offsets[i + 1] = new_page->bytes.size();
  }
  return pages_[page_index].compare_exchange_strong(page, new_page.get()) ? *new_page.release()
                                                                          : *page;
}

}  // namespace twinleaf
