#ifndef TWINLEAF_EXPRESSION_AGGREGATE_STATE_H_
#define TWINLEAF_EXPRESSION_AGGREGATE_STATE_H_

#include <cstdint>
#include <memory>

#include "types/value.h"

namespace twinleaf::expression {

// The running state of one aggregate for one group. A new object is the state of no rows. Only the
// Aggregate interprets its members.
struct AggregateState {
  struct Collection {
    virtual ~Collection() = default;

    size_t heap_size = 0;
  };

  size_t GetHeapSize() const {
    return value.GetHeapSize() + (collection == nullptr ? 0 : collection->heap_size);
  }

  Value value;
  uint64_t count = 0;
  std::unique_ptr<Collection> collection;
};

// See Aggregate::TryAddInline().
enum class InlineStep : uint8_t {
  kNone,
  kCountRow,
  kCountColumn,
  kSumColumn,
  kMinColumn,
  kMaxColumn
};

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_AGGREGATE_STATE_H_
