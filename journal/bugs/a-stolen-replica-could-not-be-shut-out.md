# A stolen replica could not be shut out

2027-01-06

**How it showed.** An independent tester of hostile input started a replica on a copy of its keys, after the seat had been given new ones, and wrote any
key through it. With the secret among those keys the tester also forced epochs through a client port.

**Cause.** Peers checked only that the authority had signed a certificate. The list of revocations named clients alone.

**Fix.** A replica's certificates have a generation, and the same list revokes them. It follows the clock, so that an older copy of the authority's
directory still outranks what another copy issued. The client port then refuses a peer's certificate as it does a client's. The transport asks before each
frame in either direction, and once a second.

A client can be held until the replica has read the group's list. A peer cannot: the list comes through peers, and a thief with the secret can pass for
all of them to a replica that was wiped or away. To wait for some number of other peers would stop a group that has only a majority. So the list
must be in the credentials, which alone outlive the disks, and the command says "Revoked" only when every other replica has it there, both in `revoked` and in
the spare copy. A replica whose credentials lack it raises the alarm.

No corruption can shut a sound replica out. A peer is refused only if the list's signed bytes say so, and no refusal is remembered. A replica with
damaged keys falls back on the copy whose keys are [not revoked](a-damaged-key-brought-back-revoked-keys.md), or else have the later generation.

**Not mended.** The secret and the hash key stay, since they sign and name all that is on the disks. To replace them is to rewrite every file and
every seal that clients hold, which is what a restore into a new group does. [OPERATIONS](../../docs/OPERATIONS.md#a-stolen-replica) says what a thief can still do.
A try to keep the thief from forcing epochs [was undone](a-change-of-keys-let-a-rollback-pass-in-silence.md).

**Test.** `TestAStolenReplicaIsShutOut` and `TestAReplicasOldCredentialsWriteNothing` in `test/security`, `TestARevokedPeersOpenConnectionsEndBothWays` in
`internal/transport`, and those in `internal/config/revoked_test.go`.

**Cost.** The operator copies two files to each machine. A frame between peers costs three lookups in a map at each end. The answer to `Revoke` has a new field.
