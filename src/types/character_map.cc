#include "types/character_map.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <charconv>

#include "base/check.h"

namespace twinleaf {
namespace {

struct MapFile {
  std::string_view name;
  const char* text;
};

constexpr MapFile kMapFiles[] = {
#include "types/character_maps.inc"
};

}  // namespace

CharacterMap::Values CharacterMap::GetValues(char32_t character) const {
  std::call_once(parse_flag_, [this] { ParseRuns(); });
  const Run& run =
      *std::prev(std::ranges::upper_bound(runs_, character, {}, &Run::first_character));
  const auto first_value = values_.begin() + run.value_offset;
  Values values(first_value, first_value + run.value_count);
  if (!values.empty()) values.back() += run.step * (character - run.first_character);
  return values;
}

void CharacterMap::ParseRuns() const {
  const MapFile* file = std::ranges::find(kMapFiles, name_, &MapFile::name);
  TL_CHECK(file != std::end(kMapFiles), "there is no character map {}", name_);
  for (const auto line : absl::StrSplit(file->text, '\n', absl::SkipEmpty())) {
    Values numbers;
    for (const auto digits : absl::StrSplit(line, ' ')) {
      std::from_chars(digits.begin(), digits.end(), numbers.emplace_back(), 16);
    }
    runs_.push_back({numbers[0], static_cast<uint32_t>(values_.size()),
                     static_cast<uint8_t>(numbers.size() - 2), static_cast<uint8_t>(numbers[1])});
    values_.insert(values_.end(), numbers.begin() + 2, numbers.end());
  }
}

}  // namespace twinleaf
