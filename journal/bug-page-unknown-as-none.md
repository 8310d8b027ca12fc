# The page showed lists that it had not loaded as empty, and leaks with a lapsed proof as ended.

Found by a model, testing 72a28ff1 in Chromium. It showed with a refused filter, on a host that restarted without the log, and in a log outage while BIRD used the leaks.

**Cause.** The lists started as empty, and ignored the node's state.

**Fix.** Lists read "Not loaded" until they are loaded for the present filter. Without the log or any relay, empty lists read as unknown, and ended incidents as unproven.

**Cost.** During such an outage, incidents that ended before it read as unproven too.

**Test.** `PageStateTest.aRefusedFilterShowsTheListsAsNotLoaded`, `aLogOutageIsShownEarlyAndNeverAsTheEndOfALeak`.
