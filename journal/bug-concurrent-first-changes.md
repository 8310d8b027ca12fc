# Of two concurrent first changes of a policy, the second erased the list that it omitted

A model found it, testing 72a28ff1.

- **Symptom.** A network in `no_policy` got two `PATCH` requests at once, one with peers and one with customers. Both returned 200, and one list was empty.
- **Cause.** Without a commitment, the handler applied the change to an empty policy on arrival, and queued the result. Other changes were evaluated by the committer.
- **Fix.** The committer evaluates every change when its turn comes, including the choice between the empty and the committed policy.
- **Cost.** None.
- **Test.** `HttpFirstPolicyTest`.
