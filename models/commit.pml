/* The two-phase commit of src/transaction: one transaction on three partitions, with failovers, a
 * coordinator that can die, lose replies or ask for the withdrawal of votes, resolution by the
 * anchor, and deletion of outcomes.
 *
 * Checked: no participant commits if another one drops its writes; the client's answer is true; and
 * when nothing can happen any more, no participant is open or prepared.
 *
 * With LOST_PAIR, one participant stops for ever at any moment, and the coordinator stays alive.
 * The others then end unless all their votes were counted, which needs the lost one's prepare.
 *
 * With STALE_COPY, a participant's replica fails with the prepare record after the client's answer,
 * and FORCE can take that participant back to it.
 *
 * A query and its answer are one atomic step on the participant; what the asker has learned can be
 * arbitrarily stale. A decision or a request to withdraw can arrive at any later time. A failover
 * loses the open branch, and loses or keeps the records in flight. models/pair.pml shows that a
 * partition has one primary that can answer.
 *
 * Each of these macros removes one safeguard, and the check must then fail:
 *   WITHOUT_FENCING             a query leaves an open branch alive, so a late prepare succeeds
 *   WITHOUT_RETENTION           a participant deletes its outcome once the anchor has logged it
 *   WITHOUT_EXPIRY_MARK         a deleted outcome looks like an abort to the coordinator
 *   WITHOUT_DURABLE_VOTE        a participant reports a prepare record that is still in flight
 *   WITHOUT_DURABLE_COUNT       the anchor counts a vote before the participant has logged that
 *   WITHOUT_DURABLE_WITHDRAWAL  a withdrawal takes effect while its record is still in flight
 *   WITHOUT_VOTE_RESET          a coordinator that has asked for withdrawals uses earlier votes
 *   WITHOUT_WITHDRAWAL          with LOST_PAIR: the coordinator only waits
 *   WITHOUT_POLL                with LOST_PAIR: the anchor counts before it has seen all prepared
 *   WITHOUT_STALE_MARK          with STALE_COPY: outcomes are deleted although the copy needs them
 *   WITHOUT_LATE_STALE_MARK     with STALE_COPY: they are kept only if it failed before the decision
 */

#define COUNT 3
#define ALL 7
#define ANCHOR 0
#define MAX_FAILOVER_COUNT 2

/* PREPARING, COMMITTING and ABORTING have a record in flight. ABSENT has no branch or outcome. */
mtype = { OPEN, PREPARING, PREPARED, COMMITTING, COMMITTED, ABORTING, ABSENT };
/* COUNTING and WITHDRAWING have a record in flight. */
mtype = { REVOCABLE, COUNTING, COUNTED, WITHDRAWING, WITHDRAWN };
mtype state[COUNT] = OPEN;
mtype vote[COUNT] = REVOCABLE;
bool has_expiry_mark[COUNT];
byte failover_count;
byte lost_participant = COUNT;
/* COUNT before a copy is stale, and above it afterwards. */
byte stale_participant = COUNT;
mtype stale_vote;
bool is_outcome_needed;

/* The messages that have been sent. */
bool is_commit_sent;
bool is_abort_sent;
bool is_withdrawal_sent;

/* The sets of participants that each asker has seen prepared. */
byte coordinator_votes;
byte polled_votes;
byte counted_votes;
bool is_coordinator_done;

/* History, for the assertions. */
byte logged_commits;
byte logged_counts;
bool has_visible_writes;
bool has_dropped_writes;
bool is_client_told_committed;
bool is_client_told_aborted;

#ifdef WITHOUT_DURABLE_VOTE
#define HAS_VOTED(p) (state[p] == PREPARED || state[p] == PREPARING)
#else
#define HAS_VOTED(p) (state[p] == PREPARED)
#endif
#define IS_PREPARED(p) (HAS_VOTED(p) && vote[p] != WITHDRAWING && vote[p] != WITHDRAWN)

#ifdef WITHOUT_DURABLE_COUNT
#define IS_COUNTED(p) (state[p] == PREPARED && (vote[p] == COUNTED || vote[p] == COUNTING))
#else
#define IS_COUNTED(p) (state[p] == PREPARED && vote[p] == COUNTED)
#endif

#ifdef WITHOUT_DURABLE_WITHDRAWAL
#define IS_WITHDRAWN(p) (vote[p] == WITHDRAWN || vote[p] == WITHDRAWING)
#else
#define IS_WITHDRAWN(p) (vote[p] == WITHDRAWN)
#endif

#ifdef WITHOUT_POLL
#define IS_ANCHOR_COUNTING (polled_votes != 0)
#else
#define IS_ANCHOR_COUNTING (polled_votes == ALL)
#endif

#define IS_UNKNOWN(p) (state[p] == OPEN || state[p] == ABSENT)
#define IS_ANCHOR_ALIVE (lost_participant != ANCHOR)
#define IS_VOTE_IN_FLIGHT(p) (vote[p] == COUNTING || vote[p] == WITHDRAWING)

#ifdef WITHOUT_RETENTION
#define CAN_DELETE_OUTCOME(p) (p == ANCHOR -> logged_commits == ALL : logged_commits & 1)
#else
#define CAN_DELETE_OUTCOME(p) \
  (p == ANCHOR -> logged_commits == ALL && !is_outcome_needed : state[ANCHOR] == ABSENT)
#endif

inline CheckInvariants() {
  assert(!((has_visible_writes || is_client_told_committed) &&
           (has_dropped_writes || is_client_told_aborted)))
}

inline DropBranch(p, next_state) {
  state[p] = next_state;
  has_dropped_writes = true
}

/* The effect of a query on a participant that is neither prepared nor committed. */
inline RefuseTransaction(p) {
#ifndef WITHOUT_FENCING
  if
  :: state[p] == OPEN -> DropBranch(p, ABSENT)
  :: else
  fi
#else
  skip
#endif
}

inline EndCoordinator() {
  is_coordinator_done = true;
  coordinator_votes = 0
}

/* The coordinator can die between its answer to the client and its decision. */
inline SendDecision(is_sent) {
  EndCoordinator();
  if
  :: is_sent = true
#ifndef LOST_PAIR
  :: skip
#endif
  fi
}

proctype Participant(byte p) {
end:
  do
  :: atomic {
       if
#ifdef LOST_PAIR
       :: lost_participant == COUNT ->
          lost_participant = p;
          break
#else
       /* The coordinator dies. */
       :: !is_coordinator_done -> EndCoordinator()
#endif
#ifdef STALE_COPY
       :: stale_participant == COUNT && is_client_told_committed &&
          (state[p] == PREPARED || state[p] == COMMITTING) ->
          stale_participant = p;
#ifdef WITHOUT_LATE_STALE_MARK
          is_outcome_needed = state[p] == PREPARED;
#elif !defined(WITHOUT_STALE_MARK)
          is_outcome_needed = true;
#endif
          stale_vote = (IS_VOTE_IN_FLIGHT(p) -> REVOCABLE : vote[p])
       :: stale_participant == p ->
          if
          :: skip /* The copy catches up. */
          :: state[p] = PREPARED;
             vote[p] = stale_vote;
             logged_commits = logged_commits & ~(1 << p)
          fi;
          stale_participant = COUNT + 1;
          stale_vote = 0;
          is_outcome_needed = false
#endif
       :: state[p] == OPEN -> state[p] = PREPARING
       /* The link to the coordinator fails, or the coordinator is silent. */
       :: state[p] == OPEN -> DropBranch(p, ABSENT)

       /* The oldest record in flight is committed. */
       :: state[p] == PREPARING -> state[p] = PREPARED
       :: vote[p] == COUNTING ->
          vote[p] = COUNTED;
          logged_counts = logged_counts | 1 << p
       :: vote[p] == WITHDRAWING -> vote[p] = WITHDRAWN
       :: state[p] == COMMITTING && !IS_VOTE_IN_FLIGHT(p) ->
          state[p] = COMMITTED;
          vote[p] = REVOCABLE;
          logged_commits = logged_commits | 1 << p
       :: state[p] == ABORTING && !IS_VOTE_IN_FLIGHT(p) ->
          state[p] = ABSENT;
          vote[p] = REVOCABLE

       /* A failover loses the records in flight. */
       :: state[p] == PREPARING && failover_count < MAX_FAILOVER_COUNT ->
          failover_count++;
          DropBranch(p, ABSENT)
       :: (state[p] == COMMITTING || state[p] == ABORTING || IS_VOTE_IN_FLIGHT(p)) &&
          failover_count < MAX_FAILOVER_COUNT ->
          failover_count++;
          state[p] = PREPARED;
          vote[p] = (IS_VOTE_IN_FLIGHT(p) -> REVOCABLE : vote[p])

       /* A decision arrives, or the anchor reports it. The locks are free before it is logged. */
       :: state[p] == PREPARED &&
          (is_commit_sent || (IS_ANCHOR_ALIVE && state[ANCHOR] == COMMITTED)) ->
          state[p] = COMMITTING;
          has_visible_writes = true
       :: (state[p] == PREPARED || state[p] == PREPARING) && is_abort_sent -> DropBranch(p, ABORTING)
       :: state[p] == PREPARED && IS_ANCHOR_ALIVE && IS_UNKNOWN(ANCHOR) ->
          RefuseTransaction(ANCHOR);
          DropBranch(p, ABORTING)

       /* The first of the two requests settles the vote. */
       :: state[p] == PREPARED && vote[p] == REVOCABLE && IS_ANCHOR_COUNTING -> vote[p] = COUNTING
       :: state[p] == PREPARED && vote[p] == REVOCABLE && is_withdrawal_sent -> vote[p] = WITHDRAWING
       :: state[p] == PREPARED && IS_WITHDRAWN(p) -> DropBranch(p, ABORTING)

       /* The sweep. The coordinator's own release of an outcome needs more, and comes later. */
       :: state[p] == COMMITTED && CAN_DELETE_OUTCOME(p) ->
          state[p] = ABSENT;
#ifndef WITHOUT_EXPIRY_MARK
          has_expiry_mark[p] = true
#endif

       /* The coordinator gets a vote or the answer to a query. */
       :: !is_coordinator_done && (is_withdrawal_sent -> IS_COUNTED(p) : IS_PREPARED(p)) &&
          !(coordinator_votes & 1 << p) ->
          coordinator_votes = coordinator_votes | 1 << p
       :: !is_coordinator_done && (coordinator_votes == ALL || state[p] == COMMITTED) ->
          is_client_told_committed = true;
          SendDecision(is_commit_sent)
       :: !is_coordinator_done && (IS_UNKNOWN(p) || state[p] == ABORTING) && !has_expiry_mark[p] &&
          !(coordinator_votes & 1 << p) ->
          RefuseTransaction(p);
          is_client_told_aborted = true;
          SendDecision(is_abort_sent)
#ifndef WITHOUT_WITHDRAWAL
       :: !is_coordinator_done && !is_withdrawal_sent ->
#ifndef WITHOUT_VOTE_RESET
          coordinator_votes = 0;
#endif
          is_withdrawal_sent = true
#endif

       /* The anchor resolves. Once it has an answer, it acts on it whatever has happened since. */
       :: IS_ANCHOR_ALIVE && state[ANCHOR] == PREPARED && polled_votes == 0 ->
          polled_votes = 1 << ANCHOR
       :: IS_ANCHOR_ALIVE && polled_votes != 0 && IS_PREPARED(p) && !(polled_votes & 1 << p) ->
          polled_votes = polled_votes | 1 << p
       :: IS_ANCHOR_ALIVE && IS_COUNTED(p) && !(counted_votes & 1 << p) ->
          counted_votes = counted_votes | 1 << p
       :: IS_ANCHOR_ALIVE && polled_votes != 0 && !is_commit_sent &&
          (counted_votes == ALL || state[p] == COMMITTED) ->
          is_commit_sent = true
       :: IS_ANCHOR_ALIVE && polled_votes != 0 && !is_abort_sent &&
          (IS_UNKNOWN(p) || state[p] == ABORTING) && !(counted_votes & 1 << p) ->
          RefuseTransaction(p);
          is_abort_sent = true
       fi;
       CheckInvariants()
     }
  od
}

init {
  byte p;
  atomic {
    for (p : 0 .. COUNT - 1) {
      run Participant(p)
    }
  }
  timeout;
  for (p : 0 .. COUNT - 1) {
#ifdef LOST_PAIR
    assert(p == lost_participant || state[p] == ABSENT || state[p] == COMMITTED ||
           (polled_votes == ALL && (logged_counts | 1 << lost_participant) == ALL))
#else
    assert(state[p] == ABSENT)
#endif
  }
}
