# A roll call outran a voter that had restarted

2027-01-09

**How it showed.** A tester killed one replica's process and booted a minority. When the process started again, a roll call opened an epoch in 14 of 24 tries, though a majority had neither booted nor lost a byte.
No data was lost, but new holders of locks waited one TTL.

**Cause.** A voter that has just read its disk is still checking, and counts in no election. But it can promise, so every seat could answer a roll call, and that began at once.

**Fix.** A roll call waits while voters that are checking could complete a majority of voters. A voter that fetches is checking too, so the wait ends after 8 s, which keeps the bound at 27.5 s.
Our first version failed in 11 of 60 seeds: a replica that has lost a record calls itself lacking until it hears its peers. It now counts as checking until it has asked them all.

**Test.** `TestAMinoritysBootAndARestartOpenNoEpoch` and `TestARollCallWaitsForAVoterThatFetchesButNotForLong`; mutants `cg` and `ch`.

**Cost.** A roll call that is needed after all comes up to 8 s later. A blackout leaves no voters, so its roll call does not wait.
