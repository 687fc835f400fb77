/*
 * The evidence that a restarted primary needs (docs/internals/replication.md), for one partition with two
 * leaves, three witnesses, a replacement for one of them, and an aggregator.
 *
 * Properties: an answer holds every write that a client has heard of, and the witnesses never veto
 * an only copy that has its own disk.
 *
 * One leaf may return with an old disk, which has the map of its time. The
 * aggregator may restart and forget what it has seen, and it may be paused for any time, with an
 * answer waiting in its socket. Leases and admissions are atomic here; pair.pml has their races.
 * The leaf never returns to its newer disk; continuation.pml has that. FORCE and the upgrade from
 * release 0.2.0 are left out.
 *
 * TRUST_SILENCE is the rule of release 0.2.0. Each of these macros removes one safeguard of the
 * present rule: NO_VOTERS, NO_WITNESS_WAIT, NO_READ_QUORUM, NO_SYNC_BEFORE_WITNESS, NO_DROP_EPOCH,
 * NO_JOINT_QUORUM, NO_RESTART_VERSION, NO_PAUSED_AGGREGATOR, NO_LINK_FENCE. The verifier must find
 * a violation with any of them.
 */
#ifndef MAX_CHANGES /* Promotions and drops. */
#define MAX_CHANGES 1
#endif
#ifndef MAX_CRASHES
#define MAX_CRASHES 1
#endif
#ifndef REPLACES_WITNESS
#define REPLACES_WITNESS 1
#endif
#ifndef RESTARTS_AGGREGATOR
#define RESTARTS_AGGREGATOR 1
#endif
#ifndef MAX_WRITES
#define MAX_WRITES 1
#endif

/* A position is the epoch of a log's last record, and a bit for each of its writes. */
#define EPOCH(position) ((position) >> 2)
#define WRITES(position) ((position) & 3)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

typedef Map {
  byte epoch = 1;
  byte primary_epoch = 1;
  byte drop_epoch;
  bit primary;
  bit is_replica_in_sync = 1;
  bit witness_set /* Witnesses 0, 1 and 2, or 0, 1 and 3. */
};

#define VERIFYING 0
#define VERIFIED 1
#define SERVING 2

Map map;     /* The master's. */
Map view[2]; /* Each leaf's. */
byte log[2];
byte disk[2];
bit is_confirmed[2] = 1;     /* The map names the leaf's boot. */
bit is_epoch_current[2] = 1; /* The voters have known of no later epoch since that boot. */
bit has_session[2];          /* As replica: follows the other leaf. */

/* The state of a primary. */
byte phase[2] = VERIFIED;
byte stored[2]; /* On all required copies. */
byte committed[2];
bit has_proposed[2];
byte proposal_epoch; /* Of a request for the other witnesses, on its way to the master. */

/* Witnesses store only what the safety argument uses. Any other position could only add a veto. */
byte witnessed[4];
byte restart_position; /* Covers the aggregator's first boot, or is zero. */

bit has_aggregator_restarted;
byte seen;         /* In the aggregator's memory. */
byte unread;       /* An answer in its socket. */
bit unread_sender;

/* The one old disk. */
#define UNUSED 2
#define USED 3
byte image_owner = UNUSED;
byte image_disk;
Map image_view;

byte acknowledged;
byte write_count;
byte crash_count;
byte change_count;

#define other (1 - self)
#define IS_PRIMARY (view[self].primary == self)
#define IS_LINKED (IS_PRIMARY && has_session[other])
#define IS_ONLY_COPY (!view[self].is_replica_in_sync)
#define NEEDS_REPLICA (!IS_ONLY_COPY || !is_confirmed[self])
#define IS_MAP_CURRENT                                                         \
  (view[self].epoch == map.epoch && view[self].witness_set == map.witness_set && \
   view[self].is_replica_in_sync == map.is_replica_in_sync)
#define COUNT(test, set) (test(0) + test(1) + test(2 + (set)))
#define HAS_STORED(witness) (!WRITES(stored[self]) || witnessed[witness] >= stored[self])
#define HAS_COMMITTED(witness) (!WRITES(committed[self]) || witnessed[witness] >= committed[self])
#define AGREES(witness) (witnessed[witness] <= log[self])

#if defined(NO_VOTERS) || defined(TRUST_SILENCE)
#define VOTERS_AGREE true
#else
#define VOTERS_AGREE (view[self].epoch == map.epoch)
#endif

#if defined(NO_WITNESS_WAIT) || defined(TRUST_SILENCE)
#define IS_WITNESSED true
#elif defined(NO_JOINT_QUORUM)
#define IS_WITNESSED (COUNT(HAS_STORED, view[self].witness_set) >= 2)
#else
#define IS_WITNESSED                                 \
  (COUNT(HAS_STORED, view[self].witness_set) >= 2 && \
   (!has_proposed[self] || COUNT(HAS_STORED, 1) >= 2))
#endif

#ifdef NO_READ_QUORUM
#define WITNESSES_AGREE (COUNT(AGREES, map.witness_set) >= 1)
#else
#define WITNESSES_AGREE (COUNT(AGREES, map.witness_set) >= 2)
#endif

#ifdef NO_SYNC_BEFORE_WITNESS
#define PUBLISHED log[self]
#else
#define PUBLISHED stored[self]
#endif

#ifdef NO_DROP_EPOCH
#define IS_AFTER_DROP true
#else
#define IS_AFTER_DROP (EPOCH(log[self]) >= map.drop_epoch)
#endif

#ifdef NO_RESTART_VERSION
#define ARE_ENDED_BOOTS_COVERED true
#else
#define ARE_ENDED_BOOTS_COVERED \
  (!has_aggregator_restarted || (restart_position > 0 && restart_position <= log[self]))
#endif

#ifdef NO_PAUSED_AGGREGATOR
#define AGGREGATOR_AGREES true
#else
#define AGGREGATOR_AGREES (seen <= log[self])
#endif

#ifdef TRUST_SILENCE
#define IS_COMPLETE_BY_AGGREGATOR (seen <= log[self])
#define IS_COMPLETE_BY_WITNESSES false
#else
#define IS_COMPLETE_BY_AGGREGATOR (WITNESSES_AGREE && ARE_ENDED_BOOTS_COVERED && AGGREGATOR_AGREES)
#define IS_COMPLETE_BY_WITNESSES (IS_ONLY_COPY && IS_AFTER_DROP && WITNESSES_AGREE)
#endif

#define MAY_CONFIRM (IS_PRIMARY && !is_confirmed[self] && IS_MAP_CURRENT && disk[self] == log[self])

inline copy_map(target, source) {
  target.epoch = source.epoch;
  target.primary_epoch = source.primary_epoch;
  target.drop_epoch = source.drop_epoch;
  target.primary = source.primary;
  target.is_replica_in_sync = source.is_replica_in_sync;
  target.witness_set = source.witness_set
}

inline reset_role() {
  phase[self] = (is_confirmed[self] -> VERIFIED : VERIFYING);
  stored[self] = 0;
  committed[self] = 0;
  has_proposed[self] = 0;
  has_session[0] = 0;
  has_session[1] = 0
}

inline learn_map() {
  if
  :: view[self].primary_epoch != map.primary_epoch -> reset_role()
  :: else
  fi;
  has_proposed[self] = has_proposed[self] && view[self].epoch == map.epoch && !map.witness_set;
  copy_map(view[self], map)
}

inline crash() {
  crash_count++;
  log[self] = disk[self];
  is_confirmed[self] = 0;
  is_epoch_current[self] = 0;
  reset_role()
}

inline discard_image() {
  image_owner = USED;
  image_disk = 0;
  image_view.epoch = 0;
  image_view.primary_epoch = 0;
  image_view.drop_epoch = 0;
  image_view.primary = 0;
  image_view.is_replica_in_sync = 0;
  image_view.witness_set = 0
}

inline confirm_boot() {
  map.epoch++;
  view[self].epoch++;
  is_confirmed[self] = 1;
  phase[self] = MAX(phase[self], VERIFIED)
}

inline store_position(index) {
  IS_PRIMARY && phase[self] > VERIFYING && WRITES(PUBLISHED) &&
  (IS_ONLY_COPY || REPLACES_WITNESS) &&
  (index != 1 || witnessed[0] >= PUBLISHED) -> /* Witnesses 0 and 1 are symmetric. */
  witnessed[index] = MAX(witnessed[index], PUBLISHED)
}

active [2] proctype leaf() {
  bit self = _pid;
end:
  do
  :: d_step { learn_map() }
  :: d_step { disk[self] = log[self] }
  :: d_step { crash_count + (image_owner < UNUSED) < MAX_CRASHES -> crash() }
  :: d_step {
       image_owner == UNUSED && crash_count < MAX_CRASHES ->
       image_owner = self;
       image_disk = disk[self];
       copy_map(image_view, view[self])
     }
  :: d_step {
       image_owner == self && crash_count < MAX_CRASHES ->
       disk[self] = image_disk;
       copy_map(view[self], image_view);
       discard_image();
       crash()
     }

  :: d_step { VOTERS_AGREE -> is_epoch_current[self] = 1 }
  :: d_step {
       IS_PRIMARY && is_epoch_current[other] &&
       view[other].primary_epoch == view[self].primary_epoch ->
       has_session[other] = 1
     }

  /* The kinds of evidence: an in-sync replica, the witnesses with or without the dropped replica,
     and the aggregator. */
  :: d_step {
       IS_LINKED && phase[self] == VERIFYING && !IS_ONLY_COPY && is_epoch_current[self] ->
       log[self] = MAX(log[self], log[other]);
       phase[self] = VERIFIED
     }
  :: d_step { MAY_CONFIRM && (phase[self] > VERIFYING || IS_COMPLETE_BY_WITNESSES) -> confirm_boot() }
#ifndef TRUST_SILENCE
  :: d_step {
       MAY_CONFIRM && IS_LINKED && IS_ONLY_COPY && WITNESSES_AGREE ->
       log[self] = MAX(log[self], log[other]);
       disk[self] = log[self];
       confirm_boot()
     }
#endif
  :: d_step {
       MAY_CONFIRM && IS_COMPLETE_BY_AGGREGATOR ->
#ifdef NO_LINK_FENCE
       unread = (unread_sender == self -> 0 : unread);
#else
       unread = 0;
       unread_sender = 0;
#endif
       confirm_boot()
     }
  :: d_step {
       MAY_CONFIRM && IS_ONLY_COPY && image_owner != USED -> assert(WITNESSES_AGREE)
     }

  /* An epoch's first record, a write, replication, and the commit. */
  :: d_step {
       IS_PRIMARY && phase[self] > VERIFYING && EPOCH(log[self]) < view[self].epoch ->
       log[self] = view[self].epoch << 2 | WRITES(log[self])
     }
  :: d_step {
       IS_PRIMARY && phase[self] == SERVING && write_count < MAX_WRITES ->
       log[self] = view[self].epoch << 2 | WRITES(log[self]) | 1 << write_count;
       write_count++
     }
  :: d_step { IS_LINKED && phase[self] > VERIFYING -> log[other] = MAX(log[other], log[self]) }
  :: d_step {
       IS_PRIMARY && phase[self] > VERIFYING && EPOCH(log[self]) == view[self].epoch &&
       disk[self] == log[self] && (!NEEDS_REPLICA || (IS_LINKED && disk[other] == log[self])) ->
       stored[self] = log[self]
     }
  :: d_step { store_position(0) }
  :: d_step { store_position(1) }
  :: d_step { store_position(2 + view[self].witness_set) }
#if REPLACES_WITNESS
  :: d_step { store_position(3) }
#endif
  :: d_step {
       IS_PRIMARY && phase[self] == SERVING && IS_MAP_CURRENT && has_aggregator_restarted &&
       restart_position == 0 ->
       restart_position = committed[self]
     }
  :: d_step {
       IS_PRIMARY && stored[self] > 0 && (!IS_ONLY_COPY || IS_WITNESSED) ->
       committed[self] = stored[self];
       phase[self] = SERVING
     }

  /* An answer to the aggregator. */
  :: d_step {
       IS_PRIMARY && phase[self] == SERVING && (!NEEDS_REPLICA || IS_LINKED) ->
       assert((WRITES(committed[self]) & acknowledged) == acknowledged);
       if
       :: WRITES(committed[self]) > WRITES(unread) -> unread = committed[self]; unread_sender = self
       :: else
       fi
     }

  /* The admission of the replica, and the request for other witnesses. */
  :: d_step {
       IS_LINKED && is_confirmed[self] && IS_MAP_CURRENT && committed[self] == log[self] &&
       EPOCH(log[self]) == map.epoch && disk[other] == log[self] ->
       map.is_replica_in_sync = 1;
       view[self].is_replica_in_sync = 1;
       is_confirmed[other] = 1
     }
  :: d_step {
       REPLACES_WITNESS && IS_PRIMARY && is_confirmed[self] && !view[self].witness_set &&
       stored[self] > 0 &&
       (phase[self] == SERVING -> COUNT(HAS_COMMITTED, 1) : COUNT(HAS_STORED, 1)) >= 2 ->
       has_proposed[self] = 1;
       proposal_epoch = view[self].epoch
     }
  od
}

active proctype master() {
end:
  do
  :: d_step {
       change_count < MAX_CHANGES && map.is_replica_in_sync ->
       change_count++;
       map.epoch++;
       map.primary_epoch = map.epoch;
       map.primary = 1 - map.primary
     }
  :: d_step {
       change_count < MAX_CHANGES && map.is_replica_in_sync ->
       change_count++;
       map.epoch++;
       map.drop_epoch = map.epoch;
       map.is_replica_in_sync = 0
     }
  :: d_step { proposal_epoch == map.epoch -> map.witness_set = 1; proposal_epoch = 0 }
  od
}

active proctype aggregator() {
end:
  do
  :: d_step {
       unread > 0 ->
       seen = MAX(seen, unread);
       acknowledged = acknowledged | WRITES(unread);
       unread = 0;
       unread_sender = 0
     }
  :: d_step {
       RESTARTS_AGGREGATOR && !has_aggregator_restarted ->
       has_aggregator_restarted = 1;
       seen = 0;
       unread = 0;
       unread_sender = 0
     }
  od
}
