# A rival manifest undid the writes under the first

2027-01-09

**How it showed.** The Spin model found it, and a simulated story repeated it. A manifest reached one member, which was cut off, and old disks lost its record. A second of that number was cut off likewise.
The group took writes under the first, and lost them when the second arrived.

**Cause.** Only the log recorded that a manifest might have been signed.

**Fix.** A majority [pledges itself](../protocol/members-pledge-themselves-to-a-change.md) to a proposal, beside its keys, before the manifest is signed.

**Test.** `TestAChangeThatALossyEpochForgotIsCompletedAndHasNoRival`, `TestAPledgeOutlivesTheDataAndKeepsARivalOut` on real processes, mutants `mb16` and `mb17`, and `rivals-pledged` in the model.
The older stories of rivals now take the pledges away too, so that they still test how rivals are ranked.
