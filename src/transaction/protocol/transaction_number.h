#ifndef TWINLEAF_TRANSACTION_PROTOCOL_TRANSACTION_NUMBER_H_
#define TWINLEAF_TRANSACTION_PROTOCOL_TRANSACTION_NUMBER_H_

#include <cstdint>

#include "transaction/protocol/transaction_id.h"

namespace twinleaf::transaction {

// Returns a 63-bit hash of `id`, which identifies the transaction in diagnostic tables only.
inline uint64_t MakeTransactionNumber(TransactionId id) {
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  return (id.coordinator_id * kMultiplier + id.start_timestamp) & INT64_MAX;
}

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PROTOCOL_TRANSACTION_NUMBER_H_
