#ifndef TWINLEAF_DDL_BACKUP_BACKUP_FILES_H_
#define TWINLEAF_DDL_BACKUP_BACKUP_FILES_H_

#include <absl/functional/function_ref.h>

#include <memory>
#include <string>
#include <string_view>
#include <utility>

#include "archive/location.h"
#include "base/cluster_version.h"
#include "base/status.h"
#include "ddl/backup/manifest.pb.h"
#include "ddl/context.h"
#include "io/disk.h"

namespace twinleaf::ddl {

// The format version of the files of rows.
inline constexpr uint32_t kBackupFormatVersion =
    GetConstantFormatVersion<StoredFormat::kBackupRows>();

// The directory of one backup. Its calls suspend the fiber while a worker thread uses the disk.
// The manifest is written last, so a backup without one is incomplete.
class BackupFiles {
 public:
  // Fails as archive::Location::Resolve() does.
  static StatusOr<BackupFiles> Locate(const Resources& resources, std::string_view name);

  const std::string& name() const { return location_.name(); }
  bool is_s3() const { return location_.is_s3(); }

  // Creates the directory and reserves it with a file for the job `job_id`. Fails if it holds any
  // other file, so at most one of several concurrent backups to one name proceeds.
  Status ReserveDirectory(uint64_t job_id) const;
  // Deletes the job's files that `manifest` does not list, and then its reservation.
  Status ReleaseDirectory(uint64_t job_id, const Manifest& manifest) const;

  // Returns the name of a file of the job `job_id`. `suffix` distinguishes it from the others.
  static std::string MakeFileName(uint64_t job_id, std::string_view suffix);
  // Fails unless the directory has the reservation of `job_id`. So an aggregator whose backup
  // directory is not the storage of the job's owner creates nothing.
  StatusOr<std::unique_ptr<io::File>> CreateFile(uint64_t job_id, std::string_view file_name) const;
  StatusOr<std::unique_ptr<io::File>> OpenFile(std::string_view file_name) const;

  // Fails unless this aggregator sees every file of `manifest` in full, and can read the manifest
  // back.
  Status WriteManifest(const Manifest& manifest) const;
  StatusOr<Manifest> ReadManifest() const;

  Status MakeDamageError(std::string_view cause) const;
  Status RunOnWorker(absl::FunctionRef<Status(io::Disk&)> task) const {
    return location_.RunOnWorker(task);
  }

 private:
  BackupFiles(archive::Location location, topology::ControlClient* control_client)
      : location_(std::move(location)), control_client_(control_client) {}

  std::string GetPath(std::string_view file_name = {}) const {
    return location_.GetPath(file_name);
  }
  // Turns the error of a read of `file_name` into the one for the client.
  Status ExplainReadError(const Status& status, std::string_view file_name) const;
  Status CheckFileName(std::string_view file_name) const;

  archive::Location location_;
  topology::ControlClient* control_client_;
};

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_BACKUP_BACKUP_FILES_H_
