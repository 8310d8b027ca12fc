# An empty string in place of a number loaded as the setting's default, which dropped a privacy limit

A model found it on real processes at 6701a469, with `guess_limit = ""` and `disclosure_limit = ""`, as a template with unset variables writes them. 0.3.0 has the bug too.

**Cause.** Jackson reads an empty or blank string as a null number, boolean or table, and null selects the default.

**Fix.** Both shared mappers refuse it, so the configuration files and the API's bodies give an error that names the field. Quoted numbers still work.

**Cost.** None.

**Test.** `NodeConfigTest.rejectsAnEmptyValueInPlaceOfItsDefault`.
