#ifndef TWINLEAF_EXECUTION_EVALUATION_HOST_H_
#define TWINLEAF_EXECUTION_EVALUATION_HOST_H_

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>

#include "access/program.h"
#include "base/status.h"
#include "expression/evaluation_context.h"

// Keeps the computations that run without a Frame from blocking an event loop.
namespace twinleaf::execution {

// The units of expression::StepCost that count as one computed row.
inline constexpr uint64_t kWorkPerRow = 16;

// The host of one run of a leaf program. Use it only at points at which the output may be cut.
class ProgramEvaluationHost final : public expression::EvaluationHost {
 public:
  explicit ProgramEvaluationHost(access::ProgramContext& program) : program_(program) {}

  Status ReportWork(uint64_t work) override {
    return program_.CountComputedRows(work / kWorkPerRow);
  }
  Status RunLongStep(size_t memory_size, absl::FunctionRef<void()> step) override {
    return program_.RunLongStep(memory_size, step);
  }
  std::shared_ptr<void>& GetRunState(const void* owner) override { return states_[owner]; }

 private:
  access::ProgramContext& program_;
  std::map<const void*, std::shared_ptr<void>> states_;
};

// Like EvaluationContext::RunStep(). `host` can be null. On an error, discard the results of
// `step`.
inline Status RunStep(expression::EvaluationHost* host, expression::StepCost cost,
                      absl::FunctionRef<void()> step) {
  if (cost.work < expression::EvaluationContext::kWorkPerInterruptCheck) [[likely]] {
    step();
    return OkStatus();
  }
  expression::EvaluationContext context;
  context.host = host;
  context.RunStep(cost, step);
  return context.TakeError();
}

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_EVALUATION_HOST_H_
