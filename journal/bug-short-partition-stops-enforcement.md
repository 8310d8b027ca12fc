# A partition of a few seconds stopped enforcement, and the API returned a mode that nobody had set

A model found it by checking a recorded history of a development build of 0.4.0. [An earlier fix](bug-cut-off-host-keeps-mode.md) caused it; no release has it.

- **Symptom.** A host that was cut off for 4 s missed a change of the limit. It admitted proven leaks, and `GET enforcement` returned `report_only` with status 200.
- **Cause.** The log shows that a host made a change, but not which. A running host that lacked one was treated like one on an old disk, although reads and decisions may be 30 s old.
- **Fix.** Each sync at which a network's settings lack no logged change renews a lease, which is that sync's view and so lasts 25 s. Settings that lack a change are lost only without a lease.
  The lease is in memory, so a host that starts on an old or empty disk has none. The missed change is still saved at once, and the lease expires without a further sync.
  For lost settings `GET enforcement` returns 503. With `allow_outdated=true`, and in the response to a change, they are marked `may_be_outdated`.
- **Rejected.** A mark alone leaves a limit and exemptions of any age in a 200 response, which an existing client takes for current. A mode that is set under the lease could accept the missed change,
  as it does afterwards, but the operator has had no warning by then that an exemption may be missing.
- **Cost.** A cut-off host follows `report-only` or a new exemption up to 25 s late, counted from when the log has the change. One map lookup for each network and partner at each sync; not measured.
- **Test.** `StaleSettingsTest`, `EnforcementMergeTest.routersFallBackToReportingWhenTheLeaseExpires` and `HttpEnforcementTest.presentsNoFallbackAsAModeThatWasSet`.
