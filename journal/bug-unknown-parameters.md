# `GET policy`, `status`, `metrics-credential`, `/status` and `/metrics` accepted unknown parameters.

Found by a model, testing 72a28ff1. A filter that does not exist was silently ignored.

**Cause.** Each handler checks its own parameters, and these had none to check.

**Fix.** They respond with 400. `/health` and the page's files stay lenient: a load balancer's cache-busting parameter must not take a node out of service.

**Cost.** A client that sends such a parameter must drop it.

**Test.** `HttpStatusTest.everyReadWithACredentialRefusesAnUnknownParameter`.
