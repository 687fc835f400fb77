#ifndef TWINLEAF_AGGREGATOR_CONNECTION_CONNECTION_ID_H_
#define TWINLEAF_AGGREGATOR_CONNECTION_CONNECTION_ID_H_

#include <cstdint>

// A connection id is unique in the cluster: the ordinal of its aggregator, then a nonzero serial
// number. With up to 512 aggregators it fits the signed 32 bits that some drivers assume.
namespace twinleaf::aggregator {

inline constexpr uint32_t kSerialNumberCount = 1U << 22;

inline uint32_t MakeConnectionId(uint32_t ordinal, uint32_t serial_number) {
  return ordinal * kSerialNumberCount + serial_number;
}

inline uint32_t GetAggregatorOrdinal(uint32_t connection_id) {
  return connection_id / kSerialNumberCount;
}

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_CONNECTION_CONNECTION_ID_H_
