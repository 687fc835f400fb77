#include "replication/witness/witness_protocol.h"

namespace twinleaf::replication {
namespace {

void WritePosition(LogPosition position, ByteWriter& writer) {
  writer.WriteVarint(position.epoch);
  writer.WriteVarint(position.lsn);
}

LogPosition ReadPosition(ByteReader& reader) { return {reader.ReadVarint(), reader.ReadVarint()}; }

}  // namespace

void WriteWitnessEntry(const WitnessEntry& entry, ByteWriter& writer) {
  writer.WriteVarint(entry.partition);
  WritePosition(entry.state.position, writer);
  writer.WriteVarint(entry.state.aggregator_restart_version);
  writer.WriteVarint(entry.state.fence_epoch);
}

WitnessEntry ReadWitnessEntry(ByteReader& reader, bool has_fence_epoch) {
  return {static_cast<PartitionId>(reader.ReadVarint()),
          {ReadPosition(reader), reader.ReadVarint(), has_fence_epoch ? reader.ReadVarint() : 0}};
}

void WriteWitnessUpdate(const WitnessUpdate& update, ByteWriter& writer) {
  WriteWitnessEntry(update.entry, writer);
  writer.WriteVarint(update.epoch);
  writer.WriteVarint(update.log_epoch);
  WritePosition(update.log_end, writer);
  writer.WriteString(update.batches);
  if (!update.batches.empty()) WriteRecordRange(update.range, writer);
}

WitnessUpdate ReadWitnessUpdate(ByteReader& reader) {
  WitnessUpdate update{.entry = ReadWitnessEntry(reader),
                       .epoch = reader.ReadVarint(),
                       .log_epoch = reader.ReadVarint(),
                       .log_end = ReadPosition(reader),
                       .batches = reader.ReadString()};
  if (!update.batches.empty()) update.range = ReadRecordRange(reader);
  return update;
}

void WriteWitnessAnswer(const WitnessAnswer& answer, ByteWriter& writer) {
  WriteWitnessEntry(answer.entry, writer);
  WritePosition(answer.record_end, writer);
  writer.WriteBool(answer.is_epoch_current);
  writer.WriteBool(answer.refuses_records);
}

WitnessAnswer ReadWitnessAnswer(ByteReader& reader) {
  return {ReadWitnessEntry(reader), ReadPosition(reader), reader.ReadBool(), reader.ReadBool()};
}

}  // namespace twinleaf::replication
