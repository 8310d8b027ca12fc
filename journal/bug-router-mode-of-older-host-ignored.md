# A router's mode that a host of 0.3.0 had acknowledged was ignored by upgraded hosts.

- **Found** by a model, testing afcdde39. After many quick changes and `enforcement mode enforce` on an upgraded host, a later `report-only` for one router on the other host had no effect there.
- **Cause:** Changes are dated at least a second apart, so they can run ahead of the clock. Version 0.3.0 dates a new key by its clock, and `Enforcement` hid each router's mode that was dated before the mode of all routers.
- **Fix:** A router's mode is written with a marker key of the same time, and only a marked one can be hidden. Version 0.3.0 stores and forwards the marker without reading it.
- **Cost:** One more key for each router. A router's mode that a cut-off host of 0.3.0 took survives a later mode of all routers, as it did in 0.3.0.
- **Test:** `EnforcementMergeTest.aRouterModeFromVersion03AppliesWhateverItsTime`.
