# The RTR listener violated draft-ietf-sidrops-8210bis in three ways

A model found it while testing 0.5.0 against the draft. BIRD tolerates all three.

| Violation | Fix |
|---|---|
| The marker of a fresh log listed AS 0 beside another provider | None: AS65535 in its place [broke the upgrade](bug-rtr-marker-upgrade.md), so this one is open |
| Prefix PDUs came in hash order, and their withdrawals after the ASPA PDUs | They are sorted, in the order that APNIC's rpki-rtr-demo implements |
| An Error Report had only the header of a query | It has the whole query |

The withdrawals came last so that BIRD never has a fact without its kept routes. They now wait for the next response, which the node announces at once.

**Test:** `RtrListenerTest`.
