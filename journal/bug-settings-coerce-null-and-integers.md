# `disclosure_limit = "null"` loaded as no limit, and `open_peerings = 2` as true

A model found it, testing a49c5a72.

- **Cause.** Jackson's coercion of scalars reads the text `null` as an absent value, and any integer as a boolean.
- **Fix.** The TOML and JSON mappers turn that off, and the error names the field and the expected type. Quoted numbers and booleans still load.
- **Cost.** A file or request with `0` or `1` for a boolean, which no page describes, is now refused.
- **Test.** `JsonTest`.
