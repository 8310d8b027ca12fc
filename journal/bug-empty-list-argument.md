# `policy set --providers ""`, as from an unset shell variable, emptied the list.

Found by a model, testing 72a28ff1, in a dry run. Other members would then reject the network's routes as leaks.

**Cause.** An argument without a word counted as the empty list.

**Fix.** `policy set` refuses it before it contacts the node; `none` is the documented empty list. `policy add` and `remove` still ignore it.

**Cost.** A script that empties a list with `""` must pass `none`.

**Test.** `OperatorCommandsTest.refusesAnEmptyArgumentForAList`.
