#ifndef TWINLEAF_AGGREGATOR_SESSION_EXPIRATION_CONTROL_H_
#define TWINLEAF_AGGREGATOR_SESSION_EXPIRATION_CONTROL_H_

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "catalog/catalog.h"
#include "io/environment.h"
#include "io/event_loop.h"
#include "locking/background_use.h"
#include "locking/lock_service.h"
#include "sql/ast.h"

// Subjects row expiration to table locks, and pauses it while a dump is loaded. Such a load inserts
// a parent long before the children that restrict its deletion.
namespace twinleaf::aggregator {

// Returns the resource that the expiration of a table writes, and that a pause locks for reading.
locking::Resource MakeExpirationResource(std::string_view database, std::string_view table_name);

// A cluster-wide lock that blocks only the expiration of one table, or that marks an unfinished
// load of that table and blocks nothing.
class ExpirationPause {
 public:
  // `service` must outlive this object.
  ExpirationPause(locking::LockService* service, locking::Resource resource);
  ~ExpirationPause();

  // True until the first attempt to acquire the lock has succeeded or failed.
  bool is_pending() const { return is_pending_; }
  // Starts another attempt if the lock has been refused or lost.
  void ReacquireLostLock();
  // Makes the marker of a load last as long as the load's pause.
  void RecordInterruption() { is_interrupted_ = true; }
  bool TakeInterruption() { return std::exchange(is_interrupted_, false); }

 private:
  void AcquireLock();

  locking::LockService* service_;
  const locking::Resource resource_;
  bool is_pending_ = true;
  bool is_interrupted_ = false;
  std::unique_ptr<locking::ClusterLock> lock_;
};

// One instance per SQL thread, used only on its loop.
class ExpirationControl {
 public:
  // `lock_service` must outlive this object.
  ExpirationControl(const io::Environment& environment, locking::LockService* lock_service);

  // See ddl::Resources::register_expiration.
  std::unique_ptr<locking::BackgroundUse> RegisterExpiration(const catalog::Table& table,
                                                             const catalog::Catalog& catalog);

  // See ddl::Resources::is_expiration_paused.
  bool IsPaused(const catalog::Table& table) const;
  bool HasRemotePause(const catalog::Table& table);

  // Returns the tables to pause before an insertion into `database` with `accesses` that checks
  // no foreign keys. These are the parents among the tables with a TTL whose deletions use a table
  // of `accesses`, or that are in `database` and already paused. `may_add_children` extends the
  // latter to tables without children.
  std::vector<sql::TableName> ListPausesForInsertion(const catalog::Catalog& catalog,
                                                     std::string_view database,
                                                     const locking::ResourceSet& accesses,
                                                     bool may_add_children);

  // The pause ends some time after its last user has destroyed the result, because another
  // connection may continue the load.
  std::shared_ptr<const ExpirationPause> PauseExpiration(locking::Resource resource);
  // Tells the master that the load of `table` is unfinished. The marker ends with
  // its last user, unless a user has recorded an interruption.
  std::shared_ptr<ExpirationPause> MarkUnfinishedLoad(const sql::TableName& table);

 private:
  struct ExpiringTable {
    sql::TableName name;
    locking::Resource resource = 0;
    locking::ResourceSet deletion_accesses;
    bool has_children = false;
  };

  struct PauseEntry {
    std::shared_ptr<ExpirationPause> pause;
    MonotonicTime end_time;  // If it has no user then.
    bool is_marker = false;
  };

  PauseEntry& GetEntry(locking::Resource resource);
  bool IsPaused(locking::Resource resource) const;
  void MaintainPauses();

  const io::Clock* clock_;
  locking::LockService* lock_service_;
  uint64_t catalog_version_ = 0;
  std::vector<ExpiringTable> expiring_tables_;  // Of `catalog_version_`.
  std::map<locking::Resource, PauseEntry> pauses_;
  io::Timer timer_;  // Pending while there are pauses.
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_SESSION_EXPIRATION_CONTROL_H_
