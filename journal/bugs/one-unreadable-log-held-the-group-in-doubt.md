# One unreadable log held the group in doubt

2027-01-06

**How it showed.** It was an admitted limit. After a power cut, one replica could not read one file of its log, and the group never served again.

**Cause.** The roll call waited for that replica to start, and the replica waited for a majority that served before it would give the file up.

**Fix.** The replica reads its mark alone, which names the last entry that it has acknowledged. After the usual 10 s it gives the file up if a
majority of the others have whole logs that go as far, on sound disks. It then answers the roll call as a replica with a damaged log.

If the others lack its last entry, or if the mark cannot be read either, it still waits. That entry may be a confirmed write
that old disks hide, and nobody else can tell.

**Test.** `TestAnUnreadableLogDoesNotHoldTheGroupInDoubt` and `TestAnUnreadableLogThatMayHaveTheLastCopyIsWaitedFor`.
