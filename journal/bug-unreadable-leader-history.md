# A leader that could not read its history could not be replaced, and no empty replica recovered.

A model found it while testing 0.5.0, with EIO on each read of `history.log`. `log replace` failed after 120 s, and `log status` showed no fault.

**Cause.** A snapshot's blocks and ciphertexts came only from the replica that sent it, and a read error went only to the caller.

**Fix.** What that replica does not deliver comes from the other voters: blocks only from one that has applied the snapshot's height in its term or a
later one, since any other history may predate a forced recovery. A read error is logged, shows in the status, and makes a leader
[give way](bug-slow-leader-disk.md). In the same set-up `log replace` took 13 s.

**Rejected:** treating a read error as damage. A repair finds its offset by reading the block before, and after a failed read it would overwrite intact
blocks. An unreadable sector is therefore not rewritten, and the fault shows until a restart.

**Test.** `UnreadableHistoryTest`; both cases failed before the fix.
