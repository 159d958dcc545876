# The judge of losses credited a healed replica with its damaged log

2027-01-09

**How it showed.** Two fresh seeds, 39832305393123 and 39832305393177 at a65cdec4, ended with "a needless loss".

**Cause.** The simulator had killed all replicas and destroyed one early record on every disk. The reset rightly went on from the entry before it, and each replica set the rest aside. One then served in the new epoch, and so counted as sound again. The judge learns of a seal from an answer or a stored mark, and had seen neither, so it still credited that replica with its log from before the damage. An answer waits until its entry has left a trace, which leaves time for this.

**Fix.** A replica that heals in an epoch whose seal the judge has not seen holds what that epoch's reset kept. What the reset owed when it opened, and what undamaged replicas hold, are judged as before.

**Test.** `TestAReplicaThatHealsInANewEpochOwesNothingOfTheOld`, which also demands the complaint if one disk counts as sound. Both seeds pass with this change.

**Cost.** None.
