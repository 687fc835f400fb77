#ifndef TWINLEAF_EXECUTION_OPERATOR_MEASUREMENT_H_
#define TWINLEAF_EXECUTION_OPERATOR_MEASUREMENT_H_

#include <cstdint>
#include <map>
#include <memory>

#include "base/bytes.h"
#include "base/phase_times.h"

// The figures of EXPLAIN ANALYZE.
namespace twinleaf::execution {

class Operator;

// The sums over all runs of one operator, on all threads.
struct OperatorMeasurement {
  uint64_t run_count = 0;
  uint64_t row_count = 0;
  // With the operator's inputs, and without its consumer.
  Duration duration{};
  PhaseTimes times;  // The same by phase. Only on an aggregator.
};

// By plan::Node::measurement_id.
using OperatorMeasurements = std::map<uint32_t, OperatorMeasurement>;

// Returns an operator that runs `input`, and adds to the entry `id` of Frame::measurements().
std::unique_ptr<const Operator> MakeMeasuredOperator(std::unique_ptr<const Operator> input,
                                                     uint32_t id);

// A leaf sends its measurements with the first function, and the second adds them to
// `measurements`.
void WriteMeasurements(const OperatorMeasurements& measurements, ByteWriter& writer);
void ReadMeasurements(ByteReader& reader, OperatorMeasurements& measurements);

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_OPERATOR_MEASUREMENT_H_
