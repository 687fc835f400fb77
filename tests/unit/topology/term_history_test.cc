#include "topology/term_history.h"

#include <gtest/gtest.h>

#include <memory>

#include "topology/cluster_map.h"
#include "topology/map_delta.h"

namespace twinleaf::topology {
namespace {

ClusterState ElectMaster(ClusterState state, uint64_t term_id, bool is_forced = false) {
  RecordTermStart(term_id, is_forced, state);
  state.set_version(state.version() + 1);
  return state;
}

ClusterState ChangeCatalog(ClusterState state, int change_count) {
  state.set_version(state.version() + change_count);
  state.mutable_catalog()->set_version(state.catalog().version() + change_count);
  return state;
}

TEST(TermHistoryTest, LaterVersionOfTheSameHistoryLacksNothing) {
  const ClusterState known = ChangeCatalog(ElectMaster(ElectMaster({}, 1), 2), 3);
  ClusterState newer = ChangeCatalog(known, 1);
  for (uint64_t term_id = 3; term_id < 40; ++term_id) {
    EXPECT_FALSE(LacksCatalogChanges(newer, known)) << term_id;
    newer = ChangeCatalog(ElectMaster(newer, term_id), 1);
  }
}

TEST(TermHistoryTest, SecondHistoryLacksTheChangesAfterItsStart) {
  const ClusterState common = ChangeCatalog(ElectMaster({}, 1), 2);
  const ClusterState second = ChangeCatalog(ElectMaster(common, 7), 10);
  EXPECT_FALSE(LacksCatalogChanges(second, ElectMaster(common, 2)));
  EXPECT_TRUE(LacksCatalogChanges(second, ChangeCatalog(common, 1)));
  EXPECT_TRUE(LacksCatalogChanges(second, ChangeCatalog(ElectMaster(common, 2), 1)));
  EXPECT_TRUE(LacksCatalogChanges(ChangeCatalog(ElectMaster({}, 8), 10), common));
}

TEST(TermHistoryTest, ForcedElectionGivesUpOtherHistories) {
  const ClusterState known = ChangeCatalog(ElectMaster({}, 1), 2);
  EXPECT_FALSE(
      LacksCatalogChanges(ChangeCatalog(ElectMaster({}, 2, /*is_forced=*/true), 10), known));
}

TEST(TermHistoryTest, DeltaDoesNotFitTheSameVersionOfAnotherHistory) {
  const ClusterState base = ElectMaster({}, 1);
  ClusterState other = ElectMaster({}, 2);
  EXPECT_FALSE(ClusterMap::CreateFromDelta(std::make_shared<ClusterMap>(other),
                                           ComputeDelta(base, ChangeCatalog(base, 1)))
                   .ok());
}

}  // namespace
}  // namespace twinleaf::topology
