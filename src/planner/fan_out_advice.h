#ifndef TWINLEAF_PLANNER_FAN_OUT_ADVICE_H_
#define TWINLEAF_PLANNER_FAN_OUT_ADVICE_H_

#include <string>

#include "catalog/catalog.h"
#include "plan/statement.h"

namespace twinleaf::planner {

// Why a statement can reach all partitions. Each text has one sentence or command for each cause.
struct FanOutAdvice {
  std::string cause;
  std::string suggested_ddl;
};

FanOutAdvice ExplainFanOuts(const plan::Statement& statement, const catalog::Catalog& catalog);

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_FAN_OUT_ADVICE_H_
