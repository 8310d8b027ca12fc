# Relay failover, probes and the size of the store

## Problem

A host whose two relays died decided about 5% of new paths, and never chose others. After a restart it contacted every host, and each dead relay drew 10 probes a second from every host.
A default relay was full at 65,500 networks, and said nothing.

## Failover

`RelaySelector` is a state machine without a clock or sockets, under a seeded simulation of stopped and hung relays.

| Choice | Reason |
|---|---|
| The links move at once, and the log follows after a new relay has replied | The log may be unreachable too. A host that hears nobody writes nothing |
| One silent relay is replaced only after 30 s | Otherwise a rolling restart of the relays moves every host, at one command each |
| A host returns to its former relays, one at a time | Otherwise the first relay to start after a general outage keeps all hosts. A hung relay accepts connections, so the other link must stay |
| A shared relay may forward for a host whose route does not name it yet, in the relay's own flow | Other mirrors lag by up to 5 s. The relay cannot spend another host's share that way |
| A host with a `relays` setting never moves | Its relays see whom it asks about, so the operator's choice is one of trust |

The simulation found that a relay which had failed within 30 s stayed excluded although all others were stopped. A search without a result now clears that list.

In a lab of 800 networks with 4 relays, both relays of one host were killed under load (one run, on a machine with a load average over 100). That host decided 58% of its new paths in that second, 16% in the next,
and 100% from the third on. It was then restarted with both still dead, and decided again once it had started.
Between 40 and 60 s after the failure it had 97.2% in time, below the 99% that the check asks for. The misses were late results in two seconds in which the lab had little or no CPU time.
A later run of the same check, at a load average of 70, had 31% and 87% in the first two seconds, and 100% between 40 and 60 s.

## Probes

Relays report their round trip to each other relay when a host connects, and after a change of 5 ms or of a link. A host probes a relay only while its traffic contradicts the report, and never one that its relays do not reach.

Sessions are derived at first use, on another thread at both ends. A host first probed the next 15 hosts in the directory. Their replies were the only sign that others know its new key, and the only way in which the status shows a dead host without traffic.
Among thousands of hosts such a sample proves neither, so **in a federation of over 16 hosts a host now probes only itself**, and is ready one sync interval and a round trip after its key is in the log.
Smaller federations keep the probes, which there reach every host and are exact, where a timer would fail on a stalled machine.
A first table of live questions to 800 hosts misses either way, for its key agreements: 38% were in time without the sample and 62% with it, in one run each at a load average of 60 to 100.

A first question had no expiry, since the querier knew no time of the prover. A handshake would cost every first question a round trip. So each host now sets its monotonic clock to its wall clock once,
and the first estimate is the querier's own clock. The prover accepts it only within 1.5 s either way, and otherwise replies with its time. A relay that knows the skew of two hosts can still delay their first question by that much.

## The store

The capacity is 64 KiB for each listed ASN, at least 1,536 MiB, within 3/4 of the direct memory. The real Internet needs 24 KiB with 769-byte entries. An estimate of the need from the directory was rejected:
it depends on the format and on who seals. The relay instead sums the current bundles that it has refused. Its limit of direct memory rose from 50% to 85% of the machine, so that 4 GiB hold 100,000 networks (2,355 MiB, computed and not run).

## Next

`RelayedSender` still has 520 lines: the choice among a prover's hosts and the retransmission timer remain in it.
