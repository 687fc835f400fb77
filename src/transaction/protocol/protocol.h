#ifndef TWINLEAF_TRANSACTION_PROTOCOL_PROTOCOL_H_
#define TWINLEAF_TRANSACTION_PROTOCOL_PROTOCOL_H_

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdint>
#include <string_view>

#include "access/program.h"
#include "base/errors.h"
#include "base/identifiers.h"
#include "base/phase_times.h"
#include "base/time.h"
#include "transaction/protocol/codec.h"
#include "transaction/protocol/flow.h"
#include "transaction/protocol/hybrid_clock.h"
#include "transaction/protocol/message_codec.h"
#include "transaction/protocol/transaction_id.h"

// The messages between coordinators and leaf shards, and among leaf shards. An rpc payload is a
// sequence of messages, so those that are not urgent travel with the next one that is.
namespace twinleaf::transaction {

// The period of the timers that watch links and waiters. Timeouts count ticks instead of reading
// the clock, so a node that was paused does not take its own pause for a failure of its peers.
inline constexpr Duration kTickPeriod = std::chrono::milliseconds(50);
constexpr int CountTicks(Duration duration) { return static_cast<int>(duration / kTickPeriod); }

// The programs that a link can name without sending their code. Slot 0 is for one call only.
inline constexpr uint32_t kProgramSlotCount = 2048;

// Of CallPart and OutputPart.
inline constexpr size_t kMessagePartSize = 256 << 10;
// Of Read::chunk_window.
inline constexpr size_t kChunkUnit = 32 << 10;
// A larger chunk is sent in parts, so that other replies can pass between them.
inline constexpr size_t kMaxUnsplitChunkSize = 512 << 10;

// See Participants::partitions.
inline constexpr size_t kMaxSharedParticipantCount = 64;

// See RegisterSnapshot.
inline constexpr Duration kSnapshotRegistrationAge = std::chrono::seconds(1);

// A timestamp in one generation of the cluster clock. Without a generation, it stands for none.
struct ClusterTime {
  ClockGeneration generation = 0;
  Timestamp timestamp = 0;
  TL_ENCODED_FIELDS(generation, timestamp)
};

// A partition, and its epoch in the sender's map.
struct PartitionEpoch {
  PartitionId id = 0;
  Epoch epoch = 0;
  TL_ENCODED_FIELDS(id, epoch)
};

enum class MessageType : uint8_t {
  kPing,
  kReset,
  kDefineProgram,
  kRead,
  kWrite,
  kWriteAndCommit,
  kWriteAndPrepare,
  kUpgradeLocks,
  kReply,
  kAcknowledgeChunk,
  kCancel,
  kPinSnapshot,
  kSealSnapshot,
  kReleaseSnapshot,
  kRollback,
  kValidateLocks,
  kStageWrites,
  kCommitOnePhase,
  kPrepare,
  kResolve,
  kResolveReply,
  kOutcomeRelease,
  kSchemaVersionBarrier,
  kDeadlockProbe,
  kReportShedding,
  kFencingToken,
  kCallPart,
  kAcknowledgeCallPart,
  kOutputPart,
  kFetchWrites,
  kStoreWrites,
  kFetchOutput,
  kClockHeader,
  kRegisterSnapshot,
  kCallStarted,
};

// Starts every payload of a coordinator that has joined a generation of the cluster clock.
struct ClockHeader {
  static constexpr MessageType kType = MessageType::kClockHeader;
  ClockGeneration generation = 0;
  // Above every snapshot from before the join. The shard raises its own clock to this.
  Timestamp clock = 0;
  TL_ENCODED_FIELDS(generation, clock)
};

// In both directions, and only while the sender waits for the receiver.
struct Ping {
  static constexpr MessageType kType = MessageType::kPing;
  bool is_answer = false;
  uint64_t map_version = 0;
  uint64_t request_id = 0;  // If it is nonzero, the answer is a Reply.
  Timestamp clock = 0;      // The shard raises its own to this.
  // If a shard sends it, the coordinator's answer repeats it and has `clock`.
  Timestamp clock_query = 0;

  TL_ENCODED_FIELDS(is_answer, map_version, request_id, clock, clock_query)
};

// The coordinator has seen a link failure. The shard ends what it holds for that coordinator,
// including requests that crossed over to the new link before the failure was reported.
struct Reset {
  static constexpr MessageType kType = MessageType::kReset;
  TL_ENCODED_FIELDS()
};

struct DefineProgram {
  static DefineProgram Describe(uint32_t slot, const access::Program& program) {
    return {slot, program.kind, {program.tables.begin(), program.tables.end()}, program.code};
  }

  static constexpr MessageType kType = MessageType::kDefineProgram;
  uint32_t slot = 0;
  access::Program::Kind kind{};
  TableVersionList tables;
  std::string_view code;
  TL_ENCODED_FIELDS(slot, kind, tables, code)
};

// The fields of every message that runs a program on partitions of one shard.
struct Call {
  struct Target {
    PartitionEpoch partition;
    // The transaction has a branch on the partition; the call fails if it has been lost.
    bool has_branch = false;
    std::string_view arguments;
    TL_ENCODED_FIELDS(partition, has_branch, arguments)
  };

  bool has_clock_snapshot() const { return snapshot_time.generation != 0; }
  size_t GetArgumentSize() const {
    size_t size = shared_arguments.size();
    for (const Target& target : targets) size += target.arguments.size();
    return size;
  }

  uint64_t request_id = 0;
  uint32_t program_slot = 0;
  Timestamp transaction = 0;  // The start timestamp, or zero.
  // A read sees this snapshot, and a write reports its conflicts with it. Zero for none.
  uint64_t snapshot_id = 0;
  std::string_view shared_arguments;
  List<Target> targets;
  // Set if the snapshot is not pinned, so that the shard takes it from its history.
  ClusterTime snapshot_time;
  // Each message encodes it last, where release 0.4.1 omits and ignores it.
  FlowId flow;
  TL_ENCODED_FIELDS(request_id, program_slot, transaction, snapshot_id, shared_arguments, targets,
                    snapshot_time)
};

// Runs a read-only program. Without a snapshot it sees the shard's present state.
struct Read : Call {
  static constexpr MessageType kType = MessageType::kRead;
  // If it is nonzero, the read fails with RetryReason::kSnapshotConflict unless it would have seen
  // the same rows at that time.
  Timestamp read_timestamp = 0;
  uint32_t chunk_window = 0;       // The output that may be unacknowledged, in units of kChunkUnit.
  bool releases_snapshot = false;  // This read is the snapshot's last.
  bool has_newer_catalog = false;  // The catalog has changed since the snapshot was pinned.
  // Sorted. With `snapshot_time`: the partitions that are read on a former primary.
  List<PartitionId> moved_partitions;
  // A part of a divided scan other than the first on its link. It counts in no window or queue.
  bool is_further_part = false;
  TL_ENCODED_FIELDS_AFTER(Call, read_timestamp, chunk_window, releases_snapshot, has_newer_catalog,
                          moved_partitions, flow, is_further_part)
};

// What follows if a request is chosen as the victim of a deadlock.
enum class DeadlockPolicy : uint8_t {
  // The client gets error 1213.
  kAbortTransaction,
  // The same for a statement that has been a victim before. Other victims are preferred.
  kLastAttempt,
  // The transaction has no earlier locks, so its coordinator runs the statement again.
  kRestartStatement,
  // The same after earlier locks. The branches stay, and Rollback::releases_locks releases what the
  // statement has locked. If the cycle passes through an earlier lock, it means kAbortTransaction.
  kRevokeStatementLocks,
};

struct LockOptions {
  uint64_t timeout_milliseconds = 0;
  DeadlockPolicy deadlock_policy = DeadlockPolicy::kAbortTransaction;
  bool may_hold_locks = false;  // The transaction may have other locks, here or elsewhere.
  bool may_wait = true;         // If not, any conflict is errors::kLockNotAvailable at once.
  uint8_t deadlock_count = 0;   // The earlier attempts of the statement that were victims.
  // With kRevokeStatementLocks, the first call of the statement's first attempt. Otherwise zero.
  uint64_t first_revocable_call_number = 0;
  TL_ENCODED_FIELDS(timeout_milliseconds, deadlock_policy, may_hold_locks, may_wait, deadlock_count,
                    first_revocable_call_number)
};

// How far a program that changes one row may overlap with other writers of that row.
enum class RowSharing : uint8_t {
  kNone,
  // It may get its lock from a transaction that is still committing. After
  // Reply::has_commit_dependency, UpgradeLocks precedes any call that could read without a lock.
  kEarlyLockRelease,
  // It may also use PartitionAccess::TryIncrement(), if its history allows that. After
  // Reply::has_increments, UpgradeLocks precedes any call other than an insertion or an increment.
  kIncrements,
};

// The fields of the three messages that run a write program.
struct WriteCall : Call {
  Timestamp clock = 0;  // The shard raises its own to this.
  LockOptions lock_options;
  // Increases within the transaction. The writes of call zero cannot be undone.
  uint64_t call_number = 0;
  RowSharing row_sharing = RowSharing::kNone;
  bool keeps_unchanged_rows = false;  // An increment that changes no row keeps its lock too.
  // See DataSession::SetAdmittedCatalogVersion(). Each message encodes it where release 0.4.0
  // omits and ignores it.
  uint64_t admitted_catalog_version = 0;
  TL_ENCODED_FIELDS_AFTER(Call, clock, lock_options, call_number, row_sharing, keeps_unchanged_rows)
};

// Adds the program's locks and writes to the transaction's branches, which stay open.
struct Write : WriteCall {
  static constexpr MessageType kType = MessageType::kWrite;
  TL_ENCODED_FIELDS_AFTER(WriteCall, admitted_catalog_version, flow)
};

// A whole transaction on one target: the shard commits the writes as soon as the program succeeds.
struct WriteAndCommit : WriteCall {
  static constexpr MessageType kType = MessageType::kWriteAndCommit;
  TL_ENCODED_FIELDS_AFTER(WriteCall, admitted_catalog_version, flow)
};

// The partitions in which a transaction with several branches prepares.
struct Participants {
  bool IsValid(uint32_t partition_count) const {
    return anchor < partition_count && std::ranges::is_sorted(partitions) &&
           (partitions.empty() ||
            (partitions.front() == anchor && partitions.back() < partition_count));
  }

  // The lowest one. It decides the transaction if the coordinator is gone.
  PartitionId anchor = 0;
  // Sorted. If there are more than kMaxSharedParticipantCount, only the anchor's shard gets them.
  PartitionList partitions;
  TL_ENCODED_FIELDS(anchor, partitions)
};

// The only call of a transaction with several participants. If the program succeeds on all targets,
// the shard continues as for Prepare, and sends the reply of that. It must not wait for locks: the
// transaction's other branches may be prepared, and would block readers and hide deadlocks.
struct WriteAndPrepare : WriteCall {
  static constexpr MessageType kType = MessageType::kWriteAndPrepare;
  Participants participants;
  TL_ENCODED_FIELDS_AFTER(WriteCall, participants, admitted_catalog_version, flow)
};

// Ends the row sharing of a branch: waits for the outcome of its commit dependency, and locks the
// keys of its increments exclusively.
struct UpgradeLocks {
  static constexpr MessageType kType = MessageType::kUpgradeLocks;
  uint64_t request_id = 0;
  Timestamp transaction = 0;
  PartitionId partition = 0;
  LockOptions lock_options;
  TL_ENCODED_FIELDS(request_id, transaction, partition, lock_options)
};

// Precedes each request of a session that has a token. See DataSession::SetFencingToken().
struct FencingToken {
  static constexpr MessageType kType = MessageType::kFencingToken;
  uint64_t request_id = 0;
  uint64_t map_version = 0;
  TL_ENCODED_FIELDS(request_id, map_version)
};

// A part of a large call, which is an encoded DefineProgram followed by the message. Other messages
// pass between the parts, and later ones can overtake the call.
struct CallPart {
  static constexpr MessageType kType = MessageType::kCallPart;
  uint64_t request_id = 0;
  uint64_t offset = 0;
  uint64_t total_size = 0;
  uint64_t code_size = 0;  // Of the program.
  std::string_view bytes;
  TL_ENCODED_FIELDS(request_id, offset, total_size, code_size, bytes)
};

// Permits `credit` more parts. The first one follows the reservation of the call's memory.
struct AcknowledgeCallPart {
  static constexpr MessageType kType = MessageType::kAcknowledgeCallPart;
  uint64_t request_id = 0;
  uint32_t credit = 0;
  TL_ENCODED_FIELDS(request_id, credit)
};

// Where a request has spent its time on a shard so far, in nanoseconds of that shard's clock.
struct LeafTimes {
  std::array<uint64_t, kLeafPhases.size()> durations{};  // Of `kLeafPhases`.
  uint64_t poll_window_length = 0;                       // See io::PollWindow.
  List<PartitionId> slowest_partition;  // Set only for a write with several targets.
  TL_ENCODED_FIELDS(durations[0], durations[1], durations[2], durations[3], durations[4],
                    durations[5], poll_window_length, slowest_partition)
};

// Answers a coordinator's request.
struct Reply {
  struct Partition {
    PartitionId id = 0;
    // The position of the last committed record, or zeros.
    Epoch epoch = 0;
    Lsn lsn = 0;
    std::string_view output;  // Of a write program.
    TL_ENCODED_FIELDS(id, epoch, lsn, output)
  };

  // See access::WriteConflicts.
  struct WriteConflict {
    PartitionId partition = 0;
    std::string_view key;
    TL_ENCODED_FIELDS(partition, key)
  };

  static constexpr MessageType kType = MessageType::kReply;
  uint64_t request_id = 0;
  Status status;
  // The highest prepare timestamp for Prepare; otherwise at least every timestamp that was read.
  Timestamp timestamp = 0;
  // Only an overloaded shard of release 0.4.1 sets it, instead of `window`.
  uint32_t request_limit = 0;
  uint32_t scan_parallelism = 1;  // See EngineOptions.
  bool has_more_chunks = false;
  bool has_writes = false;
  bool has_increments = false;
  bool has_commit_dependency = false;  // See Branch::commit_dependency.
  bool needs_staging = false;          // See StageWrites.
  // With errors::kNotServing: a planned move holds back new transactions, for a limited time.
  bool is_draining = false;
  bool is_low_on_space = false;  // See ShardState.
  std::string_view chunk;
  std::string_view write_conflicts;  // A sequence of WriteConflict.
  // If it is nonzero, `chunk` and the next ones are parts of a chunk of this size. All earlier
  // chunks have been acknowledged.
  uint64_t split_chunk_size = 0;
  // For a write, its targets if it was started, so that they have branches, even if it failed.
  // The target that has failed is then the first.
  List<Partition> partitions;
  // For a read, its targets. It may reveal a write whose own reply has reached no aggregator.
  List<Partition> read_positions;
  // For a write, the parts that FetchOutput has for each of `partitions`. Empty if there are none.
  List<uint64_t> output_part_counts;
  // Set while the shard is enrolled in a generation: at or above the commits that the reply can
  // reveal. No client may learn of them before the cluster time has passed this.
  ClusterTime revealed_time;
  // One element from cluster_version::kPeakLoad on, and none before.
  List<LeafTimes> times;
  CallWindow window;  // For the flow of a call or a pin.
  TL_ENCODED_FIELDS(request_id, status, timestamp, request_limit, scan_parallelism, has_more_chunks,
                    has_writes, has_increments, has_commit_dependency, chunk, write_conflicts,
                    split_chunk_size, partitions, read_positions, needs_staging, is_draining,
                    is_low_on_space, output_part_counts, revealed_time, times, window)
};

// Frees the window slot of a call that has begun and has not been answered for a while.
// From cluster_version::kPeakLoad on.
struct CallStarted {
  static constexpr MessageType kType = MessageType::kCallStarted;
  uint64_t request_id = 0;
  CallWindow window;
  TL_ENCODED_FIELDS(request_id, window)
};

// Large outputs of a write program precede their Reply, which omits them.
struct OutputPart {
  static constexpr MessageType kType = MessageType::kOutputPart;
  uint64_t request_id = 0;
  uint32_t target_index = 0;
  uint64_t total_size = 0;  // Of the target's output.
  std::string_view bytes;
  TL_ENCODED_FIELDS(request_id, target_index, total_size, bytes)
};

// Asks for a part of the chunks that precede Reply::Partition::output of a Write. Reply::chunk is
// the part, followed by a byte that is 1 if it ends a chunk. The last part releases them all.
struct FetchOutput {
  static constexpr MessageType kType = MessageType::kFetchOutput;
  uint64_t request_id = 0;
  Timestamp transaction = 0;
  PartitionId partition = 0;
  uint64_t call_number = 0;
  uint64_t part_index = 0;
  TL_ENCODED_FIELDS(request_id, transaction, partition, call_number, part_index)
};

struct AcknowledgeChunk {
  static constexpr MessageType kType = MessageType::kAcknowledgeChunk;
  uint64_t request_id = 0;
  TL_ENCODED_FIELDS(request_id)
};

// Asks for an early end of a request. A write is still answered.
struct Cancel {
  static constexpr MessageType kType = MessageType::kCancel;
  uint64_t request_id = 0;
  TL_ENCODED_FIELDS(request_id)
};

// The first round of a snapshot. The reply lists the partitions that were pinned.
struct PinSnapshot {
  static constexpr MessageType kType = MessageType::kPinSnapshot;
  uint64_t request_id = 0;
  uint64_t snapshot_id = 0;
  // The snapshot omits partitions, so its timestamp may miss an acknowledged commit.
  bool is_partial = false;
  List<PartitionEpoch> partitions;
  List<PartitionId> missing_partitions;  // As in SealSnapshot, as far as they are known.
  FlowId flow;
  TL_ENCODED_FIELDS(request_id, snapshot_id, is_partial, partitions, missing_partitions, flow)
};

// The second round: fixes the snapshot's timestamp. It shares a send with the first read.
struct SealSnapshot {
  static constexpr MessageType kType = MessageType::kSealSnapshot;
  uint64_t snapshot_id = 0;
  Timestamp timestamp = 0;
  bool is_partial = false;
  // Sorted. Empty unless the snapshot was meant to have all partitions.
  List<PartitionId> missing_partitions;
  TL_ENCODED_FIELDS(snapshot_id, timestamp, is_partial, missing_partitions)
};

// Asks for some of the buffered writes of an open branch, from the entry `first_index` of its undo
// log on. Reply::chunk is the index of the next entry, as a varint, and then a string with a batch
// of mutations, which is empty at the end.
struct FetchWrites {
  static constexpr MessageType kType = MessageType::kFetchWrites;
  uint64_t request_id = 0;
  Timestamp transaction = 0;
  PartitionId partition = 0;
  uint64_t first_index = 0;
  TL_ENCODED_FIELDS(request_id, transaction, partition, first_index)
};

// Gives such a batch to the former primary that has the transaction's snapshot.
struct StoreWrites {
  static constexpr MessageType kType = MessageType::kStoreWrites;
  uint64_t request_id = 0;
  uint64_t snapshot_id = 0;
  Timestamp transaction = 0;
  PartitionId partition = 0;
  bool is_first = false;  // It replaces the earlier batches.
  std::string_view batch;
  TL_ENCODED_FIELDS(request_id, snapshot_id, transaction, partition, is_first, batch)
};

// Makes a shard keep the states of all its copies at `timestamp` until ReleaseSnapshot. A snapshot
// of the cluster clock sends it to every shard once it has reached kSnapshotRegistrationAge.
struct RegisterSnapshot {
  static constexpr MessageType kType = MessageType::kRegisterSnapshot;
  uint64_t snapshot_id = 0;
  Timestamp timestamp = 0;
  TL_ENCODED_FIELDS(snapshot_id, timestamp)
};

struct ReleaseSnapshot {
  static constexpr MessageType kType = MessageType::kReleaseSnapshot;
  uint64_t snapshot_id = 0;
  TL_ENCODED_FIELDS(snapshot_id)
};

// Undoes the calls from `first_call_number` on. Zero ends the transaction, which is allowed after
// Prepare only if some participant can never be prepared.
struct Rollback {
  static constexpr MessageType kType = MessageType::kRollback;
  Timestamp transaction = 0;
  uint64_t first_call_number = 0;
  // For DeadlockPolicy::kRevokeStatementLocks. No client may have seen the calls' results.
  bool releases_locks = false;
  TL_ENCODED_FIELDS(transaction, first_call_number, releases_locks)
};

// Logs nothing. The reply confirms, under the lease, that the branches still have their locks.
struct ValidateLocks {
  static constexpr MessageType kType = MessageType::kValidateLocks;
  uint64_t request_id = 0;
  Timestamp transaction = 0;
  PartitionList partitions;
  // The branches then end. That commits a transaction without writes.
  bool ends_branches = false;
  TL_ENCODED_FIELDS(request_id, transaction, partitions, ends_branches)
};

// Logs the writes of the large branches in parts, and leaves the branches open. As a round before
// Prepare, it keeps readers from waiting for prepared rows while another shard is still logging.
struct StageWrites {
  static constexpr MessageType kType = MessageType::kStageWrites;
  uint64_t request_id = 0;
  Timestamp transaction = 0;
  PartitionList partitions;
  TL_ENCODED_FIELDS(request_id, transaction, partitions)
};

// The fields of the two messages that start the commit of open branches.
struct CommitRequest {
  uint64_t request_id = 0;
  Timestamp transaction = 0;
  PartitionList partitions;
  Timestamp clock = 0;  // The shard raises its own to this.
  // The calls up to this one were followed by another than an insertion or an increment.
  uint64_t last_dependent_call_number = 0;
  TL_ENCODED_FIELDS(request_id, transaction, partitions, clock, last_dependent_call_number)
};

// Commits a transaction that has one branch, with one record.
struct CommitOnePhase : CommitRequest {
  static constexpr MessageType kType = MessageType::kCommitOnePhase;
};

// Logs the branches on `partitions`; each record is a vote. The transaction is committed once all
// participants have votes that will not be withdrawn.
struct Prepare : CommitRequest {
  static constexpr MessageType kType = MessageType::kPrepare;
  Participants participants;
  TL_ENCODED_FIELDS_AFTER(CommitRequest, participants)
};

// Idempotent. Each partition answers with a ResolveReply that describes committed log records.
struct Resolve {
  enum class Action : uint8_t {
    // Asks for the state. A transaction that is not prepared or committed never will be.
    kQuery,
    // Like kQuery, and makes an anchor that is prepared find the outcome.
    kQueryAnchor,
    // Like kQuery, but a prepared branch first logs that its vote is counted, or that it is
    // withdrawn, which aborts it. The first of these requests wins; kPrepared means "counted".
    // Only the anchor asks to count, and only the coordinator asks to withdraw.
    kCountVote,
    kWithdrawVote,
    kCommit,
    kAbort,
  };

  static constexpr MessageType kType = MessageType::kResolve;
  uint64_t operation_id = 0;
  Action action = Action::kQuery;
  TransactionId transaction;
  // The commit timestamp for kCommit; for a query, a lower bound of it.
  Timestamp timestamp = 0;
  List<PartitionEpoch> partitions;
  TL_ENCODED_FIELDS(operation_id, action, transaction, timestamp, partitions)
};

enum class TransactionState : uint8_t {
  kUnavailable,  // The shard cannot answer for the partition now.
  kPrepared,
  kCommitted,
  kAborted,
  kExpired,  // Aborted, or committed so long ago that the outcome has been deleted.
};

struct ResolveReply {
  static constexpr MessageType kType = MessageType::kResolveReply;
  uint64_t operation_id = 0;
  TransactionState state = TransactionState::kUnavailable;
  Timestamp timestamp = 0;
  Reply::Partition partition;
  // For Action::kCommit: a dropped copy, which FORCE can promote, may have only the prepare record.
  bool is_outcome_needed = false;
  TL_ENCODED_FIELDS(operation_id, state, timestamp, partition, is_outcome_needed)
};

// Nobody will ask the partition about the transaction again.
struct OutcomeRelease {
  static constexpr MessageType kType = MessageType::kOutcomeRelease;
  PartitionId partition = 0;
  Timestamp transaction = 0;
  TL_ENCODED_FIELDS(partition, transaction)
};

// See access::DataClient::RaiseTableBarrier().
struct SchemaVersionBarrier {
  struct Range {
    std::string_view begin;
    std::string_view end;
    TL_ENCODED_FIELDS(begin, end)
  };

  // See access::ChangeLog. It is also a stored format: MetadataKind::kChangeLog.
  struct ChangeLog {
    std::string_view key_prefix;  // Empty if the fence starts no log.
    List<std::string_view> tracked_prefixes;
    TL_ENCODED_FIELDS(key_prefix, tracked_prefixes)
  };

  static constexpr MessageType kType = MessageType::kSchemaVersionBarrier;
  uint64_t request_id = 0;
  access::TableVersion minimum;
  List<Range> obsolete_ranges;
  List<PartitionEpoch> partitions;
  ChangeLog change_log;
  uint32_t ingested_load_id = 0;        // Zero for none.
  bool waits_for_all_versions = false;  // See access::DataClient::WaitForTransactions().
  TL_ENCODED_FIELDS(request_id, minimum, obsolete_ranges, partitions, change_log, ingested_load_id,
                    waits_for_all_versions)
};

// States that `initiator` waits, directly or not, for `target`. A shard sends it to the
// coordinator of `target`, which forwards it to the shards on which `target` is running.
struct DeadlockProbe {
  static constexpr MessageType kType = MessageType::kDeadlockProbe;
  TransactionId initiator;
  TransactionId target;
  TransactionId youngest;  // Of the transactions on the path so far.
  uint32_t hop_count = 0;
  // Of `youngest`, which is the youngest of those with the highest rank.
  uint8_t victim_rank = 0;
  // The last wait on the path ends if `target` releases its locks from this call on. Zero if no
  // such call is known.
  uint64_t blocking_call_number = 0;
  TL_ENCODED_FIELDS(initiator, target, youngest, hop_count, victim_rank, blocking_call_number)
};

// For the shard's statistics.
struct ReportShedding {
  static constexpr MessageType kType = MessageType::kReportShedding;
  uint64_t statement_count = 0;
  TL_ENCODED_FIELDS(statement_count)
};

// Instantiates `Template` with every message type.
template <template <typename...> typename Template>
using WithAllMessages =
    Template<Ping, Reset, DefineProgram, Read, Write, WriteAndCommit, WriteAndPrepare, UpgradeLocks,
             Reply, AcknowledgeChunk, Cancel, PinSnapshot, SealSnapshot, ReleaseSnapshot, Rollback,
             ValidateLocks, StageWrites, CommitOnePhase, Prepare, Resolve, ResolveReply,
             OutcomeRelease, SchemaVersionBarrier, DeadlockProbe, ReportShedding, FencingToken,
             CallPart, AcknowledgeCallPart, OutputPart, FetchWrites, StoreWrites, FetchOutput,
             ClockHeader, RegisterSnapshot, CallStarted>;

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PROTOCOL_PROTOCOL_H_
