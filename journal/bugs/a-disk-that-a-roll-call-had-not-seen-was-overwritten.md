# A disk that a roll call had not seen was overwritten

2027-01-09

**How it showed.** It was left over from the fix by which a later disk sets its writes aside. After a roll call on old disks, a voter's later disk came back. If the group had since had an election
and trimmed its log, nothing was set aside.

**Cause.** The log could no longer tell whether it ran through the disk's seal, and that counted as yes.

**Fix.** A replica sets its history aside if that is from an earlier epoch, its seal lies below the trimmed log, and its incarnation has no seat. One that took part in the roll call has its seat.

**Test.** `TestADiskThatARollCallDidNotSeeSetsItsSealedWritesAside`.

**Cost.** A disk that is merely older than the last blackout also leaves a history, which an operator must delete.
