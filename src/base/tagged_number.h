#ifndef TWINLEAF_BASE_TAGGED_NUMBER_H_
#define TWINLEAF_BASE_TAGGED_NUMBER_H_

#include <fmt/format.h>

#include <compare>
#include <concepts>
#include <cstdint>
#include <limits>

namespace twinleaf {

// An unsigned number that cannot be assigned to, compared with or added to one with another `Tag`.
// It converts to and from plain integers implicitly, because messages and files hold those.
template <typename Tag>
class TaggedNumber {
 public:
  constexpr TaggedNumber() = default;
  constexpr TaggedNumber(uint64_t value) : value_(value) {}  // NOLINT(*-explicit-constructor)
  template <typename OtherTag>
  explicit TaggedNumber(TaggedNumber<OtherTag>) = delete;

  constexpr operator uint64_t() const { return value_; }  // NOLINT(*-explicit-constructor)

  constexpr TaggedNumber operator+(std::integral auto count) const { return value_ + count; }
  constexpr TaggedNumber operator-(std::integral auto count) const { return value_ - count; }
  constexpr TaggedNumber operator+=(std::integral auto count) { return value_ += count; }
  constexpr TaggedNumber operator++() { return ++value_; }
  constexpr TaggedNumber operator++(int) { return value_++; }

 private:
  uint64_t value_ = 0;
};

template <typename Left, typename Right>
concept DifferentFrom = !std::same_as<Left, Right>;

template <typename Left, DifferentFrom<Left> Right>
bool operator==(TaggedNumber<Left>, TaggedNumber<Right>) = delete;
template <typename Left, DifferentFrom<Left> Right>
std::strong_ordering operator<=>(TaggedNumber<Left>, TaggedNumber<Right>) = delete;
template <typename Left, DifferentFrom<Left> Right>
void operator+(TaggedNumber<Left>, TaggedNumber<Right>) = delete;
template <typename Left, DifferentFrom<Left> Right>
void operator-(TaggedNumber<Left>, TaggedNumber<Right>) = delete;

template <typename T>
inline constexpr bool kIsTaggedNumber = false;
template <typename Tag>
inline constexpr bool kIsTaggedNumber<TaggedNumber<Tag>> = true;

}  // namespace twinleaf

template <typename Tag>
struct std::numeric_limits<twinleaf::TaggedNumber<Tag>> : std::numeric_limits<uint64_t> {};

template <typename Tag>
struct fmt::formatter<twinleaf::TaggedNumber<Tag>> : fmt::formatter<uint64_t> {};

#endif  // TWINLEAF_BASE_TAGGED_NUMBER_H_
