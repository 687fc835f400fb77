#include "execution/write/modification.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <set>
#include <string>

#include "execution/row_buffer.h"
#include "execution/row_queue.h"

namespace twinleaf::execution {

void VisitExpressions(const plan::WriteTarget& target,
                      absl::FunctionRef<void(const expression::Expression&)> visit) {
  for (const auto* assignments :
       {&target.assignments, &target.automatic_assignments, &target.generated_columns}) {
    for (const plan::Assignment& assignment : *assignments) visit(*assignment.value);
  }
  for (const plan::Check& check : target.checks) visit(*check.condition);
}

Modification::Modification(plan::Modify node, std::vector<const WritableTable*> tables,
                           OperatorBuilder& builder)
    : node_(std::move(node)), tables_(std::move(tables)), source_(builder.Build(node_.source)) {
  std::set<plan::Slot> slots;
  for (const plan::WriteTarget& target : node_.targets) {
    slots.insert(target.row.begin(), target.row.end());
    VisitExpressions(target, [&](const expression::Expression& root) {
      VisitNodes(root, [&](const expression::Expression& part) {
        if (part.kind() == expression::ExpressionKind::kColumn &&
            part.index() < builder.slot_types().size()) {
          slots.insert(part.index());
        }
      });
    });
  }
  saved_slots_.assign(slots.begin(), slots.end());
}

Status Modification::Run(Frame& frame, EntryWriter& entries, WriteCounts& counts) const {
  RowQueue source_rows(frame, saved_slots_);
  TL_RETURN_IF_ERROR(source_->Run(frame, [&] { return source_rows.PushRow(); }));

  // The primary key of each row that was written, followed by the index of its target.
  absl::flat_hash_set<std::string> written_keys;
  MemoryCharge charge(frame.memory());
  for (size_t source_row = 0; source_row < source_rows.pushed_count(); ++source_row) {
    TL_RETURN_IF_ERROR(frame.CountRow());
    for (size_t target = 0; target < tables_.size(); ++target) {
      TL_RETURN_IF_ERROR(source_rows.RestoreFrontRow());
      TargetWriter writer(node_.targets[target], *tables_[target], node_.is_ignore, frame, entries,
                          counts);
      Row row = writer.LoadRow();
      if (node_.has_joins) {
        const IndexCodec& primary = tables_[target]->writer.codecs().front();
        if (row[primary.index().columns.front().position].is_null()) continue;
        std::string key;
        primary.EncodeKey(row, &key);
        ByteWriter(&key).WriteVarint(target);
        if (!written_keys.insert(key).second) continue;
        TL_RETURN_IF_ERROR(charge.Add(key.size() + kHashEntrySize));
      }
      // The statement itself may have changed the row since the source read it.
      if (tables_[target]->is_cascade_target || std::ranges::count(tables_, tables_[target]) > 1) {
        TL_ASSIGN_OR_RETURN(const bool exists, tables_[target]->writer.LockRow(row, entries, &row));
        if (!exists) continue;
        writer.StoreRow(node_.targets[target].row, row);
      }
      TL_RETURN_IF_ERROR(node_.is_delete ? writer.DeleteRow(row)
                                         : writer.UpdateRow(row, source_row + 1));
    }
    source_rows.PopRow();
  }
  return OkStatus();
}

}  // namespace twinleaf::execution
