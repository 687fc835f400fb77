// The body of a stored program: blocks, declarations and control flow.

#include <absl/strings/match.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "sql/grammar/program_scope.h"
#include "sql/grammar/rules.h"

namespace twinleaf::sql {
namespace {

// What a compound statement counts against kMaxTreeHeight.
constexpr int kCompoundStatementHeight = 2;
// These bound the linear searches of the parser and the interpreter.
constexpr size_t kMaxVariableCount = 4096;
constexpr size_t kMaxHandledConditionCount = 1024;

template <typename... Nodes>
bool HoldsAny(const Statement& statement) {
  return (std::holds_alternative<Nodes>(statement.node) || ...);
}

// Returns the name by which MySQL refuses `statement` in any stored program, or null.
const char* FindForbiddenName(const Statement& statement) {
  if (const auto* lock = std::get_if<LockTablesStatement>(&statement.node)) {
    return lock->locks.empty() ? "UNLOCK" : "LOCK";
  }
  if (std::holds_alternative<LoadDataStatement>(statement.node)) return "LOAD DATA";
  if (std::holds_alternative<UseStatement>(statement.node)) return "USE";
  const auto* change = std::get_if<DdlStatement>(&statement.node);
  const auto* view = change == nullptr ? nullptr : std::get_if<CreateView>(&change->command);
  return view != nullptr && view->must_exist ? "ALTER VIEW" : nullptr;
}

bool SendsResultSet(const Statement& statement) {
  const auto* select = std::get_if<SelectStatement>(&statement.node);
  return (select != nullptr && select->into_targets.empty()) ||
         HoldsAny<ShowStatement, ExplainStatement, TableMaintenanceStatement>(statement);
}

bool WritesTables(const Statement& statement) {
  return HoldsAny<InsertStatement, UpdateStatement, DeleteStatement>(statement);
}

bool Commits(const Statement& statement) {
  if (const auto* transaction = std::get_if<TransactionStatement>(&statement.node)) {
    return transaction->savepoint.empty();
  }
  const auto* change = std::get_if<DdlStatement>(&statement.node);
  if (change == nullptr) return HoldsAny<AccountStatement>(statement);
  const auto* create = std::get_if<CreateTable>(&change->command);
  const auto* drop = std::get_if<DropTables>(&change->command);
  return !(create != nullptr && create->is_temporary) && !(drop != nullptr && drop->is_temporary);
}

Status CheckAssignmentInFunction(const VariableAssignment& assignment) {
  if (assignment.is_user_variable) return OkStatus();
  if (assignment.name == "autocommit") {
    return MakeError({1445, "HY000"},
                     "Not allowed to set autocommit from a stored function or trigger");
  }
  return assignment.scope == VariableScope::kGlobal || assignment.name == "sql_log_bin" ||
                 assignment.name.starts_with("transaction_")
             ? MakeUnsupportedError(fmt::format("setting {} in a stored function", assignment.name))
             : OkStatus();
}

class ProgramReader {
 public:
  explicit ProgramReader(TokenStream& tokens) : tokens_(tokens), scope_(*tokens.scope()) {}

  void ReadBody() {
    CheckLimit(program_.variables.size(), kMaxVariableCount, "variables");
    ReadStep(program_.body);
    if (program_.result_type && !has_return_) {
      tokens_.Fail(MakeError(errors::kFunctionWithoutReturn, "No RETURN found in FUNCTION"));
    }
  }

 private:
  struct Label {
    std::string name;  // Can be empty.
    uint32_t id = 0;
    bool is_loop = false;
  };

  // Appends the steps of one statement.
  void ReadStep(ProgramSteps& steps) {
    const TokenStream::NestingGuard guard(tokens_, kCompoundStatementHeight);
    if (tokens_.IsAtEnd()) return tokens_.FailSyntax();
    if (tokens_.Is(":", 1) || tokens_.IsAny({"BEGIN", "LOOP", "WHILE", "REPEAT"})) {
      ReadLabeledStep(steps.emplace_back());
    } else if (tokens_.IsAny({"IF", "CASE"})) {
      ReadChoice(steps.emplace_back().node.emplace<ChoiceStep>());
    } else if (tokens_.IsAny({"LEAVE", "ITERATE"})) {
      steps.push_back({ReadJump()});
    } else if (tokens_.IsAny({"OPEN", "FETCH", "CLOSE"})) {
      steps.push_back({ReadCursorStep()});
    } else if (tokens_.Accept("RETURN")) {
      if (!program_.result_type) {
        tokens_.Fail(
            MakeError(errors::kReturnOutsideFunction, "RETURN is only allowed in a FUNCTION"));
      }
      has_return_ = true;
      steps.push_back({ReturnStep{Embed(ReadExpression(tokens_))}});
    } else if (IsAssignmentList()) {
      ReadAssignments(steps);
    } else {
      EmbeddedStatement embedded = ReadEmbeddedStatement();
      program_.writes_tables |= WritesTables(*embedded.statement);
      program_.sends_results |= SendsResultSet(*embedded.statement);
      steps.push_back({std::move(embedded)});
    }
  }

  ProgramSteps ReadSteps(bool can_be_empty = false) {
    ProgramSteps steps;
    while (!tokens_.IsAtEnd() && !tokens_.IsAny({"END", "ELSE", "ELSEIF", "WHEN", "UNTIL"})) {
      ReadStep(steps);
      tokens_.ExpectSemicolon();
    }
    if (steps.empty() && !can_be_empty) tokens_.FailSyntax();
    return steps;
  }

  EmbeddedExpression Embed(ExpressionPointer expression) {
    tokens_.set_max_height(0);
    return {std::move(expression), scope_.TakeInputs()};
  }

  EmbeddedStatement Embed(Statement statement, std::string text) {
    tokens_.set_max_height(0);
    // The query of a cursor sends no result.
    if (program_.result_type && !is_in_cursor_) {
      if (Status status = CheckAllowedInFunction(statement); !status.ok())
        tokens_.Fail(std::move(status));
    }
    PlanInputs inputs = scope_.TakeInputs();
    statement.parameter_count = inputs.variable_slots.size();
    return {std::make_shared<const Statement>(std::move(statement)), std::move(text),
            std::move(inputs)};
  }

  // Its frame is large, and must not be part of the recursion.
  [[gnu::noinline]] EmbeddedStatement ReadEmbeddedStatement() {
    const Token& first = tokens_.Peek();
    Statement parsed = ReadStatement(tokens_);
    EmbeddedStatement embedded = Embed(std::move(parsed), std::string(tokens_.GetTextFrom(first)));
    const Statement* statement = embedded.statement.get();
    if (const char* name = FindForbiddenName(*statement)) {
      tokens_.Fail(MakeError(errors::kStatementNotAllowedInProgram,
                             "{} is not allowed in stored procedures", name));
    }
    const auto* change = std::get_if<DdlStatement>(&statement->node);
    if (change == nullptr || statement->parameter_count == 0) return embedded;
    const auto* create = std::get_if<CreateTable>(&change->command);
    if (std::holds_alternative<CreateView>(change->command)) {
      tokens_.Fail(
          MakeError(errors::kVariableInView, "View's SELECT contains a variable or parameter"));
    } else if (create == nullptr || create->query == nullptr) {
      tokens_.FailUnsupported("variables of a stored program in the definition of a table");
    }
    return embedded;
  }

  bool IsVariableAssignment(size_t distance) const {
    return tokens_.IsAny({"=", ":="}, distance + 1) &&
           scope_.MakeTarget(tokens_.PeekDecoded(distance)) != nullptr;
  }

  // Returns whether SET starts assignments, and no statement such as SET PASSWORD.
  bool IsAssignmentList() const {
    if (!tokens_.Is("SET")) return false;
    if (IsVariableAssignment(1) || tokens_.Is("@", 1)) return true;
    return !tokens_.IsAny({"PASSWORD", "ROLE", "DEFAULT", "RESOURCE", "PERSIST", "PERSIST_ONLY",
                           "TRANSACTION"},
                          1) &&
           !tokens_.Is("TRANSACTION", 2);
  }

  // As in MySQL, each assignment is a step that sees the results of the earlier ones.
  [[gnu::noinline]] void ReadAssignments(ProgramSteps& steps) {
    tokens_.Expect("SET");
    VariableScope variable_scope = VariableScope::kSession;
    do {
      if (IsVariableAssignment(0)) {
        const uint32_t slot = ReadVariableTarget(tokens_)->variable_slot.value_or(0);
        tokens_.Advance();
        steps.push_back({AssignmentStep{slot, 1, Embed(ReadExpression(tokens_))}});
        continue;
      }
      const Token& first = tokens_.Peek();
      SetStatement set;
      ReadSetElement(tokens_, variable_scope, set);
      steps.push_back({Embed({std::move(set)}, fmt::format("SET {}", tokens_.GetTextFrom(first)))});
    } while (tokens_.Accept(","));
  }

  const Label* FindLabel(const std::string& name) const {
    const auto found = std::ranges::find_if(
        labels_, [&](const Label& label) { return absl::EqualsIgnoreCase(label.name, name); });
    return name.empty() || found == labels_.end() ? nullptr : &*found;
  }

  void ReadLabeledStep(ProgramStep& step) {
    std::string name;
    if (tokens_.Is(":", 1)) {
      name = tokens_.ReadIdentifier();
      tokens_.Advance();
      if (FindLabel(name) != nullptr) {
        tokens_.Fail(MakeError(errors::kDuplicateLabel, "Redefining label {}", name));
      }
    }
    const uint32_t id = label_count_++;
    labels_.push_back({name, id, /*is_loop=*/!tokens_.Is("BEGIN")});
    if (tokens_.Accept("BEGIN")) {
      ReadBlock(step.node.emplace<BlockStep>(BlockStep{id}));
    } else {
      ReadLoop(step.node.emplace<LoopStep>(LoopStep{id}));
    }
    labels_.pop_back();
    if (name.empty() || !tokens_.IsIdentifier()) return;
    if (const std::string end = tokens_.ReadIdentifier(); !absl::EqualsIgnoreCase(end, name)) {
      tokens_.Fail(MakeError(errors::kEndLabelMismatch, "End-label {} without match", end));
    }
  }

  EmbeddedExpression ReadLoopCondition() {
    return Embed(FinishNode(tokens_, {.kind = Expression::Kind::kOperator,
                                      .op = Operator::kIsTrue,
                                      .arguments = {ReadExpression(tokens_)}}));
  }

  void ReadLoop(LoopStep& loop) {
    if (tokens_.Accept("WHILE")) {
      loop.while_condition = ReadLoopCondition();
      tokens_.Expect("DO");
      loop.body = ReadSteps();
      tokens_.Expect("END WHILE");
    } else if (tokens_.Accept("REPEAT")) {
      loop.body = ReadSteps();
      tokens_.Expect("UNTIL");
      loop.until_condition = ReadLoopCondition();
      tokens_.Expect("END REPEAT");
    } else {
      tokens_.Expect("LOOP");
      loop.body = ReadSteps();
      tokens_.Expect("END LOOP");
    }
  }

  JumpStep ReadJump() {
    const bool is_iterate = tokens_.Is("ITERATE");
    tokens_.Advance();
    const std::string name = tokens_.ReadIdentifier();
    const Label* label = FindLabel(name);
    if (label != nullptr && (label->is_loop || !is_iterate)) return {label->id, is_iterate};
    tokens_.Fail(MakeError(errors::kUnknownLabel, "{} with no matching label: {}",
                           is_iterate ? "ITERATE" : "LEAVE", name));
    return {};
  }

  // Returns CASE [operand] WHEN value THEN branch index ... END.
  ExpressionPointer MakeSelector(ExpressionList arguments, bool has_operand) {
    arguments.push_back(MakeLiteral(LiteralKind::kNull));
    return FinishNode(tokens_, {.kind = Expression::Kind::kCase,
                                .has_operand = has_operand,
                                .arguments = std::move(arguments)});
  }

  void ReadChoice(ChoiceStep& choice) {
    const bool is_if = tokens_.Accept("IF");
    // With an operand, there is one selector, so that the operand is evaluated once.
    const bool has_operand = !is_if && !tokens_.Accept("CASE WHEN");
    ExpressionList arguments;
    if (has_operand) {
      tokens_.Advance();
      arguments.push_back(ReadExpression(tokens_));
      tokens_.Expect("WHEN");
    }
    do {
      arguments.push_back(ReadExpression(tokens_));
      arguments.push_back(
          MakeLiteral(LiteralKind::kInteger, std::to_string(choice.branches.size())));
      if (!has_operand) {
        choice.selectors.push_back(Embed(MakeSelector(std::exchange(arguments, {}), false)));
      }
      tokens_.Expect("THEN");
      PlanInputs selector_inputs = scope_.TakeInputs();
      choice.branches.push_back(ReadSteps());
      scope_.ResumeInputs(std::move(selector_inputs));
    } while (tokens_.Accept(is_if ? "ELSEIF" : "WHEN"));
    if (has_operand) choice.selectors.push_back(Embed(MakeSelector(std::move(arguments), true)));
    if (tokens_.Accept("ELSE")) {
      choice.default_branch = ReadSteps();
    } else if (is_if) {
      choice.default_branch.emplace();
    }
    tokens_.Expect(is_if ? "END IF" : "END CASE");
  }

  CursorStep ReadCursorStep() {
    using Kind = CursorStep::Kind;
    CursorStep step{tokens_.Is("OPEN") ? Kind::kOpen
                                       : (tokens_.Is("FETCH") ? Kind::kFetch : Kind::kClose)};
    tokens_.Advance();
    if (step.kind == Kind::kFetch) tokens_.AcceptAny({"NEXT FROM", "FROM"});
    const std::string name = tokens_.ReadIdentifier();
    const std::optional<uint32_t> index = scope_.FindIndex(ProgramScope::NameKind::kCursor, name);
    if (!index) tokens_.Fail(MakeError(errors::kUnknownCursor, "Undefined CURSOR: {}", name));
    step.cursor = index.value_or(0);
    if (step.kind != Kind::kFetch) return step;
    tokens_.Expect("INTO");
    do {
      if (tokens_.Is("@")) tokens_.FailSyntax();
      step.target_slots.push_back(ReadVariableTarget(tokens_)->variable_slot.value_or(0));
    } while (tokens_.Accept(","));
    return step;
  }

  // Starts after BEGIN.
  void ReadBlock(BlockStep& block) {
    scope_.EnterBlock();
    while (tokens_.Accept("DECLARE")) {
      if (tokens_.IsAny({"CONTINUE", "EXIT"})) {
        ReadHandler(block);
      } else if (tokens_.Is("CURSOR", 1)) {
        ReadCursorDeclaration(block);
      } else {
        tokens_.Is("CONDITION", 1) ? ReadConditionDeclaration() : ReadVariables(block);
        if (!block.cursors.empty() || !block.handlers.empty()) {
          tokens_.Fail(
              MakeError(errors::kLateVariableDeclaration,
                        "Variable or condition declaration after cursor or handler declaration"));
        }
      }
      tokens_.ExpectSemicolon();
    }
    block.body = ReadSteps(/*can_be_empty=*/true);
    tokens_.Expect("END");
    scope_.LeaveBlock();
  }

  void CheckLimit(size_t count, size_t limit, std::string_view noun) {
    if (count <= limit) return;
    tokens_.Fail(MakeError(errors::kStatementTooLarge, "A stored program can have at most {} {}",
                           limit, noun));
  }

  void ReadVariables(BlockStep& block) {
    const std::vector<std::string> names = ReadList(tokens_, ReadIdentifier);
    const auto type = std::make_shared<const TypeName>(ReadVariableType(tokens_));
    block.initializers.push_back({AssignmentStep{
        static_cast<uint32_t>(program_.variables.size()), static_cast<uint32_t>(names.size()),
        Embed(tokens_.Accept("DEFAULT") ? ReadExpression(tokens_)
                                        : MakeLiteral(LiteralKind::kNull))}});
    for (const std::string& name : names) {
      if (!scope_.DeclareVariable({name, type})) {
        tokens_.Fail(MakeError(errors::kDuplicateVariable, "Duplicate variable: {}", name));
      }
    }
    CheckLimit(program_.variables.size(), kMaxVariableCount, "variables");
  }

  void ReadConditionDeclaration() {
    const std::string name = tokens_.ReadIdentifier();
    tokens_.Expect("CONDITION FOR");
    if (!scope_.DeclareCondition(name, ReadConditionValue(tokens_))) {
      tokens_.Fail(MakeError(errors::kDuplicateCondition, "Duplicate condition: {}", name));
    }
  }

  [[gnu::noinline]] void ReadCursorDeclaration(BlockStep& block) {
    const std::string name = tokens_.ReadIdentifier();
    tokens_.Expect("CURSOR FOR");
    if (!IsQueryAt(tokens_, 0)) tokens_.FailSyntax();
    is_in_cursor_ = true;
    EmbeddedStatement query = ReadEmbeddedStatement();
    is_in_cursor_ = false;
    const auto* select = std::get_if<SelectStatement>(&query.statement->node);
    if (select == nullptr) return tokens_.FailSyntax();
    if (!select->into_targets.empty()) {
      tokens_.Fail(MakeError(errors::kCursorWithInto, "Cursor SELECT must not have INTO"));
    }
    if (!block.handlers.empty()) {
      tokens_.Fail(MakeError(errors::kLateCursorDeclaration,
                             "Cursor declaration after handler declaration"));
    }
    // The planner then computes values for variables instead of texts for a client.
    SelectStatement for_variables = *select;
    for_variables.into_variables = {name};
    query.statement = std::make_shared<const Statement>(
        Statement{std::move(for_variables), query.statement->parameter_count});
    block.cursors.push_back(program_.cursors.size());
    if (!scope_.DeclareCursor(name, std::move(query))) {
      tokens_.Fail(MakeError(errors::kDuplicateCursor, "Duplicate cursor: {}", name));
    }
  }

  void ReadHandler(BlockStep& block) {
    ConditionHandler& handler = block.handlers.emplace_back();
    handler.exits_block = tokens_.Is("EXIT");
    tokens_.Advance();
    tokens_.Expect("HANDLER FOR");
    do {
      ConditionValue condition = ReadHandledCondition(tokens_);
      if (std::ranges::any_of(block.handlers, [&](const ConditionHandler& other) {
            return std::ranges::count(other.conditions, condition) != 0;
          })) {
        tokens_.Fail(
            MakeError(errors::kDuplicateHandler, "Duplicate handler declared in the same block"));
      }
      handler.conditions.push_back(std::move(condition));
      CheckLimit(++handled_condition_count_, kMaxHandledConditionCount, "conditions of handlers");
    } while (tokens_.Accept(","));
    // A handler cannot jump to the labels around it.
    std::vector<Label> outer_labels = std::exchange(labels_, {});
    ReadStep(handler.body);
    labels_ = std::move(outer_labels);
  }

  TokenStream& tokens_;
  ProgramScope& scope_;
  Program& program_ = scope_.program();
  std::vector<Label> labels_;  // Of the enclosing blocks and loops.
  uint32_t label_count_ = 0;
  size_t handled_condition_count_ = 0;
  bool has_return_ = false;
  bool is_in_cursor_ = false;
};

}  // namespace

Status CheckAllowedInFunction(const Statement& statement) {
  if (SendsResultSet(statement)) {
    return MakeError(errors::kResultSetInFunction,
                     "Not allowed to return a result set from a function");
  }
  if (const auto* set = std::get_if<SetStatement>(&statement.node)) {
    for (const VariableAssignment& assignment : set->assignments) {
      TL_RETURN_IF_ERROR(CheckAssignmentInFunction(assignment));
    }
    return OkStatus();
  }
  if (WritesTables(statement) || HoldsAny<SelectStatement, DoStatement, CallStatement,
                                          SignalStatement, GetDiagnosticsStatement>(statement)) {
    return OkStatus();
  }
  if (HoldsAny<PrepareStatement, FlushStatement>(statement)) {
    return MakeError(errors::kStatementNotAllowedInFunction,
                     "{} is not allowed in stored function or trigger",
                     HoldsAny<FlushStatement>(statement) ? "FLUSH" : "Dynamic SQL");
  }
  if (!Commits(statement)) {
    return MakeUnsupportedError(
        "savepoints, temporary tables and administration in a stored function");
  }
  return MakeError(errors::kCommitInFunction,
                   "Explicit or implicit commit is not allowed in stored function or trigger.");
}

TypeName ReadVariableType(TokenStream& tokens) {
  TypeName type = ReadColumnType(tokens);
  if (tokens.Accept("COLLATE")) type.collation = tokens.ReadLowerCaseName();
  return type;
}

void ReadProgramBody(TokenStream& tokens) { ProgramReader(tokens).ReadBody(); }

}  // namespace twinleaf::sql
