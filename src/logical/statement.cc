#include "logical/statement.h"

#include "base/errors.h"

namespace twinleaf::logical {

Status LogicalStatement::ChargeWork(size_t units) {
  work += units;
  if (work <= max_work) return OkStatus();
  return MakeError(errors::kStatementTooLarge,
                   "The statement is too complex: its views, common table expressions and "
                   "subqueries expand to more than {} planning steps",
                   max_work);
}

Status LogicalStatement::ChargeCopy(const Expression& value) {
  for (const Expression& argument : value->arguments()) {
    TL_RETURN_IF_ERROR(ChargeWork(1));
    TL_RETURN_IF_ERROR(ChargeCopy(argument));
  }
  return OkStatus();
}

}  // namespace twinleaf::logical
