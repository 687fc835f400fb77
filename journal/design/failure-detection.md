# Failure detection

## Problem

A silent leaf's partitions should serve again within 2 s, yet a saturated machine, a paused master
or one bad link must cause no promotion. All 240 nodes together may use 2 cores when idle.

## Options for the second opinion

| Option | Verdict |
|---|---|
| The shards' own timeouts | They fire under overload, exactly when a promotion does most harm. They now only trigger a probe |
| Standing heartbeats between partners' control threads | Would double the idle traffic, and say nothing about aggregators, spares or a whole pair. Not built |
| Probes on demand, as in SWIM | Chosen. No idle cost; the probe starts after 250 ms and has its answer by 600 ms |

Heartbeats to the master alone cost 0.39-0.46 cores for 240 nodes, about 180 µs for each heartbeat
with its answer, so the idle cost was worth avoiding.

A closed port needs no timeout: two failed connection attempts by two witnesses decide it.

| 240 nodes, three runs | Decision | Outage |
|---|---|---|
| SIGKILL | 0.01 s | 0.59-0.61 s |
| SIGSTOP | 0.51-0.60 s | 0.64-0.80 s |
| SIGSTOP of leaf and master | 1.44-1.46 s | 1.53-1.59 s |

The outage after a kill is the dead leaf's lease, so a shorter silence timeout would gain only about
0.1 s. A closed loop of 2,000 connections for 45 s on that cluster, with a load average of 64 on 32
cores, caused no promotion.

## What was wrong at first

3,400 random runs passed the first version, because they check safety and recovery, and a needless
promotion breaks neither. Scripted tests that count promotions found the first two faults; reading
the rules again found the third.

- **A shared disk resumes.** The rule was "stalled for 700 ms while the partner is not stalled". When
  all disks stalled and resumed, whichever leaf reported recovery first had its partner declared
  failed: two of four leaves. A leaf now counts as stalled for 500 ms longer.
- **Evidence from before a return.** During a staggered restart, a leaf's probes of its partner had
  failed for a second. The partner's first heartbeat turned that into "both reach the master but not
  each other", and the healthy leaf was given up. Link rules now wait 600 ms after either returns.
- **Only the partner could veto.** A master that loses its links to all leaves cannot ask partners,
  and would have declared every leaf down after 3 s. Any witness can veto now, and only the partner
  can overrule it.
- **Silence from the master's own cut.** One run of `overlapping-faults` on 6 leaves had a healthy leaf
  declared down. The master plans no probes without a quorum, so on regaining it, it could decide on
  the reports of nodes that had been cut off too, before any other witness had been asked. That is the
  likely cause; the logs do not prove it. It now waits 600 ms after such a gap. A scripted
  test of that order fails over all four leaves without the wait.

Giving up one of two partners that lose each other could oscillate: the loser is up at its next
heartbeat. Instead of a hold-down timer, the master keeps asking the same witness, so the leaf is down
exactly as long as the link is. A 20 s cut gives one event.

## A restart at new addresses

An unrelated timer changed the simulator's random numbers, and the test that restarts all nodes at new
addresses never got a master. A node dialed its join addresses only while nobody answered it, so a voter
that reached one seed never tried the candidate again. A node without a master now keeps dialing the join
addresses that its map lacks, at random times. The test has 20 seeds instead of one.
