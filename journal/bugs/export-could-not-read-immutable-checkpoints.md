# Export could not read immutable checkpoints

2027-01-06

**How it showed.** An independent tester of storage ran `chattr -R +i` on the `checkpoints` of a replica that held a history. `export` then saved 0 keys and called the history damaged, until the flag was cleared.

**Cause.** The replica had put the directory on its shelf, where `export` did not look. And it opened every file for writing too.

**Fix.** A read-only directory opens its files only for reading, and shows the files of its shelf under free names.

**Test.** `TestAReadOnlyDirectoryLendsTheFilesOnItsShelf`.
