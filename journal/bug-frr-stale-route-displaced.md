# In FRR, a denied leak displaced a valid route with LLGR_STALE

A model found it while testing 0.5.0. The prefix had no route.

**Cause.** FRR compares that community before weight and local preference, so it selected the leak, which is not installed.

**Fix.** The import maps, also those of iBGP, replace the community by `ASN:7909:6` and the lowest preference, and the export maps restore it.
Giving the leak the community too would not do: by FRR's source, the order of comparison then decides between two stale routes.

**Cost.** Other routers get such a route with local preference 0. A route that FRR itself marks as stale, with `bgp long-lived-graceful-restart`, passes no import map and can still be displaced; `filters/frr_long_lived_stale_route.py` shows that.

**Test:** `DifferentialTest`, scenario `STALE_ROUTES` with filters.
