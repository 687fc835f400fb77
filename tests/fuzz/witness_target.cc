// The input is read as each message of the witness protocol, and as a record file.

#include <algorithm>

#include "base/check.h"
#include "replication/witness/record_file.h"
#include "replication/witness/witness_reader.h"
#include "tests/fuzz/targets.h"
#include "tests/support/simulated_io/simulator.h"

namespace twinleaf::fuzz {
namespace {

using replication::RecordRange;

constexpr char kPath[] = "/witness/1.records";

io::Disk& CreateDisk(simulated_io::Simulator& simulator) {
  io::Disk& disk = simulator.GetHost("witness").disk();
  TL_CHECK(disk.CreateDirectories("/witness").ok());
  return disk;
}

// A replay reads each position of a chain from a witness whose ranges have it.
void CheckChains(const replication::RecordRangeSet& records) {
  for (const auto& [end, range] : records.ranges()) {
    const replication::RecordChain chain = records.GetChain(end);
    TL_CHECK(std::ranges::is_sorted(chain.epoch_ends) && chain.committed_lsn <= end.lsn);
    for (const LogPosition epoch_end : chain.epoch_ends) {
      const Lsn lsn = std::max(epoch_end.lsn, chain.first_lsn);
      TL_CHECK(records.Find(chain.GetPosition(lsn)) != nullptr);
    }
  }
  TL_CHECK(!records.FindMissingPosition(records));
}

void ReadAsRecordFile(std::string_view input) {
  simulated_io::Simulator simulator(1);
  io::Disk& disk = CreateDisk(simulator);
  TL_CHECK(
      disk.OpenFile(kPath, io::Disk::OpenMode::kCreateIfMissing).value()->Write(0, input).ok());
  const auto locations = replication::ReadRecordFileIndex(disk, kPath);
  if (!locations.ok()) return;
  for (const replication::RunLocation& location : *locations) {
    replication::ReadRecordRun(disk, kPath, location).IgnoreError();
  }
}

}  // namespace

void FuzzWitnessInput(std::string_view input) {
  for (ByteReader reader(input); !reader.empty();) replication::ReadWitnessUpdate(reader);
  for (ByteReader reader(input); !reader.empty();) replication::ReadWitnessAnswer(reader);
  replication::wire::WitnessQueryReply reply;
  reply.set_summary(std::string(input));
  reply.set_run(std::string(input));
  if (const auto summary = replication::DecodeSummary(reply)) CheckChains(summary->records);
  replication::DecodeRun(reply, {2, 11});
  ReadAsRecordFile(input);
}

std::vector<std::string> MakeWitnessSeeds() {
  const RecordRange range{1, 2, 11, 12, 10};
  const std::string batches = "\1x\2yz";
  std::vector<std::string> seeds(3);
  ByteWriter update(&seeds.front());
  replication::WriteWitnessUpdate({.epoch = 2, .range = range, .batches = batches}, update);
  ByteWriter summary(&seeds[1]);
  replication::WriteWitnessEntry({}, summary);
  for (const RecordRange& entry : {range, {2, 2, 14, 20, 13}, {2, 3, 16, 30, 15}}) {
    WriteRecordRange(entry, summary);
  }
  ByteWriter run(&seeds[2]);
  WriteRecordRange(range, run);
  run.WriteRaw(batches);

  simulated_io::Simulator simulator(1);
  io::Disk& disk = CreateDisk(simulator);
  replication::RunsByLog runs;
  runs[{7, 2}].push_back({range, batches});
  TL_CHECK(replication::WriteRecordFile(disk, kPath, runs).ok());
  seeds.push_back(
      disk.OpenFile(kPath, io::Disk::OpenMode::kExisting).value()->Read(0, io::kBlockSize).value());
  return seeds;
}

}  // namespace twinleaf::fuzz
