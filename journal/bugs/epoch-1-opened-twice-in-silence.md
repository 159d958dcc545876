# Epoch 1 opened twice in silence

2027-01-09

**How it showed.** It was a known bug. A snapshot from just after `init` brought back the disks and the tickets in `/dev/shm`. The group began epoch 1 again, and nothing announced that all its writes were gone.

**Cause.** Tickets let a new group's roll call open no epoch. So the announcement of a loss rested on a file that can go back.

**Fix.** Every roll call draws an epoch, and the election that opened none is deleted. Tickets now decide only that the index begins at 1, and that no record speaks of a loss, so a new group pages nobody and its locks do not wait.

Code that asked for epoch 1 now asks `timeline.IsFirst`, which goes by the stamp: every later epoch opens on the timeline, far above the indexes of a first.
We did not give first epochs special digits, since existing groups have epochs with any digits. Nor did we add a flag to the header, which etcd's has no room for.

**Test.** `TestTicketsThatComeBackHideNoLoss`, `TestAMachineThatGoesBackWithItsTicketOpensAHigherEpoch`, and the mutant `vk`.

**Cost.** A program that assumed epoch 1 must take the epoch from a reply. After such a snapshot revisions still fall.
