# In a confederation, a rejection did not wait for the valid route of another member's router

A model found it while testing a49c5a72 on FRR 10.3; 0.3.0 has it too. All 200 prefixes had no kernel route for up to about 200 ms.

**Cause.** A rejection waited only for the routers of its own `[[bgp]]` table, and each member needs a table for its `session_asn`.

**Fix.** All tables of a network share one `BgpSpeaker`, and so their routers and their table loop.

**Cost.** Further tables of one network no longer get a thread each; not measured.

**Tests:** `BgpSpeakerTest`; `DifferentialTest` (`CONFEDERATION`).
