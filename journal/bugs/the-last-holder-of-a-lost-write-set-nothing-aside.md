# The last holder of a lost write set nothing aside

2027-01-09

**How it showed.** A tester took one of a write's two holders back in time with its run directory, and let it serve beside the third replica. When the other holder returned, an epoch announced the loss.
But in 3 of 10 tries `keelhaul export` found nothing set aside on that holder, so the last copy of the write was gone.

**Cause.** Both logs had ballots of one round. If the holder's had the higher nonce, the other log's seal was proof of a rollback to it, and took the place of its own seal in the mark.
After the next election it spliced the other log in. It asked only whether that log lacked the seal in its mark, which it did not.

**Fix.** A log that is dropped is also set aside if the seal in the mark contradicts it. That is worked out from the dropped records, and not remembered, so a restart in between changes nothing.

**Test.** `TestAHolderWhoseSealGivesWayToProofSetsTheLostWriteAside`, which fixes the order of the two nonces, and the mutant `z6`. The Spin model has no seals and sets nothing aside, so it is unchanged.
