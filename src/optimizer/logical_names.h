#ifndef TWINLEAF_OPTIMIZER_LOGICAL_NAMES_H_
#define TWINLEAF_OPTIMIZER_LOGICAL_NAMES_H_

#include "logical/query.h"
#include "logical/slots.h"
#include "logical/statement.h"

// The names of the logical plan that this library uses without qualification.
namespace twinleaf::optimizer {

using logical::Branch;
using logical::Expression;
using logical::ExpressionKind;
using logical::ExpressionList;
using logical::GetSlots;
using logical::Intersect;
using logical::IsColumn;
using logical::IsSameValue;
using logical::JoinGroup;
using logical::LogicalQuery;
using logical::LogicalQueryPointer;
using logical::LogicalStatement;
using logical::LogicalSubquery;
using logical::LogicalWindow;
using logical::OrderKey;
using logical::Output;
using logical::ReadsAny;
using logical::Slot;
using logical::SlotSet;
using logical::SlotTable;
using logical::Source;
using logical::SourcePointer;
using logical::Subtract;

}  // namespace twinleaf::optimizer

#endif  // TWINLEAF_OPTIMIZER_LOGICAL_NAMES_H_
