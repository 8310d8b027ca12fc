# A leak of a full table emptied OpenBGPD's filter

**Symptom.** With 1,200,000 leaked prefixes the watcher said that no host responded, and loaded the empty filter. A model found it on the running system.

**Cause.** The filter is one JSON string, and exceeded Jackson's limit of 20,000,000 characters.

**Fix.** The API's client has no limit for a string. Its host is pinned, and it had already read the whole body. Each poll still formats and sends the whole filter.

**Test.** `ApiClientTest.readsTheFilterOfAFullTable`.
