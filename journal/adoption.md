# Measuring the value of partial adoption

A lab for each of 10 shares and 21 orders of 40,000 networks would take hours. So `bench adoption` computes the curves with the
verifier's own `VerdictRules` on the answers that members would give, in a few seconds, and checks that against two labs of 300
networks.

`leak_proven` equals plain ASPA at every point. That is expected, since both are the ramp check on the same attestations; the
separate ASPA code only confirms it. What could differ is whether a real verifier asks for, and gets, those answers. The labs test that.

I first sent the labs' leaks without link tokens, as if each leaker had stripped them. Once the verifier capped each session's
questions without a token, 50 of 967 results differed, most of them by losing `leak_proven`: each session had sent about 33 different
leaks. With the members' tokens none differs. The labs now send each leak both ways, and report the count without tokens
beside the check of the model. [subject-limit.md](subject-limit.md) has those figures.

A leak counts at its verifier whether or not that network is a member. Counting only members' leaks would change the set of leaks
along the curve.
