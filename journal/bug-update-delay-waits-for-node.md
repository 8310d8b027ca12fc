# With FRR's `update-delay`, a router that starts while a node is down has no route for the whole delay (open)

A model found it while testing 6701a469 on FRR 8.4.4 and 10.3. Release 0.3.0 has it too.

**Cause.** `bgp_check_update_delay` waits for every configured neighbor that is not shut down. No setting exempts one, and a node that is down cannot act.

**Attempt.** With `update-delay 60 10`, the wait for sessions ends after 10 s. It is not shipped, because the line would turn the delay on for every router, and also limits the wait for other neighbors. The manual advises it.

**Test:** `frr_update_delay.py`.
