#ifndef TWINLEAF_INTROSPECTION_DEFINITION_TEXT_H_
#define TWINLEAF_INTROSPECTION_DEFINITION_TEXT_H_

#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog.h"
#include "types/time_zone.h"

// Catalog objects as MySQL 8 prints them. Parts that a schema job is adding or dropping are
// omitted.
namespace twinleaf::introspection {

// How expressions are written. MySQL refuses some of kRelease040, which remains for the binary log
// of changes before cluster_version::kSafetyFixes.
enum class Syntax : uint8_t { kPortable, kRelease040 };

struct DefaultDescription {
  enum class Kind { kNone, kLiteral, kCurrentTime, kExpression };

  Kind kind = Kind::kNone;
  std::string text;    // COLUMN_DEFAULT of information_schema.
  std::string clause;  // What follows DEFAULT in a column definition.
};

// The default of a TIMESTAMP column is shown in `time_zone`.
DefaultDescription DescribeDefault(const catalog::Column& column, TimeZone time_zone,
                                   Syntax syntax = Syntax::kPortable);
// Returns CURRENT_TIMESTAMP with the fractional digits of `type`.
std::string FormatCurrentTime(const DataType& type);
std::string_view FormatReferentialAction(catalog::ReferentialAction action);

bool IsPrimaryKey(const catalog::Index& index);
bool HasNullablePart(const catalog::Table& table, const catalog::Index& index);
// In MySQL's order: the primary key, unique keys without NULL, other unique keys, the rest.
std::vector<const catalog::Index*> ListIndexes(const catalog::Table& table);

// Returns the entry for the collation that a table or database names.
const CollationInfo& GetNamedCollation(std::string_view name);

// Returns the user name and host of the creator of `view`, or of root if it has none.
std::pair<std::string, std::string> GetDefiner(const catalog::View& view);

// What a dump has in comments that only Twinleaf executes.
struct HiddenConstraints {
  // All names of a kind are hidden together, because one could equal a name that MySQL generates.
  bool has_check_names = false;
  bool has_foreign_key_names = false;
  std::set<std::string> foreign_keys;  // By name.
};

// An index or a constraint.
struct TableElement {
  std::string definition;  // As in CREATE TABLE.
  std::string reference;   // What follows DROP in ALTER TABLE.
  bool is_constraint = false;
  bool is_hidden = false;
};
std::vector<TableElement> ListTableElements(const catalog::Table& table,
                                            Syntax syntax = Syntax::kPortable,
                                            const HiddenConstraints& hidden = {});

std::string FormatCreateDatabase(const catalog::Database& database, bool if_not_exists);
std::string FormatColumn(const catalog::Table& table, const catalog::Column& column,
                         TimeZone time_zone, Syntax syntax = Syntax::kPortable);
// `names_unordered_ids` prints AUTO_INCREMENT_MODE=UNORDERED, for clusters whose default is
// ORDERED.
std::string FormatCreateTable(const catalog::Table& table, TimeZone time_zone,
                              Syntax syntax = Syntax::kPortable,
                              const HiddenConstraints& hidden = {},
                              bool names_unordered_ids = false);
std::string FormatCreateView(const catalog::View& view);

// Returns the expression of a generated `column`, and an empty string for any other.
std::string FormatGeneration(const catalog::Column& column, Syntax syntax = Syntax::kPortable);
std::string FormatCheck(const catalog::CheckConstraint& check);
std::string FormatViewQuery(const catalog::View& view, Syntax syntax = Syntax::kPortable);
// Returns "VIRTUAL" or "STORED".
std::string_view FormatGeneratedKind(const catalog::Column& column);
// Returns the expression `text` as information_schema shows it.
std::string EscapeExpression(const std::string& text);

}  // namespace twinleaf::introspection

#endif  // TWINLEAF_INTROSPECTION_DEFINITION_TEXT_H_
