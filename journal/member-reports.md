# Reports between members

A model designed and wrote this. Another model reviewed it by reading; its findings led to the second version, in the last section.

## Problem

A network that mistypes its provider loses its routes at other members within seconds, while its own node says `ready`. The victim of a leak and the leaker see nothing either.
The plan was that every verifier that proves a leak tells the origin, the accused and each network whose answer decided it, under its own name.

## Why the plan was not built

**The sender's name is itself a link.** Members drop leaks, so those that prove one are the first members after it. Let A be a customer of N:

1. A omits N from its own policy, and announces a prefix to N.
2. N passes it to all its peers and providers. For each of them it is a proven leak by N.
3. Each reports to A, the origin. A now has the list of N's member peers and providers, without a token or a charge.

That breaks G2 and G3, whatever the report's body omits. Verifiers further away are no safer: if N is no member, or only reports, the senders are the neighbors of the last network that passed the route on.

| Design | Fault |
|---|---|
| Every verifier tells everybody, by name | The enumeration above |
| The same without a name | The transport authenticates hosts, and anonymous reports cannot be limited fairly |
| Pass the report back along the path, hop by hop | If a member forwards only between its neighbors, two colluders test a guessed link by whether the report arrives. If it forwards everything, anybody can send forged reports under honest names |
| The same, with each hop's link token as proof | Sound, but half of all routes lose their tokens, and a mistyped provider has none |
| **The verifier tells only its neighbor, if that is the accused. The accused forwards once, under its own name** | Chosen |

In the chosen design the first message crosses a link that both ends know. The accused checks only its own link to the accuser, and sends to the ASNs that the accuser names without looking at its policy, so
no link is tested. A forwarded report accuses only its sender, so a stranger can frame nobody. A peer or provider can make the accused send a false report about itself.

The accused also merges: a victim gets one message in 10 s from each accused host, however many verifiers see the leak. So no sampling is needed.

A customer's accusation is shown but not forwarded. A verifier that omits its own provider sees that provider's whole table as a leak, and every origin would get a false alarm.

## What it does not give

- No report if the accused or its next neighbor is no member, and none to the victim if the leaker suppresses it. With few members that is most leaks. A verifier that accepts being named, such as a route collector,
  could report directly; that needs sampling, and is not built.
- No count such as "3 members reject your routes": it would be the number of the accused's peers and providers.
- A leak of a full table reaches 32 origins for each accuser and 10 s, and the accused forwards 128 a second. Most victims of such a leak hear late or never.
- Nothing was measured at scale. A round takes at most 64 incidents and scans 512 routes of each, on the leak tracker's thread.

## What the review found

P5, G1 and G3 to G5 hold. The claim above that no link is tested was too strong:

- With communities that announce a route to one neighbor, the customer of the enumeration above tests one guess in 10 s, free of charge. Forwarding could cost a charge for each new pair of accuser and
  origin, or end with `guess_limit = 0`. Neither is built.
- An accuser that names a colluder as the origin learns how the accused lists the accuser.
- One member can keep every member's alert firing. `budget block` should also mute a sender.

So `send_reports` was off by default at first.

## The second version, which is the default

The test works because the forward depends on the accuser's link, and the attacker chooses the accuser.

| Option | Assessment |
|---|---|
| Forward only to a listed customer that lists the accused | No fix. A mistyped provider is exactly a customer that does not |
| Charge the budget for each new pair of accuser and recipient | Bounds the right guesses, but wrong ones stay free, since they cause no report. And an honest leak to many neighbors would spend the budget |
| The accused forwards only routes that its own routers have from a provider or a peer | The first plan, and wrong. A multihomed customer withdraws its direct route after the accusation, and the accused then has that prefix from its provider. It also needs a lookup by prefix, which stream sessions lack |
| The accused checks its policy for the source that the accuser names | A test of that link for every accuser |
| **The accuser names recipients only if the accused's own answer lists the source as a provider or a peer** | Chosen. A customer cannot cause that answer. A dishonest accuser can still name anybody, but the forward then depends on its own link alone |
| **A provider checks the customers whose routes it watches, every 10 s, and tells those that omit it** | Chosen, for the mistyped provider. No third party starts or times it |
| A provider checks every listed customer | Needs no routes. But a customer is often listed days before its session, and would get a false report and a charge |
| A provider sends each customer "I list you", and the customer compares | No question and no charge, but relays would read the list of customers from the notices |

`budget block` now also mutes a sender. The remaining channel needs a real leak: whoever can steer that route learns which members it reaches. A leak between two peers is forwarded only with its link tokens,
since without them it looks like an omitted provider.

`LeakReportsTest` has the customer's attack. `ReportExchangeTest` simulates 100,000 accusers of one network for 30 s: the victim hears in the first round, and gets 3 notices. Verifiers that are not the leaker's neighbors send nothing.

## The review of the second version

A model that had not built it checked it on a lab. P5, G1 and G3 to G5 held, and it reproduced one more channel against G2. Accusations were made from incidents, and an incident blames the leak nearest to the origin.
So a neighbor X announced the invented path `X A B`. If the verifier had the link between A and B cached, the incident blamed A, and X heard nothing: one free bit about any link in 10 s.

A neighbor is now accused exactly if its own two hops prove the leak. The sample and its time are chosen for each network and neighbor, over all incidents, since one notice for each incident would show the same bit.
That costs a pass over the listed leaks every 10 s, which decodes only the paths that a neighbor leaks. What remains is that a verifier may skip the question to A if other hops were cached, which a colluding A could already see.

The promise check then found the same channel on a session without a role, from a neighbor that the policy does not list. That neighbor may be a provider, so its own hops prove nothing. But once other hops
had proven a leak, the verifier's `not_provider` made the last hop count as one too. Such a neighbor is no longer accused.

On the tutorial's four nodes and two BIRDs, in one run, the victim's `status` showed the leak 4.4 s after its announcement, and a mistyped provider showed 4.0 s after its acknowledgement.
