# Status hid a dead region

2027-01-08

**How it showed.** An independent tester gave `--http` twelve groups of one, with one dead, and got eleven rows named `r1` and exit 0. `--dir dead --dir alive` ignored the first.

**Cause.** The command took all addresses for one group. And the last of a repeated flag won in silence, in every command.

**Fix.** `/status` names the group and its voters, and each group needs its own majority. An address that does not answer may be all there is of another group, so it is excused only if the list is as long as the one group that answers.
`--dir` and `--config` may be repeated, and another group's replica at a seat's address does not count. Any other flag refuses a second value, except in `bench`, whose scripts override flags in that way.
A list that swaps one of a group's addresses for a dead stranger's still passes. Only `--dir` can tell.

**Test.** `TestStatusOfAddressesHidesNoGroup`, `TestStatusOfDirectoriesHidesNoGroup` and `TestAFlagThatWouldNotMeanWhatWasTypedIsRefused` in `cmd/keelhaul`.
