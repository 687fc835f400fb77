#ifndef TWINLEAF_AGGREGATOR_SESSION_EXPIRATION_CONTROL_H_
#define TWINLEAF_AGGREGATOR_SESSION_EXPIRATION_CONTROL_H_

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog.h"
#include "io/environment.h"
#include "io/event_loop.h"
#include "locking/background_use.h"
#include "locking/lock_service.h"

// Subjects row expiration to table locks, and pauses it while a dump is loaded. Such a load inserts
// a parent long before the children that restrict its deletion.
namespace twinleaf::aggregator {

// Returns the resource that the expiration of a table writes, and that a pause locks for reading.
locking::Resource MakeExpirationResource(std::string_view database, std::string_view table_name);

// A cluster-wide lock that blocks only the expiration of one table.
class ExpirationPause {
 public:
  // `service` must outlive this object.
  ExpirationPause(locking::LockService* service, locking::Resource resource);
  ~ExpirationPause();

  // True until the first attempt to acquire the lock has succeeded or failed.
  bool is_pending() const { return is_pending_; }
  // Starts another attempt if the lock has been refused or lost.
  void ReacquireLostLock();

 private:
  void AcquireLock();

  locking::LockService* service_;
  const locking::Resource resource_;
  bool is_pending_ = true;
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

  // Returns the resources to pause before an insertion into `database` with `accesses` that checks
  // no foreign keys. These are the parents among the tables with a TTL whose deletions use a table
  // of `accesses`, or that are in `database` and already paused. `may_add_children` extends the
  // latter to tables without children.
  std::vector<locking::Resource> ListPausesForInsertion(const catalog::Catalog& catalog,
                                                        std::string_view database,
                                                        const locking::ResourceSet& accesses,
                                                        bool may_add_children);

  // The pause ends some time after its last user has destroyed the result, because another
  // connection may continue the load.
  std::shared_ptr<const ExpirationPause> PauseExpiration(locking::Resource resource);

 private:
  struct ExpiringTable {
    std::string database;
    locking::Resource resource = 0;
    locking::ResourceSet deletion_accesses;
    bool has_children = false;
  };

  struct PauseEntry {
    std::shared_ptr<ExpirationPause> pause;
    MonotonicTime last_use_time;
  };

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
