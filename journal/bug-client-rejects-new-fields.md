# The command line failed against a node of a later version

A model found it, testing 72a28ff1.

- **Symptom.** `status` of 0.2.0 ended with `Unrecognized field "blocked_hops"`.
- **Cause.** `ApiClient` read responses as strictly as requests.
- **Fix.** It ignores unknown fields.
- **Cost.** None. The released command lines still need an upgrade with their node.
- **Test.** `ApiClientTest`.
