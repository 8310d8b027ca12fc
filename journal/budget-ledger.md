# The budget's ledger and its cost on the critical path

Timings are from a throwaway harness around `Budget.admit`, on the 32-core development machine beside other builds.
They guided the choices and are not published figures.

## Problem

A guess must be durable before its answer leaves. If only guesses waited for the disk, a reply's latency would say
whether its subject is a neighbor, and with it who the customers and peers are. Admission also runs for every question,
millions of times a second, with one hub's budget hit from every core.

## The barrier

| Option | Outcome |
|---|---|
| Wait only when charged | Rejected: the difference is a whole `fdatasync`. The control row of `bench collusion` shows that a gap of this size is read reliably from one sample |
| A fixed delay on all answers | Rejected: it must exceed the slowest `fdatasync`, or the tail leaks |
| The ledger in the node's SQLite store | Rejected without measuring: an empty transaction writes nothing, and a dummy one does not touch the same pages as a real one |
| An append-only file with dummy records | Rejected: 4 MB/s of growth at 1,000 commits/s, and each append also syncs the inode |
| **Overwrite the tail page of a preallocated journal** | Chosen. The same 4 KiB write and `fdatasync` for every commit; the tail advances only if the page has content. Barrier p50 0.58 and 0.63 ms, p99.9 1.4 and 4.3 ms in two runs, with a 0.2 ms start delay included |

The start delay counts from the arrival of the first waiting question. Without it the commit would begin later by the
CPU time of the charge. `provider` answers skip the barrier, since they say what the latency would.

A torn tail page loses only what was not acknowledged. Each page names the first page of its commit, so an unreadable
page followed by a later commit is corruption, and the ledger counts as lost.

## Admission cost

One hub with 6,000 neighbors, 800 distinct queriers for each (so every counter is in its large stage, 3 MB in all), 8
threads, CPU ns per question. Each includes issuing the answer token.

| Question | Sorted arrays, `AtomicLongArray` | Linear probing, plain arrays |
|---|---|---|
| Link token | 275 | 282 |
| No token, `provider` | 490 | 417 |
| No token, held for the barrier | 579 | 426 |

The two changes were measured together. The cost on one thread is the same or higher, so nothing is contended. Questions
with a token allocate nothing; held answers come from a pool of 4,096 per event loop and allocate beyond it.

## Counting queriers for `public_threshold`

An exact set costs 4 KB for each of 580,000 neighbor entries. HyperLogLog or a sampled 64-bit bitmap costs little but errs
by about 15% in both directions, and erring upwards exempts a link early. A plain bitmap's count of set bits is a lower
bound, so it needs no secret hash and one querier cannot inflate it. It starts as one `long` and grows to 4,096 bits
after about 45 queriers. In 200 seeded trials a threshold of 1,000 was reached between 1,000 and 1,300 queriers.
Only questions without a token count: a link whose routes carry tokens needs no exemption and should not become
enumerable.

## Rollback detection

Wrong first idea: publish the ledger's entry count. The log is public, so asking about a subject and watching for a
checkpoint would show whether it was charged. The checkpoint is a separate counter that follows any use of the barrier.
Its interval grows with the host count, since every mirror fetches every checkpoint; guesses within the last interval
can be lost to a rollback. A network that has a commitment but no entry in the ledger counts as spent, which covers an
empty disk and a move to another host without any checkpoint.

Second wrong idea: rebuild the token buckets from the guesses of the last 30 days. Under continuous guessing those arrive
at exactly the refill rate, so the replay finds the bucket nearly full again. The ledger stores each bucket's level.

## Second design: a charge waits for the log

The barrier above is gone: charges may now be visible (charged-quarter.md), so only a charged answer waits.

The interval between checkpoints was a hole. With two of three replicas paused, a spent budget and a restart on a copy of
the disk answered 40 guesses and showed `open`. With 40,000 hosts the interval was 33 minutes even with the log up.

| Option | A restart on an old copy refills | Decision |
|---|---|---|
| Refuse once the periodic checkpoint is late | The whole budget: one burst spends it before anything is late | Rejected |
| Hold only the charged answer for the log | The whole budget in effect: the missing `provider` answers are the information | Rejected |
| A counter outside the data directory | Nothing in one boot, everything after a reboot | Rejected |
| **Hold the charged answer, and postpone the network's other questions without a token meanwhile** | One charge, whose answer was never sent | Chosen |

It costs a log append for each charge, at most 8 a network in 30 days, shared among the networks of a host. Honest routes
over listed links are never charged. A log outage closes a budget only after someone has been charged during it.

## Standbys

| Option | Decision |
|---|---|
| One counter, agreed among the hosts | Rejected: a question would wait for a partner, and a partition would close both sides |
| **Fixed shares** | Chosen. A bucket stores the time at which it is full again, which is a spent fraction, so a change of the host count needs no conversion |

A partner keeps a copy of each host's ledger with its checkpoint number, and the log says whether that copy is current.

Wrong first idea: replicate `budget reset` as a counter. A host on an old disk catches up to a reset that is older than
its lost charges, and refills. The state holds the reset's wall time, and a lost ledger accepts only a reset made after
the loss was found. Answer tokens moved from the ledger's clock to the wall clock, since each host's ledger clock differs.
