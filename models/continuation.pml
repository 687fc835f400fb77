/*
 * A pair that restarts without a master continues its epoch (docs/internals/replication.md). Its primary has
 * two disks here, one copied from the other, and can start from either. So equal positions need not
 * hold equal records. restart.pml has the restarts that begin an epoch.
 *
 * Property: a serving primary has every acknowledged write.
 *
 * With NO_FORK_CHECK the logs are compared only by position, and the verifier must find a violation.
 */
#define MAX_RECORDS 8
#define MAX_BOOTS 4
#define MAX_WRITES 3

/* A record is the bit of a write, or this plus the number of the boot that continues the epoch. */
#define CONTINUATION 128
#define REPLICA 2

typedef Log {
  byte length;
  byte writes;
  byte record[MAX_RECORDS]
};

Log log[3]; /* The primary's two disks, and the replica's. */
bit disk;
bit has_image;
byte boot;
byte write_count;
byte acknowledged;

mtype = { VERIFYING, COMMITTING_TAIL, SERVING, DIVERGED };
mtype phase = SERVING;

inline append(owner, value) {
  log[owner].record[log[owner].length] = value;
  log[owner].writes = log[owner].writes | (value < CONTINUATION -> value : 0);
  log[owner].length++
}

inline copy_record(target, source) {
  append(target, log[source].record[log[target].length])
}

inline copy_tail(target, source) {
  do
  :: log[target].length < log[source].length -> copy_record(target, source)
  :: else -> break
  od
}

/* The primary sends a record while it syncs it, so a crash can leave it only on the replica. */
inline lose_last_record() {
  log[disk].length--;
  index = log[disk].record[log[disk].length];
  log[disk].writes = log[disk].writes & ~(index < CONTINUATION -> index : 0);
  log[disk].record[log[disk].length] = 0;
  index = 0
}

inline compare_continuations() {
#ifndef NO_FORK_CHECK
  for (index : 0 .. MAX_RECORDS - 1) {
    if
    :: index < log[disk].length && index < log[REPLICA].length &&
       log[disk].record[index] != log[REPLICA].record[index] &&
       (log[disk].record[index] | log[REPLICA].record[index]) >= CONTINUATION ->
       phase = DIVERGED
    :: else
    fi
  }
#endif
  index = 0
}

active proctype pair() {
  byte index;
  bit is_synced = 1;
end:
  do
  :: d_step { !has_image && is_synced -> copy_tail(1, 0); has_image = 1 }
  :: d_step { is_synced = 1 }
  :: d_step {
       boot < MAX_BOOTS ->
       if
       :: !is_synced -> lose_last_record()
       :: else
       fi;
       is_synced = 1;
       boot++;
       phase = VERIFYING
     }
  :: d_step { phase == VERIFYING && has_image -> disk = 1 - disk }
  :: d_step {
       phase == VERIFYING ->
       compare_continuations();
       if
       :: phase == VERIFYING ->
          copy_tail(disk, REPLICA);
          append(disk, CONTINUATION + boot);
          is_synced = 0;
          phase = COMMITTING_TAIL
       :: else
       fi
     }
  :: d_step {
       phase == SERVING && write_count < MAX_WRITES ->
       append(disk, 1 << write_count);
       is_synced = 0;
       write_count++
     }
  :: d_step {
       (phase == COMMITTING_TAIL || phase == SERVING) && log[REPLICA].length < log[disk].length ->
       copy_record(REPLICA, disk)
     }
  :: d_step {
       (phase == COMMITTING_TAIL || phase == SERVING) && is_synced &&
       log[REPLICA].length == log[disk].length ->
       phase = SERVING;
       assert((log[disk].writes & acknowledged) == acknowledged);
       acknowledged = log[disk].writes
     }
  od
}
