#ifndef TWINLEAF_TRANSACTION_PROTOCOL_TRANSACTION_ID_H_
#define TWINLEAF_TRANSACTION_PROTOCOL_TRANSACTION_ID_H_

#include <compare>
#include <cstdint>

#include "base/identifiers.h"
#include "transaction/protocol/codec.h"
#include "transaction/protocol/timestamp.h"

namespace twinleaf::transaction {

inline uint64_t MakeCoordinatorId(BootId boot_id, ShardIndex shard) { return boot_id + shard; }

struct TransactionId {
  auto operator<=>(const TransactionId&) const = default;

  uint64_t coordinator_id = 0;
  // Unique within the coordinator. Of two transactions, the one with the higher value is younger.
  Timestamp start_timestamp = 0;
  TL_ENCODED_FIELDS(coordinator_id, start_timestamp)
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PROTOCOL_TRANSACTION_ID_H_
