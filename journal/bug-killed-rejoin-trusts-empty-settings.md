# A rejoin that was killed after it had created the store took empty enforcement settings for current

A model suspected it from the code of a49c5a72, and a test reproduced it.

- **Symptom.** The next start had no mark of the loss. If only hosts of 0.3.0 had changed the settings, the log showed no change either, so the node used its defaults until a partner sent them.
- **Cause.** The node marked the settings as lost after the rejoin had created the store, and only in the start that had found no store.
- **Fix.** The rejoin saves the mark before it creates the store.
- **Cost.** None.
- **Test.** `InterruptedRejoinTest`.
