#ifndef TWINLEAF_AGGREGATOR_STATEMENTS_STATEMENT_COMPILER_H_
#define TWINLEAF_AGGREGATOR_STATEMENTS_STATEMENT_COMPILER_H_

#include <cstddef>
#include <memory>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "aggregator/statements/statement_cache.h"
#include "base/node_memory.h"
#include "io/long_work.h"
#include "planner/planner.h"
#include "sql/ast.h"
#include "sql/dialect.h"
#include "sql/statement_size.h"
#include "topology/cluster_map.h"

namespace twinleaf::aggregator {

class SqlThread;

// Runs the stages of a session's statement from its text to its plan. They cannot yield, so those
// of a long statement run on a compute worker, after their memory has been reserved. The
// reservation and the results last until EndStatement(). Must be called on the session's fiber.
class StatementCompiler {
 public:
  using Parser = absl::FunctionRef<StatusOr<sql::Statement>()>;
  using StatementPointer = std::shared_ptr<const sql::Statement>;

  explicit StatementCompiler(SqlThread* thread) : thread_(thread) {}

  // Returns whether normalizing the first statement of `text` needs RunNormalizer().
  static bool IsLongToNormalize(std::string_view text, sql::Dialect dialect) {
    return text.size() > kMaxInlineNormalizedSize &&
           !sql::MeasureStatement(text.substr(0, kMaxInlineNormalizedSize), dialect)
                .ends_with_semicolon;
  }
  // Runs `normalize`, which extracts and converts the literals of the first statement of `text`.
  Status RunNormalizer(std::string_view text, sql::Dialect dialect,
                       absl::FunctionRef<void()> normalize);

  // Returns the result of `parse`, which parses the first statement of `text`. Also reserves the
  // memory for its plan, so that a statement that cannot fit is refused before any work.
  StatusOr<StatementPointer> Parse(std::string_view text, sql::Dialect dialect, Parser parse);
  StatusOr<StatementPointer> Parse(const PreparedText& prepared) {
    return Parse(prepared.text(), prepared.dialect, [&] { return prepared.Parse(); });
  }

  // Returns the result of BuildPlan(). `statement` comes from the last Parse(), or is short.
  StatusOr<std::shared_ptr<ExecutablePlan>> Plan(const sql::Statement& statement,
                                                 const planner::PlanContext& context);
  // Returns about how much memory `plan`, that of the last parsed statement, keeps.
  size_t EstimatePlanSize(const ExecutablePlan& plan) const;

  // Runs other planning work for the last parsed statement, on a worker if that is long.
  void RunPlanner(absl::FunctionRef<void()> plan) {
    long_statement_ == nullptr ? plan() : RunStage(plan);
  }

  void EndStatement() {
    if (long_statement_ != nullptr) [[unlikely]] {
      ReleaseLongStatement();
    }
  }

  // Returns the thread's map. Unlike that of the thread, this function is safe inside a stage.
  const topology::ClusterMap& GetMap() const;

 private:
  struct LongStatement {
    MemoryReservation literal_memory;
    MemoryReservation tree_memory;

    std::vector<std::shared_ptr<const void>> results;
  };

  // About 0.5 ms.
  static constexpr size_t kMaxInlineNormalizedSize = size_t{32} << 10;

  StatusOr<std::shared_ptr<ExecutablePlan>> PlanOnce(const sql::Statement& statement,
                                                     const planner::PlanContext& context);
  LongStatement& GetLongStatement();
  void RunStage(absl::FunctionRef<void()> stage);
  void ReleaseLongStatement();

  SqlThread* thread_;
  std::unique_ptr<LongStatement> long_statement_;
  topology::ClusterMapPointer stage_map_;  // Set while a stage runs on a worker.
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_STATEMENTS_STATEMENT_COMPILER_H_
