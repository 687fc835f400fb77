#ifndef TWINLEAF_TESTS_SIMULATION_AGGREGATOR_CATALOG_FIXTURE_H_
#define TWINLEAF_TESTS_SIMULATION_AGGREGATOR_CATALOG_FIXTURE_H_

#include <absl/functional/function_ref.h>

#include <chrono>

#include "catalog/catalog.h"
#include "tests/simulation/aggregator/cluster_fixture.h"

namespace twinleaf::aggregator {

// A small cluster in which a test can store definitions that no statement creates.
class CatalogFixture : public ClusterFixture {
 protected:
  void SetUp() override {
    StartSqlCluster({.leaf_count = 2, .partition_count = 2, .replication = {}});
  }

  catalog::CatalogPointer GetCatalog() {
    return *catalog::Catalog::Decode(cluster_->GetMap().state().catalog());
  }

  void Submit(const catalog::CatalogEditor& editor) {
    topology::MapChange change;
    *change.mutable_catalog() = editor.change();
    ASSERT_EQ(cluster_->SubmitChange(cluster_->GetMaster(), change), OkStatus());
    cluster_->RunFor(std::chrono::seconds(1));
  }

  void EditTables(absl::FunctionRef<void(catalog::Table&)> edit) {
    const catalog::CatalogPointer catalog = GetCatalog();
    catalog::CatalogEditor editor(*catalog);
    for (const auto& [id, stored] : catalog->tables()) {
      catalog::Table table = *stored;
      edit(table);
      ++table.version;
      editor.PutTable(table);
    }
    Submit(editor);
  }
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_TESTS_SIMULATION_AGGREGATOR_CATALOG_FIXTURE_H_
