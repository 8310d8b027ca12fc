# With a full index, a denied leak that changed its path was admitted

**Found by** a model that tested 90702cc6, which caused it. While a mass leak filled the index, another neighbor's listed leak changed its path. Its incident ended, and BIRD installed and exported it.

**Cause.** The verifier ends the old leak, and asks whether the tracker accepts the new one. The tracker answered from its memory, which still counted the old leak, since that end was queued. The replacement was omitted, and the mass leak took the free entry.

**Fix.** Each end of a reported leak lets `ChangeQueue` accept one further report, whatever the memory. The index then gets the end and the start in order, as in 0.5.0.

**Failed attempt.** A mark on the replacing route in `RouteTable` passed the script with a stream client, but not the one with BIRD: a router's session withdraws the route, and announces it under another id.

**Cost.** Up to 16,384 reports pass the limit. Their ids take under 1 MB, which is counted.

**Limit,** by reading, as in 0.5.0. The entry is not reserved. Another leak that is reported between the end and the start takes it, and so may a later one if another event loop reports the start first.

**Test.** `ReplacedLeakTest`: no replacement was accepted before.
