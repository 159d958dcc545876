# A flip in the table of escapes changed values

2027-01-09

**How it showed.** An independent tester of the clients flipped one bit in one replica's table of JSON's escapes. Python then read `C:\temp\new` with a tab and a new line in it, under a valid digest, in 308 of 308 reads.

**Cause.** Both copies of a reply of the HTTP API went through that table, and no probe used it.

**Fix.** Replies are quoted by code. The probe uses all of that table, through which requests still pass, and those of UTF-8.

**Test.** `TestAFlipInTheTableOfEscapesChangesNoValue`, `TestAFlipInTheTableOfEscapesEndsTheWorker` and `TestTextIsQuotedAsTheLibraryDoes`.
