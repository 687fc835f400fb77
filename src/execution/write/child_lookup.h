#ifndef TWINLEAF_EXECUTION_WRITE_CHILD_LOOKUP_H_
#define TWINLEAF_EXECUTION_WRITE_CHILD_LOOKUP_H_

#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/batch_limit.h"
#include "base/status.h"
#include "catalog/table.h"
#include "execution/frame.h"
#include "execution/operators/batched_call.h"
#include "execution/row_buffer.h"
#include "types/value.h"

namespace twinleaf::execution {

// The children of one parent, which can have spilled. Until its destruction, it is the innermost
// frame of its statement.
class ChildRows {
 public:
  explicit ChildRows(std::vector<Row> rows = {}) : rows_(std::move(rows)) {}

  size_t size() const { return buffer_ == nullptr ? rows_.size() : buffer_->rows.size(); }

  // Returns the next rows that fit in `limit`, or none at the end.
  StatusOr<std::vector<Row>> TakeBatch(BatchLimit& limit);

 private:
  friend class ChildLookup;

  struct Buffer {
    Buffer(const FrameLayout& layout, Frame& outer, std::span<const plan::Slot> slots)
        : frame(layout, *outer.statement(), *outer.channel(), /*is_single_call=*/false),
          rows(frame, slots),
          row(frame.slots().last(slots.size())) {}

    Frame frame;
    RowBuffer rows;
    std::span<Value> row;  // The slots that `rows` restores.
  };

  std::vector<Row> rows_;  // Without `buffer_`.
  std::unique_ptr<Buffer> buffer_;
  size_t next_index_ = 0;
};

// A query for the rows of a child table that reference one parent key. It reads the latest state
// and locks what it finds. Immutable.
class ChildLookup {
 public:
  // `key_types` are the types of the referenced columns. With `is_probe`, each partition stops at
  // its first row and takes a shared lock.
  static StatusOr<std::unique_ptr<const ChildLookup>> Create(const catalog::TablePointer& child,
                                                             const catalog::ForeignKey& foreign_key,
                                                             std::vector<DataType> key_types,
                                                             bool is_probe);

  // Whether the results are entries of a global index, which only locate their rows.
  bool returns_locators() const { return returns_locators_; }

  // Runs within the statement of `frame`. The rows of a probe have no columns.
  StatusOr<ChildRows> FindRows(RowView key, Frame& frame) const;

  // The same for each of `keys`, in few calls. Returns no element if the rows exceed `max_size`
  // bytes.
  StatusOr<std::vector<std::vector<Row>>> FindRowsOfKeys(std::span<const Row> keys, Frame& frame,
                                                         size_t max_size) const;

 private:
  // The slots are the key, then the columns of the child.
  FrameLayout layout_;
  OperatorPointer root_;
  plan::Remote remote_;
  std::optional<BatchedCall> batched_call_;
  bool returns_locators_ = false;
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_WRITE_CHILD_LOOKUP_H_
