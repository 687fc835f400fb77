#ifndef TWINLEAF_AGGREGATOR_STATEMENTS_SCHEMA_ADMISSION_H_
#define TWINLEAF_AGGREGATOR_STATEMENTS_SCHEMA_ADMISSION_H_

#include "aggregator/session/session.h"
#include "sql/ast_ddl.h"

namespace twinleaf::aggregator {

// These commit the transaction of `session`, refuse `statement` if the session is read-only or its
// own table locks forbid it, and wait for the conflicting table locks of other sessions.
Status AdmitSchemaChange(const sql::DdlStatement& statement, Session& session);
Status AdmitSchemaChange(const sql::BackupStatement& statement, Session& session);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_STATEMENTS_SCHEMA_ADMISSION_H_
