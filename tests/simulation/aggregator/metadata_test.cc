#include "aggregator/metadata.h"

#include <gtest/gtest.h>

#include "catalog/entry_format.h"

namespace twinleaf::aggregator {
namespace {

// Release 0.4.0 accepted SET GLOBAL sql_log_bin = 0, which no statement can undo now.
TEST(MetadataTest, IgnoresAStoredValueOfSqlLogBin) {
  topology::CatalogState state;
  for (const std::string name : {"sql_log_bin", "unique_checks"}) {
    GlobalVariable entry;
    entry.set_name(name);
    entry.set_number(0);
    (*state.mutable_entries())["variable/" + name] = catalog::SerializeEntry(entry);
  }
  const StatusOr<MetadataPointer> metadata = MetadataCache().Decode(state);
  ASSERT_TRUE(metadata.ok()) << metadata.status();
  const SystemVariables& variables = (*metadata)->global_variables;
  EXPECT_EQ(variables.Get(**FindVariable("unique_checks")).GetUint(), 0U);
  EXPECT_EQ(variables.Get(**FindVariable("sql_log_bin")).GetUint(), 1U);
}

}  // namespace
}  // namespace twinleaf::aggregator
