#ifndef TWINLEAF_AGGREGATOR_STATEMENTS_DISPATCH_H_
#define TWINLEAF_AGGREGATOR_STATEMENTS_DISPATCH_H_

#include <string_view>

#include "aggregator/statements/handlers.h"
#include "aggregator/statements/statement_cache.h"

// The entry points for SQL from a client. Call them on a fiber, inside a statement of the session.
namespace twinleaf::aggregator {

// Runs the first statement of `*text`, and leaves the rest in `*text`. More than one statement is a
// syntax error unless `allows_multiple`. `literals` is scratch space.
Status ExecuteText(std::string_view* text, bool allows_multiple, Session& session,
                   ResultWriter& result, Row& literals);

// Fails if a connection cannot prepare one more statement. `total_text_size` includes the new one.
Status CheckPreparedLimits(size_t existing_count, size_t total_text_size,
                           const ServerOptions& options);

// Returns the syntax tree of `text` if that is exactly BEGIN, START TRANSACTION or COMMIT, or null.
const sql::Statement* FindPreparsedStatement(std::string_view text);

// Returns whether `statement` keeps the previous statement's warnings and error.
bool ReadsDiagnostics(const sql::Statement& statement);

// Runs a statement without the plan cache.
Status ExecuteParsed(const sql::Statement& statement, const Request& request);

// Plans `statement`, which is `text` and has missed the cache under `key`.
StatusOr<PlanPointer> BuildAndCachePlan(const sql::Statement& statement, std::string_view text,
                                        sql::Dialect dialect, std::string_view key,
                                        const planner::PlanContext& context, Session& session);
// Returns null if the thread's cache has no such plan, or if `context` has a private catalog.
PlanPointer FindCachedPlan(std::string_view key, const planner::PlanContext& context,
                           Session& session);
// Adds `plan` to the thread's cache, if it is cacheable and its catalog is current.
void CachePlan(std::string_view key, const planner::PlanContext& context, const PlanPointer& plan,
               Session& session);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_STATEMENTS_DISPATCH_H_
