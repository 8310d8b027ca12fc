# Nothing reported a malformed path at a filtering router

**Symptom.** A leak with 256 distinct ASNs was used without a warning or an alert. A model found it on the running system.

**Cause.** The status of a filtering router had the constant 0 for its malformed routes.

**Fix.** The inspection counts those that the router does not show as denied, over BGP and BMP. The filter still denies none of them, and `enforcement routes` does not list them. Over BMP an exemption does not end the warning.

**Test.** `BmpSessionTest.countsTheTaggedValidRoutesAndTheUntaggedMalformedOnes`.
