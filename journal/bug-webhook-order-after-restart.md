# A restart reordered the webhook's notifications of one link

Found by a model, testing 0.5.0: `incident_started` of a link's second incident came before `incident_ended` of its first.

**Cause.** The history does not store when a notification became due. The restart assumed that an end is due one hold-down after `end`, but after a lost client's return it is due at once.

**Fix.** No estimate may exceed that of a later notification of the same link, which also holds across a step of the wall clock. The format is unchanged.

**Test.** `LeakTrackerTest.restartKeepsTheEndOfALostIncidentBeforeTheNextStartOnItsLink`.
