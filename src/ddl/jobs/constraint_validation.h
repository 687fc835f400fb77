#ifndef TWINLEAF_DDL_JOBS_CONSTRAINT_VALIDATION_H_
#define TWINLEAF_DDL_JOBS_CONSTRAINT_VALIDATION_H_

#include <absl/functional/function_ref.h>

#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "ddl/context.h"

namespace twinleaf::ddl {

// Returns a warning for each foreign key and check of `table` that rows violate or whose query
// fails, and logs it with that query. It takes no locks and changes nothing. Fails only with a
// transient error or that of `check_cancellation`. Must be called on a fiber.
StatusOr<std::vector<std::string>> ValidateConstraints(
    const Resources& resources, const catalog::Catalog& catalog, const catalog::Table& table,
    absl::FunctionRef<Status()> check_cancellation);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_JOBS_CONSTRAINT_VALIDATION_H_
