#ifndef TWINLEAF_STORAGE_LSM_TABLE_SOURCE_H_
#define TWINLEAF_STORAGE_LSM_TABLE_SOURCE_H_

#include <memory>

#include "storage/lsm/table_run.h"

namespace twinleaf::storage {

// Scans `run`, which must outlive the source. Returns null if no slice overlaps the request.
std::unique_ptr<EntrySource> CreateTableSource(const TableRun& run, const ScanRequest& request,
                                               FilterUse filter_use = FilterUse::kRequired);

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LSM_TABLE_SOURCE_H_
