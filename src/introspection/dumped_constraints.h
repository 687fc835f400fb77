#ifndef TWINLEAF_INTROSPECTION_DUMPED_CONSTRAINTS_H_
#define TWINLEAF_INTROSPECTION_DUMPED_CONSTRAINTS_H_

#include "catalog/catalog.h"
#include "introspection/definition_text.h"

namespace twinleaf::introspection {

// Returns the constraints of `table` that MySQL would refuse after the other tables of `catalog`.
// In MySQL, the name of a constraint is unique in its database. The oldest table keeps it.
HiddenConstraints FindConstraintsToHide(const catalog::Table& table,
                                        const catalog::Catalog& catalog);

}  // namespace twinleaf::introspection

#endif  // TWINLEAF_INTROSPECTION_DUMPED_CONSTRAINTS_H_
