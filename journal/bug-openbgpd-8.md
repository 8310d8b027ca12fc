# OpenBGPD 8.8 refused both shipped configurations

A model found it while testing 0.5.0 against Debian 13.

**Cause.** 7.7 states a role with `announce policy ROLE`, and 8.8 with `role ROLE` and `announce policy yes`. Neither accepts the other's form.

**Fix.** `openbgpd8.conf` and `openbgpd8-route-server.conf`. One file without roles would load in both, but lose Only-to-Customer.

**Cost.** Two more files. **Test:** `OpenBgpdReleaseTest` keeps them equal to those that the other tests run. `bgpd -n` of 8.8 accepted both with exported tokens; no test in the build runs 8.8.
