# A `move` of a network with standbys outdates the backup that it was made from

A model found it, testing 6701a469. It is open.

- **Symptom.** After the loss of the new host, that backup is `secrets_outdated`, whose remedy replaces all tokens and credentials. The manual said that a move outdates no backup.
- **Cause.** The new host empties its list of hosts as a change of secrets, which raises the sequence number.
- **Failed attempt.** Emptying the list in the store only. The backup stayed valid, but by its code a former host of 0.3.0 binds itself again whenever its secrets are current and list it.
  Only the new number stops it, and the backup holds the same secrets. The new host cannot know the version of a former host that is down.
- **What would fix it.** That attempt, once no supported version binds itself beside a committer that its secrets omit. Until then the manual asks for a backup after the move.
- **Test.** `MoveDataLossTest.moveDoesNotOutdateItsBackup`, which is expected to fail, and `moveOutdatesTheSecretsOfTheFormerHosts`.
