#include "tests/support/memory_data_client.h"

#include <algorithm>
#include <optional>

#include "base/check.h"
#include "base/errors.h"

namespace twinleaf::test_support {
namespace {

using Entries = MemoryDataClient::Entries;
// An empty value is a deletion.
using Writes = std::map<std::string, std::optional<std::string>, std::less<>>;

// Small, so that most results have several chunks.
constexpr size_t kChunkSize = 256;

template <typename Map>
auto FindRange(Map& map, const KeyRange& range) {
  const auto begin = map.lower_bound(range.begin);
  if (range.end.empty()) return std::pair(begin, map.end());
  return std::pair(begin, range.end <= range.begin ? begin : map.lower_bound(range.end));
}

// Merges shared committed entries with a copy of the transaction's writes.
class MergingCursor : public Cursor {
 public:
  MergingCursor(std::shared_ptr<const Entries> entries, const Writes& writes, const KeyRange& range,
                ScanDirection direction)
      : entries_(std::move(entries)), is_forward_(direction == ScanDirection::kForward) {
    std::tie(begin_, end_) = FindRange(*entries_, range);
    const auto [first_write, last_write] = FindRange(writes, range);
    writes_.assign(first_write, last_write);
    if (is_forward_) std::ranges::reverse(writes_);
  }

  bool Next() override {
    while (begin_ != end_ || !writes_.empty()) {
      // Negative if the committed entry comes first, positive if the write does.
      int order = begin_ == end_ ? 1 : -1;
      if (begin_ != end_ && !writes_.empty()) {
        const std::string& key = PeekEntry().first;
        order = is_forward_ ? key.compare(writes_.back().first) : writes_.back().first.compare(key);
      }
      if (order <= 0) {
        key_ = PeekEntry().first;
        value_ = PeekEntry().second;
        if (is_forward_) {
          ++begin_;
        } else {
          --end_;
        }
        if (order < 0) return true;
      }
      current_write_ = std::move(writes_.back());
      writes_.pop_back();
      if (current_write_.second) {
        key_ = current_write_.first;
        value_ = *current_write_.second;
        return true;
      }
    }
    return false;
  }

 private:
  using Write = std::pair<std::string, std::optional<std::string>>;

  const Entries::value_type& PeekEntry() const { return is_forward_ ? *begin_ : *std::prev(end_); }

  std::shared_ptr<const Entries> entries_;
  bool is_forward_;
  Entries::const_iterator begin_;
  Entries::const_iterator end_;
  std::vector<Write> writes_;  // The next one is the last.
  Write current_write_;
};

class BufferedResult : public access::CallResult {
 public:
  void AddStream(std::vector<std::string> chunks) { streams_.push_back({std::move(chunks)}); }

  size_t GetStreamCount() const override { return streams_.size(); }

  StatusOr<std::string_view> ReadChunk(size_t stream_index) override {
    Stream& stream = streams_.at(stream_index);
    if (stream.next == stream.chunks.size()) return std::string_view();
    return std::string_view(stream.chunks[stream.next++]);
  }

 private:
  struct Stream {
    std::vector<std::string> chunks;
    size_t next = 0;
  };

  std::vector<Stream> streams_;
};

}  // namespace

class MemoryDataClient::Session : public access::DataSession {
 public:
  explicit Session(MemoryDataClient* client) : client_(*client) {}
  ~Session() override { EndTransaction(); }

  void BeginTransaction(access::Isolation isolation) override { isolation_ = isolation; }
  bool IsInTransaction() const override { return isolation_.has_value(); }

  Status Commit() override {
    snapshot_.clear();
    for (auto& [partition, writes] : writes_) {
      for (auto& [key, value] : writes) {
        Entries& entries = client_.GetMutableEntries(partition);
        if (value) {
          entries[key] = std::move(*value);
        } else {
          entries.erase(key);
        }
        for (const auto& [id, log] : client_.change_logs_) {
          for (const std::string& prefix : log.tracked_prefixes) {
            if (key.starts_with(prefix)) entries[log.key_prefix + key] = "";
          }
        }
      }
    }
    EndTransaction();
    return OkStatus();
  }

  void Rollback() override { EndTransaction(); }

  Status AcquireTransactionSnapshot() override {
    if (isolation_ == access::Isolation::kRepeatableRead && snapshot_.empty()) {
      snapshot_ = client_.partitions_;
    }
    return OkStatus();
  }

  uint64_t CreateSavepoint() override { return undo_log_.size(); }

  Status RollbackToSavepoint(uint64_t savepoint) override {
    for (; undo_log_.size() > savepoint; undo_log_.pop_back()) {
      UndoRecord& record = undo_log_.back();
      Writes& writes = writes_[record.key.first];
      if (record.was_written) {
        writes[record.key.second] = std::move(record.previous_value);
      } else {
        writes.erase(record.key.second);
      }
    }
    return OkStatus();
  }

  PartitionId ChooseAvailablePartition() override {
    PartitionId partition = client_.GetPartitionCount() - 1;
    while (partition > 0 && client_.unavailable_partitions_.contains(partition)) --partition;
    return partition;
  }

  void SetFencingToken(uint64_t) override {}

  void BeginStatement(const access::StatementOptions& options) override {
    TL_CHECK(!statement_.has_value());
    statement_ = {.savepoint = CreateSavepoint(), .is_single_call = options.is_single_call};
  }

  StatusOr<std::unique_ptr<access::CallResult>> Call(
      const std::shared_ptr<const access::Program>& program, std::string_view shared_arguments,
      std::span<const access::Target> targets) override;

  Status EndStatement(Status status) override {
    TL_CHECK(statement_.has_value());
    const uint64_t savepoint = statement_->savepoint;
    statement_.reset();
    if (status.ok()) return IsInTransaction() ? OkStatus() : Commit();
    if (!IsInTransaction() || HasErrorCode(status, errors::kRetryable)) {
      EndTransaction();
    } else {
      TL_RETURN_IF_ERROR(RollbackToSavepoint(savepoint));
    }
    return status;
  }

  void Interrupt() override {
    if (statement_) statement_->is_interrupted = true;
  }

 private:
  friend class Partition;

  struct UndoRecord {
    PartitionKey key;
    bool was_written = false;
    std::optional<std::string> previous_value;
  };

  struct Statement {
    uint64_t savepoint = 0;
    bool is_single_call = false;
    bool has_called = false;
    bool is_interrupted = false;
  };

  Status CheckCall(const access::Program& program, std::span<const access::Target> targets);

  void EndTransaction() {
    for (const PartitionKey& key : locked_keys_) {
      const auto holders = client_.locks_.find(key);
      holders->second.erase(this);
      if (holders->second.empty()) client_.locks_.erase(holders);
    }
    locked_keys_.clear();
    writes_.clear();
    undo_log_.clear();
    snapshot_.clear();
    isolation_.reset();
  }

  MemoryDataClient& client_;
  std::optional<access::Isolation> isolation_;
  std::optional<Statement> statement_;
  Snapshot snapshot_;
  std::map<PartitionId, Writes> writes_;
  std::vector<UndoRecord> undo_log_;
  std::vector<PartitionKey> locked_keys_;
};

class MemoryDataClient::Partition : public access::PartitionAccess {
 public:
  Partition(Session* session, PartitionId id, bool can_write)
      : session_(*session),
        id_(id),
        can_write_(can_write),
        entries_(can_write || session->snapshot_.empty() ? session->client_.partitions_[id]
                                                         : session->snapshot_[id]),
        writes_(session->writes_[id]) {}

  PartitionId GetPartitionId() const override { return id_; }

  StatusOr<bool> Get(std::string_view key, std::string* value) override {
    if (const auto write = writes_.find(key); write != writes_.end()) {
      if (write->second) *value = *write->second;
      return write->second.has_value();
    }
    const auto entry = entries_->find(key);
    if (entry == entries_->end()) return false;
    *value = entry->second;
    return true;
  }

  std::unique_ptr<Cursor> Scan(const KeyRange& range, ScanDirection direction) override {
    return std::make_unique<MergingCursor>(entries_, writes_, range, direction);
  }

  Status Lock(std::string_view key, access::LockMode mode, access::LockWait wait) override {
    if (!can_write_) return MakeError(errors::kInternal, "A read-only program takes a lock");
    PartitionKey lock_key(id_, key);
    auto& holders = session_.client_.locks_[lock_key];
    for (const auto& [holder, held_mode] : holders) {
      if (holder == &session_ || std::max(mode, held_mode) == access::LockMode::kShared) continue;
      if (wait == access::LockWait::kNoWait) {
        return MakeError(errors::kLockNotAvailable, "The lock is not available");
      }
      return MakeError(errors::kLockWaitTimeout, "Lock wait timeout exceeded");
    }
    const auto [held, is_new] = holders.emplace(&session_, mode);
    held->second = std::max(held->second, mode);
    if (is_new) session_.locked_keys_.push_back(std::move(lock_key));
    return OkStatus();
  }

  Status Put(std::string_view key, std::string_view value) override {
    return Write(key, std::string(value));
  }
  Status Delete(std::string_view key) override { return Write(key, std::nullopt); }

 private:
  Status Write(std::string_view key, std::optional<std::string> value) {
    if (!can_write_ || key.empty() || key.front() == '\0') {
      return MakeError(errors::kInternal, "A program writes a key that it must not");
    }
    const auto [write, is_new] = writes_.try_emplace(std::string(key));
    session_.undo_log_.push_back(
        {{id_, std::string(key)}, !is_new, std::exchange(write->second, std::move(value))});
    return OkStatus();
  }

  Session& session_;
  PartitionId id_;
  bool can_write_;
  std::shared_ptr<const Entries> entries_;
  Writes& writes_;
};

class MemoryDataClient::Context : public access::ProgramContext {
 public:
  explicit Context(std::string_view shared_arguments) : shared_arguments_(shared_arguments) {}

  void AddTarget(Session* session, const access::Target& target, bool can_write) {
    partitions_.emplace_back(session, target.partition, can_write);
    arguments_.push_back(target.arguments);
  }

  std::vector<std::string> TakeChunks() {
    if (!output_.empty()) chunks_.push_back(std::move(output_));
    return std::move(chunks_);
  }

  size_t GetPartitionCount() const override { return partitions_.size(); }
  access::PartitionAccess& GetPartition(size_t index) override { return partitions_.at(index); }
  std::string_view GetSharedArguments() const override { return shared_arguments_; }
  std::string_view GetPartitionArguments(size_t index) const override {
    return arguments_.at(index);
  }
  std::string& GetOutput() override { return output_; }

  Status FlushOutputIfFull() override {
    if (output_.size() >= kChunkSize) chunks_.push_back(std::exchange(output_, {}));
    return OkStatus();
  }

 private:
  std::string_view shared_arguments_;
  std::vector<Partition> partitions_;
  std::vector<std::string_view> arguments_;
  std::string output_;
  std::vector<std::string> chunks_;
};

Status MemoryDataClient::Session::CheckCall(const access::Program& program,
                                            std::span<const access::Target> targets) {
  TL_CHECK(statement_.has_value() && !targets.empty());
  TL_CHECK(!statement_->is_single_call || !statement_->has_called);
  statement_->has_called = true;
  if (statement_->is_interrupted) {
    return MakeError(errors::kInterrupted, "Query execution was interrupted");
  }
  std::set<PartitionId> partitions;
  for (const access::Target& target : targets) {
    TL_CHECK(target.partition < client_.GetPartitionCount());
    TL_CHECK(partitions.insert(target.partition).second);
    if (client_.unavailable_partitions_.contains(target.partition)) {
      return MakeError(errors::kRetryable, "Partition {} is unavailable", target.partition);
    }
  }
  for (const access::TableVersion& table : program.tables) {
    if (table.version < client_.minimum_versions_[table.table_id]) {
      return MakeError(errors::kStaleSchema, "Version {} of table {} is fenced", table.version,
                       table.table_id);
    }
  }
  return OkStatus();
}

StatusOr<std::unique_ptr<access::CallResult>> MemoryDataClient::Session::Call(
    const std::shared_ptr<const access::Program>& program, std::string_view shared_arguments,
    std::span<const access::Target> targets) {
  ++client_.call_count_;
  client_.target_count_ += targets.size();
  TL_RETURN_IF_ERROR(CheckCall(*program, targets));
  std::shared_ptr<const access::LoadedProgram>& loaded = client_.programs_[program->id];
  if (loaded == nullptr) {
    TL_ASSIGN_OR_RETURN(loaded, client_.loader_(program->code));
  }

  const bool can_write = program->kind == access::Program::Kind::kWrite;
  if (!can_write) TL_RETURN_IF_ERROR(AcquireTransactionSnapshot());
  std::map<size_t, Context> runs;
  for (size_t i = 0; i < targets.size(); ++i) {
    const size_t run = can_write ? i : targets[i].partition % client_.shard_count_;
    runs.try_emplace(run, shared_arguments).first->second.AddTarget(this, targets[i], can_write);
  }
  auto result = std::make_unique<BufferedResult>();
  for (auto& [run, context] : runs) {
    const uint64_t savepoint = CreateSavepoint();
    if (Status status = loaded->Run(context); !status.ok()) {
      TL_RETURN_IF_ERROR(RollbackToSavepoint(savepoint));
      return status;
    }
    result->AddStream(context.TakeChunks());
  }
  return result;
}

MemoryDataClient::MemoryDataClient(access::ProgramLoader loader, uint32_t partition_count,
                                   uint32_t shard_count)
    : loader_(loader), shard_count_(shard_count), partitions_(partition_count) {
  for (auto& entries : partitions_) entries = std::make_shared<Entries>();
}

std::unique_ptr<access::DataSession> MemoryDataClient::CreateSession() {
  return std::make_unique<Session>(this);
}

Status MemoryDataClient::FenceTable(access::TableVersion minimum,
                                    std::span<const KeyRange> obsolete_ranges) {
  uint64_t& version = minimum_versions_[minimum.table_id];
  if (minimum.version > version) change_logs_.erase(minimum.table_id);
  version = std::max(version, minimum.version);
  for (const KeyRange& range : obsolete_ranges) {
    for (PartitionId partition = 0; partition < partitions_.size(); ++partition) {
      Entries& entries = GetMutableEntries(partition);
      const auto [begin, end] = FindRange(entries, range);
      entries.erase(begin, end);
    }
  }
  return OkStatus();
}

Status MemoryDataClient::StartChangeLog(access::TableVersion owner, const access::ChangeLog& log) {
  TL_RETURN_IF_ERROR(FenceTable(owner, {}));
  if (minimum_versions_[owner.table_id] == owner.version) change_logs_[owner.table_id] = log;
  return OkStatus();
}

Status MemoryDataClient::FenceTableAndIngest(access::TableVersion /*minimum*/,
                                             access::LoadId /*load_id*/) {
  return MakeUnsupportedError("loads through sorted runs in a MemoryDataClient");
}

void MemoryDataClient::SetPartitionAvailable(PartitionId partition, bool is_available) {
  if (is_available) {
    unavailable_partitions_.erase(partition);
  } else {
    unavailable_partitions_.insert(partition);
  }
}

MemoryDataClient::Entries& MemoryDataClient::GetMutableEntries(PartitionId partition) {
  std::shared_ptr<Entries>& entries = partitions_[partition];
  if (entries.use_count() > 1) entries = std::make_shared<Entries>(*entries);
  return *entries;
}

}  // namespace twinleaf::test_support
