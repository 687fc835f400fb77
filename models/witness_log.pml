/*
 * Recovery from the witnesses' records (docs/internals/replication.md), for one partition with two
 * leaves and up to three witnesses. Leaf 0 is the only in-sync copy, and leaf 1 is stale.
 *
 * Properties: a primary that answers has every write that a client has heard of, and none that a
 * client was told had failed. An in-sync copy with its own disk can always restart.
 *
 * Epoch e has two records: its empty first record, and one write. A log is a set of records with
 * one bit each, so a higher number is a later position. A message and its reply are one step. A leaf
 * that takes no step is down or partitioned, and a lease ends only when a candidate outlasts it. One
 * node may return with a stale disk. The voters are one node here, whose fence is never lost. The
 * replacement of witnesses is in restart.pml; FORCE and the admission of a replica are left out.
 *
 * Each macro NO_... removes one safeguard, and the verifier must then find a violation.
 */
#ifndef LAST_EPOCH /* The first is 0. */
#define LAST_EPOCH 2
#endif
#ifndef WITNESS_COUNT
#define WITNESS_COUNT 3
#endif
#ifndef HAS_STALE_DISK
#define HAS_STALE_DISK 1
#endif
#ifndef FULL_WITNESS_COUNT /* That may store only positions. */
#define FULL_WITNESS_COUNT 3
#endif
#ifndef RECOVERS_FIRST_LEAF
#define RECOVERS_FIRST_LEAF 1
#endif
#ifndef SENDS_PARTIAL_LOGS
#define SENDS_PARTIAL_LOGS 0
#endif

#define EMPTY_RECORD(e) (1 << 2 * (e))
#define WRITE_RECORD(e) (2 << 2 * (e))
#define ALL_WRITES 170
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define NOBODY 2
#define ALL_WITNESSES ((1 << WITNESS_COUNT) - 1)
#if WITNESS_COUNT == 3
#define IS_WRITE_QUORUM(mask) ((mask) == 3 || (mask) >= 5)
#define IS_READ_QUORUM(mask) IS_WRITE_QUORUM(mask)
#else
#define IS_WRITE_QUORUM(mask) ((mask) != 0)
#define IS_READ_QUORUM(mask) ((mask) == ALL_WITNESSES)
#endif

mtype = {IDLE, ASKING, SEALED, PRIMARY};

typedef Leaf {
  mtype role = IDLE;
  byte epoch;
  byte log;
  byte disk;
  byte committed;
  /* As a primary: what each witness has acknowledged, and who has granted a lease. */
  byte acknowledged[3];
  byte lease_mask;
  bool has_voter_lease;
  /* While it asks the witnesses: who has answered, and with what. */
  byte answer_mask;
  byte verified_mask;
  byte target
}

typedef Witness {
  byte position; /* The highest that it has heard of, with or without the record. */
  byte records;
  byte fence;
  bool is_verified = true
}

Leaf leaves[2];
Witness witnesses[3];
byte voter_fence;
byte epoch_at_boot; /* Of the first witness. */

byte map_epoch;
byte in_sync_id = 0;
byte candidate_id = NOBODY;
bool has_refusal; /* The in-sync leaf has restarted, and has reported that it does not serve. */
bool had_refusal; /* At the last nomination. */

/* Only the assertions and the bounds use these. */
byte reported_writes;
byte refused_writes;
bool is_stale_disk_used;

#define me leaves[id]

inline begin_role(new_role) {
  me.role = new_role;
  me.epoch = map_epoch;
  me.log = me.disk;
  me.committed = 0;
  me.acknowledged[0] = 0; me.acknowledged[1] = 0; me.acknowledged[2] = 0;
  me.lease_mask = 0;
  me.has_voter_lease = false;
  me.answer_mask = 0; me.verified_mask = 0; me.target = 0
}

/* A recovery of the other leaf can no longer succeed, so its state is discarded. */
inline begin_epoch() {
  map_epoch++;
  if
  :: leaves[1 - id].role == ASKING ->
    leaves[1 - id].role = IDLE;
    leaves[1 - id].answer_mask = 0; leaves[1 - id].verified_mask = 0; leaves[1 - id].target = 0
  :: else
  fi
}

/* The in-sync leaf restarts, or the master nominates the other one. */
inline begin_recovery() {
  begin_epoch();
  candidate_id = (in_sync_id == id -> NOBODY : id);
  had_refusal = has_refusal && candidate_id == id;
  begin_role(ASKING)
}

#ifdef NO_EPOCH_AT_BOOT
#define IS_EPOCH_CURRENT(w) true
#else
#define IS_EPOCH_CURRENT(w) (w != 0 || me.epoch >= epoch_at_boot)
#endif

inline acknowledge(w, end) {
  witnesses[w].position = MAX(witnesses[w].position, end);
#ifdef NO_VERIFICATION_AT_LOG_END
  witnesses[w].is_verified = witnesses[w].is_verified || IS_EPOCH_CURRENT(w);
#else
  witnesses[w].is_verified = witnesses[w].is_verified || (IS_EPOCH_CURRENT(w) && end == me.log);
#endif
  if
  :: WITNESS_COUNT != 2 || IS_EPOCH_CURRENT(w) ->
    me.acknowledged[w] = MAX(me.acknowledged[w], end);
    me.lease_mask = me.lease_mask | 1 << w
  :: else
  fi
}

inline ask_witness(w) {
#ifndef NO_WITNESS_FENCE
  witnesses[w].fence = (in_sync_id == id -> witnesses[w].fence : MAX(witnesses[w].fence, me.epoch));
#endif
  me.answer_mask = me.answer_mask | 1 << w;
  me.verified_mask = me.verified_mask | witnesses[w].is_verified << w;
  me.target = MAX(me.target, witnesses[w].position)
}

#define GET_RECORDS(w) ((me.answer_mask & 1 << w) != 0 -> witnesses[w].records : 0)
#define AVAILABLE_RECORDS (me.disk | GET_RECORDS(0) | GET_RECORDS(1) | GET_RECORDS(2))

inline replay_records() {
  me.target = MAX(me.target, me.disk);
#ifdef NO_GAP_CHECK
  me.target = me.target & AVAILABLE_RECORDS;
#endif
  if
  :: (me.target & ~AVAILABLE_RECORDS) != 0 ->
    assert(in_sync_id != id || is_stale_disk_used);
    begin_role(IDLE)
  :: else ->
#ifdef NO_TRUNCATION
    me.disk = me.disk | me.target;
#else
    me.disk = me.target;
#endif
    if
    :: candidate_id == id ->
#ifndef NO_VOTER_FENCE
      voter_fence = me.epoch;
#endif
#ifndef NO_LEASE_WAIT
      leaves[1 - id].lease_mask = leaves[1 - id].lease_mask & ~me.answer_mask;
      leaves[1 - id].has_voter_lease = false;
#endif
#ifndef NO_SYNC_BEFORE_CONFIRMATION
      me.disk = me.disk | EMPTY_RECORD(me.epoch);
#endif
      skip
    :: else
    fi;
    begin_role(SEALED)
  fi
}

#if defined(NO_READ_QUORUM)
#define HAS_READ_QUORUM (me.answer_mask != 0)
#elif defined(NO_VERIFICATION)
#define HAS_READ_QUORUM IS_READ_QUORUM(me.answer_mask)
#else
#define HAS_READ_QUORUM (IS_READ_QUORUM(me.verified_mask) || me.answer_mask == 7 || \
                         (in_sync_id == id && IS_READ_QUORUM(me.answer_mask)))
#endif

#if defined(NO_FENCE_ON_ALL_WITNESSES)
#define CAN_FENCE_RUNNING_PRIMARY (WITNESS_COUNT > 1)
#elif defined(NO_SECOND_FENCE)
#define CAN_FENCE_RUNNING_PRIMARY (me.answer_mask == ALL_WITNESSES)
#else
#define CAN_FENCE_RUNNING_PRIMARY (me.answer_mask == ALL_WITNESSES && WITNESS_COUNT > 1)
#endif
#ifdef NO_REFUSAL_BEFORE_FENCE
#define HAS_PRIMARY_ENDED has_refusal
#else
#define HAS_PRIMARY_ENDED had_refusal
#endif
#define HAS_FENCE_QUORUM (in_sync_id == id || HAS_PRIMARY_ENDED || CAN_FENCE_RUNNING_PRIMARY)

#if defined(NO_WRITE_QUORUM)
#define WITNESSED me.acknowledged[0]
#elif WITNESS_COUNT < 3
#define WITNESSED (me.acknowledged[0] | me.acknowledged[1])
#else
#define WITNESSED (me.acknowledged[0] & me.acknowledged[1] | \
                   me.acknowledged[2] & (me.acknowledged[0] | me.acknowledged[1]))
#endif

#ifdef NO_LOCAL_SYNC
#define STORED WITNESSED
#else
#define STORED (WITNESSED & me.disk)
#endif

#ifdef NO_RECORD_OF_OWN_EPOCH
#define CAN_COMMIT (STORED > me.committed)
#else
#define CAN_COMMIT (STORED > me.committed && STORED >= EMPTY_RECORD(me.epoch))
#endif

#ifdef NO_LEASE
#define HAS_LEASE true
#else
#define HAS_LEASE (IS_WRITE_QUORUM(me.lease_mask) || me.has_voter_lease)
#endif

#ifdef NO_SYNC_BEFORE_POSITION
#define PUBLISHED_POSITION me.log
#else
#define PUBLISHED_POSITION me.disk
#endif

/* A primary commits and answers as early as it may, and again after each of its steps. Clients learn
 * the outcome of each write before the last committed record. */
inline advance_primary() {
  me.committed = (CAN_COMMIT -> STORED : me.committed);
  me.has_voter_lease = me.has_voter_lease || me.epoch >= voter_fence;
  if
  :: me.committed != 0 && HAS_LEASE ->
    assert((reported_writes & ~me.committed) == 0 && (refused_writes & me.committed) == 0);
    reported_writes = me.committed & ALL_WRITES;
    refused_writes = refused_writes | (me.committed >= EMPTY_RECORD(me.epoch) ->
        (EMPTY_RECORD(me.epoch) - 1) & ALL_WRITES & ~me.committed : 0)
  :: else
  fi
}

#define IS_ACCEPTED(w) (w < WITNESS_COUNT && me.role == PRIMARY && me.epoch >= witnesses[w].fence)
#define WITNESS_STEPS(w) \
  :: d_step { IS_ACCEPTED(w) -> \
              witnesses[w].records = witnesses[w].records | me.log; \
              acknowledge(w, me.log); advance_primary() } \
  :: d_step { SENDS_PARTIAL_LOGS && IS_ACCEPTED(w) -> \
              witnesses[w].records = witnesses[w].records | me.disk; \
              acknowledge(w, me.disk); advance_primary() } \
  :: d_step { w >= 3 - FULL_WITNESS_COUNT && IS_ACCEPTED(w) -> \
              acknowledge(w, PUBLISHED_POSITION); advance_primary() } \
  :: d_step { me.role == ASKING && (ALL_WITNESSES & ~me.answer_mask & 1 << w) != 0 -> \
              ask_witness(w) }

proctype run_leaf(byte id) {
end:
  do
  WITNESS_STEPS(0) WITNESS_STEPS(1) WITNESS_STEPS(2)
  :: d_step { me.role == PRIMARY -> me.disk = me.log; advance_primary() }
  :: d_step { me.committed != 0 -> me.log = me.log | WRITE_RECORD(me.epoch) }
  :: d_step { map_epoch < LAST_EPOCH && (id == 1 || RECOVERS_FIRST_LEAF) -> begin_recovery() }
  :: d_step { /* The stale disk has at most the very first record. */
       map_epoch < LAST_EPOCH && HAS_STALE_DISK && !is_stale_disk_used ->
       is_stale_disk_used = true;
       me.disk = me.disk & EMPTY_RECORD(0);
       begin_recovery()
     }
  :: d_step { map_epoch < LAST_EPOCH && in_sync_id == id -> has_refusal = true; begin_role(IDLE) }
  :: d_step { me.role == ASKING && HAS_READ_QUORUM && HAS_FENCE_QUORUM -> replay_records() }
  :: d_step { /* The master's compare-and-set. */
#ifdef NO_EPOCH_COMPARISON
       me.role == SEALED ->
#else
       me.role == SEALED && me.epoch == map_epoch ->
#endif
#ifndef NO_END_OF_REFUSAL
       has_refusal = false;
#endif
       in_sync_id = id;
       candidate_id = NOBODY;
       me.role = PRIMARY;
       me.log = me.log | EMPTY_RECORD(me.epoch)
     }
  :: d_step { /* The master hears of the primary again, and cancels the nomination. */
       me.role == PRIMARY && candidate_id == 1 - id && map_epoch < LAST_EPOCH ->
       begin_epoch();
       candidate_id = NOBODY;
       me.epoch = map_epoch;
       me.log = me.log | EMPTY_RECORD(me.epoch)
     }
  od
}

init {
  atomic {
    leaves[0].role = PRIMARY;
    leaves[0].log = EMPTY_RECORD(0);
    run run_leaf(0);
    run run_leaf(1)
  }
end:
  d_step { /* The witnesses are alike, so only the first one loses all that it has stored. */
    HAS_STALE_DISK && !is_stale_disk_used ->
    is_stale_disk_used = true;
    witnesses[0].position = 0;
    witnesses[0].records = 0;
    witnesses[0].is_verified = false;
    witnesses[0].fence = 0;
    epoch_at_boot = map_epoch
  }
}
