# Group commit, and one limit for all members

**Problem.** With one host for each of 100,000 networks the log took about 250 single commits a second. Each request was one Raft
entry and one block, and each block cost every replica's Raft thread a copy of the directory's columns and a pass of the state digest
over all rows. Labs hid this, because a host with thousands of networks sends many commits in one request. The goal was 5,000/s.

## Each change's gain

The commit phase of `bench log-load`, compiled against each version: 3 replicas in one JVM on 10 cores, open loop for 5 s, one run each.
Other work loaded the machine's remaining cores and its disk.

| Version | Offered/s | Acknowledged/s | Blocks | p50, p99 ms |
|---|---|---|---|---|
| 0.4.0 | 100 | 98 | 500 | 34, 112 |
| 0.4.0 | 800 | **251** | 4,000 | 5,307, 14,588 |
| 0.4.0 with the hash tree alone | 100 | 100 | 500 | 21, 49 |
| 0.4.0 with the hash tree alone | 1,600 | **345**, and 850 requests failed | 7,150 | 7,740, 17,151 |
| Tree and group commit | 100 | 100 | 434 | 24, 72 |
| Tree and group commit | 5,000 | **4,953** | 391 | 52, 183 |
| Tree and group commit | 10,000 | **9,323** | 345 | 159, 615 |

A step at 20,000/s did not end within the time that I had for the run, so the ceiling is not known. Group commit with the old pages was not
measured. By count, a block of 50 commits would hash 50 pages of 256 rows, about 2 MB, where the tree hashes about 100 KB.

**Wrong guess:** the digest was the largest item of the earlier profile, so I expected the tree alone to multiply the rate. It gave 1.4 times.

## Where the time goes

`bench log-load` with its defaults on an otherwise idle VM of 32 cores (AMD EPYC), JDK 17, three runs. Its CPUs waited 0.3 to 1.0 s for the
hypervisor in runs of about 70 s. All replicas and clients share one JVM. No request failed.

| 5,000/s offered | Acknowledged/s | p50 ms | p99 ms | Slowest ms | Blocks/s |
|---|---|---|---|---|---|
| Commits | 4,986 to 4,990 | 10 | 30 to 33 | 57 to 73 | 97 |
| Commits in a [register](registers.md) write of 2,560 bytes | 4,966 to 4,990 | 15 to 16 | 394 to 482 | 531 to 626 | 84 to 87 |
| The same, with the snapshot encoded on one thread | 4,977 to 4,991 | 15 to 16 | 587 to 791 | 733 to 1,017 | 78 to 83 |

The least latency is a signature check, two round trips on loopback and one fsync, which I estimate at 2 ms. Of the median, 5 ms is half the
interval between entries. In a profile of a whole run on the loaded machine, signature checks and the threads around them had about half of the
samples, and the Raft threads a third. Of those, 37% took snapshots, 17% hashed, 15% executed and 13% decoded.

**The tail is the snapshot.** After each 48 MiB of entries the Raft thread encodes, writes and syncs about 37 MB, and every replica does so at the
same entry. At 100 changes/s that is once in 80 s. The state is immutable, so another thread could write the image while the old file still takes
appends. That touches `RaftFile`'s marker and the store's generations, and was [done later](head-reads.md#snapshots-off-the-raft-thread).

## Design

- **The leader batches**, in `GroupCommitter`. Batching at each receiving replica would give three to five times the blocks, and no place for one limit.
- **The interval between entries is 100 ns for each listed ASN**, with up to four uncommitted. A fixed 50 ms would slow every small federation and
  test. With no interval, the copies would take all of the Raft thread at any high rate. An idle log adds no delay.
- **The digest is a tree with 8 children** (`RowTree`). An additive hash of the rows would be cheaper, but hosts are to check snapshots from untrusted
  relays against it. Finding the changed rows still compares 100,000 references for each block.
- **A sync takes no work for each block.** The recent deltas are one array, and a response is one slice of it. Before, each response had one part for each
  block. That was not timed under many hosts.
- **The limit** is 256 MiB/s × shared relays ÷ hosts, of public bytes. A relay is sized for 4.7 Gbit/s, and gives under half of it to blocks. It does not
  count the bundle that follows each commit. `ProposalQueue` shares it by self-clocked fair queuing.

**Found by the queue's test.** A proposal that expired gave its successor a new tag, so an account with long proposals was never served while they kept
expiring: 17,000 bytes, where its share was 200,000. The successor now inherits the start tag. Reading the code for that showed that one limited proposal
also held up the operator and private writes, which now wait in a set of their own.

**Missed then, and [solved since](head-reads.md): a replica still sends hosts × changes bytes,** 49 for each commit to each host. Only blocks from relays remove that, and until then the limit is
too high for the replicas' own links. `SyncResponse` is already split for it: a header of one length, and a `DirectoryUpdate` that is the same for all
hosts at one height. The header still needs the directory's digest, which `DirectoryFeed` has for each height.

## Why 100 changes/s took 94 s

Release 0.4.0, a lab of the real topology (78,643 networks on 4 hosts), on a shared machine, one run each. 2,000 stubs each add a provider within 20 s.

| Driver | Provider | The stubs' changes | The provider's changes of customers |
|---|---|---|---|
| `replay` | One of 2,000 | p50 5.9 s; the last at 21.8 s | The command took 38 s |
| `replay` | AS174 | p50 3.0 s; the last at 22.2 s | **The command took 125 s** |
| A script, open loop | AS174 | p50 2.0 s, p99 2.8 s | **97 of 2,000 acknowledged**, p50 10 s; the rest refused at the limit of 256 |

The log was not the cause: each replica used about 0.2 cores. There are two others.

1. **A network takes one queued change in each round of its host's `Committer`.** A round waits for all of the host's trees (62% of a host's samples), an append,
   a sync, and a pass over all 19,661 networks (15%). So the hub took about 4 changes a second.
2. **`replay` sent one provider's changes of customers one at a time,** at about 45 ms each. That is the 90 s.

The first goes when all queued changes of a network share one write of its record. The goal of 1 s for each change is not met until then.
