#include "aggregator/diagnostics/lock_tables.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "aggregator/diagnostics/table_values.h"
#include "base/errors.h"
#include "execution/table_codec.h"
#include "types/format.h"
#include "types/key_encoding.h"

namespace twinleaf::aggregator {
namespace {

using std::chrono::microseconds;
using topology::BranchReport;
using topology::LockDescription;

constexpr size_t kKeyPrefixSize = sizeof(catalog::StorageId);
constexpr size_t kMaxHeldLockCount = 20'000;
// As in MySQL, a transaction without locks has a temporary number.
constexpr uint64_t kFirstTemporaryNumber = uint64_t{1} << 48;

struct Transaction {
  Value GetConnectionId() const { return process ? Value::Uint(process->id()) : Value(); }
  Value GetStatement() const {
    return process && !process->statement().empty() ? Value::String(process->statement()) : Value();
  }
  Value FormatKill(std::string_view command) const {
    return process ? Value::String(fmt::format("{} {}", command, process->id())) : Value();
  }

  std::optional<Process> process;  // None for background work, or if the client has gone.
  std::vector<BranchReport> branches;
  uint64_t lock_count = 0;
  uint64_t write_count = 0;
  bool is_prepared = false;
};

using TransactionMap = std::map<uint64_t, Transaction>;  // By number.

void AddWarning(Session& session, std::string_view omission) {
  session.evaluation().warnings.Add(MakeError(errors::kInternal, "The result omits {}", omission));
}

StatusOr<TransactionMap> CollectTransactions(Session& session, bool lists_held_locks = false) {
  TL_RETURN_IF_ERROR(session.ConfirmAccount());
  TL_RETURN_IF_ERROR(CheckPrivileges(session.account(), privilege::kProcess));
  topology::LockQuery query;
  query.set_lists_held_locks(lists_held_locks);
  PeerService::LockReports leaves = session.thread().peers().QueryLeafLocks(query);
  PeerRequest request;
  request.set_kind(PeerRequest::LIST_TRANSACTIONS);
  PeerService::Replies aggregators = session.thread().peers().Broadcast(request);

  TransactionMap transactions;
  bool is_truncated = false;
  for (topology::LockReport& report : leaves.reports) {
    is_truncated |= report.is_truncated();
    for (BranchReport& branch : *report.mutable_branches()) {
      for (const auto& blocker : branch.blockers())
        transactions.try_emplace(blocker.transaction_number());
      Transaction& transaction = transactions[branch.transaction_number()];
      transaction.lock_count += branch.lock_count();
      transaction.write_count += branch.write_count();
      transaction.is_prepared |= branch.is_prepared();
      transaction.branches.push_back(std::move(branch));
    }
  }
  for (PeerReply& reply : aggregators.replies) {
    for (Process& process : *reply.mutable_processes()) {
      const bool has_branches = transactions.contains(process.transaction_number());
      if (!has_branches && !process.is_in_transaction()) continue;
      const uint64_t number =
          has_branches ? process.transaction_number() : kFirstTemporaryNumber + process.id();
      transactions[number].process = std::move(process);
    }
  }
  if (!leaves.is_complete || !aggregators.is_complete)
    AddWarning(session, "a node that did not answer");
  if (is_truncated) AddWarning(session, "some locks, because a leaf has too many to list");
  return transactions;
}

// Calls `visit(branch, blocker)` for each edge of the wait-for graph.
template <typename Visitor>
void VisitWaits(const TransactionMap& transactions, Visitor visit) {
  for (const auto& [number, transaction] : transactions) {
    for (const BranchReport& branch : transaction.branches) {
      for (const BranchReport::Blocker& blocker : branch.blockers()) visit(branch, blocker);
    }
  }
}

Value FormatStartTime(const Session& session, const Transaction& transaction) {
  if (!transaction.process) return {};
  return FormatPastTime(session, microseconds(transaction.process->transaction_age_microseconds()));
}

Value FormatStatementStartTime(const Session& session, const Transaction& transaction) {
  if (!transaction.process) return {};
  return FormatPastTime(session, std::chrono::seconds(transaction.process->elapsed_seconds()));
}

Value FormatLockId(uint64_t transaction_number, PartitionId partition,
                   const LockDescription& lock) {
  const size_t hash = std::hash<std::string>()(lock.SerializeAsString());
  return Value::String(fmt::format("{}:{}:{:x}", transaction_number, partition, hash));
}

Value FormatAwaitedLockId(const BranchReport& branch) {
  return FormatLockId(branch.transaction_number(), branch.partition_id(), branch.awaited_lock());
}

Value FormatLockMode(const LockDescription& lock) {
  return Value::String(fmt::format("{}{}", lock.is_shared() ? "S" : "X",
                                   lock.has_range_end() ? "" : ",REC_NOT_GAP"));
}

// The index of a lock. All values are NULL if the catalog does not have it.
struct LockTarget {
  Value database;
  Value table;
  Value index;
  Value key;  // Also NULL unless the user may read the table.
};

class LockTargetResolver {
 public:
  explicit LockTargetResolver(const Session& session) : account_(&session.account()) {
    for (const auto& [database_name, database] : session.metadata().catalog->databases()) {
      for (const auto& [name, table] : database.tables) {
        for (const catalog::Index& index : table->indexes) {
          indexes_[execution::MakeKeyPrefix(index.id)] = {table.get(), &index};
        }
      }
    }
  }

  LockTarget Resolve(const LockDescription& lock) const {
    const auto found = indexes_.find(lock.key().substr(0, kKeyPrefixSize));
    if (found == indexes_.end()) return {};
    const auto [table, index] = found->second;
    LockTarget target{Value::String(table->database), Value::String(table->name),
                      Value::String(index->name)};
    if (CheckPrivileges(*account_, privilege::kSelect, table->database, table->name).ok()) {
      target.key = FormatKey(*table, *index, std::string_view(lock.key()).substr(kKeyPrefixSize));
    }
    return target;
  }

 private:
  // A key holds the collation weights of a text, so only its leading integers are decoded.
  static Value FormatKey(const catalog::Table& table, const catalog::Index& index,
                         std::string_view key) {
    if (key.empty()) return {};
    std::vector<std::string> parts;
    for (const catalog::IndexColumn& column : index.columns) {
      if (!table.columns[column.position].type.IsInteger()) break;
      const std::optional<Value> part = ReadIntegerKeyPart(&key);
      if (!part) break;
      parts.push_back(FormatLiteral(*part));
    }
    if (!key.empty()) parts.push_back("0x" + absl::BytesToHexString(std::string(key)));
    return Value::String(fmt::to_string(fmt::join(parts, ", ")));
  }

  const Account* account_;
  std::map<std::string, std::pair<const catalog::Table*, const catalog::Index*>> indexes_;
};

}  // namespace

void DescribeTransaction(const Session& session, Process* process) {
  constexpr const char* kIsolationNames[] = {"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"};
  const TransactionControl& transaction = session.transaction();
  const bool is_open = transaction.IsOpen();
  if (!is_open && !session.IsInStatement()) return;
  const MonotonicTime start_time = is_open ? transaction.start_time() : session.start_time();
  const access::Isolation isolation =
      is_open ? transaction.isolation() : session.settings().isolation;
  process->set_transaction_number(transaction.data().transaction_number());
  process->set_is_in_transaction(is_open);
  process->set_transaction_age_microseconds((session.thread().GetTime() - start_time) /
                                            microseconds(1));
  process->set_isolation_level(kIsolationNames[static_cast<size_t>(isolation)]);
  process->set_is_read_only(transaction.IsReadOnly());
}

StatusOr<std::vector<Row>> ListTransactions(Session& session) {
  TL_ASSIGN_OR_RETURN(const TransactionMap transactions, CollectTransactions(session));
  std::vector<Row> rows;
  for (const auto& [number, transaction] : transactions) {
    std::string_view state = transaction.is_prepared ? "COMMITTING" : "RUNNING";
    Value lock_id;
    Value wait_start_time;
    for (const BranchReport& branch : transaction.branches) {
      if (!branch.has_awaited_lock()) continue;
      state = "LOCK WAIT";
      lock_id = FormatAwaitedLockId(branch);
      wait_start_time = FormatStatementStartTime(session, transaction);
    }
    const Process process = transaction.process.value_or(Process());
    rows.push_back({Value::Uint(number), Value::String(state),
                    FormatStartTime(session, transaction), lock_id, wait_start_time,
                    Value::Uint(transaction.lock_count + transaction.write_count),
                    Value::Uint(process.id()), transaction.GetStatement(),
                    Value::Uint(transaction.lock_count), Value::Uint(transaction.write_count),
                    Value::String(process.isolation_level()), Value::Uint(process.is_read_only())});
  }
  return rows;
}

StatusOr<std::vector<Row>> ListDataLocks(Session& session) {
  TL_ASSIGN_OR_RETURN(const TransactionMap transactions,
                      CollectTransactions(session, /*lists_held_locks=*/true));
  const LockTargetResolver resolver(session);
  std::vector<Row> rows;
  const auto add_row = [&](const BranchReport& branch, const LockDescription& lock,
                           std::string_view status) {
    const uint64_t number = branch.transaction_number();
    const LockTarget target = resolver.Resolve(lock);
    rows.push_back({Value::String("INNODB"), FormatLockId(number, branch.partition_id(), lock),
                    Value::Uint(number), transactions.at(number).GetConnectionId(), target.database,
                    target.table, Value::Uint(branch.partition_id()), target.index,
                    Value::String("RECORD"), FormatLockMode(lock), Value::String(status),
                    target.key});
  };
  size_t held_lock_count = 0;
  for (const auto& [number, transaction] : transactions) {
    for (const BranchReport& branch : transaction.branches) {
      for (const LockDescription& lock : branch.held_locks()) {
        if (++held_lock_count <= kMaxHeldLockCount) add_row(branch, lock, "GRANTED");
      }
      if (branch.has_awaited_lock()) add_row(branch, branch.awaited_lock(), "WAITING");
    }
  }
  if (held_lock_count > kMaxHeldLockCount) {
    AddWarning(session, fmt::format("the granted locks after the first {}", kMaxHeldLockCount));
  }
  return rows;
}

StatusOr<std::vector<Row>> ListDataLockWaits(Session& session) {
  TL_ASSIGN_OR_RETURN(const TransactionMap transactions, CollectTransactions(session));
  std::vector<Row> rows;
  VisitWaits(transactions, [&](const BranchReport& branch, const BranchReport::Blocker& blocker) {
    rows.push_back(
        {Value::String("INNODB"), FormatAwaitedLockId(branch),
         Value::Uint(branch.transaction_number()),
         transactions.at(branch.transaction_number()).GetConnectionId(),
         FormatLockId(blocker.transaction_number(), branch.partition_id(), blocker.lock()),
         Value::Uint(blocker.transaction_number()),
         transactions.at(blocker.transaction_number()).GetConnectionId()});
  });
  return rows;
}

StatusOr<std::vector<Row>> ListLockWaitDetails(Session& session) {
  TL_ASSIGN_OR_RETURN(const TransactionMap transactions, CollectTransactions(session));
  const LockTargetResolver resolver(session);
  std::vector<Row> rows;
  VisitWaits(transactions, [&](const BranchReport& branch, const BranchReport::Blocker& blocker) {
    const Transaction& waiter = transactions.at(branch.transaction_number());
    const LockTarget target = resolver.Resolve(branch.awaited_lock());
    const Value table_name =
        target.table.is_null() ? Value()
                               : Value::String(fmt::format("`{}`.`{}`", target.database.GetString(),
                                                           target.table.GetString()));
    Row row = {FormatStatementStartTime(session, waiter),
               waiter.process ? Value::Uint(waiter.process->elapsed_seconds()) : Value(),
               table_name,
               target.database,
               target.table,
               Value::Uint(branch.partition_id()),
               target.index,
               Value::String("RECORD")};
    const auto add_transaction = [&](uint64_t number, const LockDescription& lock) {
      const Transaction& transaction = transactions.at(number);
      row.insert(row.end(),
                 {Value::Uint(number), FormatStartTime(session, transaction),
                  Value::Uint(transaction.lock_count), Value::Uint(transaction.write_count),
                  transaction.GetConnectionId(), transaction.GetStatement(),
                  FormatLockId(number, branch.partition_id(), lock), FormatLockMode(lock)});
    };
    add_transaction(branch.transaction_number(), branch.awaited_lock());
    add_transaction(blocker.transaction_number(), blocker.lock());
    for (const std::string_view command : {"KILL QUERY", "KILL"}) {
      row.push_back(transactions.at(blocker.transaction_number()).FormatKill(command));
    }
    rows.push_back(std::move(row));
  });
  return rows;
}

StatusOr<std::vector<Row>> ListDeadlocks(Session& session) {
  constexpr size_t kMaxDeadlockCount = 1000;
  TL_RETURN_IF_ERROR(session.ConfirmAccount());
  TL_RETURN_IF_ERROR(CheckPrivileges(session.account(), privilege::kProcess));
  if (session.thread().GetClusterVersion() < cluster_version::kPeakLoad) {
    return MakeUnsupportedError("the table of deadlocks before FINALIZE UPGRADE");
  }
  topology::LockQuery query;
  query.set_lists_deadlocks(true);
  const PeerService::LockReports leaves = session.thread().peers().QueryLeafLocks(query);
  if (!leaves.is_complete) AddWarning(session, "a node that did not answer");
  std::vector<const topology::DeadlockReport*> deadlocks;
  for (const topology::LockReport& report : leaves.reports) {
    for (const topology::DeadlockReport& deadlock : report.deadlocks())
      deadlocks.push_back(&deadlock);
  }
  std::ranges::stable_sort(deadlocks, {}, &topology::DeadlockReport::age_microseconds);
  deadlocks.resize(std::min(deadlocks.size(), kMaxDeadlockCount));

  PeerRequest request;
  request.set_kind(PeerRequest::LIST_DEADLOCK_VICTIMS);
  std::map<uint64_t, DeadlockVictim> victims;  // By transaction number.
  for (const PeerReply& reply : AskAllThreads(request, session)) {
    for (const DeadlockVictim& victim : reply.deadlock_victims()) {
      victims[victim.transaction_number()] = victim;
    }
  }

  const LockTargetResolver resolver(session);
  std::vector<Row> rows;
  for (const topology::DeadlockReport* deadlock : deadlocks) {
    const BranchReport& branch = deadlock->victim();
    const LockTarget target = resolver.Resolve(branch.awaited_lock());
    std::vector<uint64_t> blocker_numbers;
    for (const auto& blocker : branch.blockers())
      blocker_numbers.push_back(blocker.transaction_number());
    Row row = {FormatPastTime(session, microseconds(deadlock->age_microseconds())),
               Value::Uint(branch.transaction_number()),
               target.database,
               target.table,
               Value::Uint(branch.partition_id()),
               target.index,
               FormatLockMode(branch.awaited_lock()),
               target.key,
               Value::String(fmt::to_string(fmt::join(blocker_numbers, ","))),
               branch.blockers().empty() ? Value() : FormatLockMode(branch.blockers(0).lock())};
    if (const auto found = victims.find(branch.transaction_number()); found != victims.end()) {
      const DeadlockVictim& victim = found->second;
      row.insert(row.end(), {Value::String(victim.is_restarted() ? "RESTARTED" : "ROLLED BACK"),
                             Value::Uint(victim.connection_id()), Value::String(victim.account()),
                             MakeOptionalString(victim.shape())});
    }
    rows.push_back(std::move(row));
  }
  return rows;
}

}  // namespace twinleaf::aggregator
