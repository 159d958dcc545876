# A reset does not wait for what an absent replica holds

2027-01-10

**How it showed.** A review of the admitted limits listed it. Three of five are wiped, the fourth is behind, and the fifth is away. After 10 s the group goes on from the fourth. The fifth's later writes are set aside when it returns, and a new epoch says so.

**Cause.** The group must serve within 30 s, and cannot tell a replica that is away from one that is dead.

**Fix.** None. We [built the rule](doubt-if-a-seal-proves-the-survivor-behind.patch) that the group stays in doubt if a seal in a mark or a landmark shows a write beyond all that are present.

| story, 3 seeds each | today | with the rule |
| --- | --- | --- |
| The three lose their data and marks, and the fifth returns later. | the write is set aside | the same, since a landmark is renewed only after 25,000 writes, and nothing else is left to prove it |
| The three lose only their data, and the fifth is dead. | serves within 30 s | waits for good, with four of five up and connected |

So the rule misses the known case, and where it acts it breaks the promise that a connected majority heals unaided after any corruption. What it would save is not destroyed today: `keelhaul export` gets it back.

To wait 15 s in place of 10 would fit the 30 s of the proof. It would save a replica that returns in those five seconds, and take five of the 7.5 that are left to move data in every such reset. We did not build it.

**Test.** `TestKnownBugAResetGoesOnFromASurvivorThatIsBehind`, which is expected to fail.
