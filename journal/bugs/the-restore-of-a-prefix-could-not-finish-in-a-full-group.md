# The restore of a prefix could not finish in a full group

2027-01-09

**How it showed.** An independent tester of the operator's commands filled the quota under a prefix. Each `restore --prefix` failed at its first write, though the result would have fitted.

**Cause.** Deletions came last.

**Fix.** Deletions, and changes that shorten a value, come first.

**Test.** `TestRestoreOfAPrefixFreesRoomFirst` in `internal/cli`.

**Cost.** The file is read once more.
