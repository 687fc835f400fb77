#include "execution/fragment/leaf_program.h"

#include "base/cluster_version.h"
#include "execution/fragment/program_kinds.h"
#include "execution/malformed_error.h"

namespace twinleaf::execution {

std::string MakeProgramHeader(ProgramKind kind) {
  return MakeProgramHeader(kind, cluster_version::kBaseline);
}

std::string MakeProgramHeader(ProgramKind kind, ClusterVersion version) {
  std::string header;
  ByteWriter writer(&header);
  writer.WriteVarint(version);
  writer.WriteFixed(kind);
  return header;
}

StatusOr<LoadedProgramPointer> LoadProgram(std::string_view code) {
  ByteReader reader(code);
  const uint64_t version = reader.ReadVarint();
  if (version < cluster_version::kBaseline || version > cluster_version::kSupported.max) {
    return MakeError(errors::kCorruption, "The program has cluster version {}, expected {} to {}",
                     version, cluster_version::kBaseline, cluster_version::kSupported.max);
  }
  switch (reader.ReadFixed<ProgramKind>()) {
    case ProgramKind::kFragment:
      return LoadFragmentProgram(reader, static_cast<ClusterVersion>(version));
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
    case ProgramKind::kSample:
      return LoadSampleProgram(reader);
    case ProgramKind::kOwnWrites:
      return LoadOwnWritesProgram();
    case ProgramKind::kSchemaVersionCheck:
      return LoadSchemaVersionCheckProgram();
    case ProgramKind::kRepair:
      return LoadRepairProgram(reader);
    case ProgramKind::kViewMerge:
      return LoadViewMergeProgram(reader);
    case ProgramKind::kKeyScan:
      return LoadKeyScanProgram(reader);
    case ProgramKind::kIndexRun:
      return LoadIndexRunProgram(reader);
    case ProgramKind::kRowBatch:
      return LoadRowBatchProgram(reader);
  }
  return MakeMalformedError("program header");
}

}  // namespace twinleaf::execution
