#ifndef TWINLEAF_EXECUTION_FRAGMENT_PROGRAM_KINDS_H_
#define TWINLEAF_EXECUTION_FRAGMENT_PROGRAM_KINDS_H_

#include <cstdint>
#include <memory>
#include <string>

#include "access/program.h"
#include "base/bytes.h"
#include "base/status.h"
#include "base/version_range.h"

// The programs that this library runs on leaves.
namespace twinleaf::execution {

enum class ProgramKind : uint8_t {
  kFragment,
  kMutations,
  kSequence,
  kRowBatch,
  kBackupScan,
  kKeyCheck,
  kRunCopy,
  kTableLock,
  kLoadGuard,
  kOwnWrites,
  kSchemaVersionCheck,
  kRepair,
  kKeyScan,
  kIndexRun,
  kViewMerge,
  kSample,
};

// Returns the first bytes of the code of a program: the lowest cluster version that can express
// its code and arguments (see base/encoding_version.h), and `kind`. The default is the first
// version.
std::string MakeProgramHeader(ProgramKind kind);
std::string MakeProgramHeader(ProgramKind kind, ClusterVersion version);

using LoadedProgramPointer = std::shared_ptr<const access::LoadedProgram>;

// Each is defined beside the code that calls the program. `reader` is positioned after the header.
StatusOr<LoadedProgramPointer> LoadFragmentProgram(ByteReader& reader, ClusterVersion version);
LoadedProgramPointer LoadMutationProgram();
LoadedProgramPointer LoadSequenceProgram();
LoadedProgramPointer LoadBackupScanProgram();
LoadedProgramPointer LoadKeyCheckProgram();
LoadedProgramPointer LoadOwnWritesProgram();
LoadedProgramPointer LoadRunCopyProgram();
StatusOr<LoadedProgramPointer> LoadRepairProgram(ByteReader& reader);
StatusOr<LoadedProgramPointer> LoadViewMergeProgram(ByteReader& reader);
LoadedProgramPointer LoadSchemaVersionCheckProgram();
StatusOr<LoadedProgramPointer> LoadTableLockProgram(ByteReader& reader);
StatusOr<LoadedProgramPointer> LoadGuardedProgram(ByteReader& reader);
StatusOr<LoadedProgramPointer> LoadKeyScanProgram(ByteReader& reader);
StatusOr<LoadedProgramPointer> LoadIndexRunProgram(ByteReader& reader);
StatusOr<LoadedProgramPointer> LoadSampleProgram(ByteReader& reader);
StatusOr<LoadedProgramPointer> LoadRowBatchProgram(ByteReader& reader);

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_FRAGMENT_PROGRAM_KINDS_H_
