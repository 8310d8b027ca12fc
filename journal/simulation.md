# Simulation in virtual time

Fault tests on real processes cannot check deadlines on a shared machine. The simulation runs the real provers, endpoints, verifiers and relays on event
loops without threads, and writes the record of `bench faults`, so one checker and one oracle serve both. About 290 virtual seconds take 10 to 20 s.

`Host` itself is not used, since its mirror and its route publisher have threads. The committer keeps its thread, and virtual time stops while it works. A sealed
commit at first waited 250 ms of real time for a bundle that could not move, so commits now go ahead of their bundles. Sending ahead is therefore not simulated.

## What it found

No run broke P1, P2 or P4.

| Finding | Runs | State |
|---|---|---|
| With one relay cut off, two watched routes were Unknown for 2.9 s although their provers were up | 1 of 3 sealed | The likely cause, not traced, was the 3 s wait for an awaited bundle. It is now 900 ms. A bundle that takes longer to spread costs its prover live questions; that cost is not measured |
| One silent relay of three cost 1 to 3 updates in its first 2 s, which exceeds 0.1% of that step | 6 of 48 | Fixed, 0 of 48. See below |
| Each new epoch restarted the wait for a bundle. A network that committed three times in 1.6 s, with one relay silent, left watched routes Unknown for 3 s; one that kept committing would never have been asked | 1 of 48, after the fix above | Fixed: one wait for each network in 3 s |

## One silent relay

The first guess was a slow retry, and `BATCHING_MILLIS` 16 in place of 48 did cut the failures from 6 to 2 of 24. A trace of each message showed that the retry was on time and took the wrong route:

- With relays A and B at one host and C and A at the other, the route (A, C) was retried on (B, A) and that on (A, C). A was suspected as a local relay or as a remote one, never as both.
- Both relays of a silent route became suspects at the moment of the retry, so the retry could not tell them apart. They are now probed up to 30 ms before it.
- The wait timer and the silence timer could expire 5 ms apart. The second retry went back to the failed route and doubled the backoff.

The three fixes were measured together, on seeds 1 to 24, sealed and unsealed. `BATCHING_MILLIS` stays at 48.

Of 80 runs on new seeds, 2 still lost one update. A host that replied on one route was never silent, so the relays of its other route were not suspected, and the questions on that
route were retried one timeout after another. The probes now depend only on the oldest question's age, and a retry takes every question on a suspect relay. After that, 0 of 92 runs
failed: those two seeds, seeds 1 to 24, and 20 new ones, each sealed and unsealed.

## Replay

A run has a class loader of its own, which replaces `SecureRandom` and `ThreadLocalRandom` with a seeded generator and makes parallel streams sequential. An injected generator
would have put a switch for predictable keys into the product. Each run pays about 5 s for its own JIT compilation.

Two runs in one JVM matched at once, and two JVMs still diverged. Splitting the generator for each new thread advanced the parent's state, and Netty starts threads in real time.
`OpeningQueue` measured its time slice with `System.nanoTime`. With both corrected, six seeds gave identical traces of all messages in two JVMs.
