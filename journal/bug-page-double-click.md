# A double-click removed two exemptions, or unblocked two queriers.

Found by a model, testing 72a28ff1 in Chromium. Both rows vanished without a message.

**Cause.** The first click removed its row, and the next row's button moved under the pointer.

**Fix.** Buttons, except those for paging, ignore all but the first click of a series. Each change is confirmed by name. Disabling the button during the request would not help, since the response precedes the second click.

**Cost.** None known.

**Test.** `PageStateTest.aDoubleClickChangesOneRow`.
