# A redirected export exited with 0 on a full disk

A model found it while testing 0.6.0. `tokens export > FILE` left an empty file.

**Cause.** `PrintStream` only records a failed write, and nothing read that flag.

**Fix.** `Main` checks it after each successful command.

**Cost.** A pipe that closes before the output has ended gives exit status 1 too.

**Test.** `MainOutputTest`.
