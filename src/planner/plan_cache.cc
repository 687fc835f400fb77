#include "planner/plan_cache.h"

#include "base/bytes.h"
#include "types/conversion.h"

namespace twinleaf::planner {

void BuildPlanKey(std::string_view text, const PlanContext& context, std::string* key) {
  key->clear();
  ByteWriter writer(key);
  writer.WriteString(text);
  writer.WriteString(context.database);
  writer.WriteVarint(
      static_cast<uint64_t>(context.settings.connection_collation) << 8 |
      (context.filters_write_locks ? 128 : 0) | (context.refuses_unrestricted_writes ? 64 : 0) |
      (context.settings.has_signed_subtraction ? 32 : 0) |
      (context.reads_summaries_from_snapshot ? 16 : 0) | (context.locks_former_keys ? 8 : 0) |
      (context.locks_all_reads ? 4 : 0) | (context.settings.only_full_group_by ? 2 : 0) |
      (context.settings.is_strict ? 1 : 0));
  writer.WriteVarint(~context.select_limit);  // One byte for the default.
  writer.WriteFixed(context.parameter_stage);
  for (const Value& parameter : context.parameters) {
    key->push_back(static_cast<char>(GetParameterSignature(parameter)));
  }
}

}  // namespace twinleaf::planner
