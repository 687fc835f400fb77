#include "aggregator/replication/channel_runner.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "aggregator/replication/binary_log.h"
#include "aggregator/replication/channel_store.h"
#include "binlog/assignment.h"
#include "binlog/source/row_applier.h"
#include "binlog/source/source_connection.h"
#include "binlog/source/source_definitions.h"
#include "binlog/stream.h"
#include "ddl/context.h"
#include "ddl/parallel.h"
#include "mysql/secret.h"
#include "sql/formatter.h"
#include "types/format.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;
using binlog::SourceTransaction;

constexpr Duration kChannelPollPeriod = 10ms;
constexpr Duration kReconnectDelay = 500ms;
// Of the row events of one commit. A larger transaction of the source is not divided.
constexpr size_t kMaxBatchSize = 256 << 10;
// The statements take several times the memory of their events.
constexpr size_t kMemoryFactor = 8;
constexpr const char* kRowSettings =
    "SET sql_mode = 'STRICT_ALL_TABLES,NO_AUTO_VALUE_ON_ZERO', time_zone = 'SYSTEM', "
    "timestamp = 0, collation_connection = 'utf8mb4_0900_ai_ci'";
constexpr const char* kNonStrictSettings = "SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO'";

// Fails if the channel must stop, whatever its source sends.
Status CheckCanRun(SqlThread& thread, const ReplicationChannel& channel) {
  TL_RETURN_IF_ERROR(CheckChannelPosition(thread, channel));
  const MetadataPointer metadata = thread.GetMetadata();
  const Account* account = metadata->accounts.Find(channel.account_name(), channel.account_host());
  if (account != nullptr && account->id() == channel.account_id()) return OkStatus();
  return MakeError(errors::kUnknownDefiner,
                   "The account '{}'@'{}', which has started the channel, no longer exists. Run "
                   "START REPLICA with another account",
                   channel.account_name(), channel.account_host());
}

// Returns whether another connection has applied the first transactions of `batch`, which
// then fail with missing or duplicate rows.
StatusOr<bool> WasAppliedBefore(const std::string& batch, InternalSession& session) {
  TL_ASSIGN_OR_RETURN(GtidSet remaining, GtidSet::Parse(batch));
  TL_ASSIGN_OR_RETURN(const GtidSet applied, ReadAppliedGtids(session));
  remaining.SubtractSet(applied);
  return remaining.Format() != batch;
}

// One connection to the source of a channel.
class ChannelApplier {
 public:
  // Each of the first `unbatched_count` transactions gets a commit of its own.
  ChannelApplier(SqlThread& thread, const ReplicationChannel& channel, size_t unbatched_count)
      : thread_(thread),
        channel_(channel),
        session_(&thread, MakeIdentity()),
        unbatched_count_(unbatched_count) {}

  Status ApplyWhile(absl::FunctionRef<bool()> should_continue) {
    TL_RETURN_IF_ERROR(CheckCanRun(thread_, channel_));
    TL_RETURN_IF_ERROR(session_.Execute(kRowSettings).status());
    TL_ASSIGN_OR_RETURN(GtidSet known_gtids, ReadAppliedGtids(session_));
    known_gtids.AddSet(GetImportedGtids(*thread_.GetMetadata()));
    TL_ASSIGN_OR_RETURN(binlog::SourceOptions options, MakeSourceOptions());
    definitions_.emplace(options, known_gtids, [this, should_continue]() -> Status {
      // The batch must not keep its locks while the source answers.
      TL_RETURN_IF_ERROR(CommitBatch());
      io::SleepFiber(kChannelPollPeriod);
      return should_continue() ? OkStatus() : MakeError(errors::kRetryable, "The run has ended");
    });
    connection_.emplace(std::move(options), known_gtids);
    // A heartbeat that has waited in the queue may be followed by further events.
    bool follows_heartbeat = false;
    while (should_continue()) {
      TL_RETURN_IF_ERROR(CheckCanRun(thread_, channel_));
      TL_RETURN_IF_ERROR(ReviewDeferredChanges());
      TL_ASSIGN_OR_RETURN(const std::vector<std::string> events, connection_->TakeEvents());
      for (const std::string& event : events) TL_RETURN_IF_ERROR(AddEvent(event));
      TL_RETURN_IF_ERROR(CommitBatch());
      if (events.empty() && follows_heartbeat && thread_.GetTime() >= next_status_time_) {
        TL_RETURN_IF_ERROR(WriteLag(0s));
      }
      follows_heartbeat = !events.empty() && binlog::IsHeartbeat(events.back());
      if (events.empty() || follows_heartbeat) io::SleepFiber(kChannelPollPeriod);
    }
    return OkStatus();
  }

  // Returns the transactions that are being applied.
  std::string FormatBatch() const {
    GtidSet gtids;
    for (const auto& [uuid, set] : batch_gtids_) gtids.AddSet(set);
    return gtids.Format();
  }
  size_t batch_transaction_count() const { return batch_transaction_count_; }

 private:
  // An omitted schema change that has given a table another order at the source. Its GTID is stored
  // only once the table has that order here too, so a new connection gets the change again.
  struct DeferredChange {
    SourceTransaction transaction;
    TableId table_id = 0;
    Status difference;
    uint64_t catalog_version = 0;  // Of the comparison.
  };

  Identity MakeIdentity() const {
    Identity identity = MakeChannelIdentity(channel_);
    identity.shared_statement = &shared_statement_;
    return identity;
  }

  StatusOr<binlog::SourceOptions> MakeSourceOptions() const {
    const std::optional<std::string> password = mysql::DecryptSecret(
        channel_.encrypted_password(), thread_.options().get_cluster_secrets());
    if (!password) {
      return MakeError(errors::kRetryable,
                       "SOURCE_PASSWORD was set under an unknown cluster secret; set it again");
    }
    const uint64_t channel_hash = thread_.control().GetMap()->state().cluster_id() ^
                                  std::hash<std::string>()(channel_.name());
    return binlog::SourceOptions{channel_.host(),
                                 channel_.port(),
                                 channel_.user(),
                                 *password,
                                 channel_.requires_tls(),
                                 channel_.certificate_authority(),
                                 static_cast<uint32_t>(channel_hash) | 1U << 31};
  }

  binlog::RowApplier::Target MakeRowTarget() {
    return {
        .execute = [this](const std::string& text) { return session_.Execute(text); },
        .change_rows = std::bind_front(&InternalSession::ExecuteRowChange, &session_),
        .query_text = std::bind_front(&InternalSession::QueryText, &session_),
        .ignores_foreign_keys =
            [this](const catalog::Table& child) { return definitions_->IgnoresForeignKeys(child); },
        .is_in_transaction = [this] { return session_.session().transaction().IsOpen(); },
        .set_strict_mode =
            [this](bool is_strict) {
              return session_.Execute(is_strict ? kRowSettings : kNonStrictSettings).status();
            },
        .count_warnings =
            [this] {
              const WarningList& warnings = session_.session().evaluation().warnings;
              return warnings.count() -
                     std::ranges::count(warnings.stored(), Warning::Level::kNote, &Warning::level);
            },
        .advance_sequence =
            [this](const catalog::Table& table, uint32_t position, uint64_t value) {
              return thread_.server().sequences.AdvancePast(thread_.data_client(),
                                                            {table, position}, value);
            }};
  }

  StatusOr<bool> HasRow(const catalog::Table& table, std::string_view condition) {
    InternalSession session(&thread_, MakeChannelIdentity(channel_));
    TL_ASSIGN_OR_RETURN(
        const std::string result,
        session.QueryText(fmt::format("SELECT 1 FROM {}.{} WHERE {} LIMIT 1",
                                      sql::QuoteIdentifier(table.database),
                                      sql::QuoteIdentifier(table.name), condition)));
    return !result.empty();
  }

  Status CheckBatchIsUnapplied() {
    InternalSession session(&thread_, MakeProgressIdentity());
    TL_ASSIGN_OR_RETURN(const bool is_applied, WasAppliedBefore(FormatBatch(), session));
    if (!is_applied) return OkStatus();
    return MakeError(errors::kRetryable, "Another connection has applied {}", FormatBatch());
  }

  StatusOr<std::optional<SourceTransaction>> DecodeEvent(std::string_view event) {
    const size_t memory_size =
        kMemoryFactor * (decoder_.buffered_size() + batch_size_ + event.size());
    if (!memory_.TryResize(memory_size))
      return MakeMemoryError("A replicated transaction", memory_size);
    return decoder_.AddEvent(event);
  }

  void AddGtid(const SourceTransaction& transaction) {
    ++batch_transaction_count_;
    if (transaction.number == 0) return;
    batch_gtids_[transaction.uuid.substr(0, kUuidSize)].AddRange(
        transaction.uuid, transaction.number, transaction.number);
  }

  Status AddEvent(std::string_view event) {
    StatusOr<std::optional<SourceTransaction>> decoded = DecodeEvent(event);
    if (!decoded.ok()) {
      AddGtid(decoder_.incomplete_transaction());
      return decoded.status();
    }
    std::optional<SourceTransaction>& transaction = *decoded;
    if (!transaction) return OkStatus();
    // The source has been a replica of this cluster, which needs only the GTID.
    if (binlog::Stream::IsUuidOfCluster(transaction->uuid, *thread_.control().GetMap())) {
      transaction->row_events.clear();
      transaction->statement.reset();
    }
    TL_RETURN_IF_ERROR(ReviewDeferredChanges());
    const catalog::CatalogPointer catalog = thread_.GetMetadata()->catalog;
    if (Status status = definitions_->CheckTransaction(*transaction, event, *catalog);
        !status.ok()) {
      AddGtid(*transaction);
      return status;
    }
    return AddTransaction(*transaction);
  }

  bool DeferChange(const SourceTransaction& transaction) {
    if (!channel_.ignores_statements() || !transaction.statement) return false;
    const catalog::CatalogPointer catalog = thread_.GetMetadata()->catalog;
    const auto difference = transaction.statement->FindOrderDifference(*catalog);
    if (!difference) return false;
    GtidSet gtid;
    gtid.AddRange(transaction.uuid, transaction.number, transaction.number);
    deferred_changes_.push_back(
        {transaction, difference->table_id,
         MakeError(errors::kInvalidArgument,
                   "{} since the omitted schema change {}. Make the same change here",
                   difference->description, gtid.Format()),
         catalog->version()});
    return true;
  }

  Status ReviewDeferredChanges() {
    if (deferred_changes_.empty() ||
        deferred_changes_.front().catalog_version == thread_.GetMetadata()->catalog->version()) {
      return OkStatus();
    }
    for (const DeferredChange& change : std::exchange(deferred_changes_, {}))
      TL_RETURN_IF_ERROR(AddTransaction(change.transaction));
    return OkStatus();
  }

  Status AddRows(const binlog::SourceRowsEvent& rows) {
    const catalog::CatalogPointer catalog = thread_.GetMetadata()->catalog;
    for (const DeferredChange& change : deferred_changes_) {
      const catalog::TablePointer table =
          catalog->FindTable(rows.table->database, rows.table->name);
      if (table != nullptr && table->id == change.table_id) return change.difference;
    }
    batch_size_ += rows.body.size();
    return rows_.AddEvent(rows, *catalog);
  }

  Status AddTransaction(const SourceTransaction& transaction) {
    if (DeferChange(transaction)) return OkStatus();
    if (transaction.statement) TL_RETURN_IF_ERROR(CommitBatch());
    const bool starts_batch = batch_gtids_.empty();
    AddGtid(transaction);
    if (transaction.uuid.size() > kUuidSize &&
        thread_.GetClusterVersion() < cluster_version::kSafetyFixes) {
      return MakeUnsupportedError("tagged GTIDs before FINALIZE UPGRADE");
    }
    source_time_ = transaction.time;
    if (transaction.statement)
      TL_RETURN_IF_ERROR(
          ApplyStatement(transaction.uuid.substr(0, kUuidSize), *transaction.statement));
    if (starts_batch) TL_RETURN_IF_ERROR(BeginBatch());
    for (const binlog::SourceRowsEvent& rows : transaction.row_events) {
      if (binlog::IsSystemDatabase(rows.table->database)) continue;
      TL_RETURN_IF_ERROR(AddRows(rows));
      time_slice_.YieldIfExpired(*thread_.environment().clock, io::WorkClass::kStatement);
    }
    const bool ends_batch =
        transaction.statement || batch_size_ >= kMaxBatchSize || unbatched_count_ > 0;
    if (unbatched_count_ > 0) --unbatched_count_;
    return ends_batch ? CommitBatch() : OkStatus();
  }

  Status ApplyStatement(const std::string& source_uuid, const binlog::SourceStatement& statement) {
    if (statement.IsLocalToSource()) return OkStatus();
    // The tables also have the rows of other sources.
    if (channel_.ignores_statements()) return statement.CheckKeepsRows();
    const catalog::CatalogPointer catalog = thread_.GetMetadata()->catalog;
    const binlog::SystemTimeZone system_zone = connection_->GetSystemTimeZone();
    const bool has_time_zone = !statement.uses_system_time_zone || system_zone.HasFixedOffset();
    TL_ASSIGN_OR_RETURN(
        const std::string text,
        statement.TranslateSchemaChange(
            {*catalog, has_time_zone, std::bind_front(&ChannelApplier::HasRow, this),
             thread_.GetClusterVersion() >= cluster_version::kSafetyFixes}));
    TL_RETURN_IF_ERROR(WriteLag(GetLag()));
    TL_RETURN_IF_ERROR(rows_.SetForeignKeyChecks(statement.checks_foreign_keys));
    TL_RETURN_IF_ERROR(session_.Execute(statement.FormatSettings()).status());
    shared_statement_.repeated_period_bounds.clear();
    if (statement.uses_system_time_zone) {
      shared_statement_.repeated_period_bounds = system_zone.ListRepeatedPeriodBounds();
      const std::string offset = system_zone.FormatOffset(statement.time);
      TL_RETURN_IF_ERROR(session_.Execute("SET time_zone = " + QuoteString(offset)).status());
    }
    session_.session().set_database(statement.database);
    shared_statement_.source = source_uuid;
    shared_statement_.copies_table = statement.FindIfCopiesTable();
    // A source repeats its GTIDs after RESET BINARY LOGS AND GTIDS.
    shared_statement_.id = FormatBatch() + statement.FormatSettings() + text;
    TL_RETURN_IF_ERROR(CheckChannelPosition(thread_, channel_));
    TL_RETURN_IF_ERROR(session_.Execute(text).status());
    return session_.Execute(kRowSettings).status();
  }

  Duration GetLag() const { return thread_.environment().clock->GetWallTime() - source_time_; }

  Status WriteLag(Duration lag) {
    next_status_time_ = thread_.GetTime() + kChannelStatusPeriod;
    ChannelStatus status{.lag = lag};
    if (!deferred_changes_.empty())
      status.connection_error = GetMessage(deferred_changes_.front().difference);
    return WriteChannelStatus(channel_, status, session_);
  }

  // The lock of the channel's row makes two threads that run it take turns.
  Status BeginBatch() {
    TL_RETURN_IF_ERROR(session_.Execute("BEGIN").status());
    return WriteLag(GetLag());
  }

  Status CommitBatch() {
    if (batch_gtids_.empty()) return OkStatus();
    for (const auto& [uuid, gtids] : batch_gtids_)
      TL_RETURN_IF_ERROR(AddAppliedGtids(uuid, gtids, session_));
    TL_RETURN_IF_ERROR(rows_.Flush());
    // The writes have reached the current primaries, so the map has their forced recoveries.
    TL_RETURN_IF_ERROR(CheckChannelPosition(thread_, channel_));
    TL_RETURN_IF_ERROR(session_.Execute("COMMIT").status());
    batch_gtids_.clear();
    batch_size_ = 0;
    batch_transaction_count_ = 0;
    return OkStatus();
  }

  SqlThread& thread_;
  const ReplicationChannel& channel_;
  ddl::SharedStatement shared_statement_{
      .check_incomplete = [this] { return CheckBatchIsUnapplied(); }};
  InternalSession session_;
  size_t unbatched_count_;
  binlog::EventDecoder decoder_;
  std::optional<binlog::SourceConnection> connection_;
  std::optional<binlog::SourceDefinitions> definitions_;
  binlog::RowApplier rows_{MakeRowTarget()};
  std::vector<DeferredChange> deferred_changes_;
  std::map<std::string, GtidSet> batch_gtids_;  // By UUID.
  size_t batch_size_ = 0;
  size_t batch_transaction_count_ = 0;
  WallTime source_time_;
  MonotonicTime next_status_time_ = MonotonicTime::min();
  MemoryReservation memory_;
  io::TimeSlice time_slice_;
};

// Applies `edit` to the newest entry of `channel`, unless its run has ended.
Status EditRunningChannel(SqlThread& thread, const ReplicationChannel& channel,
                          absl::FunctionRef<void(const Metadata&, ReplicationChannel&)> edit) {
  return thread.ChangeCatalog(
      [&](const Metadata& metadata, catalog::CatalogEditor& editor) -> Status {
        TL_ASSIGN_OR_RETURN(ChannelMap channels, ReadChannels(thread));
        ReplicationChannel& stored = channels[channel.name()];
        if (stored.run_id() != channel.run_id()) return OkStatus();
        edit(metadata, stored);
        PutChannel(stored, editor);
        return OkStatus();
      });
}

Status StopChannel(SqlThread& thread, const ReplicationChannel& channel, const Status& error,
                   const std::string& failed_batch) {
  constexpr size_t kMaxMessageSize = 1024;
  spdlog::warn("replication channel '{}' stops with error {}", channel.name(),
               GetErrorCode(error).number);
  return EditRunningChannel(thread, channel, [&](const Metadata&, ReplicationChannel& stored) {
    stored.set_run_id(0);
    stored.set_has_lost_position(!CheckChannelPosition(thread, stored).ok());
    stored.set_error_number(GetErrorCode(error).number);
    stored.set_error_message(fmt::format("{}{}{}", GetMessage(error).substr(0, kMaxMessageSize),
                                         failed_batch.empty() ? "" : "; while applying ",
                                         failed_batch));
  });
}

// Continues a channel that release 0.4.0 has started, or the source of a promoted standby.
Status AdoptChannel(SqlThread& thread, const ReplicationChannel& channel) {
  return EditRunningChannel(
      thread, channel, [&](const Metadata& metadata, ReplicationChannel& stored) {
        // A promotion keeps the standby's own account in place of the source's.
        const Account* account =
            metadata.accounts.Find(stored.account_name(), stored.account_host());
        if (stored.cluster_id() != 0 && !IsBoundToCluster(thread, stored) && account != nullptr &&
            CheckPrivileges(*account, privilege::kSuper).ok()) {
          stored.set_account_id(account->id());
        }
        BindToCluster(thread, stored);
      });
}

// The caller repeats it for as long as the channel is started, so errors of the reports are
// ignored. Returns the `unbatched_count` for the next call, which finds the failing transaction of
// a batch. An operator who skips the transactions of the error then loses no others.
size_t RunConnection(SqlThread& thread, const std::string& name, uint64_t run_id,
                     size_t unbatched_count, absl::FunctionRef<bool()> should_continue) {
  // The entry changes during a run, as when its password is encrypted with another secret.
  const ReplicationChannel channel = ReadChannels(thread).value_or(ChannelMap())[name];
  if (channel.run_id() != run_id || !IsBoundToCluster(thread, channel)) {
    if (channel.run_id() == run_id) AdoptChannel(thread, channel).IgnoreError();
    io::SleepFiber(kReconnectDelay);
    return 0;
  }
  auto applier = std::make_unique<ChannelApplier>(thread, channel, unbatched_count);
  const Status status = applier->ApplyWhile(should_continue);
  const size_t failed_count = applier->batch_transaction_count();
  const std::string failed_batch = std::exchange(applier, nullptr)->FormatBatch();
  if (status.ok()) return 0;
  if (const Status refusal = CheckCanRun(thread, channel); !refusal.ok()) {
    StopChannel(thread, channel, refusal, "").IgnoreError();
    io::SleepFiber(kReconnectDelay);
    return 0;
  }
  InternalSession session(&thread, MakeProgressIdentity());
  WriteChannelStatus(channel, {std::string(GetMessage(status))}, session).IgnoreError();
  io::SleepFiber(kReconnectDelay);
  // If another thread has taken over, it meets any permanent error itself.
  if (ddl::IsTransient(status) || HasErrorCode(status, errors::kNoMaster) ||
      WasAppliedBefore(failed_batch, session).value_or(true) || !should_continue()) {
    return 0;
  }
  if (failed_count <= 1) StopChannel(thread, channel, status, failed_batch).IgnoreError();
  return failed_count;
}

}  // namespace

ChannelRunner::ChannelRunner(SqlThread* thread)
    : thread_(thread),
      start_timer_(thread->environment().loop),
      fibers_(thread->environment().loop) {
  binlog::RunAfterMapChanges(thread->control(), start_timer_, [this] { StartAssignedChannels(); });
}

void ChannelRunner::StartAssignedChannels() {
  assigned_ids_.clear();
  for (const auto& entry : ReadChannels(*thread_).value_or(ChannelMap())) {
    const uint64_t id = entry.second.run_id();
    if (id == 0 || !binlog::IsAssignedToThread(thread_->schema_service().resources(), id)) continue;
    assigned_ids_.insert(id);
    if (!running_ids_.insert(id).second) continue;
    fibers_.Start([this, id, name = entry.first] {
      const auto is_assigned = [&] { return assigned_ids_.contains(id); };
      for (size_t unbatched_count = 0; is_assigned();) {
        unbatched_count = RunConnection(*thread_, name, id, unbatched_count, is_assigned);
      }
      running_ids_.erase(id);
    });
  }
}

}  // namespace twinleaf::aggregator
