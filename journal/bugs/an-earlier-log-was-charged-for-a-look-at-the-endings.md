# An earlier program's log was charged for a look at the endings

2027-01-10

**How it showed.** A tester of [deletions in slices](../speed/delete-a-large-range-in-slices.md) gave the same entries to the state machines of `b2c32617` and of the new program, and compared them after each.
While a large lease was ending, nearly every entry had more work, and five of six seeds came to another root. Plain upgrades of real groups had shown nothing, since their leases were too small to have an ending.

**Cause.** Any key may now lie in a deleted range, so each request reads the endings' rows while there are any. Before, only one that met a leased key did.
Work is state: it decides where a slice ends, what a client owes, and what a run of entries inherits. So a group that was stopped soon after such an ending could not have reached its sealed root again.

**Fix.** An earlier program's entry does not look for ranges if there are none. That is found out before the entry's run, because even a read that is not charged changes which chunks later ones must prove.
To assume that there are none was simpler, but would have shown deleted keys in a group that runs both programs.

**Test.** `TestAnEarlierProgramsLogOfEndingsReplaysToItsRoots` has sums from `b2c32617`, which `1ab0bc83` gives too. Without the rules of format 7, the sums were those of `00e228b`.
`TestAnEarlierProgramsEntrySeesNoKeyOfADeletedRange` covers the mixed group.
