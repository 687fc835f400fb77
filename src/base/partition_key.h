#ifndef TWINLEAF_BASE_PARTITION_KEY_H_
#define TWINLEAF_BASE_PARTITION_KEY_H_

#include <string_view>

#include "base/identifiers.h"

namespace twinleaf {

struct PartitionKey {
  PartitionId partition = 0;
  std::string_view key;
};

}  // namespace twinleaf

#endif  // TWINLEAF_BASE_PARTITION_KEY_H_
