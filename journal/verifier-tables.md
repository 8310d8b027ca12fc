# The verifier's tables and passes

## Problem

In 0.4.0 the verifier's bookkeeping took 5.6 of a question's 14.3 µs, against 0.9 µs in a bare prototype. The goal is 1.3. No method had over 5%, and
[two](verifier-memory.md) [rewrites](batch-pipeline.md) had found that prefetching gains 1%. A watched route took 69 bytes, so a node of 8 GiB stopped at 17,400,000.

**The goals for speed are missed.** A cold question's bookkeeping fell by about 30% where memory is slow, and by 0.6 to 0.8 µs in a lab on an idle machine; the goal needs 77%.
Where the tables fit the processor's caches it gained nothing, and **the highest rate of the whole system has not risen.** The goal for memory is met, in one process.

[verifier-instructions.md](verifier-instructions.md) continues this, and corrects its diagnosis.

## Method

A throwaway harness drove one event loop of the real verifier in virtual time, at 40,000 networks, with the hash and the cipher replaced by stubs that only read their inputs.
It checked the sum of the verdicts against the oracle. `benchmarks/run ColdVerifier` is the kept form of it, with real proofs.

| Traffic | |
|---|---|
| Resets | 20 cold verifiers, 10,000 routes each, 5 of each in a round, answers three rounds later; 1.3 questions a route |
| Shuffled, grouped | One cold verifier gets 1,000,000 routes with link tokens, shuffled or with each path's routes together |
| Warm | The same paths as single requests, with every answer cached |

The machine was a virtual AMD EPYC (family 26) at load averages of 25 to 100. The same code took 2.2 and 4.3 µs in two processes at one time. So the versions ran in one process,
each in its own class loader, alternating on one thread. A ratio below is the median of 5 to 13 such pairs. Single pairs differ from it by up to 40%, and **a difference under 10% means nothing.**
About a tenth of each figure is the harness.

## What a miss costs

| One random load from 32 MB, in C | ns |
|---|---|
| Dependent on the previous one (the same from 2 MB on: the shared third cache held nothing) | 182 |
| Independent, in a loop of 5 instructions | 13 |
| With 10 further loads, or 5 stores, in the loop | 28 |
| With 40 further arithmetic instructions | 57 |
| With a mispredicted branch | 16 |

**So a prefetching loop may do nothing else.** The core sees about 200 instructions ahead, and one Java accessor with its bounds checks has 10 to 20. That is probably why earlier attempts gained so little.
My first one hashed each link in the loop that loaded it, and gained 8 to 17%.

## Changes

Each row includes those above it. The figures are times, with 0.4.0 as 1.

| Change | Resets | Shuffled | Grouped | Warm |
|---|---|---|---|---|
| 0.4.0, in ns | 3,700 to 4,700 a question | 1,080 to 1,550 a route | 340 | 230 to 450 |
| A new path is read once, not twice. Links, roots and waiting paths are prefetched for 64 paths | 0.76 | 0.99 | | 1.20 |
| The updates of all sessions share a queue, and prefetch their indexes; pure prefetching loops; tokens are assigned through a table of positions; smaller records | 0.64 | 0.91 | | 1.24 |
| A path stores its citations, so a further route reads no link | 0.68 | 0.62 | 1.30 | 1.21 |
| A route that repeats the previous one's path and communities is neither hashed nor looked up. Single requests bypass the queue | 0.70 | 0.56 | 0.77 | 1.08 |

The third row made grouped tables slower, which is the order in which routers send them. I had timed only shuffled ones until then.

`bench mass-reset --networks 15000 --seed 7 --rate 1000000,2200000 --duration 2` on 32 otherwise idle cores, 7b960b36 against b640cb2c (the third row, and the fix below), alternately.
No verdict was wrong. In a third pair the virtual cores waited 912 and 1,235 s for real ones, and both versions collapsed.

| | Before | After |
|---|---|---|
| Wait of the virtual cores, s | 58, 0.9 | 6, 0.7 |
| Hosts' µs a question at 1,000,000/s | 14.21, 13.80 | 13.53, 13.25 |
| Hosts' µs a question at 2,200,000/s | 11.46, 11.05 | 10.82, 10.28 |
| In time at 2,200,000/s | 1,490,000, 1,574,000/s | 1,543,000, 1,680,000/s |
| p99.9 at 1,000,000/s, ms | 178, 166 | 97, 87 |
| `WarmVerdict`, million paths/s | 6.2, 7.0 | **4.9, 4.6** |

That loss made single requests bypass the queue again. One network's cache fits an idle machine's third cache, where batching only adds instructions.

The final form (15d3b2fc) against 7b960b36 on such an idle machine, three alternating runs, with 1 to 5 s of wait in each. The tables of these runs are small, and the times include the cryptography:

| | Before | After |
|---|---|---|
| `ColdVerifier -p networkCount=10000`, resets, ns a route | 5,361, 5,311, 5,246 | 4,903, 5,405, 5,211 |
| The same, a grouped table | 365, 520, 413 | 378, 462, 439 |
| `WarmVerdict -p networkCount=15000`, million paths/s | 7.3, 5.6, 7.1 | 6.2, 6.4, 5.8 |

**That shows no gain, and warm verdicts may have lost a tenth.** The prefetching removes waits and adds instructions. I had tuned on a machine whose load made every miss a miss to memory.

That form also stores a slot's owner once for consecutive slots. A profile of a lab put 4.2% of a host's time in a method that runs four times a second, which I take for G1's
barrier code, laid out next to it. That is a guess, and the change was not timed by itself.

## The whole system against 0.4.0

`bench mass-reset --networks 40000 --seed 9173 --rate 300000,900000,1100000,1300000,1550000,1900000 --duration 3` on 32 otherwise idle cores of an AMD EPYC, JDK 17.
3ab47e1d and 32a2f3f0 ran alternately, three times each. The latter also has the new admission of streams and the changes to relays. No verdict was wrong.
The virtual cores waited 29, 26 and 4 s for real ones with 0.4.0, and 14, 20 and 1 s with 32a2f3f0.

| Updates/s | Version | In time, % | p99.9, ms | µs a question |
|---|---|---|---|---|
| 300,000 | 0.4.0 | 100, 100, 100 | 92, 77, 89 | 25.3, 25.0, 24.2 |
| | 32a2f3f0 | 100, 100, 100 | **18, 19, 13** | 27.6, 27.6, 24.7 |
| 900,000 | 0.4.0 | 100, 100, 100 | 49, 56, 57 | 16.5, 17.1, 16.1 |
| | 32a2f3f0 | 100, 100, 100 | 57, 57, 45 | 17.1, 17.5, 16.5 |
| 1,100,000 | 0.4.0 | 100, 100, 100 | 90, 92, 98 | 15.0, 15.5, 15.3 |
| | 32a2f3f0 | 100, 100, 100 | 113, 67, 79 | 15.5, 15.4, 15.5 |
| 1,300,000 | 0.4.0 | 100, 100, 100 | 138, 95, 75 | 14.0, 14.2, 13.3 |
| | 32a2f3f0 | **99.86**, 100, 100 | 160, 118, 81 | 14.5, 14.4, 14.0 |
| 1,550,000 | 0.4.0 | **91.4**, 100, 100 | 295, 144, 123 | 14.0, 13.3, 12.5 |
| | 32a2f3f0 | 100, 100, 100 | 137, 158, 119 | 13.2, 13.3, 13.0 |
| 1,900,000 | 0.4.0 | 58.9, 90.2, 98.8 | 489, 215, 190 | 15.1, 13.0, 11.7 |
| | 32a2f3f0 | 86.1, 89.2, 94.5 | 251, 218, 198 | 13.2, 12.9, 11.9 |

**Both pass 1,550,000/s and miss 1,900,000/s.** The tail at 300,000/s is a fifth, and still above the goal of 10 ms. Up to 1,300,000/s a question costs about 0.4 µs more, and 1.8 at 300,000/s.
So the 0.6 to 0.8 µs above are either spent by other changes, or were not gained at 40,000 networks. No run separates the two.

| 32a2f3f0, ranges of three runs, and of two at 1,900,000/s | 1,550,000/s | 1,900,000/s |
|---|---|---|
| Limit at 2.0 µs a question, ms, of 3,000 offered | 354 | 423 to 434 |
| Hosts finished, ms: half; 90% and last | 3,005 to 3,006; 3,006 to 3,011 | 3,016 to 3,065; 3,032 to 3,175 |
| Hosts' loops, %: computing; sending; on disk | 73 to 75; 4; 0 | 82 to 83; 3 to 4; 0 |
| Their waits, %: for a core; answers; a batch; work | 5; 4 to 5; 7 to 11; 3 to 4 | 7 to 8; 2; 0 to 2; 4 |
| Relays' loops, %: computing; sending; waiting for a core | 47 to 50; 14 to 16; 13 to 14 | 51; 11 to 12; 21 to 24 |
| Machine idle, % | 22 to 24 | 13 to 15 |

The last host had no cause of its own. The limit is still the hosts' computing.

One profiled lab of each (20,000 networks, 2 hosts on 16 cores of a busy machine, three phases at 600,000/s) shows where the gain goes. Its shares are scaled to the hosts' measured time:

| Hosts' µs a question | 0.4.0 | 0.5.0 so far |
|---|---|---|
| The verifier's bookkeeping | 4.4 | **3.9** |
| Derive, decrypt, check | 2.1 | 1.6 |
| Streams, transport, TLS, system calls | 2.8 | 2.9 |
| Leaks, nearly all of it saving incidents | 0.3 | 0.5 |
| Compilation and collection | 0.5 | 0.6 |
| Sum, in the three phases | 10.4, 10.1, 10.2 | 9.6, 9.4, 9.8 |

So in a lab the bookkeeping fell by an eighth, not by the harness's 30%, and other parts took about 0.4 µs back. With the stream server of 0.4.0 the sum was 9.8, 9.9 and 11.1, so the new one is not the cause.
The remaining gain of 6% is within the spread of the runs at 40,000 networks. This does not explain why their lower rates cost more than before.
Two rarely run methods still get 2.9% of the samples (`CacheMemory.recordUse`, `NetworkVerifier.addTableCount`); a profile of the machine code would show what runs there.

## Memory

One of two event loops of a large router, in the harness: 17 full feeds and 2,983 sessions of 1,000 routes, which is 10,000,000 routes on this loop. The heap is measured after full collections.

| | 0.4.0 | Now |
|---|---|---|
| Live bytes a route, with the answer cache | 66.0 | **31.5** |
| Bytes that count towards the limit | 81.4 | 27.0 |

So 20,000,000 routes count as 540 MB, and a default node of 4 GiB allows 750 MB. That was not run over sockets, and neither was the start of 3,000 sessions at once. More event loops store a path more often.
The feeds loaded at 814 ns a route against 1,304, and the small sessions at 948 against 800, in one run each.

- **A route is stored at its id,** in 20 bytes, which hold IPv6 prefixes up to /48. It has 16 for BGP and BMP, whose own tables were not measured here. Scattered ids take 28 bytes and an index slot.
- **Tokens were most of a path:** 112 of 180 bytes. A network's paths on one event loop now share each hop's tokens, across sessions. That costs two dependent misses for a new path, so it starts at 32,768 paths.
- **Sessions do not share whole paths.** A path includes its neighbor, so only sessions with the same neighbor would gain. And a session's scans pause, miss their deadline and hold leaks by themselves.
- Routes need both links of their list. A lazy `previous` link would move one store for each announcement to a dependent miss for each withdrawal.

A leak of 180,000 routes took 502 ns a route in the verifier, and as many valid routes 332. The leak needed 26,000 questions and the others 12,000, which explains the difference. The index of leaks was not in that run.

## Two collapses

- **An idle loop compared the whole directory with that of the host's start** when its first update arrived, which took 33 to 52 ms. Each new directory now makes every loop take it.
  Skipping the comparison with an empty directory would have missed a loop that last saw a partial one.
- **Caches were never released,** so new ones could not grow once about 900 verifiers had used a host. A cache that must grow at the limit now empties those that were unused for a second, oldest first.
  A unit test shows it; the lab of nine phases was not repeated.

## What stands in the way

The profile of resets is flat again. An update still touches about 45 cache lines (counted from the code), at 13 to 20 ns each when they overlap. The rest is instructions, spread over the planner's many cases.

| Part | Share, % | Idea, not built | Estimated gain, % |
|---|---|---|---|
| Reading links and epochs, for 2.1 steps an update | 17 | Finish from the last answer: keep the words with the waiting path, which costs two lines and saves eight | 3 |
| Planning | 16 | A separate path for a new link with one sealed token, which would repeat the planner's rules | 6 |
| Storing the path and the route, with their indexes | 19 | Parse only the tokens that are asked for: a raw copy is 100 bytes longer, which cancels the gain | 0 |
| The directory's index, leaf count and root | 8 | One row of 64 bytes for each ASN, with the root | 4 |
| Writing and waking | 10 | | |
| Evaluating, delivering, scheduling, arrival | 19 | | |
| The harness | 11 | | |

Together those would give about 0.6 of 0.4.0. Reaching 1.3 µs needs fewer lines for each link: an entry of 16 bytes, without epochs and directory indexes. A new directory would then have to sweep the cache, in place of
each read checking an epoch. The same change is the only one that I see for warm verdicts, which stay below OpenBGPD's 8.0 to 8.7 million a second.

In a lab at 2,000,000/s each host also pauses for collections for about 7% of the time. A route adds about 500 bytes to the tables, which are all copied out of the young generation.

The tick over 3,000 idle tables takes 6% of each event loop (4% in 0.4.0). It could skip the tables with nothing due.

## Saved links and the next commitment format

- A word has an epoch and no root. A saved link must be written with its prover's root, and loaded only if the fresh directory shows both. In memory, `AnswerCache.removeLinks` is what a forced recovery must call for every cache.
  Stored citations already end with each new directory.
- `OutcomeBatch` now copies each sealed answer and decrypts the batch in one loop, and `QuestionDispatcher.sendLookups` derives a batch's ids in one. Those two loops are where lanes go. The row for each ASN belongs to that change,
  since it adds the shape.

## Next

1. Time b640cb2c against 32a2f3f0 on an idle machine, to find where the gain of the batches went.
2. Run the large router over sockets, with all sessions starting at once, and measure its bytes over BGP and BMP.
3. With the next commitment format, try the entry of 16 bytes and the row for each ASN. Time them on an idle machine, at 40,000 networks.
