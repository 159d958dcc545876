# A voter that could not write was counted on for ever

2027-01-06

**How it showed.** The review of consensus filled one running replica's disk, and then wiped or rebooted four others. Nothing was
served, and `give_up_after` never acted. With that replica dead, they served after 16 s.

**Cause.** The decision counted the full replica among the five voters, and so stayed *elect*. But its promise never reached its disk.

**Fix.** While a majority can write, an election that needs a voter which cannot does not count. The group then waits for that
replica by name, gives up on it, or takes a precaution. Its data is still fetched.

**Test.** `TestVoterThatCannotWriteIsNotCountedOn` in `internal/lab/sim`.

**Cost.** In a group of three, one full disk and one reboot now open an epoch after 15 s, which loses nothing. Before, the group
waited for room and kept its epoch.
