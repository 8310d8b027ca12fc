# With asdot, FRR's filter denied exempt routes and missed leaks

A model found it while testing 0.5.0 on FRR 10.3 with `as-notation dot`.

**Cause.** FRR matches expressions against the path in the notation that it prints, and ours had only asplain.

**Fix.** `AsnPatterns` matches all three notations, in the filters for FRR and IOS XR and in FRR's lists of a route server's clients. Those lists were grouped by their last two digits, and are now groups of 50.
EOS is unchanged, since its expressions must also work in its mode that matches whole ASNs.

**Cost.** Longer expressions, 32 in a line instead of 40. FRR's time for them was not measured. **Test:** `FilterFormatTest.aFilterMatchesAPathInEveryNotation`.
