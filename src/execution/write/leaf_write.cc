#include "execution/write/leaf_write.h"

#include <algorithm>
#include <vector>

#include "execution/write/modification.h"

namespace twinleaf::execution {
namespace {

bool HasOnlyLocalEntries(const catalog::Table& table) {
  return !table.is_reference && std::ranges::none_of(table.indexes, &catalog::Index::is_global);
}

// Returns the columns whose change has effects outside the row's partition.
std::vector<bool> FindNonLocalColumns(const WritableTable& table) {
  const catalog::Table& definition = table.writer.table();
  std::vector<bool> is_non_local(definition.columns.size());
  const auto mark = [&](const std::vector<uint32_t>& positions) {
    for (const uint32_t position : positions) is_non_local[position] = true;
  };
  mark(definition.shard_key);
  for (const ParentLink& link : table.parents) mark(link.key->columns);
  for (const ChildLink& link : table.children) mark(link.parent_columns);
  if (const auto column = table.writer.auto_increment_column()) mark({*column});
  for (const IndexCodec& codec : table.writer.codecs()) {
    if (codec.is_primary() && (!table.parents.empty() || table.writer.unnumbered_column())) {
      for (const catalog::IndexColumn& column : codec.index().columns) mark({column.position});
    }
    if (!codec.index().is_global) continue;
    for (const catalog::IndexColumn& column : codec.stored_columns()) mark({column.position});
  }
  return is_non_local;
}

}  // namespace

bool CanInsertOnLeaf(const WritableTable& table) {
  return HasOnlyLocalEntries(table.writer.table()) && table.parents.empty();
}

bool CanUpdateOnLeaf(const WritableTable& table, const plan::WriteTarget& target) {
  bool is_local = !table.writer.table().is_reference;
  VisitExpressions(target, [&](const expression::Expression& root) {
    is_local = is_local && !root.HasAny(expression::kNeedsSession | expression::kUsesSubqueries);
  });
  const std::vector<bool> is_non_local = FindNonLocalColumns(table);
  for (const auto* assignments :
       {&target.assignments, &target.automatic_assignments, &target.generated_columns}) {
    for (const plan::Assignment& assignment : *assignments) {
      is_local = is_local && !is_non_local[assignment.column];
    }
  }
  return is_local;
}

bool CanDeleteOnLeaf(const WritableTable& table) {
  return HasOnlyLocalEntries(table.writer.table()) && table.children.empty();
}

Status CallWriteFragment(const FragmentCall& call, std::span<const access::Target> targets,
                         bool is_last, Frame& frame, WriteCounts& counts) {
  TL_ASSIGN_OR_RETURN(const CallResultPointer result, call.Start(frame, targets, is_last));
  return ReadWriteCounts(*result, frame, counts);
}

Status ReadWriteCounts(access::CallResult& result, Frame& frame, WriteCounts& counts) {
  return ReadRecords(result, [&](ByteReader& reader) {
    if (ReadRecordHeader(reader, frame)) counts.ReadAndAdd(reader);
    return OkStatus();
  });
}

}  // namespace twinleaf::execution
