# An immutable directory kept its replica out

2027-01-06

**How it showed.** An independent tester of storage ran `chattr -R +i` on a stopped replica's `checkpoints`. It stayed `repairing`
for good, beside a majority that served. With the flag on `log` or `checkpoints` alone, and not on their files, the replica said
`serving` and could begin no new file, so the loss of one more replica stopped the writes.

**Cause.** A rescue looked only at the file that the last error named. That was the one which could not be made, so there was nothing to
rescue, and it hid the files that could not be read. And a directory that could not be renamed got no shelf, so it needed a majority.

**Fix.** A file that cannot be read goes before one that cannot be made. After 10 s of errors the replica also tries the directory itself. If that
takes no new file, and all its files can be linked into a new one, the new one takes over. Nothing is given up, so no majority is needed.
A `checkpoints` that can be neither read nor renamed gets a stand-in, whose shelf is a link to it, and so is still tried.

An empty directory waits for a majority, since a mount point may be made immutable to keep a replica off it until its volume comes.
So does one in which only some files open: those cannot be moved out, and the others may be last copies.

**Test.** `TestAnImmutableDirectoryGetsAStandInAndCostsNothing`, which needs the right to set the flag, and
`TestAFileThatCannotBeMadeDoesNotHideOneThatCannotBeRead`, `TestADirectoryThatTakesNoFileIsRelocatedOnlyWithAllItsFiles` and
`TestAShelfThatStaysInItsPlaceIsTakenBack`.

**Cost.** The old directory keeps its files' space until an operator clears the flag and empties it.

**Still open.** The two cases that wait for a majority: `TestKnownBugASealedDirectoryThatIsEmptyOrPartlyUnreadableNeedsAMajority`. We went through them again on paper.
A stand-in for an empty directory would hide the volume that is later mounted there, and on a majority would open an epoch without the data. A `log` with a file that does not open
must wait as for any such file. A `checkpoints` could link the files that open and shelve the rest, but the shelf would then hold second names of files that the cleaner writes over.
That would save an outage after three faults at once, and put last copies at risk, so we did not build it.

Later we built another way, and dropped it. The new directory got a symbolic link for each file that did not open, so that nothing was given up. A group of one then took the
new directory, and served once the flag was cleared. But it went on using that file in the old directory. When we emptied that, as an operator is told to, it lost all its keys.
`List` also leaves out a link whose file has a bad inode, which would turn a file that is waited for into one that is lost.
