#ifndef TWINLEAF_AGGREGATOR_STATEMENTS_GENERATED_TABLES_H_
#define TWINLEAF_AGGREGATOR_STATEMENTS_GENERATED_TABLES_H_

#include <optional>
#include <string_view>
#include <vector>

#include "aggregator/session/session.h"
#include "aggregator/table_statistics/statistics_columns.h"
#include "introspection/information_schema.h"

namespace twinleaf::aggregator {

// information_schema as one statement of a session sees it. It costs nothing until it is read.
class GeneratedTableReader final : public execution::VirtualTableReader,
                                   private introspection::SessionSource {
 public:
  explicit GeneratedTableReader(Session* session) : session_(session) {}

  // Both fail with errors::kRetryable if their result depends on a catalog that may be outdated.
  StatusOr<sql::Statement> RewriteShow(const sql::ShowStatement& show);
  Status Scan(const catalog::Table& table, absl::FunctionRef<Status(RowView)> consume) override;

  bool IsDeferredColumn(const catalog::Table& table, uint32_t position) const override {
    return StatisticsColumns::Contains(table, position);
  }
  Status CompleteRow(const catalog::Table& table, Row& row) override;

  // Fails with errors::kRetryable if the catalog may be outdated.
  Status ConfirmCatalog();

  // Lets the statement read a grant table whose uses CheckPlanPrivileges() has accepted.
  void AllowGrantTable(std::string_view name) { allowed_grant_tables_.push_back(name); }

 private:
  // The first call fixes the catalog version. With `needs_newest_catalog`, that version includes
  // the changes that were just made through other aggregators.
  introspection::InformationSchema& OpenSchema(bool needs_newest_catalog);
  Status CheckCatalog();

  StatusOr<std::vector<Row>> ListRows(introspection::SessionTable table) override;
  StatusOr<std::vector<Row>> ListPrivilegeRows(const catalog::Table& table) override;
  bool IsVisible(std::string_view database, std::string_view table) const override;
  bool IsReadable(std::string_view database, std::string_view table) const override;
  introspection::RoutineVisibility GetRoutineVisibility(
      const catalog::Routine& routine) const override;
  bool ListsMysqlDatabase() const override { return session_->settings().lists_mysql_database; }
  TimeZone GetTimeZone() const override { return session_->settings().time_zone; }
  sql::Dialect GetDialect() const override { return session_->settings().dialect; }
  bool HasBinaryResults() const override {
    return session_->settings().result_collation == Collation::kBinary;
  }
  StatusOr<uint64_t> ReadAutoIncrementValue(const catalog::Table& table) override;
  access::DataClient& GetDataClient() override;

  Session* session_;
  std::optional<introspection::InformationSchema> schema_;
  catalog::CatalogPointer catalog_;
  StatisticsColumns statistics_columns_;
  std::vector<std::string_view> allowed_grant_tables_;
  bool is_catalog_confirmed_ = false;
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_STATEMENTS_GENERATED_TABLES_H_
