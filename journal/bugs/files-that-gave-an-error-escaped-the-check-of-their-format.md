# Files that gave an error at the start escaped the check of their format

2027-01-06

**How it showed.** A tester of [the fix for late volumes](a-late-volume-escaped-the-check-of-its-format.md) found that it covered only links.
Files of an earlier release or of another group that had the wrong owner were overwritten once the owner was mended. Checkpoints
beside such a log were cut away at once, as garbage.

**Cause.** Only the start asked whose the files were, and it took a file that it could not read for one that showed nothing. It also went on if
it could not move another group's files away.

**Fix.** The log writer, the checkpointer and the writer of the spare copies all wait for one check, which is repeated until it can tell
(`server/foreign.go`). Files of another format then send the replica to stand by, and those of another group are set aside. If they
cannot be moved they are renamed where they are. A log that is given up unread takes its checkpoints with it, unless the spare copy
shows whose they are. The log itself also refuses to open on another format.

**Test.** `TestFilesThatCouldNotBeReadAtTheStartAreCheckedLater`, `TestFilesOfUnknownOriginAreSetAside` and `TestALogOfAnotherFormatIsNeverOpened`.

**Cost.** A replica that can read nothing of its log sends its peers no blobs meanwhile.
