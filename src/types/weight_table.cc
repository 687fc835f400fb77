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
