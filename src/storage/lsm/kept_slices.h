#ifndef TWINLEAF_STORAGE_LSM_KEPT_SLICES_H_
#define TWINLEAF_STORAGE_LSM_KEPT_SLICES_H_

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>

#include "storage/lsm/table_run.h"

namespace twinleaf::storage {

// Returns the parts of the last of `inputs` that their merge need not rewrite: adjacent segments of
// one slice, among whose keys no other input has a segment. With ascending keys, or indexes that no
// write changes, that is most of it. It needs no I/O.
//
// Each part has at least `min_size` bytes, so that the number of files stays proportional to the
// data, and lies in a slice that `may_keep` accepts.
TableRun SelectKeptSlices(std::span<const TableRun> inputs, uint64_t min_size,
                          absl::FunctionRef<bool(const TableSlice&)> may_keep);

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LSM_KEPT_SLICES_H_
