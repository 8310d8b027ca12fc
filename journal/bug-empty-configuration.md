# An empty `node.toml` loaded as the defaults, which dropped its privacy limits

A model found it before 72a28ff1.

- **Symptom.** A node whose configuration had been truncated started without its `[budget]` table.
- **Cause.** Every key has a default.
- **Fix.** A blank file is an error.
- **Cost.** A deliberately empty file needs one line, such as `version = 1`.
- **Test.** `NodeConfigTest.rejectsAnEmptyFile`.
