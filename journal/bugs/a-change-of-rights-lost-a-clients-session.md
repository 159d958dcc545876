# A change of rights lost a client's session

2027-01-06

**How it showed.** An independent tester of the operator's procedures renewed a certificate from prefixes to `--all`, and back, with no fault. Each time,
all eight writes in flight got an unknown outcome. None was applied twice.

**Cause.** A session was filed under its name if that had prefixes, and under nobody if it had all rights. A retry with the new certificate looked in the other place.

**Fix.** A session of a client with all rights records the name. A session that is not found is sought under the name's other rights, and moved, so that it counts
against the share of a name that has been narrowed.

**Test.** `TestSessionFollowsItsNameThroughAChangeOfRights`, in `internal/kv`.

**Cost.** A session's row has one more number, which changes the disk format.
