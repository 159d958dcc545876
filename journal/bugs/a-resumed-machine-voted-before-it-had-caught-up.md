# A resumed machine voted before it had caught up

2027-01-09

**How it showed.** The author of its Spin model found it, and the simulator confirmed it. A resumed machine heard a write's only other holder for a moment. The holder went away, and the rest served without the write, in silence.

**Cause.** [The machine kept its vote](a-resumed-machine-hid-a-write.md) if it heard enough peers to learn of any write. Nothing made it learn first.

**Fix.** Its vote does not count until it covers the promises and heads that those peers had (`thawdebts.go`). It gives the vote up if for 2.5 s no present peer has such a log, or after two minutes.

**Test.** `TestResumedMachineThatOnlyHearsAHolderHidesNoWrite`, `TestFrozenMachineKeepsItsVoteWhileItCatchesUp`, the mutant `vg`, and `resumed-votes-at-once` in `spec/runs.txt`.

**Cost.** A machine that was merely frozen, while the others went on, does not vote until it has caught up.
