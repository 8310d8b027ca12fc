# Paging skipped leaking routes that moved to another incident between two pages.

Found by a model, testing 72a28ff1: 200 of 300 routes were missed when a returning node proved an earlier leak of their paths.

**Cause.** Pages were ordered by incident, which a route can change while it keeps leaking.

**Fix.** Pages merge the incidents' routes by prefix, session and route id, which never change.

**Cost.** `leaks` is no longer grouped by incident, and a page searches every matching incident once. Not measured.

**Test.** `LeakTrackerTest.pagesEachRouteOnceWhileRoutesMoveToAnotherIncident`.
