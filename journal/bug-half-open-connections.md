# 16 half-open connections at one replica cut a host off from the whole log.

A model found it while testing 72a28ff1. The host was `stale_log` with "this member already has 16 connections".

**Cause.** The replica kept them until TCP keepalive ended them, and a client did not change replica after that refusal.

**Fix.** A refused connection makes the client try the next replica, and a replica closes a client's connection after 60 s without traffic.

**Cost.** An idle client repeats the TLS handshake.

**Test.** `RpcConnectionTest`.
