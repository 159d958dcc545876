# One bad inode cost all the files of its directory

2027-01-06

**How it showed.** A tester flipped a bit in the inode of an empty checkpoint file, on the only replica that had the data. With
`give_up_after` set, the new epoch had none of the 400 keys, although every byte could be read.

**Cause.** ext4 cannot rename a name whose inode is bad, so the whole directory was moved aside, with its sound files.

**Fix.** The files that open are moved back into the new directory. A bad inode of the mark, or of a directory itself, still needs an
operator ([since mended](a-broken-link-or-a-bad-name-needed-an-operator.md)).

**Test.** `TestOneBadInodeDoesNotCostItsNeighbours`.
