# Stamps cannot rise above one that no disk records and no clock has reached

A group with every seat present must serve within 30 s, unaided. All that it has is its disks, its clocks and chance.
The disks here include the directory beside the keys. While that is left, [a landmark](../protocol/the-last-epoch-is-kept-beside-the-keys.md) tells the runs apart.

## The stamp can fall

In run 1, a group boots on some disks, its clocks read T, and it serves a stamp S.

In run 2, it does the same, and confirms a write at a stamp above S. Then the disks go back, and the clocks read T again. Clocks that are unset, or saved on the disk, do so at every boot.

The second boot of run 2 has the inputs of the first. So the two stamps are drawn alike, and the second is the higher at most half of the time.
A wait is part of both boots, and changes nothing. A refusal would keep run 1 from serving.

The clocks need not be wrong at the second boot. Let the forgotten stamp come from clocks that were a year fast, or from a backup that was a year ahead, above which a restore must open.
The disks and clocks are then those of a group to which that never happened. That group cannot open above every stamp that it might have forgotten, since the same would hold of its next boot.

The same goes for the digits. Disks from before a restore of 16 digits equal those of a group that never had 16, and that must keep to 14.

## The epoch can repeat

Two boots with the same inputs draw from the same finite set of epochs, so they agree with a chance above zero. The loss is then silent.
That chance is 1 in 10,000, which is a choice: more random digits would take the epoch past the 14 that Lua prints.

## What this does not cover

Old disks may show that their own last era is over 10 s ahead of right clocks. Waiting for the clocks would then mend it, but only a lead of under 30 s could be waited out in time.
We wait for 10 s, so leads between the two are left by choice. [Longer ones are rounded](../protocol/an-era-that-is-ahead-moves-with-the-clock.md), which helps for some hours.

The expected failures are `TestKnownBugEpochFallsIfEveryCounterIsGoneAndClocksAreBehind` and `TestKnownBugTheSameDisksClocksAndDrawOpenTheSameEpoch`.
