# An incident ended when the ASPA record of its proof expired

Found by a model, testing 0.5.0: the validator stopped, the router accepted the leak, and the webhook got `incident_ended`.

**Cause.** `RouteTable.lacksAnswersOfLeak` knew only retryable results and spent budgets, and the cited ends omitted public records.

**Fix.** [One predicate](leak-end.md) decides, and counts public records. A revoked member had the same effect, and is covered too.

**Cost.** The incident also stays `unknown` if the record was deleted on purpose.

**Tests.** `LeakEndTest`: `noFaultOrRepetitionEndsALeak`, `revocationOfACitedMemberIsALapse`, and `changedPublicRecordRefutesTheLeakThatItProved` for the opposite.
