# Stories missed their aim on some seeds

2027-01-06

**How it showed.** On 300 seeds, `TestCheckpointThatNobodyCanLoadCountsAsLost` failed on two, and `TestAstrayLeaderOrdersAgainACheckpointThatCameToNothing` on five. The three shipped seeds passed.

**Cause.** In none was the system wrong. `ForgeState` forged replicas at different entries if one was on its way. A flip wrote the digit that was there already. And an outvoted leader could make way before it ordered the checkpoint.

**Fix.** `ForgeState` waits until no entry is on its way, the flip always changes its byte, and a new leader gets the 3 s that the old one had.

**Test.** Those stories, with `-story-seeds 300`.
