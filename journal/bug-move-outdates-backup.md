# A `move` of a network with standbys outdated the backup that it was made from

A model found it, testing 6701a469.

- **Symptom.** After the loss of the new host, that backup was `secrets_outdated`, whose remedy replaces all tokens and credentials.
- **Cause.** The new host emptied its list of hosts as a change of secrets, which raises the sequence number.
- **Fix.** It empties the list in its store only. The log's binding already stops the former hosts, as after the move of a network without standbys.
- **Cost.** If a forced recovery loses the move, and the new host has changed neither providers, peers nor secrets since, the operator repeats `move`. A second move from the same backup still needs a former standby, or a policy with all three lists, to settle the customers.
- **Test.** `MoveDataLossTest.moveDoesNotOutdateItsBackup`.
