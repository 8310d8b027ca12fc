# Reading ambiguous input

## Problem

Two kinds of input parse cleanly in more than one way, and the first release took the wrong reading without a message.

- An ADD-PATH identifier that the MRT subtype or the BMP Peer Up does not declare. `00000001 180a0100` is 10.1.0.0/24 with
  identifier 1, and also five prefixes, three of them 0.0.0.0/0. The reverse happens too: FRR 8 writes the ADD-PATH subtype
  for the IPv6 updates of a session that has identifiers only for IPv4, and omits them in BMP.
- A row of a router's table, where the metric, the preference and the weight are numbers like the ASNs and may be blank.

## Options for identifiers

| Option | Fails on |
|---|---|
| Trust the declaration, retry on a parse error (the first release, BMP only) | Every undeclared small identifier; an omitted one before a /25 that ends in a zero byte |
| Always prefer the reading without anomalies, with no state | Random 32-bit identifiers: 8 of 256 first bytes make the identifier itself a well-formed prefix |
| Read both ways, and let a session's unambiguous messages decide the others (chosen) | An ambiguous first message, which is read as declared if that is plausible and refused if not |

The cost is two more scans of each prefix list in MRT and BMP. It was not measured by itself. BGP sessions negotiate the
encoding and do not use the detector.

## Options for table rows

Cutting at the header's `Path` column breaks when a long next hop shifts the row or a paste loses the indentation, and it
cannot read a single row. The parser takes the text after the last gap of two spaces, and the header only says whether that
text starts with the weight. With no header, a weight of 0 is safe because AS 0 is never on a path; other rows are refused.

## Wrong guess

The first AS was at first to be checked against the peer in every MRT record. In both public table dumps at hand (BIRD and
OpenBGPD), all 43 learned routes have another first AS than their peer. A table dump does not name the local AS, so iBGP cannot be
told from eBGP, and the check needs `--as` there.
