#include "aggregator/statements/statement_cache.h"

#include "aggregator/statements/statement_compiler.h"
#include "sql/parser.h"

namespace twinleaf::aggregator {
namespace {

constexpr size_t kMaxPlanCacheSize = size_t{64} << 20;
constexpr size_t kMaxPreparedTextSize = size_t{1} << 20;

}  // namespace

StatusOr<sql::Statement> PreparedText::Parse() const {
  return sql::ParseStatement(text(), {.dialect = dialect, .allows_parameters = true});
}

Status PreparedText::ReserveMemory(size_t connection_size) const {
  return memory.Resize(key.size() + kPreparedStatementOverhead, connection_size);
}

StatementCache::StatementCache(size_t thread_count)
    : plans_(std::min(kMaxPlanCacheSize, GetMemoryBudget() / 8 / thread_count)),
      routines_(std::min(kMaxPlanCacheSize, GetMemoryBudget() / 16 / thread_count)) {}

StatusOr<std::shared_ptr<const PreparedText>> StatementCache::Prepare(std::string_view text,
                                                                      sql::Dialect dialect,
                                                                      StatementCompiler& compiler) {
  // No normalized key starts with these bytes, so both kinds of key share the plan cache.
  std::string key(1, static_cast<char>(dialect.ansi_quotes | dialect.no_backslash_escapes << 1 |
                                       dialect.pipes_as_concat << 2));
  key.append(text);
  if (const auto found = texts_->find(key); found != texts_->end()) return found->second.lock();
  std::shared_ptr<PreparedText> prepared(new PreparedText,
                                         [texts = texts_](const PreparedText* unused) {
                                           const auto entry = texts->find(unused->key);
                                           if (entry != texts->end() && entry->second.expired())
                                             texts->erase(entry);
                                           delete unused;
                                         });
  prepared->key = std::move(key);
  prepared->dialect = dialect;
  TL_ASSIGN_OR_RETURN(const auto statement, compiler.Parse(*prepared));
  prepared->parameter_count = statement->parameter_count;
  prepared->is_data_statement = std::visit(
      []<typename Node>(const Node&) { return kIsDataStatement<Node>; }, statement->node);
  prepared->is_show_statement = std::holds_alternative<sql::ShowStatement>(statement->node);
  prepared->is_account_statement = std::holds_alternative<sql::AccountStatement>(statement->node);
  // Another connection can have added the text while this one waited for the parser.
  const auto [entry, is_new] = texts_->try_emplace(prepared->key, prepared);
  if (!is_new || text.size() > kMaxPreparedTextSize / 8) return entry->second.lock();
  if (recent_text_size_ + text.size() > kMaxPreparedTextSize) {
    recent_texts_.clear();
    recent_text_size_ = 0;
  }
  recent_texts_.push_back(prepared);
  recent_text_size_ += text.size() + kPreparedStatementOverhead;
  return prepared;
}

}  // namespace twinleaf::aggregator
