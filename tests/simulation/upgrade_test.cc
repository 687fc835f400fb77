#include <random>
#include <string>

#include "catalog/catalog.h"
#include "membership/node_files.h"
#include "tests/simulation/control_plane_fixture.h"

namespace twinleaf::simulation {
namespace {

using UpgradeTest = ControlPlaneFixture;

// Returns the options of a cluster with a latin1 column of release 0.1.0.
membership::ClusterOptions MakeLegacyClusterOptions() {
  catalog::Table table{.id = 1, .database = "shop", .name = "towns", .next_column_id = 1};
  table.columns = {{.name = "name"}};
  table.columns[0].type.id = TypeId::kChar;
  table.columns[0].type.length = 9;
  table.columns[0].type.collation = Collation::kLatin1SwedishCi;
  table.indexes = {{.id = 2, .columns = {{0}}}};
  table.shard_key = {0};
  catalog::CatalogEditor editor(*catalog::Catalog::Decode({}).value());
  editor.PutDatabase({"shop"});
  editor.PutTable(table);
  membership::ClusterOptions options{.partition_count = 1};
  for (const auto& [key, value] : editor.change().puts()) {
    std::string& entry = options.catalog_entries[key] = value;
    // Clears DataTypeProto.has_swedish_weights.
    if (const size_t offset = entry.find("\x40\x01"); offset != std::string::npos) {
      entry[offset + 1] = 0;
    }
  }
  return options;
}

TEST_F(UpgradeTest, DirectoryWithARefusedCatalogKeepsItsFormatVersion) {
  constexpr uint32_t kFormerVersion = 2;
  StartCluster();
  io::Disk& disk = cluster_->GetAggregator(0).disk();
  std::mt19937_64 random(1);
  ASSERT_EQ(membership::InitializeCluster(disk, random, "/old", MakeLegacyClusterOptions()),
            OkStatus());
  const std::string path = membership::NodeFiles("/old").identity_path;
  const auto load_identity = [&] {
    return membership::LoadOrCreateIdentity(disk, random, {.data_directory = "/old"});
  };
  ASSERT_EQ(
      io::WriteCheckedFile(disk, path, kFormerVersion, load_identity().value().SerializeAsString()),
      OkStatus());
  EXPECT_THAT(GetMessage(load_identity().status()), testing::HasSubstr("with release 0.2.0"));
  EXPECT_EQ(io::ReadCheckedFile(disk, path, kFormerVersion).status(), OkStatus());
}

}  // namespace
}  // namespace twinleaf::simulation
