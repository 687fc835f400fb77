#include "execution/maintenance/schema_version_check.h"

#include <memory>
#include <utility>

#include "base/errors.h"
#include "execution/call_channel.h"
#include "execution/fragment/program_kinds.h"

namespace twinleaf::execution {
namespace {

// A leaf that fails an attempt is no longer believed to be available.
constexpr int kMaxAttemptCount = 3;

class EmptyProgram : public access::LoadedProgram {
 public:
  Status Run(access::ProgramContext& /*context*/) const override { return OkStatus(); }
};

Status CallAvailablePartition(access::DataClient& client, const ProgramPointer& program) {
  const std::unique_ptr<access::DataSession> session = client.CreateSession();
  const access::Target target{session->ChooseAvailablePartition()};
  CallChannel channel(session.get(), client.GetPartitionCount());
  return channel.Finish([&]() -> Status {
    TL_ASSIGN_OR_RETURN(const CallResultPointer result,
                        channel.Call(program, {}, {&target, 1}, /*is_last=*/true));
    return ReadRecords(*result, [](ByteReader& /*reader*/) {
      return MakeError(errors::kCorruption, "A fence probe has output");
    });
  }());
}

}  // namespace

LoadedProgramPointer LoadSchemaVersionCheckProgram() { return std::make_shared<EmptyProgram>(); }

Status CheckSchemaVersions(access::DataClient& client, std::vector<access::TableVersion> versions) {
  const auto program =
      std::make_shared<access::Program>(access::Program::Kind::kShortRead, std::move(versions),
                                        MakeProgramHeader(ProgramKind::kSchemaVersionCheck));
  for (int attempt = 1;; ++attempt) {
    Status status = CallAvailablePartition(client, program);
    if (!HasErrorCode(status, errors::kRetryable) || attempt == kMaxAttemptCount) return status;
  }
}

}  // namespace twinleaf::execution
