# Webhook notifications were reordered after an outage of the receiver.

Found by a model, testing 72a28ff1: an incident's end overtook the next incident's start.

**Cause.** The queue held incidents, each with up to two notifications.

**Fix.** It holds notifications, in the order of their events. After a restart, the due ones are sorted by the stored start, or end plus hold-down, so the history's format is unchanged.
That order can be wrong between incidents if the wall clock was stepped back, or for an incident that ended in the longer hold-down after an earlier restart.

**Cost.** Not measured.

**Test.** `LeakTrackerTest.keepsTheOrderOfNotificationsThroughAnOutage`.
