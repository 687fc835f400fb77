#include "execution/maintenance/schema_version_check.h"

#include <memory>
#include <span>
#include <utility>

#include "base/errors.h"
#include "execution/call_channel.h"
#include "execution/fragment/program_kinds.h"

namespace twinleaf::execution {
namespace {

// A leaf that fails an attempt is no longer believed to be available.
constexpr int kMaxCheckAttemptCount = 3;

class EmptyProgram : public access::LoadedProgram {
 public:
  Status Run(access::ProgramContext& /*context*/) const override { return OkStatus(); }
};

Status CallEmptyProgram(CallChannel& channel, const ProgramPointer& program,
                        std::span<const access::Target> targets, bool is_last) {
  TL_ASSIGN_OR_RETURN(const CallResultPointer result, channel.Call(program, {}, targets, is_last));
  return ReadRecords(*result, [](ByteReader& /*reader*/) {
    return MakeError(errors::kCorruption, "A fence probe has output");
  });
}

Status CallAvailablePartition(access::DataClient& client, const ProgramPointer& program) {
  const std::unique_ptr<access::DataSession> session = client.CreateSession();
  const access::Target target{session->ChooseAvailablePartition()};
  CallChannel channel(session.get(), client.GetPartitionCount());
  return channel.Finish(CallEmptyProgram(channel, program, {&target, 1}, /*is_last=*/true));
}

ProgramPointer MakeEmptyProgram(std::vector<access::TableVersion> versions) {
  return std::make_shared<access::Program>(access::Program::Kind::kShortRead, std::move(versions),
                                           MakeProgramHeader(ProgramKind::kSchemaVersionCheck));
}

}  // namespace

LoadedProgramPointer LoadSchemaVersionCheckProgram() { return std::make_shared<EmptyProgram>(); }

Status CheckSchemaVersions(access::DataClient& client, std::vector<access::TableVersion> versions) {
  const ProgramPointer program = MakeEmptyProgram(std::move(versions));
  for (int attempt = 1;; ++attempt) {
    Status status = CallAvailablePartition(client, program);
    if (!HasErrorCode(status, errors::kRetryable) || attempt == kMaxCheckAttemptCount)
      return status;
  }
}

StatusOr<uint64_t> ReadClusterTimestamp(access::DataClient& client) {
  const std::unique_ptr<access::DataSession> session = client.CreateSession();
  std::vector<access::Target> targets(client.GetPartitionCount());
  for (PartitionId id = 0; id < targets.size(); ++id) targets[id].partition = id;
  CallChannel channel(session.get(), client.GetPartitionCount());
  // A statement that may make further calls pins its snapshot.
  Status status = CallEmptyProgram(channel, MakeEmptyProgram({}), targets, /*is_last=*/false);
  const uint64_t timestamp = session->GetSnapshotTimestamp();
  TL_RETURN_IF_ERROR(channel.Finish(std::move(status)));
  return timestamp;
}

}  // namespace twinleaf::execution
