#ifndef TWINLEAF_TYPES_CHARACTER_MAP_H_
#define TWINLEAF_TYPES_CHARACTER_MAP_H_

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <mutex>
#include <string_view>
#include <vector>

namespace twinleaf {

// A file of types/character_maps, parsed on first use. Thread-safe.
class CharacterMap {
 public:
  using Values = absl::InlinedVector<uint32_t, 4>;

  // `name` is that of the file, without its extension, and must outlive this object.
  explicit CharacterMap(std::string_view name) : name_(name) {}

  // `character` is a Unicode code point.
  Values GetValues(char32_t character) const;

 private:
  struct Run {
    char32_t first_character;
    uint32_t value_offset;
    uint8_t value_count;
    uint8_t step;
  };

  void ParseRuns() const;

  const std::string_view name_;
  mutable std::once_flag parse_flag_;
  mutable std::vector<Run> runs_;
  mutable std::vector<uint32_t> values_;
};

}  // namespace twinleaf

#endif  // TWINLEAF_TYPES_CHARACTER_MAP_H_
