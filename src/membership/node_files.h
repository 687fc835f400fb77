#ifndef TWINLEAF_MEMBERSHIP_NODE_FILES_H_
#define TWINLEAF_MEMBERSHIP_NODE_FILES_H_

#include <cstdint>
#include <random>
#include <string>

#include "base/status.h"
#include "io/disk.h"
#include "membership/control_agent.h"
#include "membership/membership.pb.h"

namespace twinleaf::membership {

// The files of the control plane within a data directory.
struct NodeFiles {
  explicit NodeFiles(const std::string& data_directory)
      : directory(data_directory + "/control"),
        identity_path(directory + "/identity"),
        map_path(directory + "/map"),
        register_path(directory + "/register"),
        disk_probe_path(directory + "/disk-probe") {}

  std::string directory;
  std::string identity_path;
  std::string map_path;
  std::string register_path;
  std::string disk_probe_path;
};

// Returns a nonzero node, boot or cluster id.
uint64_t CreateRandomId(std::mt19937_64& random);

// Returns the identity in the data directory of `options`, after checking that the options fit it.
// Creates one if there is none. Blocks.
StatusOr<NodeIdentity> LoadOrCreateIdentity(io::Disk& disk, std::mt19937_64& random,
                                            const ControlAgent::Options& options);

}  // namespace twinleaf::membership

#endif  // TWINLEAF_MEMBERSHIP_NODE_FILES_H_
