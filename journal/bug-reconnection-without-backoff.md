# Relays and hosts redialed a failing relay every 200 ms, each time with a TLS handshake

A model [listed it](scale.md#1000-machines-with-sealed-answers) as a possible cause of a federation with 300 one-core relays that never finished starting.

**Cause.** A link was reopened at the next tick, so a relay that was short of CPU got up to 1,500 handshakes a second from 299 peers.

**Fix.** `ConnectBackoff` doubles the delay between attempts that follow each other closely, with jitter. Its limit is 20 ms for each process that
dials the relay, and at most 5 s. Up to ten of them reconnect as before.

**Cost.** In a large federation a link to a restarted relay may take 5 s longer. Messages use the other relay meanwhile.

**Tests.** `ConnectBackoffTest`, and `ReconnectionTest` with a real host and a real relay that dial a failing one.
A lab with 40 relays, 2 hosts and 500 networks on 4 cores of a busy machine started and filled in 171 s with the backoff.
That is one run, with none of 0.3.0 beside it, and the 300 machines were not run again.
