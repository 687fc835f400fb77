/* The decision of a transaction after FORCE (src/transaction/recovery): one transaction on three
 * partitions, of which any subset returns to an earlier disk image. Survivors can have deleted the
 * outcome and released the log segment with it. The master can fail during the recovery.
 *
 * Checked, unless the recovery reports the transaction as in doubt:
 *   - no participant commits while another one drops its prepared writes;
 *   - a transaction whose client got error 1213 is committed nowhere;
 *   - an acknowledged transaction whose prepare records all survive is dropped nowhere.
 *
 * A message that was sent can arrive at any later time, and repeatedly. models/commit.pml covers
 * failovers and records in flight, so a partition changes its state atomically here.
 *
 * Each of these macros removes one safeguard, and the check must then fail:
 *   WITHOUT_FREEZE_AT_START   a forced partition resolves its prepared branch as usual
 *   WITHOUT_SURVIVOR_FREEZE   a survivor accepts decisions after the recovery has inspected it
 *   WITHOUT_WITHHELD_ANSWER   a forced partition at once reports a lost branch as absent
 *   WITHOUT_EXPIRY_MARK       it later reports that branch as aborted to the coordinator
 *   WITHOUT_LOG_SEARCH        the recovery reads only stored outcomes
 *   WITHOUT_GAP_REPORT        a gap in a log counts as the absence of a commit record
 *   WITHOUT_PREPARED_RULE     only a commit record commits the transaction
 *   WITHOUT_REGISTRY          the client gets 1213 before the withdrawal is stored outside the pair
 *   WITHOUT_REGISTRY_SEAL     the registry accepts a withdrawal after the recovery has read it
 */

#define COUNT 3
#define ALL 7
#define BIT(index) (1 << (index))

/* ABSENT has no record of the transaction. DROPPED has aborted its prepared branch. */
mtype = { OPEN, ABSENT, PREPARED, COUNTED, COMMITTED, DROPPED };
/* Where a committed partition has its outcome. */
mtype = { IN_METADATA, IN_LOG, RELEASED };
mtype = { NONE, COMMIT, ABORT };

mtype branch[COUNT] = OPEN;
mtype disk_image[COUNT] = ABSENT;
mtype outcome[COUNT] = IN_METADATA;
mtype client_result = NONE;
mtype decision = NONE;

/* Sets of partitions. */
byte imaged, forced, voted, counted, frozen, inspected, found_prepared;

bool sent_commit, sent_abort, sent_withdrawal, knows_withdrawal;
bool is_withdrawal_registered, is_registry_read;
bool found_commit, found_abort, found_gap, is_reported, is_resolved;

#define IS_PREPARED(index) (branch[index] == PREPARED || branch[index] == COUNTED)
#define EXISTS(state) (branch[0] == state || branch[1] == state || branch[2] == state)
#define IS_COMMITTED_EVERYWHERE \
  (branch[0] == COMMITTED && branch[1] == COMMITTED && branch[2] == COMMITTED)
#define ACCEPTS_DECISION (IS_PREPARED(id) && !(frozen & BIT(id)))
#define HAS_STORED_OUTCOME (branch[id] == COMMITTED && outcome[id] == IN_METADATA)
#define KNOWS_NOTHING (branch[id] != OPEN && !IS_PREPARED(id) && !HAS_STORED_OUTCOME)

#ifdef WITHOUT_WITHHELD_ANSWER
#define ANSWERS_ABSENT KNOWS_NOTHING
#else
#define ANSWERS_ABSENT (KNOWS_NOTHING && (is_resolved || !(forced & BIT(id))))
#endif

/* The coordinator then reports error 1180, which promises nothing. */
#ifdef WITHOUT_EXPIRY_MARK
#define ANSWERS_EXPIRED (branch[id] == COMMITTED)
#else
#define ANSWERS_EXPIRED (branch[id] == COMMITTED || (forced & BIT(id)))
#endif

inline inspect_partition() {
  inspected = inspected | BIT(id);
  if
  :: IS_PREPARED(id) ->
#ifndef WITHOUT_SURVIVOR_FREEZE
     frozen = frozen | BIT(id);
#endif
     found_prepared = found_prepared | BIT(id)
  :: branch[id] == OPEN -> branch[id] = ABSENT
  :: branch[id] == DROPPED -> found_abort = true
  :: HAS_STORED_OUTCOME -> found_commit = true
#ifndef WITHOUT_LOG_SEARCH
  :: branch[id] == COMMITTED && outcome[id] == IN_LOG -> found_commit = true
#endif
#ifndef WITHOUT_GAP_REPORT
  :: branch[id] == COMMITTED && outcome[id] == RELEASED -> found_gap = true
#endif
  :: else
  fi
}

active [COUNT] proctype RunPartition() {
  byte id = _pid;
end:
  do
  :: d_step { branch[id] == OPEN -> branch[id] = PREPARED }
  :: d_step { branch[id] == OPEN -> branch[id] = ABSENT }
  :: d_step {
       forced == 0 && (imaged & BIT(id)) && branch[id] != OPEN -> disk_image[id] = branch[id]
     }

  /* Two-phase commit, with the coordinator or the anchor. */
  :: d_step { ACCEPTS_DECISION -> voted = voted | BIT(id) }
  :: d_step { ACCEPTS_DECISION -> branch[id] = COUNTED; counted = counted | BIT(id) }
  :: d_step {
       ACCEPTS_DECISION && branch[id] == PREPARED && sent_withdrawal ->
       branch[id] = DROPPED;
       knows_withdrawal = true;
       sent_abort = true
     }
  :: d_step { ACCEPTS_DECISION && sent_commit -> branch[id] = COMMITTED }
  :: d_step { ACCEPTS_DECISION && sent_abort -> branch[id] = DROPPED }
  :: d_step { ANSWERS_ABSENT -> sent_abort = true }
  :: d_step {
       ANSWERS_ABSENT && !ANSWERS_EXPIRED && !sent_withdrawal && client_result == NONE ->
       client_result = ABORT
     }
  :: d_step { HAS_STORED_OUTCOME -> sent_commit = true }
  :: d_step { HAS_STORED_OUTCOME && IS_COMMITTED_EVERYWHERE -> outcome[id] = IN_LOG }
  :: d_step { outcome[id] == IN_LOG -> outcome[id] = RELEASED }

  /* The requests of the recovery. */
  :: d_step { forced != 0 && !(inspected & BIT(id)) -> inspect_partition() }
  :: d_step {
       decision != NONE && IS_PREPARED(id) ->
       branch[id] = (decision == COMMIT -> COMMITTED : DROPPED)
     }
  od
}

active proctype RunCoordinator() {
end:
  do
  :: d_step { counted == ALL -> sent_commit = true } /* The anchor's decision. */
  :: d_step { client_result == NONE -> sent_withdrawal = true }
  :: d_step {
       client_result == NONE && (counted == ALL || (voted == ALL && !sent_withdrawal)) ->
       sent_commit = true;
       client_result = COMMIT
     }
  :: d_step {
#if defined(WITHOUT_REGISTRY_SEAL) || defined(WITHOUT_REGISTRY)
       client_result == NONE && knows_withdrawal ->
#else
       client_result == NONE && knows_withdrawal && !is_registry_read ->
#endif
#ifndef WITHOUT_REGISTRY
       is_withdrawal_registered = true;
#endif
       client_result = ABORT
     }
  od
}

inline force_partitions() {
  forced = imaged;
  for (index : 0 .. COUNT - 1) {
    if
    :: forced & BIT(index) ->
       branch[index] = disk_image[index];
       outcome[index] = IN_METADATA
    :: else
    fi;
    disk_image[index] = ABSENT
  }
#ifndef WITHOUT_FREEZE_AT_START
  frozen = forced;
#endif
  index = 0
}

active proctype RunMaster() {
  byte index;
end:
  do
  /* The partitions are symmetric, because any answer can cause a decision. */
  :: d_step { imaged == 0 -> imaged = 1 }
  :: d_step { imaged == 0 -> imaged = 3 }
  :: d_step { imaged == 0 -> imaged = ALL }
  :: d_step { forced != imaged -> force_partitions() }
  :: d_step { decision == NONE && found_commit -> decision = COMMIT }
  :: d_step { decision == NONE && !found_commit && found_abort -> decision = ABORT }
  :: d_step {
       decision == NONE && !found_commit && !found_abort && inspected == ALL ->
       is_registry_read = true;
#ifdef WITHOUT_PREPARED_RULE
       decision = ABORT;
#else
       decision = (found_prepared == ALL && !is_withdrawal_registered -> COMMIT : ABORT);
#endif
       /* No outcome is deleted while a survivor is prepared. */
       is_reported = is_reported || (found_gap && (found_prepared & ~forced) == 0)
     }
  :: d_step {
       inspected == ALL && !EXISTS(PREPARED) && !EXISTS(COUNTED) -> is_resolved = true
     }
  :: d_step {
       !is_resolved -> /* A new master starts again. */
       decision = NONE;
       inspected = 0;
       found_prepared = 0;
       found_commit = false;
       found_abort = false;
       found_gap = false
     }
  :: d_step {
       !is_reported ->
       assert(!(EXISTS(COMMITTED) && EXISTS(DROPPED)));
       assert(!(client_result == ABORT && EXISTS(COMMITTED)));
       assert(!(client_result == COMMIT && EXISTS(DROPPED) && !EXISTS(ABSENT)))
     }
  od
}
