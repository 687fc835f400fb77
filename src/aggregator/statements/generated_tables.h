#ifndef TWINLEAF_AGGREGATOR_STATEMENTS_GENERATED_TABLES_H_
#define TWINLEAF_AGGREGATOR_STATEMENTS_GENERATED_TABLES_H_

#include <optional>
#include <string_view>
#include <vector>

#include "aggregator/session.h"
#include "introspection/information_schema.h"

namespace twinleaf::aggregator {

// information_schema as one statement of a session sees it. It costs nothing until it is read.
class GeneratedTableReader final : public execution::VirtualTableReader,
                                   private introspection::SessionSource {
 public:
  explicit GeneratedTableReader(Session* session) : session_(session) {}

  // The first call fixes the catalog version. With `needs_newest_catalog`, that version includes
  // the changes that were just made through other aggregators.
  introspection::InformationSchema& OpenSchema(bool needs_newest_catalog);

  Status Scan(const catalog::Table& table, absl::FunctionRef<Status(RowView)> consume) override {
    return OpenSchema(true).Scan(table, consume);
  }

 private:
  StatusOr<std::vector<Row>> ListRows(introspection::SessionTable table) override;
  bool IsVisible(std::string_view database, std::string_view table) const override;
  bool IsReadable(std::string_view database, std::string_view table) const override;
  TimeZone GetTimeZone() const override { return session_->settings().time_zone; }
  sql::Dialect GetDialect() const override { return session_->settings().dialect; }
  StatusOr<uint64_t> ReadAutoIncrementValue(const catalog::Table& table) override;

  Session* session_;
  std::optional<introspection::InformationSchema> schema_;
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_STATEMENTS_GENERATED_TABLES_H_
