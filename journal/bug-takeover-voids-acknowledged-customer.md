# A concurrent change at a standby deleted an acknowledged customer

A model found it, testing 7a3c2872. No release had it.

- **Symptom.** `add_peers` at the standby and `add_customers` at the committer both got status 200, and neither host had the customer, in 66 of 211 trials.
- **Cause.** The standby took over and planned [the whole list](bug-failed-customer-change-returns.md). The former committer had not seen the takeover, saved the customer under the old fence, and took the standby's confirmation of the copy as sufficient.
- **Fix.** Once every host has a change of customers, its host syncs with the log, and puts it into effect only if the fence is unchanged. A later takeover includes the change. After an earlier one, the change fails like any other that loses to a takeover.
- **Cost.** One more sync for each such change of a network with a standby; not measured.
- **Test.** `FencingTest.customerChangeThatAConcurrentTakeoverVoidsIsNotAcknowledged`.
