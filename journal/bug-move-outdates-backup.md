# A `move` of a network with standbys outdated the backup that it was made from

A model found it, testing 6701a469.

- **Symptom.** After the loss of the new host, that backup was `secrets_outdated`, whose remedy replaces all tokens and credentials. The manual said that a move outdates no backup.
- **Cause.** The new host empties its list of hosts as a change of secrets, which raises the sequence number.
- **Failed attempt.** Emptying the list in the store only. The backup stayed valid, but by its code a former host of 0.3.0 binds itself again whenever its secrets are current and list it.
  Only the new number stops it, and the backup holds the same secrets. The new host cannot know the version of a former host that is down.
- **Fix.** The number still rises, but its hash depends only on the number before it. A host that is to move the network, and that its secrets do not list, derives it and goes on as in a first move. Any other change of secrets breaks the chain.
- **Cost.** None. A backup outlasts 16 moves.
- **Test.** `MoveDataLossTest.moveDoesNotOutdateItsBackup`, `backupMovesAgainUnlessItsSecretsHaveChanged` and `moveOutdatesTheSecretsOfTheFormerHosts`.
