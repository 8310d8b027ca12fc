# A program that sent from `onResult` never learned that its node had died

Found by a model, testing 0.5.0: a `StackOverflowError`, 2,000 requests without a result, and no `onSessionLost`.

**Cause.** The client gave its own refusals during `announce`, so the calls nested once for each remaining route. Deferred routes and `Repeater`'s replaced requests did the same.

**Fix.** `ResultQueue` delivers them in a later task, or before the next other call of a listener. One delivery takes only the results that were queued at its start, so a closed loop cannot starve the event loop.
`close` still refuses during the call, because programs stop the event loop after it.

**Cost.** A program that floods within one task sees its refusals only after that task, and each takes 16 bytes until then.

**Tests.** `ListenerOrderTest.listenerThatSendsFromItsResultsLearnsOfTheLoss`; that class and `RepeaterTest` check each call.
