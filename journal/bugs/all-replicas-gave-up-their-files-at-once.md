# All replicas gave up their files at once, each trusting the others

2027-01-06

**How it showed.** A tester of [the rule for unreadable files](files-that-could-not-be-read-were-given-up.md) took the volumes of three
running replicas away for over 10 s. All three renamed their links. A power cut then cost every key. Without one, putting the
links back undid 50 confirmed writes, and no epoch said so. A wrong owner on all three opened a needless epoch.

**Cause.** A replica gives up a file once a majority serves without it. But it counted peers that served from memory, and were
about to do the same. And a renamed link turned its volume into an old disk, mark and all.

**Fix.** A status says whether its sender has had a disk error or moved a file in the last 10 s. Such a peer does not count, nor does one that
lacks data or whose disk takes no writes. A link that may lead to a volume is never renamed.

**Test.** `TestOnlyPeersWithSoundDisksSpareAReplica`, `TestPeersAreToldOfDiskErrorsUntilWellAfterTheMove`,
`TestALinkToAVolumeIsNeverRenamed` and `TestALinkThatLeadsNowhereIsNoEmptyDirectory`.

**Cost.** One flag in a status, as part of wire format 2. A link that leads nowhere keeps its replica out until an operator
comes ([since mended](a-broken-link-or-a-bad-name-needed-an-operator.md)). Unreadable logs on a majority are waited for, even while it serves.
