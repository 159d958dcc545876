# A gateway that had lost many clients collected garbage without pause

2027-01-10

**How it showed.** In [a run of 200,000 controllers on separate machines](../results/2027-01-10-where-the-time-goes.md), about 5,000 had their watches open, and had not heard of a change a minute later.
One gateway had fallen from 16,800 connections to 6,000. It then used 1.85 of its two cores until the load ended, while nearly nothing came in. In a second run two others did the same, and 60 to 70% of their profiles was the collector.

**Cause.** The pacer set the runtime's limit on memory to the live heap and some room for garbage. But the runtime also counts the gaps between objects, and those who stay are scattered among those who left.
Once the gaps exceeded the room, every collection was followed by the next. A slow gateway loses more clients, so the state fed itself. The floor for small replicas knew of gaps, but the usual limit, which lay above it in the code, did not.

**Fix.** Both limits start from the same sum, which includes the gaps (`worker/collector.go`, `taken`). Replicas had the same fault.

**Test.** `TestCollectionsStayRareAfterMostClientsHaveLeft` counts collections: 13 before, and none now.

**Wrong guesses.** From the code alone we blamed the watches' barriers, which all wake at each entry of the feed. The profile did not show them.
