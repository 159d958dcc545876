# A blackout during a change of members allowed no precaution

2027-01-09

**How it showed.** An independent tester of operations cut the power just after a manifest was handed out, and left one machine dead. A group of ten stayed in doubt. With five or nine, `go-on` opened a reset's epoch, and past revisions were gone.

**Cause.** Until a log has an entry of the new manifest, a write may be on a majority of the previous one only. The decision therefore allowed no precaution at all.

**Fix.** It counts a write's possible holders under both manifests, and takes the worse count. A seat that has been removed counts as absent.

**Test.** `TestBlackoutBeforeAManifestHasAnEntryKeepsTheHistory` in `internal/lab/sim`. `spec/members.pml` has the rule.
