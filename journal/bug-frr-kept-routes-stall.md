# Thousands of kept routes blocked FRR 8's filter

**Symptom.** With 9,000 exempt routes under another leak's fact, FRR 8.4.4 had removed no leak after 150 s. A model found it on the running system.

**Cause.** FRR 8 needs quadratic time for one prefix list, and the filter wrote it twice. CPU time of `bgpd`, one run each on a busy machine; `zebra` then needs as much again:

| Entries | Time, s |
|---|---|
| 500 in one list | 3.4 |
| 1,000 in one list | 13 |
| 1,000 in one access list | 11 |
| 9,000 in lists of 94, 64 and 32 | 11, 10 and 6 |

**Fix.** Past 256 prefixes of a family, `FrrKeptMap` writes lists of 32 and a route map over them. The filter adds the entries that call it, so `frr.conf` is unchanged.

| Attempt | The two leaks were removed after |
|---|---|
| An `exit` after each entry of the map, which commits the whole configuration | Over 100 s |
| One `exit`, and a spare copy as for the other lists | 61 s |
| One copy, named after its content | 39 s |

Sending only the changed prefixes was not tried: the first load would still take minutes.

**Cost.** Any change of a kept route writes all of them again, and the watcher loads nothing else meanwhile. A load that does not know the last filter, as after a killed watcher, cannot delete its unused map.

**Test.** `FrrKeptRoutesTest`, on FRR 8 and 10.
