# A write that was given up came back

2027-01-07

**How it showed.** An independent tester wiped a majority while the rest were down. A new epoch opened without a confirmed write, and reads said that its key did not exist.
The tester then wiped that majority again, and started all replicas. A further epoch opened, and the key was back, against P28. That happened in 5 of 5 runs on real processes, with three replicas
and with five, and in two of those the majority had kept its marks. The last epoch's record covered the writes of the one before, which `keelhaul epochs` no longer listed.

The write stayed away if its holder had returned between the two wipes, or if one replica of the first new epoch kept its data, even one that was down for 40 s.

**Cause.** A reset goes on from the best history that is left. Only the replicas of the first new epoch knew that the old one had been given up.

**Fix.** If a mark is left, its head's lineage names the last entry that the lost epoch kept. If that epoch has a seal, the reset now goes on from that entry, and the holders set the rest aside.

The write still comes back in three cases. [No mark is left.](../impossible/an-epoch-that-nobody-remembers-gave-up-nothing.md) Or the holders have trimmed their logs past that entry, so that no state from before the write exists.
Or the lost epoch went on from no entry at all. In the last two the only other choice is the empty state, which would lose every key to hide a few.
but not what that epoch gave up. To refuse the old history then could discard the last copy of writes that both epochs had.

**Test.** `TestWriteThatWasGivenUpStaysAwayIfAMarkRemembersThat` in `internal/lab/sim`, and the mutant `va`. The simulator's check for needless losses no longer demands what a sealed epoch has given up.
