# Files that could not be read for a moment were given up, and then overwritten

2027-01-06

**How it showed.** The review of disks started a group whose checkpoint files had the wrong mode. Within 2 s it opened an
empty epoch, and later deleted the files. Three seconds of EMFILE or EIO did the same, and so did a link to a volume that came late.

**Cause.** A checkpoint file that did not open counted as missing, EIO in the log read as zeros, and a link that led nowhere
listed as an empty directory. A log file that turned up later was reused as a spare.

**Fix.** An error is never absence or damage. The log and the checkpoint store fail, and are opened again until they can read.
`replica/rescuer.go` decides when to stop waiting, and even then the file is only renamed. A log file that turns up with frames
in it has the log read again.

**Test.** `TestFilesThatCannotBeReadForAWhileAreWaitedFor`, `TestALinkThatLeadsNowhereIsNoEmptyDirectory` and
`TestFilesThatComeAfterOpenAreNotOverwritten`.

**Cost.** While no majority serves, a bad block delays its replica by 10 s. A file of which nothing can be read then keeps its
replica out until it can be, or until `give_up_after`. What is renamed takes room until an operator deletes it.
