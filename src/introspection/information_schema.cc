#include "introspection/information_schema.h"

#include <absl/strings/ascii.h>

#include <utility>

#include "introspection/show.h"
#include "introspection/virtual_table.h"

namespace twinleaf::introspection {

bool IsInformationSchema(std::string_view database) {
  return catalog::AreNamesEqual(database, "information_schema");
}

catalog::TablePointer FindVirtualTable(std::string_view database, std::string_view name) {
  if (database == "mysql") return FindGrantTable(name);
  const bool is_performance_schema = database == "performance_schema";
  if (!is_performance_schema && !IsInformationSchema(database) &&
      (database != "sys" || name != "innodb_lock_waits")) {
    return nullptr;
  }
  const std::string key = absl::AsciiStrToUpper(std::string(name));
  if (is_performance_schema && !key.starts_with("SESSION_") && !key.starts_with("GLOBAL_") &&
      !key.starts_with("DATA_LOCK") && !key.starts_with("EVENTS_STATEMENTS_")) {
    return nullptr;
  }
  const auto& tables = GetInformationSchemaDatabase().tables;
  const auto found = tables.find(key);
  return found == tables.end() ? nullptr : found->second;
}

InformationSchema::InformationSchema(catalog::CatalogPointer catalog,
                                     topology::ControlClient& control_client,
                                     SessionSource& session)
    : source_(std::make_unique<MetadataSource>(std::move(catalog), control_client, session)) {}

InformationSchema::~InformationSchema() = default;

StatusOr<sql::Statement> InformationSchema::RewriteShow(const sql::ShowStatement& show,
                                                        std::string_view database) {
  TL_ASSIGN_OR_RETURN(sql::QueryPointer query, BuildShowQuery(show, database, *source_));
  return sql::Statement{sql::SelectStatement{std::move(query)}};
}

Status InformationSchema::Scan(const catalog::Table& table,
                               absl::FunctionRef<Status(RowView)> consume) {
  RowWriter writer(table, consume);
  if (const auto generate_rows = GetVirtualTable(table).generate_rows)
    generate_rows(*source_, writer);
  return writer.status();
}

bool InformationSchema::HasReadCatalog() const { return source_->has_read_catalog(); }

}  // namespace twinleaf::introspection
