#include "aggregator/statement_cache.h"

#include "aggregator/statement_compiler.h"
#include "sql/lexer.h"
#include "sql/parser.h"

namespace twinleaf::aggregator {
namespace {

constexpr size_t kMaxPlanCacheSize = size_t{64} << 20;
constexpr size_t kMaxPreparedTextSize = size_t{1} << 20;
constexpr size_t kMaxShapeCount = 1000;
constexpr size_t kMaxShapeSize = 1024;

// Replaces literals with `?`, and drops comments and all but the first element of literal lists.
std::string FormatShape(std::string_view text, sql::Dialect dialect) {
  std::string shape;
  sql::Lexer lexer(text, dialect);
  const char* previous_end = nullptr;
  while (shape.size() < kMaxShapeSize) {
    const sql::Token token = lexer.ReadToken();
    if (token.kind == sql::TokenKind::kEnd || token.kind == sql::TokenKind::kInvalid) break;
    if (token.text == ";") break;
    if (!shape.empty() && token.text.data() != previous_end && token.text != "," &&
        token.text != ")" && !shape.ends_with('(')) {
      shape.push_back(' ');
    }
    previous_end = token.text == "," ? nullptr : token.text.data() + token.text.size();
    const bool is_literal = token.kind != sql::TokenKind::kWord &&
                            token.kind != sql::TokenKind::kIdentifier &&
                            token.kind != sql::TokenKind::kSymbol;
    shape.append(is_literal ? "?" : token.text.substr(0, kMaxShapeSize));
    if (shape.ends_with("(?, ?")) shape.replace(shape.size() - 4, 4, "...");
    if (shape.ends_with("(..., ?")) shape.resize(shape.size() - 3);
    if (shape.ends_with("(...), (...)")) shape.resize(shape.size() - 7);
  }
  return shape;
}

}  // namespace

StatusOr<sql::Statement> PreparedText::Parse() const {
  return sql::ParseStatement(text(), {.dialect = dialect, .allows_parameters = true});
}

StatementCache::StatementCache(size_t thread_count)
    : plans_(std::min(kMaxPlanCacheSize, GetMemoryBudget() / 8 / thread_count)) {}

StatusOr<std::shared_ptr<const PreparedText>> StatementCache::Prepare(std::string_view text,
                                                                      sql::Dialect dialect,
                                                                      StatementCompiler& compiler) {
  // No normalized key starts with these bytes, so both kinds of key share the plan cache.
  key_.assign(1, static_cast<char>(dialect.ansi_quotes | dialect.no_backslash_escapes << 1 |
                                   dialect.pipes_as_concat << 2));
  key_.append(text);
  if (const auto found = prepared_texts_.find(key_); found != prepared_texts_.end()) {
    return found->second;
  }
  auto prepared = std::make_shared<PreparedText>();
  prepared->key = std::move(key_);
  prepared->dialect = dialect;
  TL_ASSIGN_OR_RETURN(const auto statement, compiler.Parse(*prepared));
  prepared->parameter_count = statement->parameter_count;
  prepared->is_data_statement = std::visit(
      []<typename Node>(const Node&) { return kIsDataStatement<Node>; }, statement->node);
  prepared->is_show_statement = std::holds_alternative<sql::ShowStatement>(statement->node);
  prepared->is_account_statement = std::holds_alternative<sql::AccountStatement>(statement->node);
  if (text.size() > kMaxPreparedTextSize / 8) return prepared;
  if (prepared_text_size_ + text.size() > kMaxPreparedTextSize) {
    prepared_texts_.clear();
    prepared_text_size_ = 0;
  }
  if (prepared_texts_.emplace(prepared->key, prepared).second) prepared_text_size_ += text.size();
  return prepared;
}

StatementShape* StatementCache::FindShape(std::string_view database, std::string_view text,
                                          sql::Dialect dialect) {
  std::pair<std::string, std::string> key(database, FormatShape(text, dialect));
  if (shapes_.size() >= kMaxShapeCount && !shapes_.contains(key)) key = {};
  const auto [entry, is_new] = shapes_.try_emplace(key);
  if (is_new) {
    entry->second.set_database(key.first);
    entry->second.set_text(key.second);
  }
  return &entry->second;
}

void StatementCache::ListShapes(PeerReply* reply) const {
  for (const auto& [key, shape] : shapes_) {
    if (shape.execution_count() > 0) *reply->add_shapes() = shape;
  }
}

}  // namespace twinleaf::aggregator
