# A route in the output of Junos or BIRD could be reported under the previous route's prefix.

Found by a model, testing 72a28ff1. Junos prints no space after a prefix of 19 characters, and the leak of such a prefix was reported for the valid route before it. `birdc -v` had the same effect.

**Cause.** Any line with a route summary and no recognized prefix counted as a further route of the last prefix.

**Fix.** A route inherits a prefix only if its line starts with the summary itself, and no line that may be a destination lies between. Otherwise it is refused.
The full-width prefix, and a prefix on its own line in indented output, are now read. A word before a prefix, as in NX-OS's `Imported from`, no longer counts as a row's status.

**Cost.** `birdc -v` is refused, and a further route may be after a line that the terminal wrapped.

**Test.** `MisreadRouteTest`.
