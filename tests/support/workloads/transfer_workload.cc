#include "tests/support/workloads/transfer_workload.h"

#include <string>
#include <string_view>

namespace twinleaf::workloads {
namespace {

using test_support::Row;
using test_support::RunScript;
using test_support::Step;

// Scripts keep values above zero, so an account is the difference of two counters.
constexpr std::string_view kDebitSuffix = "/debit";

int64_t SumAccounts(const std::vector<Row>& rows) {
  int64_t total = 0;
  for (const Row& row : rows) {
    total += row.key.ends_with(kDebitSuffix) ? -std::stoll(row.value) : std::stoll(row.value);
  }
  return total;
}

}  // namespace

Status TransferWorkload::RunOperation(access::DataSession& session, uint32_t partition_count) {
  if (DrawNumber(8) == 0) return RunAudit(session, partition_count, DrawNumber(2) == 0);
  if (kind_ == Kind::kExclusive) return RunTransfer(session, partition_count);
  const Status status = RunIncrements(session, partition_count);
  return HasErrorCode(status, test_support::kNegativeBalance) ? OkStatus() : status;
}

Step TransferWorkload::DrawStep(Step::Kind kind, std::string_view suffix, int64_t amount,
                                uint32_t partition_count) {
  const size_t account = DrawNumber(account_count_);
  return {kind, static_cast<PartitionId>(account * 7919 % partition_count),
          fmt::format("{}{}{}", key_prefix_, account, suffix), std::to_string(amount)};
}

Status TransferWorkload::RunIncrements(access::DataSession& session, uint32_t partition_count) {
  // Mostly negative, so that the accounts stay close to zero.
  const int64_t amount = static_cast<int64_t>(DrawNumber(16)) - 10;
  const auto draw_step = [&](std::string_view suffix) {
    const Step::Kind kind = DrawNumber(16) == 0 ? Step::Kind::kAdd : Step::Kind::kIncrement;
    return DrawStep(kind, suffix, amount, partition_count);
  };
  const Step debit = draw_step(kDebitSuffix);
  session.BeginTransaction(access::Isolation::kReadCommitted);
  TL_RETURN_IF_ERROR(RunScript(session, {debit}).status());
  const uint64_t savepoint = session.CreateSavepoint();
  const bool uses_savepoint = DrawNumber(8) == 0;
  if (uses_savepoint) TL_RETURN_IF_ERROR(RunScript(session, {debit}).status());
  if (DrawNumber(8) == 0) {
    // This loses the updates of others unless the read has made the lock exclusive.
    TL_ASSIGN_OR_RETURN(const std::vector<Row> rows,
                        RunScript(session, {{Step::Kind::kGet, debit.partition, debit.key}}));
    TL_RETURN_IF_ERROR(
        RunScript(session, {{Step::Kind::kPut, debit.partition, debit.key, rows.at(0).value}})
            .status());
  }
  if (uses_savepoint) TL_RETURN_IF_ERROR(session.RollbackToSavepoint(savepoint));
  TL_RETURN_IF_ERROR(RunScript(session, {draw_step("")}).status());
  return DrawNumber(8) == 0 ? OkStatus() : session.Commit();
}

Status TransferWorkload::CheckFinalState(access::DataSession& session, uint32_t partition_count) {
  return RunAudit(session, partition_count, /*is_restartable=*/false);
}

Status TransferWorkload::RunTransfer(access::DataSession& session, uint32_t partition_count) {
  const auto amount = static_cast<int64_t>(1 + DrawNumber(100));
  const auto draw_step = [&](std::string_view suffix) {
    return DrawStep(Step::Kind::kAdd, suffix, amount, partition_count);
  };
  std::vector<Step> steps{draw_step(kDebitSuffix), draw_step("")};
  if (DrawNumber(2) == 0) {
    return RunScript(session, steps, {.is_insertion = DrawNumber(2) == 0}).status();
  }
  if (DrawNumber(2) == 0) std::swap(steps[0], steps[1]);
  // Such steps return no value, so they can be answered before the previous writer has committed.
  const test_support::ScriptOptions options{.is_row_change = DrawNumber(2) == 0};
  if (options.is_row_change) steps[0].kind = steps[1].kind = Step::Kind::kIncrement;
  session.BeginTransaction(access::Isolation::kReadCommitted);
  TL_RETURN_IF_ERROR(RunScript(session, {steps[0]}, options).status());
  if (DrawNumber(4) == 0) {
    const uint64_t savepoint = session.CreateSavepoint();
    TL_RETURN_IF_ERROR(RunScript(session, {steps[0], draw_step("")}).status());
    TL_RETURN_IF_ERROR(session.RollbackToSavepoint(savepoint));
  }
  TL_RETURN_IF_ERROR(RunScript(session, {steps[1]}, options).status());
  return session.Commit();
}

Status TransferWorkload::RunAudit(access::DataSession& session, uint32_t partition_count,
                                  bool is_restartable) {
  enum Method { kOneCall, kTwoCalls, kTwoStatements, kMethodCount };
  const auto method = static_cast<Method>(DrawNumber(kMethodCount));
  const test_support::ScriptOptions options{
      .is_scan = DrawNumber(2) == 0,
      .tries_single_round = is_restartable,
      .statement = {.is_single_call = method != kTwoCalls, .is_restartable = is_restartable}};
  std::vector<Step> parts[2];
  for (PartitionId id = 0; id < partition_count; ++id) {
    parts[method == kOneCall ? 0 : DrawNumber(2)].push_back({Step::Kind::kScan, id, key_prefix_});
  }
  int64_t total = 0;
  const auto add_parts = [&](auto run_script) -> Status {
    for (const std::vector<Step>& part : parts) {
      if (part.empty()) continue;
      TL_ASSIGN_OR_RETURN(const std::vector<Row> rows, run_script(session, part, options));
      total += SumAccounts(rows);
      for (const Row& row : rows) {
        if (row.value.starts_with('-')) ReportViolation("{} is {}", row.key, row.value);
      }
    }
    return OkStatus();
  };
  if (method == kTwoCalls) {
    session.BeginStatement(options.statement);
    TL_RETURN_IF_ERROR(session.EndStatement(add_parts(test_support::CallScript)));
  } else {
    if (method == kTwoStatements) session.BeginTransaction(access::Isolation::kRepeatableRead);
    TL_RETURN_IF_ERROR(add_parts(RunScript));
  }
  if (total != 0) {
    ReportViolation("the accounts sum to {} at {} ns, by method {}", total, now().count(),
                    static_cast<int>(method));
  }
  return OkStatus();
}

}  // namespace twinleaf::workloads
