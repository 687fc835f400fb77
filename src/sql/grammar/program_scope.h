#ifndef TWINLEAF_SQL_GRAMMAR_PROGRAM_SCOPE_H_
#define TWINLEAF_SQL_GRAMMAR_PROGRAM_SCOPE_H_

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/ast_program.h"

namespace twinleaf::sql {

// The names that are declared where the parser is in a stored program. Their case is ignored.
class ProgramScope {
 public:
  enum class NameKind : char { kVariable = 'v', kCondition = 'n', kCursor = 'c' };

  // `program` must outlive this object. The scope starts in the block of the parameters.
  ProgramScope(Program* program, std::string_view variable_collation)
      : program_(*program), variable_collation_(variable_collation), blocks_(1) {}

  Program& program() { return program_; }

  void EnterBlock() { blocks_.emplace_back(); }
  void LeaveBlock() { blocks_.pop_back(); }

  // These return false if the innermost block has declared the name already.
  bool DeclareVariable(ProgramVariable variable);
  bool DeclareCondition(std::string_view name, ConditionValue value);
  bool DeclareCursor(std::string_view name, EmbeddedStatement query);

  // Returns the index in the program's variables or cursors.
  std::optional<uint32_t> FindIndex(NameKind kind, std::string_view name) const;
  // Returns null for an unknown `name`.
  const ConditionValue* FindCondition(std::string_view name) const;

  // These return the node of a variable, or null for an unknown `name`. The first makes the
  // variable a parameter of the statement or expression that is being read.
  ExpressionPointer MakeOperand(std::string_view name);
  ExpressionPointer MakeTarget(std::string_view name) const;

  // Ends that statement or expression.
  PlanInputs TakeInputs();
  // Continues the one for which TakeInputs() has returned `inputs`.
  void ResumeInputs(PlanInputs inputs) { operand_slots_ = std::move(inputs.variable_slots); }

 private:
  bool Declare(NameKind kind, std::string_view name, size_t index);

  Program& program_;
  std::string_view variable_collation_;
  std::vector<absl::flat_hash_map<std::string, uint32_t>> blocks_;  // The innermost is the last.
  std::vector<ConditionValue> conditions_;
  std::vector<uint32_t> operand_slots_;
};

}  // namespace twinleaf::sql

#endif  // TWINLEAF_SQL_GRAMMAR_PROGRAM_SCOPE_H_
