// The input is a sequence of strings. They become the blocks of each kind of file in a log archive,
// with valid checksums.

#include <chrono>
#include <optional>

#include "archive/base_copy.h"
#include "archive/range_reader.h"
#include "archive/recovery_point.h"
#include "base/check.h"
#include "io/fiber.h"
#include "tests/fuzz/targets.h"
#include "tests/support/simulated_io/simulator.h"
#include "transaction/log/write_decoder.h"

namespace twinleaf::fuzz {
namespace {

using archive::ArchiveFiles;

constexpr uint64_t kClusterId = 1;
constexpr uint64_t kTimestamp = 100;

void WriteFiles(const ArchiveFiles& files, std::string_view contents) {
  TL_CHECK(files.Initialize(kClusterId).ok());
  const Status status = files.location().RunOnWorker([&](io::Disk&) -> Status {
    TL_RETURN_IF_ERROR(
        files.WriteObject(kClusterId, files.MakeStreamName(1), kTimestamp, contents));
    TL_RETURN_IF_ERROR(files.WriteObject(kClusterId, "points", kTimestamp, contents));
    return files.location().WriteFile("copy-0-0-0-0-0", contents);
  });
  TL_CHECK(status.ok());
}

void ReadLog(const ArchiveFiles& files) {
  const StatusOr<archive::Inventory> inventory = files.ReadInventory();
  if (!inventory.ok()) return;
  for (const auto& range : inventory->ListCompleteRanges(1)) TL_CHECK(range.start <= range.end);
  inventory->FindContinuation(0, 0, 0, 0);
  for (const archive::LogRange& range : inventory->GetRanges(0)) {
    archive::RangeReader reader(files, range.runs, 0);
    transaction::WriteDecoder decoder;
    for (Lsn lsn = 0; reader.Next().value_or(false); lsn = reader.position().lsn) {
      TL_CHECK(lsn == 0 || reader.position().lsn == lsn + 1);
      const StatusOr<transaction::Record> record = transaction::DecodeRecord(reader.payload());
      if (!record.ok()) continue;
      decoder.VisitWrites(*record, [](const auto& /*write*/) { return OkStatus(); }).IgnoreError();
    }
  }
}

void ReadFiles(const ArchiveFiles& files) {
  ReadLog(files);
  if (const auto point = FindRecoveryPoint(files).value_or(std::nullopt)) {
    ReadCatalog(files, *point).IgnoreError();
  }
  auto reader = archive::BaseCopyReader::Open(files.location(), {});
  while (reader.ok() && !reader->ReadRows().value_or("").empty()) {
  }
}

}  // namespace

void FuzzLogArchive(std::string_view input) {
  std::string blocks;
  for (ByteReader reader(input); !reader.empty();) {
    blocks += archive::EncodeBlock(reader.ReadString());
  }
  simulated_io::Simulator simulator(1);
  simulated_io::Process process(&simulator.GetHost("reader"));
  const io::Environment environment = process.CreateLoop("main", io::Runtime::Priority::kNormal);
  archive::Settings settings;
  settings.set_location("log");
  const ArchiveFiles files = ArchiveFiles::Locate(environment, {"/backups"}, settings).value();
  io::FiberGroup fibers(environment.loop);
  environment.loop->Post([&] {
    fibers.Start([&] {
      for (const std::string_view contents : {input, std::string_view(blocks)}) {
        WriteFiles(files, contents);
        ReadFiles(files);
      }
    });
  });
  simulator.RunFor(std::chrono::hours(1));
  TL_CHECK(fibers.size() == 0);
}

std::vector<std::string> MakeLogArchiveSeeds() {
  archive::StreamEncoder encoder;
  const std::string records = MakeLogRecordSeeds()[0];
  Lsn lsn = 0;
  for (ByteReader reader(records); !reader.empty();) {
    encoder.AddRecord(0, 0, {1, ++lsn}, reader.ReadString());
  }
  encoder.FinishObject(kTimestamp, 0, {});
  std::vector<std::string> seeds(2);
  ByteWriter object(&seeds.front());
  object.WriteString(encoder.index().SerializeAsString());
  object.WriteString(records);
  archive::RecoveryPoint point;
  point.set_timestamp(kTimestamp);
  point.set_base_timestamp(kTimestamp);
  (*point.mutable_entries())["key"] = "value";
  point.add_deleted_keys("key");
  ByteWriter(&seeds.back()).WriteString(point.SerializeAsString());
  return seeds;
}

}  // namespace twinleaf::fuzz
