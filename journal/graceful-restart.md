# Restarts that lose no question

## Problem

A rolling restart on machines of 2 cores left 17 of 121,918 updates undecided for a host and 9 of 122,400 for two relays
([promise-check.md](promise-check.md)). The code showed two causes.

- A stop closed the sockets with questions in flight. No bounce follows a message that was already written, so only the
  retransmission timer found the loss, after 80 ms or more. A path that needs two rounds then missed its deadline.
- A host answers from its first log sync, and queriers preferred the first slot. So a host got all its questions back during
  its warm-up, which takes both cores of such a machine, while its warm standby was idle.

## Options

| Problem | Option | Result |
|---|---|---|
| Stop | A drain frame on each link, as HTTP/2's GOAWAY: the other end sends no more questions, replies still pass, and the process ends 500 ms later | Chosen. One mechanism serves hosts and relays. A querier that has not heard of the stop gets a bounce, so it need not have asked lately |
| | A flag in the replies of a stopping host | Reaches only queriers that asked in the last moments, and does nothing for relays |
| | A stopping relay bounces all questions itself | Loses those on the way to it when it finally closes |
| | Withdraw the route in the log | Takes a sync interval, and fails when the log is down |
| Warm-up | A flag in each reply message, which ranks the host below a ready one of the same health | Chosen. Probes read the flag, so the host is used again within 100 ms of the next question |
| | Publish the message key only after the warm-up | A network without a standby would be down for up to 25 s more |

## Checks

`EndpointTest` covers both on real relays. The lab's `restart` and `bench rolling-restart` still kill their processes, which is the
harder case and does not use the drain. The run on separate machines was not repeated.

## An unexplained failure

At 71b163e, `DifferentialTest` failed once on FRR 10.3, on a machine whose load average reached 113. After a router's graceful restart, one IPv6 prefix, which had a leak and two other routes,
was missing from its kernel and its announcements for the 180 s of the test. The routers' state was not kept, and the cause is unknown.
