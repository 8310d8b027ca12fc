# Simulation in virtual time

Fault tests on real processes cannot check deadlines on a shared machine. The simulation runs the real provers, endpoints, verifiers and relays on event
loops without threads, and writes the record of `bench faults`, so one checker and one oracle serve both. About 290 virtual seconds take 10 to 20 s.

`Host` itself is not used, since its mirror and its route publisher have threads. The committer keeps its thread, and virtual time stops while it works. A sealed
commit at first waited 250 ms of real time for a bundle that could not move, so commits now go ahead of their bundles. Sending ahead is therefore not simulated.

## What it found

No run broke P1, P2 or P4.

| Finding | Runs | State |
|---|---|---|
| With one relay cut off, two watched routes were Unknown for 2.9 s although their provers were up | 1 of 3 sealed | The likely cause, not traced, is the 3 s wait for an awaited bundle. With 900 ms, 6 of 6 sealed runs were free of it. A bundle that takes longer to spread costs its prover live questions; that cost is not measured |
| One silent relay of three costs 1 to 3 updates in its first 2 s, which exceeds 0.1% of that step | 6 of 24, and 1 of 12 with the later transport | Open. With `BATCHING_MILLIS` 16 in place of 48 it was 2 of 24. A retry takes about 85 ms, and each event loop finds the silent relay by itself |

Keys and the verifier's retry jitter are random, so a seed does not replay exactly: seed 1 showed the second finding in one of three early runs.
