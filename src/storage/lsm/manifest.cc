#include "storage/lsm/manifest.h"

#include <map>
#include <utility>

#include "base/errors.h"

namespace twinleaf::storage {
namespace {

void WriteRun(const TableRun& run, ByteWriter& writer, std::set<TablePointer>* tables) {
  writer.WriteVarint(run.slices().size());
  for (const TableSlice& slice : run.slices()) {
    writer.WriteVarint(slice.table->number());
    writer.WriteString(slice.range.begin);
    writer.WriteString(slice.range.end);
    tables->insert(slice.table);
  }
}

// The runs above the last level follow all copies, and only if there are any. So a manifest without
// them has the format of release 0.4.1.
void WriteStagedCopies(const std::map<PartitionId, PartitionCopy>& copies, ByteWriter& writer,
                       std::set<TablePointer>* tables) {
  writer.WriteVarint(copies.size());
  bool has_upper_runs = false;
  for (const auto& [partition, copy] : copies) {
    writer.WriteFixed(partition);
    WriteRun(copy.empty() ? TableRun() : copy.front(), writer, tables);
    has_upper_runs |= copy.size() > 1;
  }
  if (!has_upper_runs) return;
  for (const auto& [partition, copy] : copies) {
    const auto upper_runs = std::span(copy).subspan(copy.empty() ? 0 : 1);
    writer.WriteVarint(upper_runs.size());
    for (const TableRun& run : upper_runs) WriteRun(run, writer, tables);
  }
}

// Decodes one manifest, and opens each of its tables once.
class ManifestDecoder {
 public:
  ManifestDecoder(std::string_view bytes, TableDirectory* directory,
                  std::vector<KeyRange>* damaged_ranges)
      : reader_(bytes), directory_(*directory), damaged_ranges_(damaged_ranges) {}

  StatusOr<LevelSet> DecodeLevels() {
    LevelSet levels;
    levels.runs.resize(reader_.ReadCount());
    if (levels.runs.size() < kLastLevel) return MakeMalformedError();
    for (TableRun& run : levels.runs) TL_RETURN_IF_ERROR(DecodeRun({}, &run));
    for (size_t count = reader_.ReadCount(); count > 0; --count) {
      const auto partition = reader_.ReadFixed<PartitionId>();
      const auto [copy, is_new] = levels.staged_copies.try_emplace(partition);
      if (!is_new || partition + 1 == 0) return MakeMalformedError();
      TL_RETURN_IF_ERROR(DecodeRun(GetPartitionKeyRange(partition), &copy->second.emplace_back()));
    }
    if (!reader_.empty()) {
      for (auto& [partition, copy] : levels.staged_copies) {
        for (size_t count = reader_.ReadCount(); count > 0; --count)
          TL_RETURN_IF_ERROR(DecodeRun(GetPartitionKeyRange(partition), &copy.emplace_back()));
      }
    }
    if (!reader_.ok() || !reader_.empty()) return MakeMalformedError();
    return levels;
  }

  const std::map<uint64_t, StatusOr<TablePointer>>& tables_by_number() const {
    return tables_by_number_;
  }

 private:
  // The slices must ascend within `allowed_range`.
  Status DecodeRun(KeyRange allowed_range, TableRun* run) {
    for (size_t count = reader_.ReadCount(); count > 0; --count) {
      const uint64_t number = reader_.ReadVarint();
      const KeyRange range{std::string(reader_.ReadString()), std::string(reader_.ReadString())};
      if (!reader_.ok() || range.begin >= range.end || range.begin < allowed_range.begin ||
          (!allowed_range.end.empty() && range.end > allowed_range.end)) {
        return MakeMalformedError();
      }
      allowed_range.begin = range.end;
      const auto [entry, is_new] = tables_by_number_.try_emplace(number);
      StatusOr<TablePointer>& table = entry->second;
      if (is_new) table = directory_.OpenTable(number);
      if (table.ok()) {
        run->AddSlice({*table, range});
      } else if (damaged_ranges_ != nullptr && HasErrorCode(table.status(), errors::kCorruption)) {
        damaged_ranges_->push_back(range);
      } else {
        return table.status();
      }
    }
    return OkStatus();
  }

  Status MakeMalformedError() const {
    return MakeError(errors::kCorruption, "{}/{} is malformed", directory_.path(),
                     Manifest::kFileName);
  }

  ByteReader reader_;
  TableDirectory& directory_;
  std::vector<KeyRange>* const damaged_ranges_;
  std::map<uint64_t, StatusOr<TablePointer>> tables_by_number_;
};

}  // namespace

StatusOr<LevelSet> Manifest::ReadLevels(std::vector<KeyRange>* damaged_ranges) {
  const StatusOr<std::string> bytes = io::ReadCheckedFile(disk_, GetPath(), kLsmFormatVersion);
  if (HasErrorCode(bytes.status(), errors::kFileNotFound)) {
    return MakeError(errors::kCorruption, "{} is missing", GetPath());
  }
  TL_RETURN_IF_ERROR(bytes.status());
  ManifestDecoder decoder(*bytes, &directory_, damaged_ranges);
  TL_ASSIGN_OR_RETURN(LevelSet levels, decoder.DecodeLevels());
  for (const auto& [number, table] : decoder.tables_by_number()) {
    if (table.ok()) listed_tables_.insert(*table);
  }
  had_staged_copies_ = !levels.staged_copies.empty();
  while (!levels.staged_copies.empty()) levels.PublishCopy(levels.staged_copies.begin()->first);
  return levels;
}

StatusOr<LevelSet> Manifest::LoadLevels() {
  TL_ASSIGN_OR_RETURN(LevelSet levels, ReadLevels());
  // This syncs the directory. A process may have ended between the rename and its own sync.
  TL_RETURN_IF_ERROR(disk_.OpenFile(GetPath(), io::Disk::OpenMode::kCreateIfMissing).status());
  std::set<std::string> listed_names;
  for (const TablePointer& table : listed_tables_) {
    listed_names.insert(TableDirectory::GetTableName(table->number()));
  }
  TL_ASSIGN_OR_RETURN(const auto names, disk_.ListDirectory(directory_.path()));
  for (const std::string& name : names) {
    if (!TableDirectory::IsTableName(name) || listed_names.contains(name)) continue;
    TL_RETURN_IF_ERROR(disk_.RemoveFile(directory_.path() + "/" + name));
  }
  if (had_staged_copies_) TL_RETURN_IF_ERROR(StoreLevels(levels));
  return levels;
}

Status Manifest::StoreLevels(const LevelSet& levels) {
  std::string bytes;
  ByteWriter writer(&bytes);
  std::set<TablePointer> tables;
  writer.WriteVarint(levels.runs.size());
  for (const TableRun& run : levels.runs) WriteRun(run, writer, &tables);
  WriteStagedCopies(levels.staged_copies, writer, &tables);
  for (const TablePointer& table : tables) table->set_is_obsolete(false);
  listed_tables_.insert(tables.begin(), tables.end());
  // Creating the temporary file syncs the directory, and so the names of the new tables.
  TL_RETURN_IF_ERROR(io::WriteCheckedFile(disk_, GetPath(), kLsmFormatVersion, bytes));
  for (const TablePointer& table : listed_tables_) table->set_is_obsolete(!tables.contains(table));
  listed_tables_ = std::move(tables);
  return OkStatus();
}

}  // namespace twinleaf::storage
