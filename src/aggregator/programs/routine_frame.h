#ifndef TWINLEAF_AGGREGATOR_PROGRAMS_ROUTINE_FRAME_H_
#define TWINLEAF_AGGREGATOR_PROGRAMS_ROUTINE_FRAME_H_

#include <cstddef>
#include <cstdint>
#include <memory>

#include "aggregator/programs/program_state.h"
#include "aggregator/session/session.h"
#include "ddl/definitions/routines.h"

namespace twinleaf::aggregator {

struct TypedValue {
  Value value;
  DataType type;
};

// The variables of one call of a routine. They start as NULL, and count against the memory budget.
class RoutineFrame {
 public:
  // The caller is the session's innermost frame at this time.
  RoutineFrame(std::shared_ptr<const ddl::CompiledRoutine> routine, Session* session);
  RoutineFrame(const RoutineFrame&) = delete;
  RoutineFrame& operator=(const RoutineFrame&) = delete;
  ~RoutineFrame();

  const ddl::CompiledRoutine& routine() const { return *routine_; }
  const RoutineFrame* caller() const { return caller_; }

  // The innermost handler of this routine that is running, or null.
  const HandlerActivation* active_handler() const { return active_handler_; }
  void set_active_handler(const HandlerActivation* handler) { active_handler_ = handler; }

  TypedValue GetVariable(uint32_t slot) const {
    return {values_[slot], routine_->variable_types[slot]};
  }
  Row CopyParameters(const sql::PlanInputs& inputs) const;

  // Converts `source` as for a column, under the session's SQL mode. A failure leaves NULL.
  Status AssignVariable(uint32_t slot, TypedValue source);
  void ClearVariable(uint32_t slot);

  // Charges `size` further bytes until the frame is destroyed.
  Status ChargeMemory(size_t size) { return ResizeCharge(charged_size_ + size); }

 private:
  Status ResizeCharge(size_t size);

  std::shared_ptr<const ddl::CompiledRoutine> routine_;
  Session& session_;
  const RoutineFrame* caller_;
  const HandlerActivation* active_handler_ = nullptr;
  Row values_;
  size_t charged_size_ = 0;
};

// Converts `source` to `type` as a variable `name` of that type would.
StatusOr<Value> ConvertForVariable(TypedValue source, const DataType& type, std::string_view name,
                                   Session& session);

// `target` is a user variable, or a variable of the session's innermost frame.
Status AssignToTarget(const sql::Expression& target, TypedValue source, Session& session);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_PROGRAMS_ROUTINE_FRAME_H_
