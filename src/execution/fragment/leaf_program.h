#ifndef TWINLEAF_EXECUTION_FRAGMENT_LEAF_PROGRAM_H_
#define TWINLEAF_EXECUTION_FRAGMENT_LEAF_PROGRAM_H_

#include <memory>
#include <string_view>

#include "access/program.h"
#include "base/status.h"

namespace twinleaf::execution {

// The access::ProgramLoader of a leaf: decodes any program that this library sends.
StatusOr<std::shared_ptr<const access::LoadedProgram>> LoadProgram(std::string_view code);

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_FRAGMENT_LEAF_PROGRAM_H_
