# A rival manifest undid the writes under the first

2027-01-09

**How it showed.** The Spin model found it, and a simulated story repeated it. A manifest reached one member, which was cut off, and old disks lost its record. A second of that number was cut off likewise.
The group took writes under the first, and lost them when the second arrived.

**Cause.** Only the log recorded that a manifest might have been signed.

**Fix.** A majority [pledges itself](../protocol/members-pledge-themselves-to-a-change.md) to a proposal, beside its keys, before the manifest is signed.

**Test.** `TestAChangeThatALossyEpochForgotIsCompletedAndHasNoRival`, `TestAPledgeOutlivesTheDataAndKeepsARivalOut` on real processes, mutants `mb16` and `mb17`, and `rivals-pledged` in the model.
The older stories of rivals now take the pledges away too, so that they still test how rivals are ranked.

## An attempt on the lost pledge

On 2027-01-10 we [built the rule](a-forgetful-member-gives-no-pledge.patch) that a member which has lost `keys/rN.kept` counts for no majority of pledges unless every voter answers.
It ends `TestKnownBugARivalManifestUndoesWritesIfOnePledgeIsLost`: the rival is never signed, in 2 seeds of 2.

But it also stops a plain repair. In a group of three, one machine is installed anew, and later another dies. No change was ever begun, and `member` now waits for good to replace the dead one, in 2 seeds of 2, while the group has no machine to spare.
A member that forgets could be cleared by a later command that hears all the others, but commands are months apart. So the rule needs an order by which the operator vouches for the absent, and in the failing story the operator has just done that, to `go-on`.

The loss takes five faults in turn: a change that reaches one member which is then cut off, a lossy epoch, a lost directory, the other pledges away, and a second change that is cut short likewise. It is announced. The wait takes two ordinary ones. We dropped the rule.
