#include "storage/lsm/manifest.h"

#include <map>
#include <utility>

#include "base/errors.h"

namespace twinleaf::storage {
namespace {

constexpr uint32_t kManifestFormatVersion = 1;

}  // namespace

StatusOr<LevelSet> Manifest::LoadLevels() {
  const StatusOr<std::string> bytes = io::ReadCheckedFile(disk_, GetPath(), kManifestFormatVersion);
  if (HasErrorCode(bytes.status(), errors::kFileNotFound)) {
    return MakeError(errors::kCorruption, "{} is missing", GetPath());
  }
  TL_RETURN_IF_ERROR(bytes.status());
  ByteReader reader(*bytes);
  LevelSet levels;
  levels.runs.resize(reader.ReadCount());
  std::map<std::string, TablePointer> tables_by_name;
  for (TableRun& run : levels.runs) {
    for (size_t count = reader.ReadCount(); count > 0; --count) {
      const uint64_t number = reader.ReadVarint();
      TablePointer& table = tables_by_name[TableDirectory::GetTableName(number)];
      if (table == nullptr) {
        TL_ASSIGN_OR_RETURN(table, directory_.OpenTable(number));
        listed_tables_.insert(table);
      }
      run.AddSlice({table, {reader.ReadString(), reader.ReadString()}});
    }
  }
  if (!reader.ok() || !reader.empty() || levels.runs.size() < kLastLevel) {
    return MakeError(errors::kCorruption, "{} is malformed", GetPath());
  }
  // This syncs the directory. A process may have ended between the rename and its own sync.
  TL_RETURN_IF_ERROR(disk_.OpenFile(GetPath(), io::Disk::OpenMode::kCreateIfMissing).status());
  TL_ASSIGN_OR_RETURN(const auto names, disk_.ListDirectory(directory_.path()));
  for (const std::string& name : names) {
    if (!TableDirectory::IsTableName(name) || tables_by_name.contains(name)) continue;
    TL_RETURN_IF_ERROR(disk_.RemoveFile(directory_.path() + "/" + name));
  }
  return levels;
}

Status Manifest::StoreLevels(const LevelSet& levels) {
  std::string bytes;
  ByteWriter writer(&bytes);
  std::set<TablePointer> tables;
  writer.WriteVarint(levels.runs.size());
  for (const TableRun& run : levels.runs) {
    writer.WriteVarint(run.slices().size());
    for (const TableSlice& slice : run.slices()) {
      writer.WriteVarint(slice.table->number());
      writer.WriteString(slice.range.begin);
      writer.WriteString(slice.range.end);
      slice.table->set_is_obsolete(false);
      tables.insert(slice.table);
    }
  }
  listed_tables_.insert(tables.begin(), tables.end());
  // Creating the temporary file syncs the directory, and so the names of the new tables.
  TL_RETURN_IF_ERROR(io::WriteCheckedFile(disk_, GetPath(), kManifestFormatVersion, bytes));
  for (const TablePointer& table : listed_tables_) table->set_is_obsolete(!tables.contains(table));
  listed_tables_ = std::move(tables);
  return OkStatus();
}

}  // namespace twinleaf::storage
