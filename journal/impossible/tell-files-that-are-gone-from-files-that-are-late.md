# Files that are gone cannot be told from files that are late

2027-01-09

## A volume

A and B confirm a write while C is behind. After a blackout B has an old disk. At A's path there is a link that leads nowhere, an empty directory that is sealed, a file that does not open,
or the mount of another empty directory than before.

- **Run 1.** A's volume is late. The link will lead to it, it will be mounted on the sealed directory, the file's owner will be mended, or the host will give the container the real directory for its bare mount point.
- **Run 2.** The volume is dead, or an operator has replaced it by that directory.

Every call that A can make gives the same in both, for as long as the first lasts. There the group must wait, or it loses a write that a sound disk has. In the second it should go on with no operator.
Waiting is right in the first run, and never ends in the second, so we wait. A majority that serves without A ends that, unless a recorded mount is missing. The root of a file system is no bare mount point, so a new disk that is mounted whole needs nobody.

`TestKnownBugALinkThatLeadsNowhereNeedsAMajorityOrAnOperator`, `TestKnownBugASealedDirectoryThatIsEmptyOrPartlyUnreadableNeedsAMajority` and `TestKnownBugAMajorityOnOtherEmptyDirectoriesWaitsForAnOperator` show it.
This does not cover a sealed `checkpoints` that is partly unreadable. That could get a stand-in while its unreadable files are tried again, which has not been built.

## A configuration that is cut

The file ends just before its last `[[replicas]]`. In one run a fault cut it, and the replica should start from its spare copy. In the other an operator deleted that entry to shrink the group, and the replica
should refuse to start, and say why. The bytes are the same, and waiting brings no more. We refuse, since a cut seldom falls on that very byte.

## Keys, and a data directory

A replica that has lost every copy of its keys has the same bytes as a stranger's machine, which must never be let in. One whose data directory takes no file has nowhere to keep a promise: any other place that it chose
might not outlast a boot. `TestKnownBugSomeDamageToAConfigurationOrKeysNeedsAnOperator` and `TestKnownBugADataDirectoryThatCannotBeUsedNeedsAnOperator` show these.
