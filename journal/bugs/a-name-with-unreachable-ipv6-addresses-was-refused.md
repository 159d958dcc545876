# A restore refused a name that had unreachable IPv6 addresses

2027-01-10

**How it showed.** A tester of the operator's tools gave a healthy group one name, with three IPv4 and three IPv6 addresses, on a machine with no route for IPv6. After 10 s, `restore` said that the silent addresses might be of another site. It changed nothing.

**Cause.** Since a restore asks every address of a name, a silent one must be a member's. The other family was excused only in a name for one machine.

**Fix.** If a name has answered, and this machine has no route to any of its addresses of the other family, those do not count. The command then dials that name only at the addresses that have answered, so a route that comes later leads it nowhere else.

To excuse every silent address would be simpler. But if a name lists both sites and the one that is meant is down, a restore without `--dir` would replace the other. For the same reason one host without a route is not excused.
So IPv6 addresses that have a route, and are silent, still get the refusal, with the advice to list the replicas.

**Test.** `TestARestorePassesOverAFamilyOfAddressesThatHasNoRoute` in `test/recovery`, which skips on a machine that has a route for IPv6, and `TestANameWithUnroutedAddressesLeadsOnlyToThoseThatHaveAnswered` in `internal/cli`.

**Cost.** If a name has one site's IPv4 addresses and another's IPv6 ones, such a machine sees only the first. `--dir` still refuses it if that is the wrong one.
