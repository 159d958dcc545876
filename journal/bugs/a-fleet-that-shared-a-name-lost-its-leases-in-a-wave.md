# A fleet that shared a name, or was small, lost its leases in a wave

2027-01-10

**How it showed.** It was a known limit, which a review of the design counted as a loss. On three real replicas, 12,000 controllers in plain text were frozen. Half went on after 12 s and half after 45 s, as in a slow wave, and 6,000 leases ended.
In `kv`'s model, five holders that the replicas kept out for 70 s lost all theirs.

**Cause.** Time stood still only if 100 names were overdue. That keeps one client from delaying everybody's locks, but a fleet with one name is one client to it, and a small fleet is too few.

**Fix.** [A name whose leases are coming back late has its own waited for, and ports that turn many clients away can open a spell for one holder](../storage/wait-for-whoever-is-turned-away.md). The same run, made beside the first, lost no lease.

**Test.** `TestAFleetThatSharesANameIsWaitedFor`, `TestAFleetOfAnySizeIsWaitedForWhileTheReplicasTurnClientsAway` and `TestAPortSaysThatItTurnsClientsAwayIfAWaveWaitsForItsHandshakes`.
The bounds are in `TestTheDeadOfAFleetThatSharesANameEndAMinuteLate`, with the mutant `sp8`, and `TestAMinorityThatTurnsClientsAwayHoldsNoTimeUp`.

**Cost.** A dead holder's lease is up to a minute late in two more cases.
