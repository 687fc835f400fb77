#ifndef TWINLEAF_BASE_CLUSTER_VERSION_H_
#define TWINLEAF_BASE_CLUSTER_VERSION_H_

#include <algorithm>
#include <cstdint>
#include <span>

#include "base/version_range.h"

// The table of cluster versions, which gates every change of a message, record or file. A node
// reads the formats of all versions that it supports, and writes only those of its active version,
// which rpc::Transport::GetClusterVersion() returns. docs/internals/versions.md has the steps for a
// change.
namespace twinleaf {

namespace cluster_version {

// The formats of release 0.4.0. Earlier releases had no cluster version.
inline constexpr ClusterVersion kBaseline = 5;
// The formats of release 0.4.1: every message, program and record that its bug fixes have changed.
inline constexpr ClusterVersion kSafetyFixes = 6;
// The formats of release 0.5.0, which keeps serving at its peak load.
inline constexpr ClusterVersion kPeakLoad = 7;

// What this build supports. `min` must not exceed the previous release's `max`.
inline constexpr VersionRange kSupported = {.min = kBaseline, .max = kPeakLoad};

}  // namespace cluster_version

// The stored formats that begin with a version number of their own.
enum class StoredFormat : uint8_t {
  kControlFile,
  kRowStore,
  kLsmRowStore,  // Shares the numbers of kRowStore, so that they name the engine.
  kRebuildManifest,
  kCopyArchive,
  kLog,
  kWithdrawals,
  kSortedRunBlock,
  kCatalogEntry,
  kBackupRows,
  kBackupManifest,
  kSequenceAllocator,
  kRow,
  kPasswordRecord,
  kWitnessRecords,
  kWitnessPositions,
  kMapCounter,
  kKeyChangeRecord,
  kMoveRecord,
  kBinaryLog,  // The index of its files, and the bytes that readers compute.
  kLogArchive,
  kMaterializedView,
};

struct FormatChange {
  StoredFormat format;
  uint32_t format_version;
  // The first cluster version in which nodes write `format_version`.
  ClusterVersion cluster_version;
};

inline constexpr FormatChange kFormatChanges[] = {
    {StoredFormat::kControlFile, 5, cluster_version::kBaseline},
    {StoredFormat::kRowStore, 1, cluster_version::kBaseline},
    {StoredFormat::kLsmRowStore, 2, cluster_version::kBaseline},
    {StoredFormat::kRebuildManifest, 1, cluster_version::kBaseline},
    {StoredFormat::kCopyArchive, 1, cluster_version::kBaseline},
    {StoredFormat::kLog, 2, cluster_version::kBaseline},
    {StoredFormat::kWithdrawals, 1, cluster_version::kBaseline},
    {StoredFormat::kSortedRunBlock, 1, cluster_version::kBaseline},
    {StoredFormat::kCatalogEntry, 4, cluster_version::kBaseline},
    {StoredFormat::kBackupRows, 2, cluster_version::kBaseline},
    {StoredFormat::kBackupManifest, 3, cluster_version::kBaseline},
    // The same layout. Release 0.4.0 would drop fields of the definitions in it.
    {StoredFormat::kBackupManifest, 4, cluster_version::kSafetyFixes},
    // The same layout. Release 0.4.1 would drop fields of the definitions in it.
    {StoredFormat::kBackupManifest, 5, cluster_version::kPeakLoad},
    {StoredFormat::kSequenceAllocator, 2, cluster_version::kBaseline},
    {StoredFormat::kRow, 1, cluster_version::kBaseline},
    {StoredFormat::kPasswordRecord, 1, cluster_version::kBaseline},
    {StoredFormat::kWitnessRecords, 2, cluster_version::kBaseline},
    {StoredFormat::kWitnessPositions, 2, cluster_version::kBaseline},
    {StoredFormat::kMapCounter, 1, cluster_version::kBaseline},
    {StoredFormat::kKeyChangeRecord, 1, cluster_version::kBaseline},
    {StoredFormat::kMoveRecord, 1, cluster_version::kBaseline},
    {StoredFormat::kBinaryLog, 1, cluster_version::kBaseline},
    {StoredFormat::kLogArchive, 1, cluster_version::kBaseline},
    {StoredFormat::kMaterializedView, 1, cluster_version::kBaseline},
};

// Returns the version of `format` that a node writes while `active_version` is active.
constexpr uint32_t GetFormatVersion(StoredFormat format, ClusterVersion active_version,
                                    std::span<const FormatChange> changes = kFormatChanges) {
  uint32_t format_version = 0;
  for (const FormatChange& change : changes) {
    if (change.format == format && change.cluster_version <= active_version) {
      format_version = std::max(format_version, change.format_version);
    }
  }
  return format_version;
}

// Returns the version of a format that is the same in all supported cluster versions. A new row of
// kFormatChanges fails to compile here until the format's writer uses GetFormatVersion().
template <StoredFormat kFormat>
constexpr uint32_t GetConstantFormatVersion() {
  constexpr uint32_t kVersion = GetFormatVersion(kFormat, cluster_version::kSupported.min);
  static_assert(kVersion != 0 &&
                kVersion == GetFormatVersion(kFormat, cluster_version::kSupported.max));
  return kVersion;
}

// Returns the cluster version that a stored field stands for. Earlier releases left it zero.
constexpr ClusterVersion DecodeClusterVersion(uint32_t stored_version) {
  return std::max(stored_version, cluster_version::kBaseline);
}

}  // namespace twinleaf

#endif  // TWINLEAF_BASE_CLUSTER_VERSION_H_
