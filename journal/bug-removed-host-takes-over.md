# After a successful `standby remove`, the removed host could evict the host that should stay

A model found it, testing 72a28ff1.

- **Symptom.** While a client sent policy changes to the old host, that host took over between the two appends of its removal, and removed the other.
- **Cause.** The sequence number came first and `RemoveStandby` second. The command returned after the first.
- **Fix.** As in [the rotation bug](bug-rotate-all-evicts-own-host.md). The request is deleted, and the command returns, only when the log binds no unlisted host. A removal waits while a reachable host has a commitment that this one lacks. `move` had the same race: replaced hosts bound themselves again. A host now joins only a committer that its secrets list.
- **Rejected.** Unbinding first in a separate append: the host is still listed, so it binds itself again.
- **Cost.** A host that takes changes can void its removal by a takeover. The removal is then repeated, and the command waits.
- **Test.** `HostRemovalTest`.
