#ifndef TWINLEAF_AGGREGATOR_REPLICATION_INTERNAL_SESSION_H_
#define TWINLEAF_AGGREGATOR_REPLICATION_INTERNAL_SESSION_H_

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "aggregator/session/session.h"

namespace twinleaf::aggregator {

// A session without a client. Use it on a fiber.
class InternalSession {
 public:
  InternalSession(SqlThread* thread, Identity identity);

  // Returns the number of affected rows. `statement` must not have a result set.
  StatusOr<uint64_t> Execute(std::string_view statement);
  // The same for a change of `table` by a channel. It can have literals with
  // binlog::kDocumentIntroducer, and assigns STORED generated columns like ordinary ones. The M
  // and D of a FLOAT(M,D) or DOUBLE(M,D) do not change its values.
  StatusOr<uint64_t> ExecuteRowChange(const catalog::Table& table, std::string_view statement);
  // Returns the result of a scalar `query` as text, which is empty for NULL or without a row.
  StatusOr<std::string> QueryText(std::string_view query);

  Session& session() { return session_; }

 private:
  StatusOr<uint64_t> RunStatement(absl::FunctionRef<Status(ResultWriter&)> execute);
  // Returns the statement's catalog, in which the table `id` has no STORED generated columns,
  // and no checks that depend on the time zone.
  const catalog::Catalog& MakeColumnsAssignable(TableId id);

  Session session_;
  std::optional<catalog::Catalog> private_catalog_;
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_REPLICATION_INTERNAL_SESSION_H_
