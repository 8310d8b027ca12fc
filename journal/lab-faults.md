# Network faults without privileges and without fault code in the daemon

**Problem.** The promises are about partitions, delay and clock steps, so the lab must cause them between real
processes. It runs as an ordinary user, also in CI, and the same lab measures the headline rate, so a fault mechanism
may cost nothing while no fault is set.

**Options.** None of the rejected ones was built; the reasons are by argument.

| Option | Why not |
|---|---|
| Network namespaces with `nft` and `tc netem` | The most faithful, but needs root or user namespaces, and cannot step one process's wall clock |
| A TCP proxy between each pair | Two more socket crossings for every question in every benchmark, and the directory would hold the proxy's address |
| Closing connections and refusing new ones | Simulates a crash, not a partition: peers learn of it at once and no stale message ever arrives |
| Dropping bytes in a handler | Corrupts the TLS stream, which real loss under TCP never does |
| **A Netty handler that holds bytes (chosen)** | |

The daemon takes an `Environment` (a clock, and an interceptor for outbound connections). The lab's main class supplies
one that follows `control/faults.json`. The dialing side controls both directions of a connection, so accepted sockets
need no hook, and routers, which dial without an interceptor, are unaffected. The handler is inserted when a rule
applies and removes itself when its queues are empty; with no fault the pipeline is the production one.

**Details that mattered.**

- `PendingWriteQueue` makes held writes count towards writability, so senders see backpressure as from a full socket
  buffer. It must be built on the handler's context. Built on the channel, it writes from the tail of the pipeline and
  would encrypt the bytes twice.
- The file is polled every 50 ms and not watched: Linux allows 128 inotify instances per user by default, and a run with
  64 hosts beside other labs would exhaust them. Each process acknowledges the file's generation, so a fault command
  returns only when the fault is in force.
- `FaultInjectorTest` switches random conditions 400 times under 20,000 echoed values and checks their order.

**Known differences from a network.** A close crosses a partition. In a one-way partition the open direction keeps
flowing, which is harsher than TCP, and its held input has no size limit. On several machines only the dialer's own
fault file counts, so real partitions there need the network's tools.
