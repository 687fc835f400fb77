#ifndef TWINLEAF_AGGREGATOR_SESSION_TABLE_LOCKS_H_
#define TWINLEAF_AGGREGATOR_SESSION_TABLE_LOCKS_H_

#include <algorithm>
#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "io/fiber.h"
#include "locking/resource_set.h"
#include "planner/planner.h"

namespace twinleaf::locking {
class StatementGate;
}  // namespace twinleaf::locking

namespace twinleaf::aggregator {

class ExpirationPause;
class Session;

// A name under which the holder of LOCK TABLES can use a table or a view.
struct LockedAlias {
  bool operator==(const LockedAlias&) const = default;

  locking::Resource resource = {};
  locking::Mode mode = locking::Mode::kRead;
  // Empty for the table's own name, which follows a renaming. Unset for any alias.
  std::optional<std::string> alias;
};

// One session's side of table locks: those that it holds, and the admission of its statements past
// those of others. Functions that return a Status can wait, for at most lock_wait_timeout, so they
// must be called on the fiber of a statement.
class TableLocks {
 public:
  // A session holds at most one lock of each kind.
  enum class Kind : uint8_t {
    kTables,     // LOCK TABLES, or FLUSH TABLES with names.
    kGlobal,     // FLUSH TABLES WITH READ LOCK.
    kBackup,     // LOCK INSTANCE FOR BACKUP.
    kStatement,  // Of ALTER TABLE or RENAME TABLE. EndStatement() releases it.
    kCount
  };

  // The transaction of `session` must outlive this object.
  explicit TableLocks(Session* session);
  TableLocks(const TableLocks&) = delete;
  TableLocks& operator=(const TableLocks&) = delete;
  ~TableLocks();

  // Acquires the lock of `kind`, which the session does not hold. No conflicting statement,
  // transaction or schema job then runs, and the statement has the newest catalog.
  Status Acquire(Kind kind, const locking::ResourceSet& resources);
  // While it holds the kTables lock, the session can name only `resources`, in their modes. Its
  // queries and writes must also use `aliases`.
  void set_permitted_resources(locking::ResourceSet resources, std::vector<LockedAlias> aliases);
  // Asks the cluster whether the lock of `kind` has held so far, and warns of the nodes that
  // cannot confirm that. Does nothing without that lock.
  Status Confirm(Kind kind);
  void Release(Kind kind);

  bool Holds(Kind kind) const { return locks_[static_cast<size_t>(kind)] != nullptr; }
  bool HasLocks() const {
    return std::ranges::any_of(locks_, [](const auto& held) { return held != nullptr; });
  }
  bool is_waiting() const { return is_waiting_; }

  // Fails for good once a lock has been lost. The transaction is then rolled back, and the other
  // locks are released. Call it between statements; it does not wait.
  Status CheckValidity() { return HasLocks() ? CheckHeldLocks() : loss_; }

  // Fails if the session's own locks forbid `uses`, which have database names. Then waits until no
  // lock of another session conflicts with `accesses`, and keeps new ones waiting until the
  // transaction ends.
  Status AdmitStatement(std::span<const planner::TableUse> uses,
                        const locking::ResourceSet& accesses);
  // Like AdmitStatement(), for a change of the catalog. It writes locking::kDefinitions, and
  // accesses `uses` by id and by name. The session's transaction must have been committed.
  Status AdmitDefinitionChange(std::span<const planner::TableUse> uses = {},
                               locking::ResourceSet accesses = {});
  // Extends that admission to the tables that the change's job gives new versions. If the session
  // holds locks, for which the other holder may be waiting, the timeout is that of a row lock.
  Status AdmitChangedTables(std::span<const TableId> table_ids);
  // Fails if the session has locked a table only for reading.
  Status CheckHasOnlyWriteLocks() const;

  // Makes EndStatement() accept what the running statement changes in the locked definitions.
  void ExpectDefinitionChange() { expects_definition_change_ = true; }
  bool expects_definition_change() const { return expects_definition_change_; }
  void EndStatement();

  // Call it before the session creates a table of this name that may have a TTL.
  Status AdmitExpiringTable(const sql::TableName& table, bool has_rows);
  // Call it before the session renames a table. Pauses of the expiration apply to names.
  Status AdmitNewName(const sql::TableName& old_name, const sql::TableName& new_name);
  // Call it if the client ends the session with a command. Otherwise its load is interrupted.
  void HandleQuit();

 private:
  struct HeldLock;

  std::unique_ptr<HeldLock>& GetLock(Kind kind) { return locks_[static_cast<size_t>(kind)]; }
  MonotonicTime ComputeDeadline() const;
  // Waits for `event_` or `wake_time`. Fails with errors::kLockWaitTimeout from `deadline` on.
  Status Wait(MonotonicTime wake_time, MonotonicTime deadline);
  Status WaitForConfirmation(HeldLock& held, MonotonicTime deadline);
  Status WaitForOtherSessions(const locking::ResourceSet& accesses, MonotonicTime deadline);
  // Also asks other nodes for the locks that this aggregator has not received.
  Status AdmitClusterWide(std::span<const planner::TableUse> uses, locking::ResourceSet accesses,
                          MonotonicTime deadline);
  Status CheckOwnLocks(std::span<const planner::TableUse> uses,
                       const locking::ResourceSet& accesses);
  Status CheckHeldLocks();
  void HandleLockChange();
  Status AdmitWrite();
  // Returns whether the session's settings are those under which dumps are loaded.
  bool IsLoadingDump() const;
  Status PauseExpirationForInsertion(std::string_view database,
                                     const locking::ResourceSet& accesses);
  // Also marks the load as unfinished if the rows of `table` `may_lack_children` so far, or if the
  // session has the SQL mode of a dump.
  Status PauseExpiration(const sql::TableName& table, bool may_lack_children);
  void UpdateLocksAfterStatement();
  void AcceptDefinitions();
  size_t HashProtectedState(const HeldLock& held) const;

  Session* session_;
  locking::StatementGate* gate_;
  locking::ResourceSet* used_resources_;
  io::FiberEvent event_;
  std::array<std::unique_ptr<HeldLock>, static_cast<size_t>(Kind::kCount)> locks_;
  std::vector<std::shared_ptr<const ExpirationPause>> expiration_pauses_;
  std::vector<std::shared_ptr<ExpirationPause>> load_markers_;
  Status loss_;
  bool is_waiting_ = false;
  bool expects_definition_change_ = false;
  // Its current dump has changed a definition.
  bool is_loading_definitions_ = false;
};

// MySQL's errors for a write under the session's own global lock, and for a statement that is not
// allowed under LOCK TABLES.
Status MakeConflictingReadLockError();
Status MakeLockedTablesError();

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_SESSION_TABLE_LOCKS_H_
