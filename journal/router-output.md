# Reading router output without guessing

## Problem

The first reader skipped every line that it did not know once it had seen a banner, and took every line of numbers for a path.
On samples written after public router output, it hid a leak behind a pager prompt, read the halves of a wrapped path as two
valid routes, and made routes of hexadecimal attributes and XML counters.

## Options

| Option | Outcome |
|---|---|
| A complete grammar of each vendor's output | Not built. Detailed listings have hundreds of attribute lines that change with each release, so ordinary output would be refused |
| JSON and MRT only | Not built. BIRD and IOS have no JSON, and pasting is the page's main use |
| Two witnesses for each route | Chosen |

A listing shows each route twice: by its path, and by a line that every route has (the next hop, `[BGP/170]`, BIRD's `[AS64500i]`).
One without the other is refused, so unknown attributes can be skipped safely. In a table, a line is a row, or has nothing that could
be part of one, or is refused. A row inherits a prefix only from the row directly above.

## Wrong guesses

A test wraps each sample at every width from 60 to 100 columns and requires that no route is invented or silently lost. It found two
faults in the first version of the new reader. Both came from the belief that a row ends at its origin code: EOS appends `Or-ID` and
`C-LST`, whose wrapped last digit became the path `3`, and IOS XR appends a validation state.

A pager prompt destroys a line's indentation. The reader then treats the line as a possible path, which costs a needless refusal when
the prompt lands in a list of update groups.

## Check

Six route samples and three policy samples were saved again in 204 ways (encodings, line ends, separators, spreadsheet forms) and read
through the command line. None gave another route or policy without a refusal.
