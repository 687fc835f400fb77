#ifndef TWINLEAF_EXPRESSION_BATCH_SCALAR_ENCODER_H_
#define TWINLEAF_EXPRESSION_BATCH_SCALAR_ENCODER_H_

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "expression/batch/tuple_cache.h"
#include "types/scalar_vector.h"

namespace twinleaf::expression {

// Turns the values of one column or expression into scalars of one format, which the first value
// decides. A string keeps its index in the dictionary as long as this object lives.
class ScalarEncoder {
 public:
  // With `may_pad_decimals`, a decimal can get trailing zeros. `budget` must outlive this object.
  ScalarEncoder(CacheBudget* budget, bool may_pad_decimals)
      : budget_(budget), may_pad_decimals_(may_pad_decimals) {}
  ScalarEncoder(const ScalarEncoder&) = delete;
  ScalarEncoder& operator=(const ScalarEncoder&) = delete;

  // Sets element `index` of `vector`, but not its format. Returns false if `value` does not fit
  // format(). That may have changed then, which invalidates all earlier scalars.
  bool EncodeValue(const Value& value, ScalarVector& vector, size_t index);
  // The same for each of `texts` that is not NULL in `vector`.
  bool EncodeTexts(std::span<const std::string_view> texts, ScalarVector& vector);

  const ScalarFormat& format() const { return format_; }

 private:
  // Identifies a text of up to 16 bytes.
  struct ShortText {
    bool operator==(const ShortText&) const = default;

    uint64_t first_bytes = 0;
    uint64_t last_bytes = 0;
    size_t size = SIZE_MAX;
  };

  struct RecentText {
    ShortText text;
    int64_t index = 0;
  };

  bool EncodeDecimal(const Decimal& number, int64_t* scalar);
  bool EncodeText(std::string_view text, int64_t* scalar);

  CacheBudget* budget_;
  bool may_pad_decimals_;
  ScalarFormat format_;
  Row dictionary_;
  absl::flat_hash_map<std::string, int64_t> indexes_;
  std::vector<RecentText> recent_texts_;  // A direct-mapped cache before `indexes_`.
};

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_BATCH_SCALAR_ENCODER_H_
