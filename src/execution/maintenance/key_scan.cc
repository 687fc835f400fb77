#include "execution/maintenance/key_scan.h"

#include <algorithm>
#include <utility>

#include "execution/call_channel.h"
#include "execution/fragment/program_kinds.h"
#include "execution/malformed_error.h"
#include "execution/table_codec.h"

namespace twinleaf::execution {
namespace {

// The arguments are a KeyScan without its partition, and the output is a ScannedKeys.
class KeyScanProgram : public access::LoadedProgram {
 public:
  explicit KeyScanProgram(catalog::TablePointer table)
      : table_(std::move(table)), rows_(*table_, table_->GetPrimaryIndex()) {}

  Status Run(access::ProgramContext& context) const override {
    ByteReader arguments(context.GetSharedArguments());
    KeyRange range = MakePrefixRange(rows_.key_prefix());
    range.begin = std::max<std::string_view>(range.begin, arguments.ReadString());
    const ColumnFilter filter{
        arguments.ReadFixed<uint32_t>(),
        {std::string(arguments.ReadString()), std::string(arguments.ReadString())}};
    const uint64_t max_row_count = arguments.ReadVarint();
    const uint64_t max_key_count = arguments.ReadVarint();
    if (!arguments.ok() || filter.position >= table_->columns.size()) {
      return MakeMalformedError("key scan");
    }
    const plan::ColumnSlot column{filter.position, 0};
    const EntryDecoder decoder = rows_.MakeDecoder({&column, 1});
    const std::unique_ptr<Cursor> cursor =
        context.GetPartition(0).Scan(range, ScanDirection::kForward);
    std::string keys;
    uint64_t row_count = 0;
    uint64_t key_count = 0;
    Value value;
    bool has_more = cursor->Next();
    for (; has_more && row_count < max_row_count; has_more = cursor->Next(), ++row_count) {
      TL_RETURN_IF_ERROR(context.FlushOutputIfFull());
      if (max_key_count == 0) continue;
      if (key_count == max_key_count) break;
      TL_RETURN_IF_ERROR(decoder.Decode(cursor->value(), {&value, 1}));
      if (!filter.Matches(*table_, value)) continue;
      ByteWriter(&keys).WriteString(cursor->key());
      ++key_count;
    }
    ByteWriter output(&context.GetOutput());
    output.WriteVarint(row_count);
    output.WriteString(has_more ? cursor->key() : "");
    output.WriteRaw(keys);
    return cursor->status();
  }

 private:
  catalog::TablePointer table_;
  IndexCodec rows_;
};

}  // namespace

bool ColumnFilter::Matches(const catalog::Table& table, const Value& value) const {
  std::string key;
  AppendIndexKeyPart(value, table.columns[position], 0, &key);
  return range.Contains(key);
}

StatusOr<LoadedProgramPointer> LoadKeyScanProgram(ByteReader& reader) {
  TL_ASSIGN_OR_RETURN(catalog::TablePointer table, catalog::DecodeTable(reader.remaining()));
  return std::make_shared<KeyScanProgram>(std::move(table));
}

StatusOr<ScannedKeys> ScanKeys(access::DataClient& client, const catalog::Table& table,
                               const KeyScan& scan) {
  const auto program = std::make_shared<access::Program>(
      access::Program::Kind::kScan, std::vector<access::TableVersion>{{table.id, table.version}},
      MakeProgramHeader(ProgramKind::kKeyScan) + catalog::EncodeTable(table));
  std::string arguments;
  ByteWriter writer(&arguments);
  writer.WriteString(scan.start_key);
  writer.WriteFixed(scan.filter.position);
  writer.WriteString(scan.filter.range.begin);
  writer.WriteString(scan.filter.range.end);
  writer.WriteVarint(scan.max_row_count);
  writer.WriteVarint(scan.max_key_count);
  TL_ASSIGN_OR_RETURN(const std::string output,
                      CallPartition(client, program, scan.partition, arguments));
  ByteReader reader(output);
  ScannedKeys result{reader.ReadVarint(), std::string(reader.ReadString())};
  while (!reader.empty()) result.keys.emplace_back(reader.ReadString());
  if (!reader.ok()) return MakeMalformedError("output of a key scan");
  return result;
}

StatusOr<std::string> CallPartition(access::DataClient& client, const ProgramPointer& program,
                                    PartitionId partition, std::string_view arguments) {
  const access::Target target{partition};
  return CallTargets(client, program, {&target, 1}, arguments);
}

StatusOr<std::string> CallTargets(access::DataClient& client, const ProgramPointer& program,
                                  std::span<const access::Target> targets,
                                  std::string_view arguments) {
  const std::unique_ptr<access::DataSession> session = client.CreateSession();
  CallChannel channel(session.get(), client.GetPartitionCount(), {.needs_outcome = false});
  std::string output;
  TL_RETURN_IF_ERROR(channel.Finish([&]() -> Status {
    TL_ASSIGN_OR_RETURN(const CallResultPointer result,
                        channel.Call(program, arguments, targets, /*is_last=*/true));
    return ReadRecords(*result, [&](ByteReader& reader) {
      output += reader.ReadRaw(reader.remaining().size());
      return OkStatus();
    });
  }()));
  return output;
}

}  // namespace twinleaf::execution
