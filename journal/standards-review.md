# Differences from the standards, and unsafe defaults

A model compared 0.4.0 with the ASPA verification draft (-35), ASRA (-03), 8210bis (-27) and RFC 9774, and listed the defaults against which only an option or a note stood. This file has the findings that concern neither BGP, BMP nor enforcement.
[Roles](stated-role.md) and [changes of policy](policy-checks.md) have their own.

## Fixed

| Finding | Fix |
|---|---|
| One expired or failed ASPA record voided the customer's others | The union of the valid ones counts, in the node and in `policy import` |
| `providers: []` was read as AS0, and proved leaks | It is an error in RTR, so the record has no effect |
| `aspa.source` could be plain HTTP to any machine | Refused, also as a redirect. `allow_plain_http` remains for a protected link, since a validator's HTTPS often has a private CA |
| `policy suggest > FILE` had the shell's umask | The commands that print a policy or the operator's credential set mode 0600 on a redirected output. An `--output` option would have left the default as it was |
| A JSON array of policies was "truncated", and a `//` comment a TOML error | One reader takes lines, arrays and comments |
| An incident's proofs were gone once a cited network had committed again | The node saves them when the incident starts, one route at a time. It does so for the routes of BGP and BMP routers, since a stream client can ask for evidence itself |
| The manual lacked ASN migration and mixed relationships | Added |

## Whose route is it?

A collector's peers send it full tables, and `verify --as` read them as sent to the verifier, so it accused each peer and customer. RIS Live and bgpreader are always a collector's, and an MRT update names its recorder. A table dump does not.

| For a table dump | Result |
|---|---|
| Always the verifier's, as before | False accusations |
| Always an observer's | A dump of one's own router silently loses the leaks of the last hop, which are the most common |
| By the view name | Not tried: no standard says what it holds |
| By a majority of listed peers | A large transit network is the neighbor of many of a collector's peers |
| **The verifier's if the policy lists all its peers** | Chosen. It errs toward no accusation, and says so on standard error |

The text forms have no list of peers, so they are an observer's unless `--role policy` is given. My first version also dropped the check of the first AS for them, as `--role observer` does. An earlier bug's script caught that: a path without its collector's peer was `valid` again.

## No fix

| Finding | Why |
|---|---|
| A hop between the ramps is `unknown`, and so is ASRA's fake link | Intended: `valid` means proven, and an unlisted peering is too common to reject |
| No RTR client | The ASPA PDU is still a draft, and the three validators write JSON. The cost is up to 300 s of delay on a URL |
| Text drops a leading `[65001]`, which may be an AS_CONFED_SET | Junos prints its local AS in the same brackets. Such a segment is inside the verifier's own confederation, and on no hop |
| About 30 forged routes spend a budget, and a leaker that strips tokens is then unproven | Any bound on guesses can be reached by guessing. Without one, a network can be enumerated |
| Anyone can confirm a suspected provider | The same answer proves a stripped leak. `guess_limit = 0` chooses the other side |
| Tokens reach collectors, and never expire | A route server or any customer can pass routes to a collector, and a published token opens only a link that the same route publishes. An automatic rotation would end the tokens in routers that nobody has reloaded |
| `tokens export` and `status --metrics-credential` keep the umask when redirected | BIRD and Prometheus read those files as other users, so mode 0600 would break them at their next reload. `--output` gives 0600 |

**Left open:** backups omit `incidents.db` and `evidence/`. They hold nothing that a verdict needs, and can be copied while the node is stopped.
