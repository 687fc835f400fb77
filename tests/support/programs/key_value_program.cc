#include "tests/support/programs/key_value_program.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/bytes.h"
#include "base/errors.h"

namespace twinleaf::test_support {
namespace {

using access::LockMode;
using access::LockWait;
using Kind = Step::Kind;

Status WriteRow(access::ProgramContext& context, std::string_view key, std::string_view value) {
  ByteWriter writer(&context.GetOutput());
  writer.WriteString(key);
  writer.WriteString(value);
  return context.FlushOutputIfFull();
}

class EvenValueFilter final : public access::RowFilter {
 public:
  bool MayMatch(std::string_view value) override { return std::stoll(std::string(value)) % 2 == 0; }
  size_t GetMemorySize() const override { return sizeof(*this); }
};

std::unique_ptr<Cursor> OpenCursor(access::PartitionAccess& partition, Kind kind,
                                   std::string_view prefix) {
  const ScanDirection direction =
      kind == Kind::kScanBackward || kind == Kind::kScanBackwardForUpdate ? ScanDirection::kBackward
                                                                          : ScanDirection::kForward;
  if (kind < Kind::kScanShared) return partition.Scan(MakePrefixRange(prefix), direction);
  return partition.ScanAndLock(
      MakePrefixRange(prefix), direction,
      {.mode = kind == Kind::kScanShared ? LockMode::kShared : LockMode::kExclusive,
       .wait = kind == Kind::kScanForUpdateNoWait ? LockWait::kNoWait : LockWait::kWait,
       .filter = kind == Kind::kScanEvenForUpdate ? std::make_shared<EvenValueFilter>() : nullptr});
}

Status RunStep(access::ProgramContext& context, access::PartitionAccess& partition, Kind kind,
               std::string_view key, std::string_view argument) {
  if (kind == Kind::kScan || kind == Kind::kScanBackward ||
      (kind >= Kind::kScanShared && kind <= Kind::kScanForUpdateNoWait)) {
    const auto cursor = OpenCursor(partition, kind, key);
    for (int64_t remaining_count = argument.empty() ? INT64_MAX : std::stoll(std::string(argument));
         remaining_count > 0 && cursor->Next(); --remaining_count) {
      TL_RETURN_IF_ERROR(WriteRow(context, cursor->key(), cursor->value()));
    }
    return cursor->status();
  }
  if (kind == Kind::kIncrement) {
    const int64_t amount = std::stoll(std::string(argument));
    const access::Increment increment{
        .amount = amount, .min_result = 0, .min_matching_value = -amount};
    TL_ASSIGN_OR_RETURN(const access::IncrementResult result,
                        partition.TryIncrement(key, {&increment, 1}, [](auto) { return true; }));
    if (result == access::IncrementResult::kApplied ||
        result == access::IncrementResult::kUnchanged) {
      return OkStatus();
    }
    if (result == access::IncrementResult::kNoMatch) {
      return MakeError(kNegativeBalance, "the value of {} is below {}", key, -amount);
    }
  }
  if (kind != Kind::kGet && kind != Kind::kRequireAbsent) {
    TL_RETURN_IF_ERROR(
        partition.Lock(key, kind == Kind::kGetShared ? LockMode::kShared : LockMode::kExclusive,
                       kind == Kind::kGetForUpdateNoWait ? LockWait::kNoWait : LockWait::kWait));
  }
  if (kind == Kind::kPut) return partition.Put(key, argument);
  if (kind == Kind::kDelete) return partition.Delete(key);
  std::string value;
  TL_ASSIGN_OR_RETURN(const bool exists, partition.Get(key, &value));
  if (kind == Kind::kRequireAbsent && exists) {
    return MakeError(errors::kDuplicateEntry, "{} has the value {}", key, value);
  }
  if (kind == Kind::kAdd || kind == Kind::kIncrement) {
    const int64_t sum = (exists ? std::stoll(value) : 0) + std::stoll(std::string(argument));
    if (sum < 0) return MakeError(kNegativeBalance, "the value of {} would be {}", key, sum);
    value = std::to_string(sum);
  } else if (kind == Kind::kAppend) {
    value = (exists ? value : "") + std::string(argument);
  } else {
    return exists ? WriteRow(context, key, value) : OkStatus();
  }
  TL_RETURN_IF_ERROR(partition.Put(key, value));
  return kind == Kind::kIncrement ? OkStatus() : WriteRow(context, key, value);
}

class KeyValueProgram final : public access::LoadedProgram {
 public:
  Status Run(access::ProgramContext& context) const override {
    for (size_t i = 0; i < context.GetPartitionCount(); ++i) {
      for (ByteReader reader(context.GetPartitionArguments(i)); !reader.empty();) {
        const auto kind = reader.ReadFixed<Kind>();
        const std::string_view key = reader.ReadString();
        TL_RETURN_IF_ERROR(
            RunStep(context, context.GetPartition(i), kind, key, reader.ReadString()));
      }
    }
    return OkStatus();
  }
};

}  // namespace

StatusOr<std::shared_ptr<const access::LoadedProgram>> LoadKeyValueProgram(std::string_view) {
  return std::make_shared<KeyValueProgram>();
}

access::FieldCodec GetKeyValueFieldCodec() {
  return {[](std::string_view value, uint32_t) -> std::optional<int64_t> {
            return std::stoll(std::string(value));
          },
          [](uint32_t, int64_t amount, std::string* value) {
            *value = std::to_string(std::stoll(*value) + amount);
          }};
}

StatusOr<std::vector<Row>> CallScript(access::DataSession& session, const std::vector<Step>& steps,
                                      const ScriptOptions& options) {
  using ProgramKind = access::Program::Kind;
  ProgramKind kind = options.is_scan ? ProgramKind::kScan : ProgramKind::kShortRead;
  using Effect = access::Program::Effect;
  Effect effect = options.is_insertion ? Effect::kInsertion : Effect::kAny;
  if (std::ranges::count(steps, Kind::kIncrement, &Step::kind) == std::ssize(steps))
    effect = Effect::kIncrement;
  if (options.is_row_change) effect = Effect::kRowChange;
  std::map<PartitionId, std::string> scripts;
  for (const Step& step : steps) {
    if (step.kind >= Kind::kGetShared) kind = ProgramKind::kWrite;
    ByteWriter writer(&scripts[step.partition]);
    writer.WriteFixed(step.kind);
    writer.WriteString(step.key);
    writer.WriteString(step.value);
  }
  std::vector<access::Target> targets;
  targets.reserve(scripts.size());
  for (const auto& [partition, script] : scripts) targets.push_back({partition, script});
  const auto program = std::make_shared<access::Program>(
      kind, std::vector<access::TableVersion>{{kKeyValueTableId, options.table_version}}, "",
      effect);
  program->is_deterministic = options.is_deterministic && kind != ProgramKind::kWrite;
  if (options.tries_single_round) program->pinned_read_count = 0;
  TL_ASSIGN_OR_RETURN(const auto result, session.Call(program, "", targets));
  std::vector<Row> rows;
  for (size_t stream = 0; stream < result->GetStreamCount(); ++stream) {
    for (;;) {
      TL_ASSIGN_OR_RETURN(const std::string_view chunk, result->ReadChunk(stream));
      if (chunk.empty()) break;
      for (ByteReader reader(chunk); !reader.empty();) {
        rows.push_back({std::string(reader.ReadString()), std::string(reader.ReadString())});
      }
    }
  }
  return rows;
}

StatusOr<std::vector<Row>> RunScript(access::DataSession& session, const std::vector<Step>& steps,
                                     const ScriptOptions& options) {
  session.BeginStatement(options.statement);
  StatusOr<std::vector<Row>> rows = CallScript(session, steps, options);
  TL_RETURN_IF_ERROR(session.EndStatement(rows.status()));
  return rows;
}

}  // namespace twinleaf::test_support
