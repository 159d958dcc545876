# A write that a roll call gave up came back

2027-01-10

**How it showed.** A tester of the core booted all three replicas on old disks, and read a key's old value. Then all booted on their former disks, and the write was back, though every `keys/rN.kept` was whole and named the epoch between.
If a reset had given the write up, it stayed away.

**Cause.** A landmark said what its epoch had kept only by the entry's lineage. A roll call starts none, since a replica that was merely behind would then count as damaged. The Spin model of landmarks had each epoch record what it kept, so it was the code that fell short.

**Fix.** A landmark of a roll call's epoch names the entry from which that went on. A replica reads it from the epoch's first entry, hands it on to its later landmarks, and takes it from a peer's if it joined too late to know.
When that epoch is lost, the next stops at that entry, as it does for a reset. It is then a lossy reset, so the writes beyond are set aside for `export`. A majority's lower landmarks overrule it, as they do a lineage.

**Test.** `TestAWriteThatARollCallGaveUpStaysAwayAndIsSetAside`, with a mutant, and `TestARollCallThatKeptEverythingGivesUpNothingWhenItIsForgotten`.

**Cost.** An operator who boots on old disks by mistake, lets the group serve, and then puts the right ones back may now get the old state, and must export the rest. A landmark is about 20 bytes longer.

**Still so.** The writes come back if the returning logs have been trimmed past that entry, if [eight later roll calls](#after-a-second-roll-call) have replaced the first, or if the first was made by a program of format 7. They also do if the roll call began with nothing,
since disks that are put back after that are meant to be served.

## Why not in the entry

Each entry could carry that point beside its lineage. But it would lengthen every entry, heartbeat and mark for good, and a mark's slot has a fixed size. In the landmark no seal covers it, only a checksum. So it names the entry by its hash: a wrong value matches nothing, and gives up nothing.

## After a second roll call

A tester of this fix put a harmless blackout between the two boots, and the write came back. The second landmark named only an entry of the first roll call's epoch, which the returning disks never had.

A landmark now lists the last eight roll calls of its history, each with its epoch. A replica reads them from its chain, and appends those of its last landmark if the chain runs through that one's epoch.
Without that condition, an epoch that had taken the writes back would hand on the word that they were given up. One roll call is encoded as before, so older files open.
The Spin model already handed on what each epoch kept. `TestAWriteThatARollCallGaveUpStaysAwayAfterLaterOnes` shows it, with the mutant `lr2`. Each further roll call adds about 25 bytes to a landmark, which a status has only while no election is in sight.
