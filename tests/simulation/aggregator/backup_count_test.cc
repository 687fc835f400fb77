// BACKUP reports the number of rows that a restore gets.

#include "tests/simulation/aggregator/cluster_fixture.h"

namespace twinleaf::aggregator {
namespace {

using BackupCountTest = ClusterFixture;

TEST_F(BackupCountTest, RowsThatChangeMeanwhileCountOnce) {
  StartSqlCluster({});
  Execute("CREATE TABLE t (id INT PRIMARY KEY, amount INT)");
  for (int id = 0; id < 20; ++id) Execute(fmt::format("INSERT INTO t VALUES ({}, 0)", id));
  const std::unique_ptr<TestClient> administrator = Connect(0);
  administrator->SendQuery("BACKUP DATABASE shop TO 'backup'");
  for (int id = 20; !administrator->HasInput(); ++id) {
    Execute("UPDATE t SET amount = amount + 1");
    Execute(fmt::format("UPDATE t SET id = {} WHERE id = {}", id, id - 20));
  }
  EXPECT_EQ(administrator->ReadAnswer(), "OK 20");
  EXPECT_EQ(administrator->Query("RESTORE DATABASE copy FROM 'backup'"), "OK 20");
  EXPECT_EQ(Query("SELECT COUNT(*), MIN(amount) > 0 FROM copy.t"), "20,1");
}

}  // namespace
}  // namespace twinleaf::aggregator
