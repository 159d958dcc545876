# The renewal of a replica raised a false alarm

2027-01-07

**How it showed.** An independent tester of the operator's tools revoked a client, renewed r3, and copied the files that the command and the
manual named. r3 then listed `revoked` in `damaged_files` until somebody copied that too. It served as usual.

**Cause.** The renewed `spare` holds the list of revocations, and a replica misses any file that its spare copy holds. But to copy `revoked` after
a client's revocation is optional, and the instructions for a renewal left it out.

**Fix.** The instructions were wrong, and the replica is unchanged. If there is a list, `cert renew` and the manual now say to copy `revoked` to a machine
that has none. One that is there stays, since a renewal in an older copy of the directory would put an earlier list in its place.
The replica cannot tell a list that was never copied from one that was copied and then lost, so to excuse the first would hide the second. A script that
copies only the five files still raises the alarm.

**Test.** `TestRenewalOfAReplicaNamesEveryFileThatItsMachineNeeds` copies what the command names, and finds no damage. It then removes
the list, and finds that.
