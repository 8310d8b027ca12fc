# The first AS was unchecked in one-line collector JSON, and in collector records over the HTTP API.

Found by a model, testing 72a28ff1. A record with peer AS64502 and the path `64503` was `valid`.

**Cause.** The fast parser of one-line updates dropped `peer_asn`. The API and the command's arguments took only the update from a record, without its peer and verifier.

**Fix.** `UpdateJson` reads `peer_asn`, and the command and the API all apply `InputRecord.resolveSession`.

**Cost.** A collector's records of a transparent route server need the role `route_server` or `observer` in the API.

**Test.** `HttpVerdictTest.checksTheFirstAsOfACollectorsRecord`.
