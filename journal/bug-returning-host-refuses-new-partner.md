# A returning host never caught up from a host that was added in its absence

A model found it, testing 72a28ff1.

- **Symptom.** It stayed `catching_up` beside a `ready` host.
- **Cause.** It admitted only the partners that its outdated store and `rejoin.json` named.
- **Fix.** It also admits any host that the log binds to one of its networks. Such a host can only send copies, which are merged for the networks that it is bound to.
- **Cost.** None.
- **Test.** `HostRemovalTest.returningHostCatchesUpFromAHostThatWasAddedInItsAbsence`.
