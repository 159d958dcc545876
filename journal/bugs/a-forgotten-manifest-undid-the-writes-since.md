# A forgotten manifest undid all the writes since

2027-01-08

**How it showed.** In the first story of two manifests of one number. A command signed a manifest, and was interrupted before anybody had it. Old disks then lost its record, and another copy of the authority signed a second.
The group worked under that one until `member list` in the first copy delivered the first. It then opened an epoch without anything that it had written since, and set nothing aside.

**Cause.** The higher hash won, which was the forgotten one half of the time. Each manifest has its own signing keys, so the other's entries and marks counted as corrupt.

**Fix.** Two manifests of one number take a lossy epoch between them. So a manifest bears the epoch in which it was proposed, and the later wins.

**Test.** `TestOfTwoManifestsOfOneNumberTheForgottenOneYields`; mutant `mb11`.

**What is left.** If both commands are interrupted, and only the first is run again, the group works under the one that loses. Letting a replica keep whichever its log has used would mend that,
but replicas that differed could then never agree.

**Since then.** [The authority keeps only a manifest that a member has taken](../protocol/the-authority-keeps-only-what-a-member-took.md), which ends that case.
