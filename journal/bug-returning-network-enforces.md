# `move --as` back to a former host turns report-only into enforce, unnoticed (open)

A model found it while testing the fixes of 0.4.0 on real processes. It needs a later enforcement change of that host's other network.

**Cause, by reading.** `SharedSettings.getMovedGeneration` falls back on the host's generation, which its other networks raise. No fix has been tried.

**Test:** `returning_network_revives_enforcement.py`.
