# A write with no copy in reach cannot be kept

2027-01-09

## Every copy is destroyed

- **Run 1.** A client puts the value *a*. Every copy of that write, or of its chunk, is then wiped or put back in time.
- **Run 2.** The same, with the value *b*.

Afterwards all replicas have the same bytes in both, and a read should give *a* in one and *b* in the other. Every seat is present, so waiting brings no further byte. To refuse for ever would not bring the value back either.
The epoch announces the loss. `TestKnownBugAWriteIsLostWithAllItsCopies` shows it.

## Only the absent have a copy, and the operator ends the wait

- **Run 1.** A to E of nine confirm *a*. E is wiped, A to D are away, and the operator runs `go-on`, has set `give_up_after`, or replaces A to D.
- **Run 2.** The same, with *b*.

E to I have the same bytes in both. Waiting does help here, and is what the group does by default, for as long as it takes. Each of those acts is the instruction to wait no longer, as is a lower `old_disks` where E's disk is old.
A group that refused it could never serve again if A to D had burnt, and it cannot tell that they have not. If they return, they set the write aside for export.
`TestKnownBugAnOrderGivesUpAWriteThatOnlyTheAbsentHold` shows it.
