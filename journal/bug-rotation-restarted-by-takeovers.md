# `rotate keys` never finished while policy changes alternated between a network's hosts

A model found it, running the promise check on 6701a469.

- **Symptom.** The command timed out four times, after 60 s each.
- **Cause.** The 10 s before the rotation's epoch started again whenever a host became the committer, and the hosts took over from each other more often than that.
- **Fix.** Every host counts from when it first saw the new keys in the log, whatever its role. The wait for a dead committer has a timer of its own. The other timers already survived a takeover.
- **Cost.** None.
- **Test.** `StandbyTest.keyRotationFinishesWhileChangesAlternateBetweenTheHosts`.
