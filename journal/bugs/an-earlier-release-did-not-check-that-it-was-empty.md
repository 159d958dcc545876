# An earlier release did not check that it was empty

2027-01-10

**How it showed.** A tester of the tools ran `restore` without `--replace` against a group that still ran an earlier release, while a client wrote. In 7 of 140 races a confirmed key was deleted.

**Cause.** The group checks that it is empty in the step that closes it. Earlier releases ignore that field of the request, and the command did not notice.

**Fix.** The command already sends a mark that every release from before reserves calls malformed. Such a group is now restored only with `--replace`.

**Test.** `TestAGroupThatMayNotCheckThatItIsEmptyIsRestoredOnlyWithReplace`.

**Cost.** A few releases that do check, but are older than reserves, need `--replace` too. Nothing that they answer tells them apart.
