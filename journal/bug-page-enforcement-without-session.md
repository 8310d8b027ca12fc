# The page showed "enforce; leaks: 0" for a router without a session, or a stopped node.

Found by a model, testing 72a28ff1 in Chromium. Also, a URL in an exemption's comment widened a 390 px page to 562 px.

**Cause.** The panel ignored the sessions' state, and kept its rows after a failed poll.

**Fix.** The row says that there is no session, a failed poll replaces the rows, and long words wrap.

**Cost.** None known.

**Test.** `PageStateTest.saysThatARouterWithoutASessionIsNotEnforced`, `aLongCommentDoesNotWidenThePage`, `anUnacknowledgedSwitchIsPendingUntilAPollShowsIt`.
