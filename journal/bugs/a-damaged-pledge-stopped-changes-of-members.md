# A damaged pledge stopped changes of members

2027-01-09

**How it showed.** A tester stopped two of five replicas, and took the line end off one of the others' pledges. `member remove` then waited for that pledge until its time ran out.
The group went on serving. Pledges that were empty or full of random bytes had healed.

**Cause.** A signature outlives some damage: a digit that flips to upper case, or any bytes after the last digit. The member took such a file for a good pledge, and kept it.
The command compared pledges by their bytes, so it took the same file for a pledge to another proposal.

**Fix.** `FirstProposal` returns a proposal as the authority spells it. The member writes that over the damaged file.

**Test.** `TestADamagedPledgeIsGivenAgain` in `internal/config`. Four of its seven kinds of damage fail without the fix.
