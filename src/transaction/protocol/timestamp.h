#ifndef TWINLEAF_TRANSACTION_PROTOCOL_TIMESTAMP_H_
#define TWINLEAF_TRANSACTION_PROTOCOL_TIMESTAMP_H_

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "base/time.h"

namespace twinleaf::transaction {

// Orders commits, reads and close records. The low 47 bits count microseconds, and the 16 bits
// above them are a generation, so timestamps order by (generation, time).
//
// HybridClock counts from 1970 and lets the microseconds carry into the generation, which takes 4.5
// years. A clock with another origin can start the next generation instead: the engine only
// compares timestamps and adds durations to them, and close records map them to the wall time.
using Timestamp = uint64_t;

// Identifies one run of the cluster clock. It is random, and zero means none.
using ClockGeneration = uint64_t;

inline constexpr int kMicrosecondBitCount = 47;
inline constexpr int kGenerationBitCount = 16;
// The highest bit stays free, so that adding a duration to a valid timestamp cannot overflow.
inline constexpr Timestamp kMaxTimestamp =
    (Timestamp{1} << (kGenerationBitCount + kMicrosecondBitCount)) - 1;

// Returns the time from `earlier` to `later`, but at most a year: the distance between two
// generations can exceed the range of Duration.
inline Duration SubtractTimestamps(Timestamp later, Timestamp earlier) {
  constexpr Timestamp kMaxDifference = std::chrono::years(1) / std::chrono::microseconds(1);
  return std::chrono::microseconds(std::min(later - earlier, kMaxDifference));
}

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PROTOCOL_TIMESTAMP_H_
