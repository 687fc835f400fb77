/*
 * The pair protocol of docs/internals/replication.md for one partition on two leaves.
 *
 * Property: a read that a primary answers sees every write that was acknowledged or read before.
 * The master may drop the replica at any time here. That the product waits for the primary's
 * request only removes behaviours.
 *
 * The master may suspect any leaf at any time. Leaves learn its map late or never, lose unsynced
 * records and recent maps in a crash, and one crash may bring back an old disk. A log is the set of
 * its writes plus the epoch of its last record. Time is abstract: a lease ends at any moment, and
 * its grantor's wait ends only after that.
 *
 * Here a restarted primary knows the current map and all acknowledged writes. restart.pml models how
 * it finds them out.
 *
 * Each of these macros removes one safeguard, and the verifier must then find a violation:
 * NO_LEASE, NO_EPOCH_CHECK, NO_SYNC, NO_IN_SYNC_RULE, NO_RESTART_CHECK, NO_ADMISSION_RULE,
 * NO_ROUTING_CHECK, and NO_REMOVAL_RULE with REMOVES_AGGREGATOR.
 */
#ifndef MAX_EPOCH
#define MAX_EPOCH 4
#endif
#ifndef MAX_CRASHES
#define MAX_CRASHES 2
#endif
#ifndef MAX_WRITES
#define MAX_WRITES 1
#endif

typedef Map {
  byte epoch = 1;
  byte primary_epoch = 1;
  bit primary = 0;
  bit is_replica_in_sync = 1;
  byte boot[2]
};

Map map;      /* The master's. */
Map view[2];  /* Each leaf's. */

byte boot[2];
byte log[2];         /* In memory, a bit per write. */
byte log_epoch[2];
byte disk[2];        /* The durable part of the log. */
byte disk_epoch[2];
bit has_granted[2];  /* The other leaf may hold a lease from this one. */
bit has_session[2];  /* As replica: follows the other leaf. */

/* The state of a primary. */
#define VERIFYING 0
#define AWAITING_LEASE 1
#define COMMITTING_TAIL 2
#define SERVING 3
byte phase[2] = AWAITING_LEASE;
bit has_lease[2];
bit is_joined[2];  /* Needs the replica although the map does not list it as in sync. */
byte replicated[2];
byte replicated_epoch[2];
byte committed[2];
byte committed_epoch[2];

/* A request for the replica's admission, on its way to the master. */
byte admission_epoch;
byte admission_primary_boot;
byte admission_replica_boot;

/* No aggregator of the map routes by one from before this primary epoch. */
byte routed_epoch = 1;
/* A removed aggregator may still run, and route by the map of this primary epoch. */
#define NOT_REMOVED 255
byte removed_epoch = NOT_REMOVED;

byte acknowledged;
byte write_count;
byte crash_count;
bit has_used_old_disk;

#define other (1 - self)
#define IS_PRIMARY (view[self].primary == self)
#define IS_CONFIRMED (view[self].boot[self] == boot[self])
#define IS_MAP_CURRENT (view[self].epoch == map.epoch)
#define CONTAINS(set, subset) (((set) & (subset)) == (subset))
#define IS_LOG_LATER(a, b) \
  (log_epoch[a] > log_epoch[b] || (log_epoch[a] == log_epoch[b] && log[a] > log[b]))
/* Messages between the two leaves belong to the primary's present session. */
#define IS_LINKED (IS_PRIMARY && has_session[other])

#ifdef NO_ADMISSION_RULE
#define NEEDS_REPLICA (view[self].is_replica_in_sync)
#else
#define NEEDS_REPLICA (view[self].is_replica_in_sync || is_joined[self] || !IS_CONFIRMED)
#endif

#ifdef NO_LEASE
#define MAY_ANSWER true
#else
#define MAY_ANSWER (has_lease[self] || !NEEDS_REPLICA)
#endif

#ifdef NO_ROUTING_CHECK
#define IS_HOLDER_FENCED true
#elif defined(NO_REMOVAL_RULE)
#define IS_HOLDER_FENCED (routed_epoch >= view[self].primary_epoch)
#else
/* A leaf that knows of the removal waits for the lease, and any other asks that aggregator too. */
#define IS_HOLDER_FENCED \
  (routed_epoch >= view[self].primary_epoch && removed_epoch >= view[self].primary_epoch)
#endif
/* A leaf also takes requests that were routed by a later map than its own. */
#define GETS_REQUESTS \
  (routed_epoch < map.primary_epoch || removed_epoch < map.primary_epoch || map.primary == self)

#ifdef NO_RESTART_CHECK
#define AGREES_WITH_AGGREGATORS true
#else
#define AGREES_WITH_AGGREGATORS (!has_granted[self] && CONTAINS(log[self], acknowledged))
#endif

#ifdef NO_SYNC
#define STORED(leaf) log[leaf]
#define STORED_EPOCH(leaf) log_epoch[leaf]
#else
#define STORED(leaf) disk[leaf]
#define STORED_EPOCH(leaf) disk_epoch[leaf]
#endif

inline reset_role() {
  phase[self] = (IS_CONFIRMED -> AWAITING_LEASE : VERIFYING);
  has_lease[self] = 0;
  is_joined[self] = 0;
  replicated[self] = 0;
  replicated_epoch[self] = 0;
  committed[self] = 0;
  committed_epoch[self] = 0
}

inline set_view(new_epoch, new_primary_epoch, new_primary, in_sync, boot_0, boot_1) {
  view[self].epoch = new_epoch;
  view[self].primary_epoch = new_primary_epoch;
  view[self].primary = new_primary;
  view[self].is_replica_in_sync = in_sync;
  view[self].boot[0] = boot_0;
  view[self].boot[1] = boot_1
}

inline learn_map() {
  is_new_primary = view[self].primary_epoch != map.primary_epoch;
  is_joined[self] = is_joined[self] && IS_MAP_CURRENT;
  has_session[other] = has_session[other] && !(is_new_primary && IS_PRIMARY);
  set_view(map.epoch, map.primary_epoch, map.primary, map.is_replica_in_sync, map.boot[0],
           map.boot[1]);
  if
  :: is_new_primary ->
#ifndef NO_EPOCH_CHECK
     has_session[self] = 0;
#endif
     reset_role()
  :: !is_new_primary && IS_PRIMARY && phase[self] >= COMMITTING_TAIL -> log_epoch[self] = map.epoch
  :: else
  fi;
  is_new_primary = 0
}

inline crash() {
  crash_count++;
  boot[self]++;
  log[self] = disk[self];
  log_epoch[self] = disk_epoch[self];
  has_session[0] = 0;
  has_session[1] = 0;
  has_granted[self] = 1;
  reset_role()
}

inline promote_replica(is_old_primary_in_sync) {
  map.epoch++;
  map.primary_epoch = map.epoch;
  map.primary = 1 - map.primary;
  map.is_replica_in_sync = is_old_primary_in_sync
}

active [2] proctype leaf() {
  bit self = _pid;
  bit is_new_primary;
end:
  do
  :: d_step { learn_map() }
  :: d_step { disk[self] = log[self]; disk_epoch[self] = log_epoch[self] }
  :: d_step { has_lease[self] -> has_lease[self] = 0 }
  :: d_step { has_granted[self] && !has_lease[other] -> has_granted[self] = 0 }

  /* Crashes: plain, with the first map, and with an empty log. A leaf with an old disk is assumed
     to reach an aggregator, which gives it the current map. */
  :: d_step { crash_count < MAX_CRASHES -> crash() }
  :: d_step {
       crash_count < MAX_CRASHES && !has_used_old_disk ->
       set_view(1, 1, 0, 1, 0, 0);
       crash()
     }
  :: d_step {
       crash_count < MAX_CRASHES && !has_used_old_disk && view[other].epoch == map.epoch ->
       has_used_old_disk = 1;
       disk[self] = 0;
       disk_epoch[self] = 0;
       learn_map();
       crash()
     }

  /* A probe opens a session. */
  :: d_step {
       IS_PRIMARY && !has_session[other] && view[other].primary_epoch == view[self].primary_epoch &&
       log_epoch[self] <= view[self].epoch && log_epoch[other] <= view[other].epoch ->
       has_session[other] = 1;
       has_granted[self] = 0;
       replicated[self] = 0;
       replicated_epoch[self] = 0
     }
  :: d_step { IS_LINKED -> has_lease[self] = 1; has_granted[other] = 1 }

  /* A restarted primary compares logs with its in-sync replica, or asks the aggregators and the
     master. */
  :: d_step {
       IS_LINKED && phase[self] == VERIFYING && view[self].is_replica_in_sync &&
       log_epoch[other] <= view[self].epoch ->
       if
       :: IS_LOG_LATER(other, self) -> log[self] = log[other]; log_epoch[self] = log_epoch[other]
       :: else
       fi;
       phase[self] = AWAITING_LEASE
     }
  :: d_step {
       IS_PRIMARY && !IS_CONFIRMED && IS_MAP_CURRENT && map.epoch < MAX_EPOCH &&
       (phase[self] > VERIFYING || AGREES_WITH_AGGREGATORS) ->
       map.boot[self] = boot[self];
       map.epoch++
     }
  :: d_step {
       IS_PRIMARY && phase[self] == VERIFYING && IS_CONFIRMED -> phase[self] = AWAITING_LEASE
     }
  :: d_step {
       IS_PRIMARY && phase[self] == AWAITING_LEASE && (!has_granted[self] || IS_HOLDER_FENCED) &&
       log_epoch[self] <= view[self].epoch ->
       phase[self] = COMMITTING_TAIL;
       log_epoch[self] = view[self].epoch
     }

  /* Replication. */
  :: d_step {
       IS_PRIMARY && phase[self] == SERVING && write_count < MAX_WRITES ->
       log[self] = log[self] | (1 << write_count);
       write_count++
     }
  :: d_step {
       IS_LINKED && phase[self] >= COMMITTING_TAIL ->
       log[other] = log[self];
       log_epoch[other] = log_epoch[self]
     }
  :: d_step {
       IS_LINKED && phase[self] >= COMMITTING_TAIL && STORED(other) == log[other] &&
       CONTAINS(log[self], log[other]) && STORED_EPOCH(other) == log_epoch[self] ->
       replicated[self] = STORED(other);
       replicated_epoch[self] = STORED_EPOCH(other)
     }
  :: d_step {
       IS_PRIMARY && phase[self] >= COMMITTING_TAIL && STORED(self) == log[self] &&
       STORED_EPOCH(self) == log_epoch[self] &&
       (!NEEDS_REPLICA ||
        (replicated[self] == log[self] && replicated_epoch[self] == log_epoch[self])) ->
       committed[self] = log[self];
       committed_epoch[self] = log_epoch[self];
       phase[self] = SERVING
     }

  /* An answer to a client. */
  :: d_step {
       IS_PRIMARY && phase[self] == SERVING && MAY_ANSWER && GETS_REQUESTS ->
       assert(CONTAINS(committed[self], acknowledged));
       acknowledged = committed[self]
     }

  /* The primary needs the replica first, and then asks for its admission. */
  :: d_step {
       IS_LINKED && phase[self] == SERVING && IS_CONFIRMED &&
       committed_epoch[self] == view[self].epoch && replicated_epoch[self] == view[self].epoch &&
       CONTAINS(replicated[self], committed[self]) ->
       is_joined[self] = 1;
       admission_epoch = view[self].epoch;
       admission_primary_boot = boot[self];
       admission_replica_boot = boot[other]
     }
  od
}

#ifdef NO_IN_SYNC_RULE
#define MAY_PROMOTE true
#else
#define MAY_PROMOTE map.is_replica_in_sync
#endif

active proctype master() {
end:
  do
  :: d_step { map.epoch < MAX_EPOCH && MAY_PROMOTE -> promote_replica(0) }
  /* The promotion of a restarted replica, or a planned move, which may reach the master after the
     primary has resumed. */
  :: d_step { map.epoch < MAX_EPOCH && map.is_replica_in_sync -> promote_replica(1) }
  :: d_step { routed_epoch = map.primary_epoch }
#ifdef REMOVES_AGGREGATOR
  :: d_step { removed_epoch == NOT_REMOVED -> removed_epoch = routed_epoch }
#endif
  :: d_step { map.epoch < MAX_EPOCH -> map.epoch++; map.is_replica_in_sync = 0 }
  :: d_step {
       admission_epoch == map.epoch && admission_primary_boot == map.boot[map.primary] ->
       map.is_replica_in_sync = 1;
       map.boot[1 - map.primary] = admission_replica_boot
     }
  od
}
