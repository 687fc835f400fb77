#include "execution/migrations/legacy_collations.h"

#include <absl/strings/str_replace.h>

#include <algorithm>

#include "base/errors.h"
#include "execution/write/transitional_columns.h"
#include "execution/write/write_graph.h"
#include "types/migrations/legacy_collations.h"
#include "types/utf8.h"

namespace twinleaf::execution {
namespace {

// Returns whether a schema job replaces the legacy collation of `column`, which is visible.
bool IsChangingWeights(const catalog::Table& table, const catalog::Column& column) {
  const catalog::Column* other = FindConvertedColumn(table, column);
  return other != nullptr && AreDifferentVersions(other->type.collation, column.type.collation);
}

}  // namespace

Status CheckLegacyDuplicate(const IndexCodec& codec, RowView row, RowView existing_row) {
  for (const catalog::IndexColumn& part : codec.index().columns) {
    const catalog::Column& column = codec.table().columns[part.position];
    const Value& value = row[part.position];
    const Value& existing = existing_row[part.position];
    if (existing.kind() != ValueKind::kString || value == existing) continue;
    const auto get_key_text = [&](const Value& text) {
      return part.prefix_length == 0
                 ? text.GetString()
                 : text.GetString().substr(0, GetPrefixSize(text.GetString(), part.prefix_length));
    };
    const Collation current = GetCurrentVersion(column.type.collation);
    if (current == column.type.collation ||
        CompareStrings(get_key_text(value), get_key_text(existing), current) == 0)
      continue;
    return MakeUnsupportedError(fmt::format(
        "both {:.64} and {:.64} in column {}, which has the collation weights of release 0.2.0; "
        "convert its table with ALTER TABLE ... CONVERT TO CHARACTER SET",
        value.GetString(), existing.GetString(), column.name));
  }
  return OkStatus();
}

bool UsesBothWeights(const catalog::Table& child, const catalog::Table& parent,
                     const ParentLink& link) {
  for (size_t i = 0; i < link.parent_columns.size(); ++i) {
    const catalog::Column& child_column = child.columns[link.key->columns[i]];
    const catalog::Column& parent_column = parent.columns[link.parent_columns[i]];
    if (!child_column.type.HasMembers() &&
        (AreDifferentVersions(child_column.type.collation, parent_column.type.collation) ||
         IsChangingWeights(child, child_column) || IsChangingWeights(parent, parent_column))) {
      return true;
    }
  }
  return false;
}

bool MatchesByBothWeights(const ParentLink& link, RowView child_row, RowView parent_row) {
  if (!link.compares_both_weights || link.parent_index == nullptr) return true;
  const auto is_equal = [&](uint32_t child, uint32_t parent) {
    const DataType& type = link.parent_index->table().columns[parent].type;
    if (!type.IsString() || child_row[child] == parent_row[parent]) return true;
    const auto compare = [&](Collation collation) {
      return CompareStrings(child_row[child].GetString(), parent_row[parent].GetString(),
                            collation);
    };
    return compare(GetLegacyVersion(type.collation)) == 0 &&
           compare(GetCurrentVersion(type.collation)) == 0;
  };
  return std::ranges::equal(link.key->columns, link.parent_columns, is_equal);
}

Status AddCurrentEquality(const expression::Expression& left, const expression::Expression& right,
                          expression::ExpressionList* conditions) {
  DataType type = left.type();
  if (!AreDifferentVersions(type.collation, right.type().collation)) return OkStatus();
  type.collation = GetCurrentVersion(type.collation);
  TL_ASSIGN_OR_RETURN(conditions->emplace_back(),
                      expression::MakeCall(expression::FunctionId::kEqual,
                                           {expression::MakeColumn(left.index(), type),
                                            expression::MakeColumn(right.index(), type)}));
  return OkStatus();
}

}  // namespace twinleaf::execution
