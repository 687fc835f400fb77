#include "aggregator/metadata.h"

#include <spdlog/spdlog.h>

#include <bit>
#include <map>

#include "catalog/catalog_memory.h"
#include "catalog/entry_format.h"

namespace twinleaf::aggregator {
namespace {

constexpr std::string_view kVariablePrefix = "variable/";

Value DecodeValue(const GlobalVariable& entry) {
  if (entry.has_text()) return Value::String(entry.text());
  const StatusOr<const VariableDefinition*> variable = FindVariable(entry.name());
  const bool is_double = variable.ok() && (*variable)->type == VariableDefinition::Type::kDouble;
  return is_double ? Value::Double(std::bit_cast<double>(entry.number()))
                   : Value::Uint(entry.number());
}

StatusOr<SystemVariables> DecodeGlobalVariables(const topology::CatalogState& state) {
  // In name order, a collation is applied after its character set.
  std::map<std::string, Value> values;
  for (const auto& [key, bytes] : state.entries()) {
    if (!key.starts_with(kVariablePrefix)) continue;
    TL_ASSIGN_OR_RETURN(const auto entry, catalog::ParseEntry<GlobalVariable>(bytes));
    if (!IsSessionOnly(entry.name())) values[entry.name()] = DecodeValue(entry);
  }
  SystemVariables variables;
  for (const auto& [name, value] : values) {
    if (const Status status = variables.Set(name, value); !status.ok()) {
      spdlog::warn("Ignoring the global value of {}: {}", name, GetMessage(status));
    }
  }
  return variables;
}

}  // namespace

StatusOr<MetadataPointer> MetadataCache::Decode(const topology::CatalogState& state) {
  const std::lock_guard lock(mutex_);
  if (latest_ != nullptr && latest_->version() == state.version()) return latest_;
  auto metadata = std::make_shared<Metadata>();
  TL_ASSIGN_OR_RETURN(metadata->catalog,
                      catalog::Catalog::Decode(state, latest_ ? latest_->catalog.get() : nullptr));
  TL_ASSIGN_OR_RETURN(metadata->accounts, AccountDirectory::Decode(state));
  TL_ASSIGN_OR_RETURN(metadata->global_variables, DecodeGlobalVariables(state));
  catalog::ReserveCatalogMemory(catalog::EstimateAggregatorMemory(state, *metadata->catalog),
                                memory_);
  latest_ = std::move(metadata);
  return latest_;
}

void PutGlobalVariable(std::string_view name, const Value& value, catalog::CatalogEditor& editor) {
  const std::string key = fmt::format("{}{}", kVariablePrefix, name);
  if (value.is_null()) return editor.DeleteEntry(key);
  GlobalVariable entry;
  entry.set_name(std::string(name));
  if (value.kind() == ValueKind::kString) {
    entry.set_text(std::string(value.GetString()));
  } else if (value.kind() == ValueKind::kDouble) {
    entry.set_number(std::bit_cast<uint64_t>(value.GetDouble()));
  } else {
    entry.set_number(value.GetUint());
  }
  editor.PutEntry(key, catalog::SerializeEntry(entry));
}

}  // namespace twinleaf::aggregator
