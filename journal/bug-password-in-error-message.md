# A mistake in `passwords` printed the password

A model found it in 0.5.0, in the output of `node` and `reload` and in the node's log. A space in a recovery key printed half of its seed.

**Cause.** `Json.readFile` quoted the token at a syntax error, and copied Jackson's messages, which quote values.

**Fix.** For every file that `Json.readFile` reads, and an invitation's configuration, `FileErrors` builds the cause from the expected type. A syntax error names its line and column, and only punctuation or spaces outside ASCII.
The parser's exception is not attached. Policy files and request bodies still quote their tokens.

**Left.** The product's own checks still quote an address or a number that they refuse. An unquoted number as a password is still converted to text.

**Tests.** `JsonTest.noErrorQuotesAValue` tries 14 forms in 6 kinds of field and both languages; `namesTheCauseWithoutTheValue`.
