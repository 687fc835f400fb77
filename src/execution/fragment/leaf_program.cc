#include "execution/fragment/leaf_program.h"

#include "execution/fragment/program_kinds.h"
#include "execution/malformed_error.h"

namespace twinleaf::execution {
namespace {

constexpr uint8_t kProgramFormatVersion = 1;

}  // namespace

std::string MakeProgramHeader(ProgramKind kind) {
  return {static_cast<char>(kProgramFormatVersion), static_cast<char>(kind)};
}

StatusOr<LoadedProgramPointer> LoadProgram(std::string_view code) {
  ByteReader reader(code);
  if (const auto version = reader.ReadFixed<uint8_t>(); version != kProgramFormatVersion) {
    return MakeError(errors::kCorruption, "The program has format version {}, expected {}", version,
                     kProgramFormatVersion);
  }
  switch (reader.ReadFixed<ProgramKind>()) {
    case ProgramKind::kFragment:
      return LoadFragmentProgram(reader);
    case ProgramKind::kMutations:
      return LoadMutationProgram();
    case ProgramKind::kSequence:
      return LoadSequenceProgram();
    case ProgramKind::kBackupScan:
      return LoadBackupScanProgram();
    case ProgramKind::kKeyCheck:
      return LoadKeyCheckProgram();
    case ProgramKind::kRunCopy:
      return LoadRunCopyProgram();
    case ProgramKind::kTableLock:
      return LoadTableLockProgram(reader);
    case ProgramKind::kLoadGuard:
      return LoadGuardedProgram(reader);
    case ProgramKind::kOwnWrites:
      return LoadOwnWritesProgram();
    case ProgramKind::kSchemaVersionCheck:
      return LoadSchemaVersionCheckProgram();
    case ProgramKind::kRepair:
      return LoadRepairProgram();
    case ProgramKind::kRowBatch:
      return LoadRowBatchProgram(reader);
  }
  return MakeMalformedError("program header");
}

}  // namespace twinleaf::execution
