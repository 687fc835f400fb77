#ifndef TWINLEAF_TYPES_WEIGHT_TABLE_H_
#define TWINLEAF_TYPES_WEIGHT_TABLE_H_

#include <array>
#include <atomic>
#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>

#include "types/collation.h"
#include "types/utf8.h"

namespace twinleaf {

// Sort keys end with a zero byte, so the bytes 0 and 1 are escaped in an order-preserving way.
inline void AppendEscapedKeyByte(char byte, std::string* output) {
  constexpr char kEscape = 1;
  if (static_cast<uint8_t>(byte) <= kEscape) [[unlikely]] {
    output->push_back(kEscape);
    ++byte;
  }
  output->push_back(byte);
}

// The bytes that each character adds to one level of a sort key, computed a page at a time on first
// use. No byte is zero, and an ignorable character has none. They are a stored format. Thread-safe.
class WeightTable {
 public:
  using WeightFunction = std::function<std::string(char32_t)>;

  // Returns the tables of `weighting`: for letters, and if they count, for accents and for case.
  static std::span<const WeightTable> GetLevels(Weighting weighting);

  // A table is never destroyed.
  explicit WeightTable(WeightFunction compute_weight);

  // Returns the weight of the character at `*offset`, and advances past it.
  std::string_view ReadWeight(std::string_view text, size_t* offset) const {
    if (const auto byte = static_cast<uint8_t>(text[*offset]); byte < 0x80) [[likely]] {
      ++*offset;
      return first_page_.GetWeight(byte);
    }
    const char32_t character = DecodeCharacter(text, offset);
    return GetPage(character / kPageSize).GetWeight(character % kPageSize);
  }

  // Returns the weight of `byte` if it is an ASCII character with a one-byte weight, or else 0.
  uint8_t GetShortWeight(char byte) const { return short_weights_[static_cast<uint8_t>(byte)]; }
  std::string_view space_weight() const { return first_page_.GetWeight(' '); }

 private:
  static constexpr size_t kPageSize = 256;

  struct Page {
    std::string_view GetWeight(size_t index) const {
      return {bytes.data() + offsets[index], bytes.data() + offsets[index + 1]};
    }

    std::array<uint16_t, kPageSize + 1> offsets{};
    std::string bytes;
  };

  const Page& GetPage(size_t page_index) const;

  const WeightFunction compute_weight_;
  mutable std::array<std::atomic<const Page*>, kInvalidCharacterBase / kPageSize + 1> pages_{};
  const Page& first_page_;
  std::array<uint8_t, 256> short_weights_{};
};

}  // namespace twinleaf

#endif  // TWINLEAF_TYPES_WEIGHT_TABLE_H_
