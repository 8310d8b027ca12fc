# When the refresh of many paths failed at once, verdicts turned `unknown` before 23 s, or outlasted the 30 s

A model found it by reading the fix in [bug-early-verdict-expiry.md](bug-early-verdict-expiry.md). Release 0.3.0 misses the 30 s, and ends no verdict early.

**Cause.** Each route needs an evaluation and a push, about 4 µs together, and only memory limits their number. So no scan can end every table between 23 and 30 s.

**Failed attempts.** The first ended verdicts earlier by the estimated time of the scan. The second moved only the part of the scan that did not fit after 23 s.
One session of distinct leaked paths, whose witness commits and is killed; real processes, one run each, on a busy machine:

| Paths | First leak ends | Standing at 22.7 s | Last leak ends |
|---|---|---|---|
| 3,000,000, first attempt | 8.1 s | None | 20.7 s |
| 3,000,000, second attempt | 10.6 s | 799,408 | 26.7 s |
| 800,000, second attempt | 23.1 s | All | 26.6 s |

Both gave up the 23 s, and still missed the 30 s past an estimated 6,000,000 paths, or after a stale log, which no estimate foresees.
A limit of 1,000,000 paths for each event loop was rejected: it leaves the further routes unverified at all times, and is too high on a slower machine.

**Fix.** No verdict ends early. Every scan has a deadline, 28 s after the last sync that showed the old state. At a missed deadline the node closes the session's connection,
which ends any number of verdicts at once. Tables share the event loop equally, so a small one beside a large one finishes. A scan within 5 s of its deadline starts at once and gets most of the loop,
and the expiry scan also covers the paths that wait for a peering's window. After a pause of over 2 s no session is closed for 5 s, since the pause made the scans late.

**Result.** One run each on 2 threads, at a load average of about 100. All 3,000,000 leaks stood at 22.7 s, 1,789,027 at 27.7 s, and the connection closed at 27.8 s. 400,000 ended between 22.6 and 24.6 s, and theirs stayed open.

**Another early end.** An epoch that joined the scan of a waiting ASPA or own change took its expiry, of 0 or 2 s. The scan now takes the later expiry, as far as its deadline allows.

**Cost.** Availability past about 1,000,000 paths of one event loop whose refresh fails: the session's unaffected verdicts end too, and its client must connect and announce again.
A stream connection loses all its sessions. One more pass over the running scans in each tick and step; not measured. No change of protocol.

**Tests.** `VerdictExpiryTest`, `StreamServerTest.closesTheConnectionOfASessionThatTheVerifierAborts` and `BgpSessionTest.endsTheSessionWhenTheVerifierAbortsOneOfItsPartitions`.
