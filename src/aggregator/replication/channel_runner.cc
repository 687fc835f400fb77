#include "aggregator/replication/channel_runner.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "aggregator/replication/binary_log.h"
#include "aggregator/replication/channel_store.h"
#include "binlog/assignment.h"
#include "binlog/source/row_applier.h"
#include "binlog/source/source_connection.h"
#include "ddl/context.h"
#include "ddl/parallel.h"
#include "mysql/secret.h"
#include "sql/lexer.h"
#include "types/utf8.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;
using binlog::SourceTransaction;

constexpr Duration kPollPeriod = 10ms;
constexpr Duration kStatusPeriod = 1s;
constexpr Duration kReconnectDelay = 500ms;
// Of the row events of one commit. A larger transaction of the source is not divided.
constexpr size_t kMaxBatchSize = 256 << 10;
// The statements take several times the memory of their events.
constexpr size_t kMemoryFactor = 8;
constexpr const char* kRowSettings =
    "SET sql_mode = 'STRICT_ALL_TABLES,NO_AUTO_VALUE_ON_ZERO', time_zone = 'SYSTEM', "
    "timestamp = 0, collation_connection = 'utf8mb4_0900_ai_ci'";

// Returns whether `text` concerns only the accounts or the storage of the source.
bool IsLocalToSource(std::string_view text) {
  constexpr std::string_view kVerbs[] = {"analyze", "flush",  "grant", "optimize",
                                         "repair",  "revoke", "set"};
  constexpr std::string_view kObjects[] = {"instance", "role", "user"};
  sql::Lexer lexer(text, {});
  const std::string verb = ToLowerAscii(lexer.ReadToken().text);
  return std::ranges::count(kVerbs, verb) != 0 ||
         (verb != "truncate" &&
          std::ranges::count(kObjects, ToLowerAscii(lexer.ReadToken().text)) != 0);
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
    TL_RETURN_IF_ERROR(session_.Execute(kRowSettings).status());
    TL_ASSIGN_OR_RETURN(GtidSet known_gtids, ReadAppliedGtids(session_));
    known_gtids.AddSet(GetImportedGtids(*thread_.GetMetadata()));
    const uint64_t channel_hash = thread_.control().GetMap()->state().cluster_id() ^
                                  std::hash<std::string>()(channel_.name());
    binlog::SourceConnection connection(
        {channel_.host(), channel_.port(), channel_.user(),
         mysql::DecryptSecret(channel_.encrypted_password(),
                              thread_.options().get_cluster_secrets())
             .value_or(""),
         channel_.requires_tls(), channel_.certificate_authority(),
         static_cast<uint32_t>(channel_hash) | 1U << 31},
        known_gtids);
    while (should_continue()) {
      TL_ASSIGN_OR_RETURN(const std::vector<std::string> events, connection.TakeEvents());
      for (const std::string& event : events) TL_RETURN_IF_ERROR(AddEvent(event));
      TL_RETURN_IF_ERROR(CommitBatch());
      if (events.empty()) {
        io::SleepFiber(kPollPeriod);
      } else if (thread_.GetTime() >= next_status_time_ && decoder_.buffered_size() == 0) {
        TL_RETURN_IF_ERROR(WriteLag(0s));
      }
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
  Identity MakeIdentity() const {
    Identity identity = MakeChannelIdentity(channel_);
    identity.shared_statement = &shared_statement_;
    return identity;
  }

  Status CheckBatchIsUnapplied() {
    InternalSession session(&thread_, MakeChannelIdentity(channel_));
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
    batch_gtids_[transaction.uuid].AddRange(transaction.uuid, transaction.number,
                                            transaction.number);
  }

  Status AddEvent(std::string_view event) {
    const StatusOr<std::optional<SourceTransaction>> decoded = DecodeEvent(event);
    if (!decoded.ok()) {
      AddGtid(decoder_.incomplete_transaction());
      return decoded.status();
    }
    const std::optional<SourceTransaction>& transaction = *decoded;
    if (!transaction) return OkStatus();
    if (transaction->statement) TL_RETURN_IF_ERROR(CommitBatch());
    const bool starts_batch = batch_gtids_.empty();
    AddGtid(*transaction);
    source_time_ = transaction->time;
    if (transaction->statement)
      TL_RETURN_IF_ERROR(ApplyStatement(transaction->uuid, *transaction->statement));
    if (starts_batch) TL_RETURN_IF_ERROR(BeginBatch());
    for (const binlog::SourceRowsEvent& rows : transaction->row_events) {
      if (rows.table->database == "mysql" || rows.table->database == "sys") continue;
      const catalog::CatalogPointer catalog = thread_.GetMetadata()->catalog;
      TL_RETURN_IF_ERROR(rows_.AddEvent(rows, *catalog));
      batch_size_ += rows.body.size();
      time_slice_.YieldIfExpired(thread_.long_work());
    }
    const bool ends_batch =
        transaction->statement || batch_size_ >= kMaxBatchSize || unbatched_count_ > 0;
    if (unbatched_count_ > 0) --unbatched_count_;
    return ends_batch ? CommitBatch() : OkStatus();
  }

  Status ApplyStatement(const std::string& source_uuid, const binlog::SourceStatement& statement) {
    if (IsLocalToSource(statement.text)) return OkStatus();
    // The tables also have the rows of other sources.
    if (channel_.ignores_statements()) return statement.CheckKeepsRows();
    TL_ASSIGN_OR_RETURN(const std::string text,
                        statement.TranslateSchemaChange(*thread_.GetMetadata()->catalog));
    TL_RETURN_IF_ERROR(WriteLag(GetLag()));
    TL_RETURN_IF_ERROR(rows_.SetForeignKeyChecks(statement.checks_foreign_keys));
    TL_RETURN_IF_ERROR(session_.Execute(statement.FormatSettings()).status());
    session_.session().set_database(statement.database);
    shared_statement_.source = source_uuid;
    // A source repeats its GTIDs after RESET BINARY LOGS AND GTIDS.
    shared_statement_.id = FormatBatch() + statement.FormatSettings() + text;
    TL_RETURN_IF_ERROR(session_.Execute(text).status());
    return session_.Execute(kRowSettings).status();
  }

  Duration GetLag() const { return thread_.environment().clock->GetWallTime() - source_time_; }

  Status WriteLag(Duration lag) {
    next_status_time_ = thread_.GetTime() + kStatusPeriod;
    return WriteChannelStatus(
        channel_, {.lag_seconds = std::to_string(std::max<int64_t>(lag / 1s, 0))}, session_);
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
  binlog::RowApplier rows_{[this](const std::string& text) { return session_.Execute(text); }};
  std::map<std::string, GtidSet> batch_gtids_;  // By UUID.
  size_t batch_size_ = 0;
  size_t batch_transaction_count_ = 0;
  WallTime source_time_;
  MonotonicTime next_status_time_ = MonotonicTime::min();
  MemoryReservation memory_;
  io::TimeSlice time_slice_;
};

Status StopChannel(SqlThread& thread, ReplicationChannel channel, const Status& error,
                   const std::string& failed_batch) {
  constexpr size_t kMaxMessageSize = 1024;
  const uint64_t run_id = channel.run_id();
  channel.set_run_id(0);
  channel.set_error_number(GetErrorCode(error).number);
  channel.set_error_message(fmt::format("{}{}{}", GetMessage(error).substr(0, kMaxMessageSize),
                                        failed_batch.empty() ? "" : "; while applying ",
                                        failed_batch));
  spdlog::warn("replication channel '{}' stops with error {}", channel.name(),
               channel.error_number());
  return thread.ChangeCatalog([&](const Metadata&, catalog::CatalogEditor& editor) -> Status {
    TL_ASSIGN_OR_RETURN(ChannelMap channels, ReadChannels(thread));
    if (channels[channel.name()].run_id() == run_id) PutChannel(channel, editor);
    return OkStatus();
  });
}

// The caller repeats it for as long as the channel is started, so errors of the reports are
// ignored. Returns the `unbatched_count` for the next call, which finds the failing transaction of
// a batch. An operator who skips the transactions of the error then loses no others.
size_t RunConnection(SqlThread& thread, const ReplicationChannel& channel, size_t unbatched_count,
                     absl::FunctionRef<bool()> should_continue) {
  auto applier = std::make_unique<ChannelApplier>(thread, channel, unbatched_count);
  const Status status = applier->ApplyWhile(should_continue);
  const size_t failed_count = applier->batch_transaction_count();
  const std::string failed_batch = std::exchange(applier, nullptr)->FormatBatch();
  if (status.ok()) return 0;
  InternalSession session(&thread, MakeChannelIdentity(channel));
  WriteChannelStatus(channel, {std::string(GetMessage(status))}, session).IgnoreError();
  io::SleepFiber(kReconnectDelay);
  if (ddl::IsTransient(status) || HasErrorCode(status, errors::kNoMaster) ||
      WasAppliedBefore(failed_batch, session).value_or(true)) {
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
    fibers_.Start([this, id, channel = entry.second] {
      const auto is_assigned = [&] { return assigned_ids_.contains(id); };
      for (size_t unbatched_count = 0; is_assigned();) {
        unbatched_count = RunConnection(*thread_, channel, unbatched_count, is_assigned);
      }
      running_ids_.erase(id);
    });
  }
}

}  // namespace twinleaf::aggregator
