# A machine that was resumed from a snapshot hid a write

2027-01-09

**How it showed.** It was an admitted limit, and a review of those asked for a fix. A write is on A to E of nine. E is resumed from an earlier snapshot of its memory and disks, while A to D are away.
E to I then serve without the write, in the same epoch.

**Cause.** Only a boot cost a replica its vote.

**Fix.** A resumed machine's monotonic clock goes on from the snapshot, so each peer's beat is further on than that clock allows. `consensus/thaw.go` ignores such peers, and listens.
If the seats that it does not hear could not have confirmed a write with it, it goes on at once. Otherwise it gives up its vote after 2.5 s, and the group is in doubt, as if the machine had booted.
A paused process, or a partition, leaves the clock running, and changes nothing. A beat now has a checksum, so that a flip in it cannot pass for a leap.

**Wrong guesses.** To treat every pause as a boot was the first idea, and was not built: a pause of five would open an epoch, and any stall beside a dead minority would need an operator.
The first build allowed for fast clocks by a margin that grew with time. A leap of two seconds was thus forgiven after one, and the write was hidden all the same.

**Test.** `thaw_test.go` in `internal/lab/sim`, and the mutant `v5`. An independent tester confirmed the fix, and its cost, under QEMU.

**Since.** [A peer that has restarted shows the leap too](a-restarted-peer-did-not-show-the-missed-time.md), and [the machine catches up before it votes](a-resumed-machine-voted-before-it-had-caught-up.md).

**What is left.** A leap shows only if it is over a second, plus the time for which the machine had not heard that peer, or an eighth of that if the peer has restarted. A peer's clock may be so fast.
It does not show if the hypervisor moves the monotonic clock on, which makes it a pause, or if [the process restarts first](../impossible/a-machine-that-goes-back-without-a-trace.md).
Nor does it if that process had never heard the peers which are present, or if as many of them were resumed too.
A peer that kept running could see that the machine's uptime has fallen behind, even if the machine's process restarts. No rule uses that.

**Cost.** A machine that is merely frozen for over a second, while it is needed for a bare majority, puts the group in doubt until one more replica returns, or `go-on`. Each heartbeat costs one checksum of three numbers.
