#include <absl/strings/ascii.h>
#include <re2/re2.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "sql/grammar/program_scope.h"
#include "sql/grammar/rules.h"

namespace twinleaf::sql {
namespace {

constexpr int kQueryHeight = 4;
constexpr size_t kMaxColumnNameSize = 256;

// Reads one table, a derived table or a join, and counts the tables of its query block.
class JoinReader {
 public:
  explicit JoinReader(TokenStream& tokens) : tokens_(tokens) {}

  TableReferencePointer ReadCommaList() {
    TableReferencePointer left = ReadJoins();
    while (tokens_.Accept(",")) {
      left = std::make_shared<const TableReference>(
          TableReference{.kind = TableReference::Kind::kJoin, .left = left, .right = ReadJoins()});
    }
    return left;
  }

  int table_count() const { return table_count_; }

 private:
  bool IsJoin() const {
    return tokens_.IsAny({"JOIN", "INNER", "CROSS", "STRAIGHT_JOIN", "LEFT", "RIGHT", "NATURAL"});
  }

  // With `is_outer_operand`, a condition that follows belongs to the enclosing outer join.
  TableReferencePointer ReadJoins(bool is_outer_operand = false) {
    TableReferencePointer left = ReadFactor();
    std::vector<std::shared_ptr<TableReference>> joins;  // Each is the left side of the next.
    while (IsJoin()) {
      joins.push_back(ReadJoin(left));
      while (!is_outer_operand && TryReadLateCondition(joins)) continue;
      left = joins.back();
    }
    return left;
  }

  // In `a JOIN b JOIN c ON x ON y`, the condition `y` joins `a` with all the rest.
  bool TryReadLateCondition(std::vector<std::shared_ptr<TableReference>>& joins) {
    if (!tokens_.IsAny({"ON", "USING ("}) || tokens_.Is("ON DUPLICATE KEY")) return false;
    for (size_t index = joins.size() - 1; index-- > 0;) {
      TableReference& join = *joins[index];
      if (join.is_natural || join.condition != nullptr || !join.columns.empty()) continue;
      joins[index + 1]->left = std::exchange(join.right, joins.back());
      joins.resize(index + 1);
      return TryReadCondition(join);
    }
    return false;
  }

  bool TryReadCondition(TableReference& join) {
    if (tokens_.Accept("ON")) {
      join.condition = ReadExpression(tokens_);
      return true;
    }
    if (!tokens_.Accept("USING")) return false;
    join.columns = ReadParenthesizedList(tokens_, ReadIdentifier);
    return true;
  }

  std::shared_ptr<TableReference> ReadJoin(TableReferencePointer left) {
    const TokenStream::NestingGuard guard(tokens_);
    auto join = std::make_shared<TableReference>();
    join->kind = TableReference::Kind::kJoin;
    join->left = std::move(left);
    join->is_natural = tokens_.Accept("NATURAL");
    if (tokens_.AcceptAny({"LEFT OUTER", "LEFT"})) {
      join->join_kind = JoinKind::kLeft;
    } else if (tokens_.AcceptAny({"RIGHT OUTER", "RIGHT"})) {
      join->join_kind = JoinKind::kRight;
    } else {
      join->is_straight = tokens_.Accept("STRAIGHT_JOIN");
      if (!join->is_straight) tokens_.AcceptAny({"INNER", "CROSS"});
    }
    if (!join->is_straight) tokens_.Expect("JOIN");
    const bool requires_condition = join->join_kind != JoinKind::kInner && !join->is_natural;
    join->right = requires_condition ? ReadJoins(/*is_outer_operand=*/true) : ReadFactor();
    if (!join->is_natural && !TryReadCondition(*join) && requires_condition) tokens_.FailSyntax();
    return join;
  }

  TableReferencePointer ReadFactor() {
    const TokenStream::NestingGuard guard(tokens_);
    tokens_.RefuseAny({"{ OJ"});
    if (tokens_.Is("(") && !IsQueryAt(tokens_, 1)) {
      return ReadParenthesized(tokens_, [this](TokenStream&) { return ReadCommaList(); });
    }
    if (++table_count_ > kMaxJoinedTables) {
      tokens_.Fail(MakeError(errors::kTooManyTables,
                             "Too many tables; a join can have only {} tables", kMaxJoinedTables));
    }
    auto factor = std::make_shared<TableReference>();
    if (tokens_.Accept("JSON_TABLE")) {
      ReadJsonTable(tokens_, *factor);
      return factor;
    }
    factor->is_lateral = tokens_.Accept("LATERAL");
    if (factor->is_lateral || tokens_.Is("(")) {
      factor->kind = TableReference::Kind::kDerived;
      factor->query = ReadParenthesized(tokens_, ReadQuery);
      factor->alias = ReadOptionalAlias(tokens_);
      if (factor->alias.empty()) {
        tokens_.Fail(MakeError(errors::kDerivedTableWithoutAlias,
                               "Every derived table must have its own alias"));
      }
      if (tokens_.Is("(")) factor->columns = ReadParenthesizedList(tokens_, ReadIdentifier);
      return factor;
    }
    factor->table = ReadTableName(tokens_);
    tokens_.RefuseAny({"PARTITION", "FULL OUTER JOIN"});
    factor->alias = ReadOptionalAlias(tokens_);
    tokens_.RefuseAny({"FULL OUTER JOIN"});
    while (tokens_.IsAny({"USE", "FORCE", "IGNORE"}))
      factor->index_hints.push_back(ReadIndexHint());
    return factor;
  }

  IndexHint ReadIndexHint() {
    IndexHint hint;
    if (tokens_.Is("FORCE")) hint.kind = IndexHint::Kind::kForce;
    if (tokens_.Is("IGNORE")) hint.kind = IndexHint::Kind::kIgnore;
    tokens_.Advance();
    if (!tokens_.Accept("KEY")) tokens_.Expect("INDEX");
    tokens_.AcceptAny({"FOR JOIN", "FOR ORDER BY", "FOR GROUP BY"});
    if (!tokens_.Accept("( )")) {
      hint.indexes =
          ReadParenthesizedList(tokens_, [](TokenStream& inner) { return inner.ReadName(); });
    }
    return hint;
  }

  TokenStream& tokens_;
  int table_count_ = 0;
};

std::string GetDefaultColumnName(const Expression& expression, std::string_view source_text) {
  if (expression.kind == Expression::Kind::kColumn) return expression.name;
  // After an introducer, the bytes need not be UTF-8.
  if (expression.kind == Expression::Kind::kLiteral &&
      (expression.name.empty() || std::ranges::all_of(expression.text, absl::ascii_isascii))) {
    switch (expression.literal_kind) {
      case LiteralKind::kNull:
        return "NULL";
      case LiteralKind::kInteger:
      case LiteralKind::kUnsignedInteger:
      case LiteralKind::kDecimal:
      case LiteralKind::kDouble:
      case LiteralKind::kString:
        source_text = expression.text;
        break;
      default:
        break;
    }
  }
  size_t size = std::min(source_text.size(), kMaxColumnNameSize);
  while (size > 0 && size < source_text.size() && (source_text[size] & 0xc0) == 0x80) --size;
  return std::string(source_text.substr(0, size));
}

SelectItem ReadSelectItem(TokenStream& tokens) {
  const bool has_database = tokens.Is(".", 1) && tokens.Is(". *", 3);
  if (tokens.Is("*") || tokens.Is(". *", 1) || has_database) {
    auto star = std::make_shared<Expression>();
    star->kind = Expression::Kind::kStar;
    while (!tokens.Accept("*") && !tokens.IsAtEnd()) {
      star->database = std::exchange(star->table, tokens.ReadIdentifier());
      tokens.Expect(".");
    }
    return {std::move(star), "*"};
  }
  const Token& first = tokens.Peek();
  SelectItem item{ReadExpression(tokens)};
  item.has_alias =
      tokens.Accept("AS") || tokens.IsIdentifier() || tokens.Peek().kind == TokenKind::kString;
  if (!item.has_alias) {
    item.name = GetDefaultColumnName(*item.expression, tokens.GetTextFrom(first));
  } else {
    item.name =
        tokens.Peek().kind == TokenKind::kString ? tokens.ReadString() : tokens.ReadIdentifier();
  }
  return item;
}

NamedWindow ReadNamedWindow(TokenStream& tokens) {
  std::string name = tokens.ReadIdentifier();
  tokens.Expect("AS");
  return {std::move(name), ReadWindowSpecification(tokens)};
}

void ReadLockingClause(TokenStream& tokens, LockingClause& locking) {
  if (tokens.Accept("LOCK IN SHARE MODE")) {
    locking.mode = LockingClause::Mode::kShare;
  } else if (tokens.IsAny({"FOR UPDATE", "FOR SHARE"})) {
    tokens.Advance();
    locking.mode = tokens.Is("SHARE") ? LockingClause::Mode::kShare : LockingClause::Mode::kUpdate;
    tokens.Advance();
    if (tokens.Accept("OF")) {
      locking.tables =
          ReadList(tokens, [](TokenStream& inner) { return ReadTableName(inner).name; });
    }
    if (tokens.Accept("NOWAIT")) {
      locking.wait = LockingClause::Wait::kNoWait;
    } else if (tokens.Accept("SKIP LOCKED")) {
      locking.wait = LockingClause::Wait::kSkipLocked;
    }
  }
  tokens.RefuseAny({"FOR UPDATE", "FOR SHARE"}, "a second locking clause ");
}

// Reads one query with its set operations. Only a statement's query can have an INTO clause.
class QueryReader {
 public:
  QueryReader(TokenStream& tokens, SelectStatement* statement)
      : tokens_(tokens), statement_(statement) {}

  QueryPointer Read(WithClause with) {
    const int outer_height = tokens_.max_height();
    tokens_.set_max_height(0);
    const bool is_parenthesized = tokens_.Is("(");
    MutableQuery query = ReadOperations(/*reads_intersections=*/false);
    const bool has_outer_clause =
        !with.tables.empty() || tokens_.IsAny({"ORDER", "LIMIT", "FOR", "LOCK"});
    if (is_parenthesized && has_outer_clause && HasClauses(*query)) {
      query = std::make_shared<Query>(Query{.body = QueryPointer(query)});
    }
    if (has_outer_clause) {
      query->with = std::move(with);
      query->order_by = ReadOrderBy(tokens_);
      query->limit = ReadLimit(tokens_);
    }
    ReadInto();
    ReadLockingClause(tokens_, query->locking);
    ReadInto();
    tokens_.set_max_height(std::max(outer_height, tokens_.max_height() + kQueryHeight));
    return query;
  }

 private:
  using MutableQuery = std::shared_ptr<Query>;

  static bool HasClauses(const Query& query) {
    return !query.with.tables.empty() || !query.order_by.empty() || query.limit.count != nullptr ||
           query.locking.mode != LockingClause::Mode::kNone;
  }

  // INTERSECT binds more strongly than UNION and EXCEPT.
  MutableQuery ReadOperations(bool reads_intersections) {
    int operand_height = tokens_.max_height();
    const auto read_operand = [&] {
      tokens_.set_max_height(0);
      MutableQuery operand = reads_intersections ? ReadOperand() : ReadOperations(true);
      operand_height = std::max(operand_height, tokens_.max_height());
      return operand;
    };
    MutableQuery left = read_operand();
    SetOperation* chain = nullptr;
    while (reads_intersections ? tokens_.Is("INTERSECT") : tokens_.IsAny({"UNION", "EXCEPT"})) {
      const auto kind = reads_intersections   ? SetOperation::Kind::kIntersect
                        : tokens_.Is("UNION") ? SetOperation::Kind::kUnion
                                              : SetOperation::Kind::kExcept;
      tokens_.Advance();
      const bool is_all = tokens_.Accept("ALL");
      if (!is_all) tokens_.Accept("DISTINCT");
      if (chain == nullptr || chain->kind != kind || chain->is_all != is_all) {
        left = std::make_shared<Query>(Query{.body = SetOperation{kind, is_all, {left}}});
        chain = &std::get<SetOperation>(left->body);
        tokens_.CheckHeight(operand_height += kQueryHeight);
      }
      chain->operands.push_back(read_operand());
    }
    tokens_.set_max_height(operand_height);
    return left;
  }

  MutableQuery ReadOperand() {
    if (tokens_.Is("(")) return std::make_shared<Query>(*ReadParenthesized(tokens_, ReadQuery));
    if (tokens_.Accept("VALUES")) return ReadValueRows();
    auto query = std::make_shared<Query>();
    if (tokens_.Accept("TABLE")) {
      query->body = Select{
          .items = {{std::make_shared<Expression>(Expression{.kind = Expression::Kind::kStar}),
                     "*"}},
          .from =
              std::make_shared<TableReference>(TableReference{.table = ReadTableName(tokens_)})};
      return query;
    }
    ReadSelect(query->body.emplace<Select>());
    return query;
  }

  // VALUES ROW(...), ROW(...) is a UNION ALL of its rows.
  MutableQuery ReadValueRows() {
    std::vector<QueryPointer> rows = ReadList(tokens_, [](TokenStream& inner) -> QueryPointer {
      inner.Expect("ROW");
      Select row;
      for (ExpressionPointer& value : ReadParenthesizedList(inner, ReadExpression)) {
        row.items.push_back(
            {std::move(value), fmt::format("column_{}", row.items.size()), /*has_alias=*/true});
      }
      return std::make_shared<Query>(Query{.body = std::move(row)});
    });
    if (rows.size() == 1) return std::make_shared<Query>(*rows[0]);
    tokens_.set_max_height(tokens_.max_height() + kQueryHeight);
    return std::make_shared<Query>(
        Query{.body = SetOperation{.is_all = true, .operands = std::move(rows)}});
  }

  void ReadSelect(Select& select) {
    tokens_.Expect("SELECT");
    do {
      if (tokens_.Is("SQL_CALC_FOUND_ROWS")) {
        if (statement_ == nullptr) tokens_.FailUnsupported("SQL_CALC_FOUND_ROWS in a nested query");
        if (statement_ != nullptr) statement_->counts_found_rows = true;
      }
      select.is_distinct |= tokens_.IsAny({"DISTINCT", "DISTINCTROW"});
    } while (tokens_.AcceptAny({"DISTINCT", "DISTINCTROW", "ALL", "HIGH_PRIORITY", "STRAIGHT_JOIN",
                                "SQL_SMALL_RESULT", "SQL_BIG_RESULT", "SQL_BUFFER_RESULT",
                                "SQL_NO_CACHE", "SQL_CALC_FOUND_ROWS"}));
    select.items = ReadList(tokens_, ReadSelectItem);
    ReadInto();
    if (!tokens_.Accept("FROM DUAL") && tokens_.Accept("FROM")) {
      select.from = ReadTableReferences(tokens_);
    }
    select.where = ReadWhere(tokens_);
    if (tokens_.Accept("GROUP BY")) {
      select.group_by = ReadList(tokens_, ReadExpression);
      select.with_rollup = tokens_.Accept("WITH ROLLUP");
    }
    if (tokens_.Accept("HAVING")) select.having = ReadExpression(tokens_);
    if (tokens_.Accept("WINDOW")) select.windows = ReadList(tokens_, ReadNamedWindow);
  }

  void ReadInto() {
    if (statement_ == nullptr || !statement_->into_variables.empty() || !tokens_.Accept("INTO"))
      return;
    tokens_.RefuseAny({"OUTFILE", "DUMPFILE"}, "SELECT INTO ");
    statement_->into_targets = ReadList(tokens_, ReadVariableTarget);
    for (const ExpressionPointer& target : statement_->into_targets) {
      statement_->into_variables.push_back(target->name);
    }
  }

  TokenStream& tokens_;
  SelectStatement* statement_;
};

CommonTable ReadCommonTable(TokenStream& tokens) {
  CommonTable table{tokens.ReadIdentifier()};
  if (tokens.Is("(")) table.columns = ReadParenthesizedList(tokens, ReadIdentifier);
  tokens.Expect("AS");
  table.query = ReadParenthesized(tokens, ReadQuery);
  // A later table can read this one, which makes its plan that much deeper.
  tokens.set_max_height(tokens.max_height() + kQueryHeight);
  return table;
}

ExpressionPointer ReadLimitValue(TokenStream& tokens) {
  if (ExpressionPointer variable = AcceptProgramVariable(tokens)) {
    if (variable->type->kind > TypeName::Kind::kBigInt) {
      tokens.Fail(MakeError(errors::kNonIntegerLimitVariable,
                            "A variable of a non-integer based type in LIMIT clause"));
    }
    return variable;
  }
  uint64_t value = 0;
  if (!tokens.Is("?") && (tokens.Peek().kind != TokenKind::kInteger ||
                          ClassifyInteger(tokens.Peek().text, &value) == LiteralKind::kDecimal)) {
    tokens.FailSyntax();
  }
  return ReadPrimary(tokens);
}

// Optimizer hints are in a comment directly after SELECT.
uint64_t FindMaxExecutionTime(const TokenStream& tokens) {
  size_t index = 0;
  while (tokens.Is("(", index)) ++index;
  if (!tokens.Is("SELECT", index)) return 0;
  const std::string_view gap(tokens.Peek(index).text.data(), tokens.Peek(index + 1).text.data());
  if (gap.find("/*+") == std::string_view::npos) return 0;
  static const RE2 pattern(R"((?i)MAX_EXECUTION_TIME\s*\(\s*(\d+)\s*\))");
  uint64_t milliseconds = 0;
  return RE2::PartialMatch(re2::StringPiece(gap.data(), gap.size()), pattern, &milliseconds)
             ? milliseconds
             : 0;
}

}  // namespace

std::string ReadIdentifier(TokenStream& tokens) { return tokens.ReadIdentifier(); }

TableName ReadTableName(TokenStream& tokens) {
  if (tokens.scope() != nullptr) tokens.scope()->program().names_tables = true;
  TableName table{.name = tokens.ReadIdentifier()};
  if (!tokens.Is(". *") && tokens.Accept(".")) {
    table.database = std::exchange(table.name, tokens.ReadIdentifier());
  }
  return table;
}

std::string ReadOptionalAlias(TokenStream& tokens) {
  return tokens.Accept("AS") || tokens.IsIdentifier() ? tokens.ReadIdentifier() : std::string();
}

bool IsQueryAt(const TokenStream& tokens, size_t distance) {
  for (; tokens.Is("(", distance); ++distance) {
    const size_t next = tokens.SkipParentheses(distance);
    if (tokens.IsAny({"UNION", "INTERSECT", "EXCEPT"}, next)) return true;
    if (!tokens.IsAny({")", "ORDER", "LIMIT", "ON DUPLICATE"}, next) &&
        tokens.Peek(next).kind != TokenKind::kEnd) {
      return false;
    }
  }
  return tokens.IsAny({"SELECT", "WITH", "VALUES ROW", "TABLE"}, distance);
}

QueryPointer ReadQuery(TokenStream& tokens) {
  const TokenStream::NestingGuard guard(tokens, kQueryHeight);
  return QueryReader(tokens, nullptr).Read(ReadWith(tokens));
}

SelectStatement ReadSelectStatement(TokenStream& tokens, WithClause with) {
  SelectStatement statement{.max_execution_time_ms = FindMaxExecutionTime(tokens)};
  statement.query = QueryReader(tokens, &statement).Read(std::move(with));
  return statement;
}

TableReferencePointer ReadTableReferences(TokenStream& tokens) {
  JoinReader reader(tokens);
  TableReferencePointer tables = reader.ReadCommaList();
  tokens.set_max_height(tokens.max_height() + reader.table_count());
  return tables;
}

WithClause ReadWith(TokenStream& tokens) {
  if (!tokens.Accept("WITH")) return {};
  return {tokens.Accept("RECURSIVE"), ReadList(tokens, ReadCommonTable)};
}

ExpressionPointer ReadWhere(TokenStream& tokens) {
  return tokens.Accept("WHERE") ? ReadExpression(tokens) : nullptr;
}

std::vector<OrderItem> ReadOrderBy(TokenStream& tokens) {
  if (!tokens.Accept("ORDER BY")) return {};
  return ReadList(tokens, [](TokenStream& inner) {
    OrderItem item{ReadExpression(inner), inner.Accept("DESC")};
    if (!item.is_descending) inner.Accept("ASC");
    return item;
  });
}

Limit ReadLimit(TokenStream& tokens) {
  if (!tokens.Accept("LIMIT")) return {};
  Limit limit{ReadLimitValue(tokens)};
  if (tokens.Accept(",")) {
    limit.offset = std::exchange(limit.count, ReadLimitValue(tokens));
  } else if (tokens.Accept("OFFSET")) {
    limit.offset = ReadLimitValue(tokens);
  }
  return limit;
}

}  // namespace twinleaf::sql
