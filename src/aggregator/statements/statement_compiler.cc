#include "aggregator/statements/statement_compiler.h"

#include <algorithm>

#include "aggregator/sql_thread.h"
#include "aggregator/statements/planned_statement.h"
#include "aggregator/table_statistics/plan_variants.h"
#include "base/errors.h"
#include "io/phase_timer.h"

// Null without jemalloc, as in tests and sanitizer builds.
// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" [[gnu::weak]] int mallctl(const char*, void*, size_t*, void*, size_t);

namespace twinleaf::aggregator {
namespace {

// About 1 ms of parsing and planning.
constexpr size_t kMaxInlineParsedSize = size_t{2} << 10;
constexpr size_t kMaxInlineWork = 4096;

// Upper bounds of the measurements in journal/design/heavy-clients.md.
constexpr size_t kLiteralBytesPerNode = 112;
constexpr size_t kTreeBytesPerNode = 544;
constexpr size_t kTreeBytesPerListNode = 1152;
constexpr size_t kLiteralBytesPerTextByte = 2;
constexpr size_t kTreeBytesPerTextByte = 1;
constexpr size_t kBytesPerWorkUnit = 256;

constexpr std::string_view kSubject = "Parsing and planning the statement";

// Returns the bytes that this thread has allocated, less those that it has freed.
int64_t GetThreadHeapSize() {
  const auto read_counter = [](const char* name) {
    int64_t value = 0;
    size_t size = sizeof(value);
    if (mallctl != nullptr) mallctl(name, &value, &size, nullptr, 0);
    return value;
  };
  return read_counter("thread.allocated") - read_counter("thread.deallocated");
}

// The size of a plan also depends on the types, defaults and foreign keys of its tables.
StatusOr<std::shared_ptr<ExecutablePlan>> BuildMeasuredPlan(const sql::Statement& statement,
                                                            const planner::PlanContext& context) {
  const int64_t old_size = GetThreadHeapSize();
  TL_ASSIGN_OR_RETURN(std::shared_ptr<ExecutablePlan> plan, BuildPlan(statement, context));
  plan->allocated_size = std::max<int64_t>(GetThreadHeapSize() - old_size, 0);
  return plan;
}

}  // namespace

Status StatementCompiler::RunNormalizer(std::string_view text, sql::Dialect dialect,
                                        absl::FunctionRef<void()> normalize) {
  const io::PhaseScope phase(Phase::kPlanning);
  sql::StatementSize size;
  RunStage([&] { size = sql::MeasureStatement(text, dialect); });
  if (size.has_too_many_tokens) return sql::MakeTokenLimitError();
  MemoryReservation& memory = GetLongStatement().literal_memory;
  const size_t node_bytes = size.node_count * kLiteralBytesPerNode;
  TL_RETURN_IF_ERROR(
      io::WaitForMemory(kSubject, node_bytes + size.text_size * kLiteralBytesPerTextByte, memory));
  RunStage(normalize);
  // Large values account for themselves. One copy is yet to be made, for the leaves.
  memory.ForceResize(node_bytes + size.text_size);
  return OkStatus();
}

StatusOr<StatementCompiler::StatementPointer> StatementCompiler::Parse(std::string_view text,
                                                                       sql::Dialect dialect,
                                                                       Parser parse) {
  const io::PhaseScope phase(Phase::kPlanning);
  StatementPointer statement;
  Status status;
  const auto run_parser = [&] {
    StatusOr<sql::Statement> parsed = parse();
    status = parsed.status();
    if (parsed.ok()) statement = std::make_shared<const sql::Statement>(*std::move(parsed));
  };
  if (text.size() <= kMaxInlineParsedSize ||
      sql::MeasureStatement(text.substr(0, kMaxInlineParsedSize), dialect).ends_with_semicolon) {
    run_parser();
  } else {
    sql::StatementSize size;
    RunStage([&] { size = sql::MeasureStatement(text, dialect); });
    if (size.has_too_many_tokens) return sql::MakeTokenLimitError();
    LongStatement& long_statement = GetLongStatement();
    // The results of an earlier attempt.
    if (!long_statement.results.empty()) RunStage([&] { long_statement.results.clear(); });

    TL_RETURN_IF_ERROR(io::WaitForMemory(kSubject,
                                         size.node_count * kTreeBytesPerNode +
                                             size.list_node_count * kTreeBytesPerListNode +
                                             size.text_size * kTreeBytesPerTextByte,
                                         long_statement.tree_memory));
    RunStage(run_parser);
    long_statement.results.push_back(statement);
  }
  TL_RETURN_IF_ERROR(status);
  return statement;
}

StatusOr<std::shared_ptr<ExecutablePlan>> StatementCompiler::Plan(
    const sql::Statement& statement, const planner::PlanContext& context) {
  const io::PhaseScope phase(Phase::kPlanning);
  TL_ASSIGN_OR_RETURN(std::shared_ptr<ExecutablePlan> guessed_plan, PlanOnce(statement, context));
  if (guessed_plan->estimated_tables.empty()) return guessed_plan;
  const auto statistics = WaitForStatistics(*guessed_plan, context, *thread_);
  if (!statistics) return guessed_plan;
  planner::PlanContext estimating_context = context;
  estimating_context.statistics = &*statistics;
  StatusOr<std::shared_ptr<ExecutablePlan>> variant = PlanOnce(statement, estimating_context);
  // Comparing costs takes further planning steps.
  if (HasErrorCode(variant.status(), errors::kStatementTooLarge)) {
    variant = std::make_shared<ExecutablePlan>(*guessed_plan);
    (*variant)->estimate_inputs = std::make_shared<optimizer::EstimateInputs>();
  }
  if (variant.ok()) (*variant)->guessed_plan = std::move(guessed_plan);
  return variant;
}

StatusOr<std::shared_ptr<ExecutablePlan>> StatementCompiler::PlanOnce(
    const sql::Statement& statement, const planner::PlanContext& context) {
  StatusOr<std::shared_ptr<ExecutablePlan>> plan;
  if (long_statement_ == nullptr) {
    // A short text can expand to a large plan, which shows only in an attempt.
    planner::PlanContext bounded_context = context;
    bounded_context.max_work = kMaxInlineWork;
    plan = BuildMeasuredPlan(statement, bounded_context);
    if (!HasErrorCode(plan.status(), errors::kStatementTooLarge)) return plan;
    TL_RETURN_IF_ERROR(io::WaitForMemory(
        kSubject, std::min(context.max_work * kBytesPerWorkUnit, GetMemoryBudget() / 2),
        GetLongStatement().tree_memory));
  }
  RunStage([&] { plan = BuildMeasuredPlan(statement, context); });
  if (plan.ok()) long_statement_->results.push_back(*plan);
  return plan;
}

size_t StatementCompiler::EstimatePlanSize(const ExecutablePlan& plan) const {
  return std::max({plan.allocated_size, plan.node_count * kBytesPerWorkUnit,
                   long_statement_ == nullptr ? 0 : long_statement_->tree_memory.size() / 2});
}

const topology::ClusterMap& StatementCompiler::GetMap() const {
  return stage_map_ != nullptr ? *stage_map_ : *thread_->control().GetMap();
}

StatementCompiler::LongStatement& StatementCompiler::GetLongStatement() {
  if (long_statement_ == nullptr) long_statement_ = std::make_unique<LongStatement>();
  return *long_statement_;
}

void StatementCompiler::RunStage(absl::FunctionRef<void()> stage) {
  stage_map_ = thread_->control().GetMap();
  io::RunOnWorker(*thread_->environment().compute_workers, stage);
  stage_map_ = nullptr;
}

void StatementCompiler::ReleaseLongStatement() {
  thread_->long_work().DestroyInBackground(std::move(long_statement_));
}

}  // namespace twinleaf::aggregator
