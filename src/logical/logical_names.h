#ifndef TWINLEAF_LOGICAL_LOGICAL_NAMES_H_
#define TWINLEAF_LOGICAL_LOGICAL_NAMES_H_

#include "logical/query.h"
#include "logical/slots.h"
#include "logical/statement.h"

// The names of the logical plan that this library uses without qualification.
namespace twinleaf::logical {

using logical::AddAll;
using logical::Branch;
using logical::Coercibility;
using logical::CollectSlots;
using logical::ConvertTo;
using logical::ConvertToMergedType;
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
using logical::MakeGroupKey;
using logical::OrderKey;
using logical::Output;
using logical::ReadsAny;
using logical::RemoveBooleanWidth;
using logical::ResultColumn;
using logical::Slot;
using logical::SlotSet;
using logical::SlotTable;
using logical::Source;
using logical::SourcePointer;
using logical::Subtract;

}  // namespace twinleaf::logical

#endif  // TWINLEAF_LOGICAL_LOGICAL_NAMES_H_
