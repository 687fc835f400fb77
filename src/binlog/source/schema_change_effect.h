#ifndef TWINLEAF_BINLOG_SOURCE_SCHEMA_CHANGE_EFFECT_H_
#define TWINLEAF_BINLOG_SOURCE_SCHEMA_CHANGE_EFFECT_H_

#include <span>
#include <string>

#include "binlog/source/source_statement.h"
#include "sql/ast_ddl.h"

namespace twinleaf::binlog {

// Returns whether `kind` is one of the TEXT and BLOB types.
inline bool IsTextOrBlob(sql::TypeName::Kind kind) {
  using enum sql::TypeName::Kind;
  return (kind >= kTinyText && kind <= kLongText) || (kind >= kTinyBlob && kind <= kLongBlob);
}

// Fails with error 1235 unless `change` gives the same definitions and values as at the source.
// Each setting of its session must be applied by FormatSettings(), or be known not to affect it.
// `tokens` are those of `change`, in lower case.
Status CheckSameEffect(const SourceStatement& statement, const sql::DdlStatement& change,
                       std::span<const std::string> tokens, const SchemaChangeTarget& target);

}  // namespace twinleaf::binlog

#endif  // TWINLEAF_BINLOG_SOURCE_SCHEMA_CHANGE_EFFECT_H_
