# With a standby whose disk hung, a sealing network's token rotation failed and still applied

A model suspected it from the code of 72a28ff1, and another reproduced it on 6701a469.

- **Symptom.** The command timed out after 20 s. Repeating it would have revoked the tokens that the routers used.
- **Cause.** The rotation takes two appends, and each waited 10 s for the standby's copy.
- **Fix.** Both count their wait from the start of the change.
- **Cost.** None.
- **Test.** `HungStandbyTest`.
