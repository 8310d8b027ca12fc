# `log resume` lost acknowledged changes if a record's length in `raft.wal` was damaged.

A model found it while testing the operator's tools. One flipped bit in the middle of the file dropped all later records, and the disk counted as intact.

**Cause.** No checksum covers the length. One that was zero, negative or past the end passed for a torn write, and so did any damage to the last record.

**Fix.** `UnreadableTail` accepts only what a torn write leaves: one record that lacks its end, or has a sector of zeros. A later valid record, a checksum
that fits the rest of the file, or a whole record without such a sector is damage. A checksum over the header would not help the files that exist.

**Cost.** A file system that shows old data in place of zeros after a power loss makes a torn write count as damage, and that replica recovers from the others.
Damage that truncates the file, or zeroes a sector of its last record, still looks like a torn write.

**Test.** `RaftFileTest` flips each bit, overwrites a header, and tears the last write at each sector. The first two failed before the fix.
