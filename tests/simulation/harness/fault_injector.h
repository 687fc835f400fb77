#ifndef TWINLEAF_TESTS_SIMULATION_HARNESS_FAULT_INJECTOR_H_
#define TWINLEAF_TESTS_SIMULATION_HARNESS_FAULT_INJECTOR_H_

#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "tests/simulation/harness/simulated_cluster.h"

namespace twinleaf::simulation {

// Starves `node` of CPU time until the returned task is called.
Task PauseRepeatedly(simulated_io::Scheduler& scheduler, SimulatedNode& node, Duration pause_time,
                     Duration run_time);

// Injects seeded faults in episodes: up to four overlapping faults, which all end.
//
// The faults stay within what the cluster promises to survive. A disk is damaged only in a healthy
// cluster and only one at a time, and unless it is merely old, its leaf's partner is spared
// meanwhile. No other node restarts while a disk is empty, since a voter that is gone for good
// rules out the election by all voters.
class FaultInjector {
 public:
  // Draws only the faults in `fault_names`, or all if it is empty.
  FaultInjector(SimulatedCluster* cluster, const std::vector<std::string>& fault_names);

  static std::vector<std::string> GetFaultNames();

  // Runs one episode, until its last fault has ended and all nodes run again. Fails if it had to
  // wait for a healthy cluster in vain.
  Status RunEpisode();

 private:
  enum class Effect { kTransient, kRestart, kDiskDamage };
  struct Fault {
    std::string_view name;
    Effect effect;
    void (FaultInjector::*inject)();
  };
  static const std::vector<Fault>& GetFaults();

  void KillNode();
  void KillMaster();
  void KillPair();
  void CutPower();
  void CutAllPower();
  void StopGracefully();
  void FailDisk();
  void PauseNode();
  void IsolateNode();
  void BlockOneDirection();
  void SeparatePartners();
  void SplitNetwork();
  void BreakConnections();
  void SlowNetwork();
  void StallDisk();
  void SlowDisk();
  void BlockCompaction();
  void StarveNode();
  void DisturbClock();
  void WithholdMaps();
  void DelayMaps();
  void HandOverMaster();
  void DetachLeaf();
  void RemoveLeaf();
  void RestoreOldDisk();
  void RestoreOldDiskAfterPowerLoss();
  void RestoreOldDiskAfterLossOfPair();
  void RestoreOldDiskOfOnlyCopy();
  void EraseDisk();
  void EraseDiskOfOnlyCopy();
  void ExchangePartners();
  void CancelTakeover();
  void CorruptDisk();

  size_t DrawIndex(size_t count) { return cluster_->simulator().random()() % count; }
  // Returns one of `nodes`, or of all nodes, that is not spared.
  SimulatedNode& DrawNode(const std::vector<SimulatedNode*>& nodes);
  SimulatedNode& DrawNode();
  // Kills a node whose disk will be damaged, and spares it and its partner.
  SimulatedNode& DrawDamagedNode();
  void RestartWithOldDisk(SimulatedNode& node);
  // Restarts some aggregators and pauses others.
  void DisturbAggregators();
  Status WriteEveryPartition();
  // Runs `undo` after a random time.
  void EndLater(Task undo);
  void RestartLater(SimulatedNode& node);
  void WithholdMapsFrom(SimulatedNode& node);
  // Restarts `leaf` with the `image` of its process `boot_id`, if a partition still needs that. It
  // first waits, up to `deadline`, for second copies of the leaf's other partitions.
  void RestoreCurrentDiskLater(SimulatedNode& leaf, BootId boot_id,
                               simulated_io::SimulatedDisk::Image image, Duration deadline);
  void Block(const SimulatedNode& source, const SimulatedNode& target);
  void SubmitNodeChange(topology::NodeChange::Action action, const SimulatedNode& leaf);
  Status UndoOperatorChanges();

  SimulatedCluster* cluster_;
  std::vector<const Fault*> faults_;
  int active_fault_count_ = 0;
  bool is_restart_allowed_ = true;
  std::set<std::string> spared_names_;
  std::map<std::string, simulated_io::SimulatedDisk::Image> old_images_;
  // The operator's commands that the end of the episode reverts, by leaf.
  std::map<std::string, topology::NodeChange::Action> undo_actions_;
};

}  // namespace twinleaf::simulation

#endif  // TWINLEAF_TESTS_SIMULATION_HARNESS_FAULT_INJECTOR_H_
