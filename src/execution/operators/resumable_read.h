#ifndef TWINLEAF_EXECUTION_OPERATORS_RESUMABLE_READ_H_
#define TWINLEAF_EXECUTION_OPERATORS_RESUMABLE_READ_H_

#include <absl/functional/any_invocable.h>

#include <span>
#include <string>
#include <string_view>

#include "execution/call_channel.h"
#include "execution/fragment.h"
#include "execution/frame.h"

// A run that locks returns its output at its end, all at once. To bound that output, its scan
// pauses, and further calls continue after the last key. The locks keep the pieces consistent.
namespace twinleaf::execution {

// Makes `fragment` resumable if it returns the rows of a range-locking scan as it reads them.
// Returns whether it did.
bool MakeResumable(Fragment& fragment);

// Returns the size of a run's output at which its scan pauses.
size_t GetPieceSize(const Frame& frame);

// Ends the output of a resumable fragment. `key` is empty if the scan has finished.
void AppendResumeKey(std::string_view key, std::string* output);

// Calls the fragment again. The arguments of each target are its resume key.
using ResumeFunction =
    absl::AnyInvocable<StatusOr<CallResultPointer>(std::span<const access::Target>)>;

// Returns the whole output of a resumable fragment, whose first call went to `targets` and returned
// `first_result`. With `keeps_streams` it has a stream for each target, and otherwise one.
StatusOr<CallResultPointer> ResumeReads(access::CallResult& first_result,
                                        std::span<const access::Target> targets, bool keeps_streams,
                                        Frame& frame, ResumeFunction resume);

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_OPERATORS_RESUMABLE_READ_H_
