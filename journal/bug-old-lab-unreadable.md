# A lab of 0.4.0 could be neither shown nor stopped

A model found it in 0.5.0: `lab status` and `lab down` exited with "unknown field 'replication_address'".

**Cause.** `HostSpec` lost that field and refuses unknown ones. The processes' reports had also changed, so they read as absent.

**Fix.** Both records ignore the earlier field.

**Tests.** `EarlierLabFilesTest`.
