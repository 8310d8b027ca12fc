# Where the time goes with format 2, the private record and reads through relays

**Questions that one machine cannot answer.** Do 100,000 networks start on hundreds of hosts when each writes a record, and hosts read the log through relays?
Format 2 halves the relays' bytes: which resource ends the main job now, and at what rate? The layouts are those of [time-table.md](time-table.md), so that the figures compare.
