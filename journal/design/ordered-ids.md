# Ordered AUTO_INCREMENT values

## Problem
With [blocks](auto-increment.md), one client that inserted sequentially through three aggregators got values out of order. A consumer of
`id > last_id` read 1,115 of 3,000 rows, and on MySQL all. An insert that starts after another was acknowledged must get a higher value.
It must also not wait for a failover of another pair, which takes 0.6 s for a frozen leaf.

## Options
These were compared on paper; only the last was built.

| Option | Defect |
|---|---|
| One counter in one partition | Its pair stops all inserts |
| A majority of counters, with compare-and-swap | Forty aggregators would keep refusing each other. Without a majority, no value is known to be unique |
| A leader that gets extents from a majority | The same without a majority |
| Timestamps | Not dense, and need 64 bits |
| A lease on the current stripe instead of reads | Saves the reads, but each new stripe waits out a lease while any allocator is down |
| The owner of a stripe orders its values, and quorums order the stripes | Chosen |

## The protocol
`execution/sequences/ordered_claim.h` states the invariant. A claim is one write at the owner of the current stripe, in parallel with four reads
that show that no later stripe has been opened. Opening a stripe raises four allocators. Uniqueness still rests on the owners alone, so an insert
can go on without a quorum.

- **Five readers and four writers,** not the reverse. A cluster of two pairs has four allocators on each. While one pair is unavailable, the
  other still forms a write quorum, so the order resumes above its values.
- **Stripes of at most 16,384 values.** A slow owner costs the rest of its stripe. With the 2^20 of unordered sequences, 2,000 slow answers would
  use up an `INT`.
- **An owner is skipped only if another allocator can commit.** After 0.1 s or an error, the others get a write that changes nothing. Otherwise
  overload, or a slow disk that all leaves share, would skip a stripe for each batch. The first version then gave the owner another 0.1 s, and left a gap
  when all disks took 230 ms, because the owner's write had queued behind another. It now also gets twice the time of the probe.
- **Reads are hedged after 10 ms,** before the wait for the owner, so that the two waits overlap.
- **A range that spans stripes** raises their owners to its end at once, and is valid if none had started its part. After lost races it starts
  further ahead, so that a large statement cannot starve.
- **One batch at a time for each process.** With one for each thread, 40 aggregators of 8 threads would send about one write for each value.
- **Explicit values raise the owner exactly.** Raising it further, as blocks do, would leave a gap. Values below the table's start value need no
  write, which covers the load of a dump.

## Changing the mode
The modes give a value to different owners from 262,144 on. Between them, the mode *changing* hands out a value only with the consent of both of its
owners, so it can run beside either. Once the old mode is fenced, the job raises all allocators to the highest. Keeping the large stripes for altered
tables would have needed no job, but would have left them with the large skips.

## Measured
`python3 -m bench.auto_increment`: 2 aggregators, 4 leaves and the clients on 8 cores, with a disk that other work shared. The ranges are of three
alternating runs in a closed loop.

| Load | `ORDERED`, ids/s | `UNORDERED`, ids/s | Unused ids, ordered and unordered |
|---|---|---|---|
| 1 connection, 1 row | 578 to 625 | 1,085 to 1,209 | 0%, 0% |
| 256 connections, 1 row | 20,500 to 22,700 | 38,200 to 58,900 | 0.5%, 7% |
| 64 connections, 100 rows | 490,000 to 547,000 | 592,000 to 755,000 | 2%, 56% |

The aim was 500,000 ids/s for one table. Long statements reach about that. A single-row insert waits for two commits instead of one, and on average
for half of the previous batch, which predicts the factor of 2 to 2.5 in a closed loop. A second batch in flight could save that half; it was not tried.
The rate of single-row inserts from 40 aggregators was not measured.

In the simulator, a frozen leaf delays an insert on another pair once, by less than 0.3 s. With three pairs, no such insert gets the warning. With two,
some do, because the frozen leaf's partner also stops answering reads until the failover.
