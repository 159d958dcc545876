# The leftovers of an earlier epoch were set aside in place of the last

2027-01-06

**How it showed.** An independent tester of the promises had a young group open an epoch, and later lose a chunk on its only survivor. The salvage gave up 300 writes, and said so. But `keelhaul export` had none of them:
each replica had set aside the first seven entries of epoch 1.

**Cause.** The survivor's disk still had those entries, which follow the empty state. With its checkpoint damaged they were its chain, and of the records beyond a hole only those of the chain's lineage were set aside.

**Fix.** If the disk has later records of another lineage than the chain's, the history is worked out as if there were no chain: all stored records above the mark's anchor. The tester's script then exported all 300, on one machine.
A first version asked the mark, and not the records. An independent tester of that showed that it missed a survivor without its mark, and set aside only the tail of a whole log that lay beside another epoch's mark.
A replica that is refilling at that moment may still set aside the few old entries that it has fetched, which does no harm.

**Test.** `TestOwnHistoryIsNotTheLeftoversOfAnEarlierEpoch` and `TestOwnHistoryIsTheChainBesideTheMarkOfAnotherEpoch`.

**Still open.** That tester found two older cases, which `TestKnownBugAYoungGroupsHistoryCanBeSetAsideOnTheWrongCheckpoint` shows. A whole log whose replica had no room for the first checkpoint is cut at that checkpoint, if a peer is heard
before the chain is built: 7,300 of 40,050 keys were exported. And leftovers of the same epoch still put the history on the empty state: its requests were all there, but its backup had 501 of 32,986 keys.
One rule may mend both, and has not been tried: take the empty state only if the stored records lead from it to the base without a hole, and otherwise the base.
