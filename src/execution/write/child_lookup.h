#ifndef TWINLEAF_EXECUTION_WRITE_CHILD_LOOKUP_H_
#define TWINLEAF_EXECUTION_WRITE_CHILD_LOOKUP_H_

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/status.h"
#include "catalog/table.h"
#include "execution/frame.h"
#include "execution/operators/batched_call.h"
#include "types/value.h"

namespace twinleaf::execution {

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

  // Runs within the statement of `frame`, and charges the results to `charge`.
  StatusOr<std::vector<Row>> FindRows(RowView key, Frame& frame, MemoryCharge& charge) const;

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
