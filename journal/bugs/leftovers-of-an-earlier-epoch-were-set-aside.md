# The leftovers of an earlier epoch were set aside in place of the last

2027-01-06

**How it showed.** An independent tester of the promises had a young group open an epoch, and later lose a chunk on its only survivor. The salvage gave up 300 writes, and said so. But `keelhaul export` had none of them:
each replica had set aside the first seven entries of epoch 1.

**Cause.** The survivor's disk still had those entries, which follow the empty state. With its checkpoint damaged they were its chain, and of the records beyond a hole only those of the chain's lineage were set aside.

**Fix.** If the disk has later records of another lineage than the chain's, the history is worked out as if there were no chain: all stored records above the mark's anchor. The tester's script then exported all 300, on one machine.
A first version asked the mark, and not the records. An independent tester of that showed that it missed a survivor without its mark, and set aside only the tail of a whole log that lay beside another epoch's mark.
A replica that is refilling at that moment may still set aside the few old entries that it has fetched, which does no harm.

**Test.** `TestOwnHistoryIsNotTheLeftoversOfAnEarlierEpoch` and `TestOwnHistoryIsTheChainBesideTheMarkOfAnotherEpoch`.

**Later.** The second version [caused a loss of its own](an-interrupted-refill-was-set-aside-in-place-of-the-log.md), and that tester found
[two older cases](a-young-groups-history-was-set-aside-on-the-wrong-checkpoint.md). All three are mended, and the leftovers are now set aside as well.
