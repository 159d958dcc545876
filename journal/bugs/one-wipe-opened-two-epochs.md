# One wipe opened two epochs

2027-01-06

**How it showed.** One wipe of a majority was once seen to open two epochs. The simulator gives the same
if the leader of the reset pauses for 0.3 s, or restarts, while the wiped replicas fetch the state. We do not know that this is what happened then.

**Cause.** A founder is blank until it has stored the reset's entry, for which it needs the whole state. So the grounds for the reset
remained, and only trust in the leader kept a second one back.

**Fix.** A founder that is still fetching the log of the reset grants no pre-vote for another. That ends when it has the log or is refused it, when its disk
stalls or the reset is overtaken, or after two minutes without a leader. Once a majority are voters, an ordinary election follows.

**Test.** `TestLeaderThatFaltersWhileFoundersFetchCostsNoSecondEpoch` in `internal/lab/sim`.

**Since then.** The two minutes are gone, since [a refill can take longer](a-long-refill-of-a-majority-opened-two-epochs.md).
