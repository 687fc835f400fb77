// The leaf's side of a fragment. operators/remote_call.cc writes the arguments.

#include <optional>
#include <utility>

#include "execution/fragment/fragment.h"
#include "execution/fragment/program_kinds.h"
#include "execution/malformed_error.h"
#include "execution/operator_builder.h"
#include "execution/output_row.h"
#include "execution/write/increment_update.h"
#include "execution/write/modification.h"
#include "types/row_encoding.h"

namespace twinleaf::execution {
namespace {

using Action = Fragment::Action;

// Writes the kReadRowsHeader records of one run.
class ReadRowReporter {
 public:
  // Puts the rows that `frame` has read since the last report at the start of `chunk`.
  void ReportRows(const Frame& frame, std::string& chunk) {
    if (frame.read_row_count() == reported_count_) return;
    std::string record;
    ByteWriter writer(&record);
    writer.WriteVarint(kReadRowsHeader);
    writer.WriteVarint(frame.read_row_count() + 1 - reported_count_);
    chunk.insert(0, record);
    reported_count_ = frame.read_row_count();
  }

 private:
  uint64_t reported_count_ = 1;
};

void ReportMeasurements(Frame& frame, std::string& chunk) {
  std::string record;
  ByteWriter writer(&record);
  writer.WriteVarint(kReadRowsHeader);
  writer.WriteVarint(kMeasurementsMarker);
  WriteMeasurements(frame.measurements(), writer);
  chunk.insert(0, record);
}

class FragmentProgram : public access::LoadedProgram {
 public:
  explicit FragmentProgram(DecodedFragment decoded)
      : fragment_(std::move(decoded.fragment)),
        parameter_indexes_(std::move(decoded.parameter_indexes)) {
    OperatorBuilder builder(std::move(decoded.slot_types), decoded.subqueries, &layout_,
                            fragment_.spans_partitions);
    if (fragment_.action == Action::kSelect || fragment_.action == Action::kSelectBatch) {
      root_ = builder.Build(fragment_.root);
      return;
    }
    table_.emplace(fragment_.target.table);
    if (fragment_.action == Action::kInsert) return;
    increment_update_ = IncrementUpdate::Match(fragment_);
    modification_.emplace(plan::Modify{.source = fragment_.root,
                                       .targets = {fragment_.target},
                                       .is_delete = fragment_.action == Action::kDelete,
                                       .is_ignore = fragment_.is_ignore,
                                       .has_joins = fragment_.has_joins},
                          std::vector<const WritableTable*>{&*table_}, builder);
  }

  Status Run(access::ProgramContext& context) const override {
    ByteReader arguments(context.GetSharedArguments());
    const auto partition_count = static_cast<uint32_t>(arguments.ReadVarint());
    const auto max_recursion_depth = static_cast<uint32_t>(arguments.ReadVarint());
    expression::EvaluationContext evaluation;
    evaluation.ReadSettings(arguments);
    const PartitionId first_partition = context.GetPartition(0).GetPartitionId();
    evaluation.uuid_time_offset = (evaluation.random_state >> 32 & 0xfff) + first_partition;
    evaluation.uuid_time_stride = partition_count;
    evaluation.random_state += first_partition;
    absl::InlinedVector<Value, 8> parameters(
        parameter_indexes_.empty() ? 0 : parameter_indexes_.back() + 1);
    for (const uint32_t index : parameter_indexes_) ReadValue(arguments, &parameters[index]);
    evaluation.parameters = parameters;

    Frame frame(layout_, evaluation, context, partition_count, max_recursion_depth);
    if (fragment_.action != Action::kSelectBatch) frame.ReadSlots(fragment_.inputs, arguments);
    while (!arguments.empty()) frame.index_patches().push_back(IndexPatch::Read(arguments));
    if (!arguments.ok() || partition_count == 0) return MakeMalformedError("fragment arguments");
    ReadRowReporter reporter;
    if (fragment_.action == Action::kSelect) {
      TL_RETURN_IF_ERROR(SelectRows(0, frame, reporter));
    } else {
      TL_RETURN_IF_ERROR(fragment_.action == Action::kSelectBatch ? SelectBatch(frame, reporter)
                                                                  : WriteRows(frame));
    }
    if (fragment_.action != Action::kInsert) reporter.ReportRows(frame, context.GetOutput());
    if (!frame.measurements().empty()) ReportMeasurements(frame, context.GetOutput());
    if (evaluation.HasDiagnostics()) {
      ByteWriter writer(&context.GetOutput());
      writer.WriteVarint(kWarningsHeader);
      evaluation.WriteDiagnostics(writer);
    }
    return OkStatus();
  }

  bool IsPartOfStatement() const override { return true; }

 private:
  Status SelectRows(uint64_t input_row, Frame& frame, ReadRowReporter& reporter) const {
    access::ProgramContext& context = *frame.program();
    return root_->Run(frame, [&] {
      std::string& output = context.GetOutput();
      if (output.empty()) reporter.ReportRows(frame, output);
      const auto write_row = [&] {
        ByteWriter(&output).WriteVarint(kFirstRowHeader + input_row);
        frame.WriteSlots(fragment_.outputs, &output);
      };
      if (const size_t size = SumHeapSizes(frame.slots(), fragment_.outputs);
          size > kMaxUnreservedRowSize) [[unlikely]] {
        TL_RETURN_IF_ERROR(context.RunLongStep(size, write_row));
      } else {
        write_row();
      }
      return context.FlushOutputIfFull();
    });
  }

  Status SelectBatch(Frame& frame, ReadRowReporter& reporter) const {
    for (size_t index = 0; index < frame.program()->GetPartitionCount(); ++index) {
      for (ByteReader reader(frame.program()->GetPartitionArguments(index)); !reader.empty();) {
        const uint64_t input_row = reader.ReadVarint();
        frame.ReadSlots(fragment_.inputs, reader);
        if (!reader.ok()) return MakeMalformedError("batch of input rows");
        frame.RestrictPartitions({index, index + 1});
        TL_RETURN_IF_ERROR(frame.CountRow());
        TL_RETURN_IF_ERROR(SelectRows(input_row, frame, reporter));
      }
    }
    return OkStatus();
  }

  Status WriteRows(Frame& frame) const {
    LocalEntryWriter entries(*frame.partition(), frame.partition_count());
    entries.set_host(frame.evaluation().host);
    WriteCounts counts;
    TL_RETURN_IF_ERROR(modification_ ? ModifyRows(frame, entries, counts)
                                     : InsertRows(frame, entries, counts));
    ByteWriter writer(&frame.program()->GetOutput());
    writer.WriteVarint(kFirstRowHeader);
    counts.Write(writer);
    return OkStatus();
  }

  Status ModifyRows(Frame& frame, EntryWriter& entries, WriteCounts& counts) const {
    if (increment_update_) {
      TL_ASSIGN_OR_RETURN(const access::IncrementResult result, increment_update_->TryRun(frame));
      if (result == access::IncrementResult::kApplied) counts.changed = 1;
      if (result == access::IncrementResult::kUnchanged) counts.unchanged = 1;
      if (result != access::IncrementResult::kNeedsLock) {
        frame.CountReadRows(1);
        return OkStatus();
      }
    }
    return modification_->Run(frame, entries, counts);
  }

  Status InsertRows(Frame& frame, EntryWriter& entries, WriteCounts& counts) const {
    TargetWriter writer(fragment_.target, *table_, fragment_.is_ignore, frame, entries, counts);
    Row values(fragment_.proposed_row.size());
    for (ByteReader reader(frame.program()->GetPartitionArguments(0)); !reader.empty();) {
      const NewRow row{values, reader.ReadVarint(), reader.ReadBool()};
      ReadValues(reader, values);
      if (!reader.ok()) return MakeMalformedError("batch of new rows");
      TL_RETURN_IF_ERROR(frame.CountRow());
      TL_RETURN_IF_ERROR(writer.InsertRow(row, fragment_.on_duplicate, fragment_.proposed_row));
    }
    return OkStatus();
  }

  Fragment fragment_;
  std::vector<uint32_t> parameter_indexes_;
  FrameLayout layout_;
  OperatorPointer root_;
  std::optional<WritableTable> table_;
  std::optional<Modification> modification_;
  std::optional<IncrementUpdate> increment_update_;
};

}  // namespace

StatusOr<LoadedProgramPointer> LoadFragmentProgram(ByteReader& reader, ClusterVersion version) {
  TL_ASSIGN_OR_RETURN(DecodedFragment decoded, DecodeFragment(reader, version));
  return std::make_shared<FragmentProgram>(std::move(decoded));
}

}  // namespace twinleaf::execution
