#include "execution/operator_measurement.h"

#include <utility>

#include "execution/batch/scan_batch.h"
#include "execution/frame.h"
#include "io/phase_timer.h"

namespace twinleaf::execution {
namespace {

// Adds the time during which it runs to a measurement. It runs from its construction on.
class OperatorStopwatch {
 public:
  OperatorStopwatch(Frame& frame, OperatorMeasurement* measurement)
      : timer_(frame.program() == nullptr ? io::FindPhaseTimer() : nullptr),
        clock_(frame.program() == nullptr ? nullptr : frame.program()->GetClock()),
        measurement_(*measurement) {
    Start();
  }

  void Start() {
    start_time_ = GetTime();
    if (timer_ != nullptr) measurement_.times -= timer_->GetTimes(start_time_);
  }

  void Stop() {
    const MonotonicTime now = GetTime();
    measurement_.duration += now - start_time_;
    if (timer_ != nullptr) measurement_.times += timer_->GetTimes(now);
  }

  // Runs `consume` with the stopwatch stopped.
  Status RunConsumer(RowConsumer consume) {
    Stop();
    Status status = consume();
    Start();
    return status;
  }

 private:
  MonotonicTime GetTime() const {
    if (timer_ != nullptr) return timer_->GetTime();
    return clock_ != nullptr ? clock_->GetMonotonicTime() : MonotonicTime();
  }

  const io::PhaseTimer* timer_;
  const io::Clock* clock_;
  OperatorMeasurement& measurement_;
  MonotonicTime start_time_;
};

class MeasuredOperator final : public Operator {
 public:
  MeasuredOperator(OperatorPointer input, uint32_t id) : input_(std::move(input)), id_(id) {}

  Status Run(Frame& frame, RowConsumer consume) const override {
    return RunMeasured(frame, consume, nullptr);
  }

  Status RunBatches(Frame& frame, RowConsumer consume, BatchConsumer consume_batch) const override {
    return RunMeasured(frame, consume, &consume_batch);
  }

 private:
  Status RunMeasured(Frame& frame, RowConsumer consume, const BatchConsumer* consume_batch) const {
    OperatorMeasurement& measurement = frame.measurements()[id_];
    ++measurement.run_count;
    OperatorStopwatch stopwatch(frame, &measurement);
    const auto count_row = [&] {
      ++measurement.row_count;
      return stopwatch.RunConsumer(consume);
    };
    // The rows that stay in a batch are counted one by one.
    const auto count_batch = [&](ScanBatch* batch) {
      const size_t row_count = batch->selection().size();
      Status status = stopwatch.RunConsumer([&] { return (*consume_batch)(batch); });
      measurement.row_count += row_count - batch->selection().size();
      return status;
    };
    Status status = consume_batch == nullptr ? input_->Run(frame, count_row)
                                             : input_->RunBatches(frame, count_row, count_batch);
    stopwatch.Stop();
    return status;
  }

  OperatorPointer input_;
  uint32_t id_;
};

}  // namespace

OperatorPointer MakeMeasuredOperator(OperatorPointer input, uint32_t id) {
  return std::make_unique<MeasuredOperator>(std::move(input), id);
}

void WriteMeasurements(const OperatorMeasurements& measurements, ByteWriter& writer) {
  writer.WriteVarint(measurements.size());
  for (const auto& [id, measurement] : measurements) {
    writer.WriteVarint(id);
    writer.WriteVarint(measurement.run_count);
    writer.WriteVarint(measurement.row_count);
    writer.WriteVarint(measurement.duration.count());
  }
}

void ReadMeasurements(ByteReader& reader, OperatorMeasurements& measurements) {
  for (size_t count = reader.ReadCount(); count > 0 && reader.ok(); --count) {
    OperatorMeasurement& measurement = measurements[static_cast<uint32_t>(reader.ReadVarint())];
    measurement.run_count += reader.ReadVarint();
    measurement.row_count += reader.ReadVarint();
    measurement.duration = Duration(measurement.duration.count() + reader.ReadVarint());
  }
}

}  // namespace twinleaf::execution
