# One verifier on all cores

## Problem

A member runs one network on its machine, and that network's verifier was one thread: a shuffled table at 2,000,000 routes/s
had 20% decided in time. The package had 28 classes with import cycles.

## Options

| Option | Outcome |
|---|---|
| A cache for each partition | Not built: every partition would repeat the questions about transit links, and spend budget for each |
| Each link belongs to one event loop, by hash | Not built: a host with many networks would pay two hand-overs between threads for nearly every question, and gain nothing |
| One shared table. The loop that first needs a link claims it, and other loops leave a handle with the entry | Chosen. A verifier with one session never changes threads |

A reader takes no lock, because each end of a link is one word that is true by itself: epoch, directory index and answer. The
table has 16 segments, so that writers rarely meet and no growth copies more than 2 MB. Tokens and failure times are in a second
array in order of insertion, which leaves 32 bytes an entry for a verdict to read, against 48.

The clock is read once for each batch. An earlier entry rejected that, because a paused process could give stale verdicts. It
cannot if the batch was received before the clock was read: each verdict was then true at some time between its request and its
result. A call outside a batch still reads the clock.

Agrona's `DeadlineTimerWheel` was not used, and not measured. It searches a tick's slots in turn to set a timer, a reset sets
thousands for one tick, and its timer ids would need a map back to the requests. The wheel here is two links for each request id.

## Silent leakers

The first round asks the likely customers, and in a leak both guesses are the leaker. A leaker that neither answers nor refuses
used to hold the request until its deadline, so its neighbors were never asked. A request now asks for every missing answer when
60 ms plus a round trip are left, unless all replies are slow.

## Forged tokens and the subject limit

Counting a question against a session's limit only when it has no token would let forged tokens pass, since only the prover can
tell. Counting every question in flight would throttle honest routes at hubs. So a question with tokens tells the prover to refuse
unless one is valid, and only the repeat without a token is counted. A forged token costs one round trip.

The first limit gave its reserve of 2 to any path with two unproven hops. With 10% of the networks as members and no tokens, honest
paths through non-members took it. It now goes only to ends that could prove a leak together.
