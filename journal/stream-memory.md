# One bound for the memory of all stream clients

## Problem

Every limit of the stream server was for one connection: 32 MiB of requests and 128 MiB of results, times 4,096 connections.
200 clients that sent and never read drove a host with a 1 GiB heap out of direct memory. The error was thrown inside a
`BatchQueue` drain, whose `isScheduled` flag then stayed set, so that loop's networks never got a result again.

## Options

| Option | Verdict |
|---|---|
| Divide a total by the connection limit in advance | 32 KiB a connection, which one table transfer exceeds in a millisecond |
| Stop reading from everybody at the total | Clients that never read would stop all the others for the 30 s of the stall timeout |
| Close whoever crosses the total | Usually an innocent client, since the stalled ones have stopped asking for memory |
| **Pause those above an equal share at half the total, and close the largest holder at the total** | Chosen |

The options were reasoned about, and only the last was built. Pausing alone is not enough, because pushed changes and proofs
produce output without input. An evicted connection's bytes leave the total at once, although Netty frees them a moment later;
otherwise one excess would evict every connection in turn.

Connections and sessions also hold memory, so their limits now follow the heap too. The drain resets its flag in a `finally`
block, and any failure in a batch closes only that connection.

## Result

200 clients against a real host with `-Xmx1g` each sent until their socket had been blocked for 6 s, and read nothing. The host's
resident size was then 490 MiB. All of its 150 networks gave a verdict while the clients were connected, and again afterwards.

The clients got 6.4 GiB in before they were stopped, far more than I expected. The results were smaller than the requests, and the
kernel's socket buffers held them; those are bounded by `tcp_mem`, not by the host.
