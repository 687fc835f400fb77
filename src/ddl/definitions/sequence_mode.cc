#include "ddl/definitions/sequence_mode.h"

#include <optional>

#include "base/cluster_version.h"
#include "base/errors.h"

namespace twinleaf::ddl {
namespace {

catalog::SequenceMode ToSequenceMode(bool is_ordered) {
  return is_ordered ? catalog::SequenceMode::kOrdered : catalog::SequenceMode::kUnordered;
}

}  // namespace

Status SetSequenceMode(const sql::TableOptions& options, const catalog::Table* old_table,
                       catalog::Table& table, const ChangeBuilder& builder) {
  const bool can_order = builder.session().active_version >= cluster_version::kPeakLoad;
  // One session generates the values of a temporary table, so they are in order in either mode.
  if (table.is_temporary) return OkStatus();
  if (options.has_ordered_ids == true && !can_order)
    return MakeUnsupportedError("AUTO_INCREMENT_MODE = ORDERED before FINALIZE UPGRADE");
  const std::optional<uint32_t> position = table.FindAutoIncrementColumn();
  if (!position) {
    if (!options.has_ordered_ids.has_value()) return OkStatus();
    return MakeError(errors::kInvalidArgument,
                     "AUTO_INCREMENT_MODE needs an AUTO_INCREMENT column in table '{}'",
                     table.name);
  }
  catalog::Column& column = table.columns[*position];
  column.sequence_mode = ToSequenceMode(can_order);
  if (old_table != nullptr) {
    if (const std::optional<uint32_t> old_position = old_table->FindAutoIncrementColumn()) {
      column.sequence_mode = old_table->columns[*old_position].sequence_mode;
      if (old_table->columns[*old_position].sequence_id == column.sequence_id) return OkStatus();
    }
  }
  if (options.has_ordered_ids) column.sequence_mode = ToSequenceMode(*options.has_ordered_ids);
  return OkStatus();
}

// The modes give a value to different allocators. So once the old mode is fenced, all allocators
// are raised above its values, and only then is the new one used.
void PlanSequenceModeChange(const sql::TableOptions& options, catalog::Table table, Job& job) {
  if (!options.has_ordered_ids.has_value() || table.is_temporary) return;
  catalog::SequenceMode& mode = table.columns[*table.FindAutoIncrementColumn()].sequence_mode;
  if (mode == ToSequenceMode(*options.has_ordered_ids)) return;
  mode = catalog::SequenceMode::kChanging;
  Step& step = *job.add_steps();
  AddDefinition(table, step);
  step.add_tasks()->set_kind(RowTask::EQUALIZE_ALLOCATORS);
  mode = ToSequenceMode(*options.has_ordered_ids);
  AddDefinition(table, *job.add_steps());
}

}  // namespace twinleaf::ddl
