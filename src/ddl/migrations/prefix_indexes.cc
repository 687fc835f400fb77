#include "ddl/migrations/prefix_indexes.h"

#include <algorithm>

#include "ddl/definitions/transition.h"
#include "expression/fulltext/words.h"

namespace twinleaf::ddl {
namespace {

bool IsLegacyPrefixIndex(const catalog::Table& table, const catalog::Index& index) {
  return !index.is_unique && &index != &table.GetPrimaryIndex() &&
         index.state == catalog::SchemaState::kPublic &&
         std::ranges::any_of(index.columns, [&](const catalog::IndexColumn& part) {
           const Collation collation = table.columns[part.position].type.collation;
           return part.prefix_length != 0 && !part.truncates_sort_key &&
                  GetCollationInfo(collation).weighting >= Weighting::kIcuRoot;
         });
}

bool IsLegacyFulltextIndex(const catalog::Table& table, const catalog::Index& index,
                           ClusterVersion active_version) {
  return active_version >= cluster_version::kSafetyFixes && index.is_fulltext &&
         !index.folds_dotted_i && index.state == catalog::SchemaState::kPublic &&
         fulltext::DistinguishesDottedI(table.columns[index.columns[0].position].type.collation);
}

}  // namespace

bool HasLegacyIndex(const catalog::Table& table, ClusterVersion active_version) {
  return std::ranges::any_of(table.indexes, [&](const catalog::Index& index) {
    return IsLegacyPrefixIndex(table, index) || IsLegacyFulltextIndex(table, index, active_version);
  });
}

Status PlanLegacyIndexRebuild(const catalog::TablePointer& table, ChangeBuilder& builder) {
  TableTransition transition{table, *table};
  for (catalog::Index& index : transition.new_table.indexes) {
    if (IsLegacyFulltextIndex(*table, index, builder.session().active_version)) {
      index.id = builder.AllocateId();
      index.folds_dotted_i = true;
    }
    if (!IsLegacyPrefixIndex(transition.new_table, index)) continue;
    index.id = builder.AllocateId();
    for (catalog::IndexColumn& part : index.columns)
      part.truncates_sort_key = part.prefix_length != 0;
  }
  return PlanTransition(transition, builder);
}

}  // namespace twinleaf::ddl
