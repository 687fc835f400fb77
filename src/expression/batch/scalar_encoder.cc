#include "expression/batch/scalar_encoder.h"

#include <bit>
#include <cstring>

namespace twinleaf::expression {
namespace {

constexpr size_t kMaxDictionaryEntryCount = 4096;
constexpr size_t kMaxTextSize = 256;
// The memory of a dictionary entry, beside two copies of its bytes.
constexpr size_t kEntryOverhead = 160;
constexpr int kRecentTextBitCount = 9;

template <typename Word>
uint64_t LoadWord(const char* bytes) {
  Word word = 0;
  std::memcpy(&word, bytes, sizeof(word));
  return word;
}

}  // namespace

bool ScalarEncoder::EncodeValue(const Value& value, ScalarVector& vector, size_t index) {
  int64_t& scalar = vector.scalars[index] = 0;
  vector.is_null[index] = value.is_null() ? 1 : 0;
  if (value.is_null()) return true;
  if (format_.kind == ValueKind::kNull) {
    format_.kind = value.kind();
    if (value.kind() == ValueKind::kDecimal) format_.scale = value.GetDecimal().scale();
    if (value.kind() >= ValueKind::kString) format_.dictionary = &dictionary_;
  }
  if (value.kind() != format_.kind) return false;
  if (value.kind() == ValueKind::kDecimal) return EncodeDecimal(value.GetDecimal(), &scalar);
  if (format_.dictionary != nullptr)
    return !value.IsMarked() && EncodeText(value.GetString(), &scalar);
  scalar = value.GetInt();
  return value.kind() != ValueKind::kUint || scalar >= 0;
}

bool ScalarEncoder::EncodeDecimal(const Decimal& number, int64_t* scalar) {
  if (number.scale() == format_.scale) {
    *scalar = static_cast<int64_t>(number.coefficient());
    return !number.is_wide() && *scalar == number.coefficient();
  }
  if (!may_pad_decimals_) return false;
  if (number.scale() < format_.scale) return EncodeDecimal(number.Rescale(format_.scale), scalar);
  format_.scale = number.scale();
  return false;
}

bool ScalarEncoder::EncodeTexts(std::span<const std::string_view> texts, ScalarVector& vector) {
  if (format_.kind == ValueKind::kNull) format_ = {ValueKind::kString, 0, &dictionary_};
  if (format_.kind != ValueKind::kString) return false;
  recent_texts_.resize(size_t{1} << kRecentTextBitCount);
  for (size_t i = 0; i < texts.size(); ++i) {
    if (vector.is_null[i] != 0) continue;
    const char* const bytes = texts[i].data();
    ShortText text{.size = texts[i].size()};
    if (text.size > 2 * sizeof(uint64_t)) {
      if (!EncodeText(texts[i], &vector.scalars[i])) return false;
      continue;
    }
    if (text.size >= sizeof(uint32_t)) {
      // Four words that overlap as needed cover every size from 4 to 16 without a branch.
      const char* const last = bytes + text.size - sizeof(uint32_t);
      const size_t step = text.size > sizeof(uint64_t) ? sizeof(uint32_t) : 0;
      text.first_bytes = LoadWord<uint32_t>(bytes) | LoadWord<uint32_t>(bytes + step) << 32;
      text.last_bytes = LoadWord<uint32_t>(last) | LoadWord<uint32_t>(last - step) << 32;
    } else if (text.size > 0) {
      text.first_bytes = LoadWord<uint8_t>(bytes) | LoadWord<uint8_t>(bytes + text.size / 2) << 8 |
                         LoadWord<uint8_t>(bytes + text.size - 1) << 16;
    }
    const uint64_t hash = text.first_bytes * 0x9e3779b97f4a7c15 +
                          std::rotl(text.last_bytes + text.size, 13) * 0xc2b2ae3d27d4eb4f;
    RecentText& recent = recent_texts_[hash >> (64 - kRecentTextBitCount)];
    if (recent.text != text) [[unlikely]] {
      if (!EncodeText(texts[i], &recent.index)) return false;
      recent.text = text;
    }
    vector.scalars[i] = recent.index;
  }
  return true;
}

bool ScalarEncoder::EncodeText(std::string_view text, int64_t* scalar) {
  if (text.size() > kMaxTextSize) return false;
  auto entry = indexes_.find(absl::string_view(text.data(), text.size()));
  if (entry == indexes_.end()) {
    if (dictionary_.size() == kMaxDictionaryEntryCount ||
        !budget_->TryReserve(kEntryOverhead + 2 * text.size())) {
      return false;
    }
    entry = indexes_.emplace(std::string(text), dictionary_.size()).first;
    dictionary_.emplace_back().SetBytes(format_.kind, text);
  }
  *scalar = entry->second;
  return true;
}

}  // namespace twinleaf::expression
