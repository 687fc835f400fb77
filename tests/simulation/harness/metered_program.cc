#include "tests/simulation/harness/metered_program.h"

#include <utility>

#include "execution/fragment/leaf_program.h"
#include "tests/support/simulated_io/service_times.h"

namespace twinleaf::simulation {
namespace {

class MeteredProgram final : public access::LoadedProgram {
 public:
  explicit MeteredProgram(std::shared_ptr<const access::LoadedProgram> program)
      : program_(std::move(program)) {}

  Status Run(access::ProgramContext& context) const override {
    simulated_io::ChargeServiceTime(&simulated_io::ServiceTimes::request);
    return program_->Run(context);
  }
  bool IsPartOfStatement() const override { return program_->IsPartOfStatement(); }
  bool ChangesVisibleRows() const override { return program_->ChangesVisibleRows(); }

 private:
  std::shared_ptr<const access::LoadedProgram> program_;
};

}  // namespace

StatusOr<std::shared_ptr<const access::LoadedProgram>> LoadMeteredProgram(std::string_view code) {
  TL_ASSIGN_OR_RETURN(auto program, execution::LoadProgram(code));
  return std::make_shared<MeteredProgram>(std::move(program));
}

}  // namespace twinleaf::simulation
