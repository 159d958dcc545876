# A revoked replica kept the group's secret

2027-01-10

**How it showed.** A tester of security revoked a replica, and did not evict it. With its secret and any client's certificate, the thief forged a seal and forced epochs.

**Cause.** Only `member evict` replaced the secret.

**Fix.** `cert revoke rN` and `cert confirm` now end with a manifest that has the same members and a new secret. They do so only once every other replica has the revocation among its keys, since one that let the thief in would hand the new secret on.

The first idea was to evict. But that frees the seat, and the manual goes on to renew that seat's keys and put a new machine in it.

We first did so for `revoke --old` too, and `TestASealFromBeforeAChangeOfKeysStillExposesARollback` failed. A new secret voids the seals that clients hold until their next answer, which a routine renewal must not do.
So only a whole revocation counts, and the directory notes it for a later `confirm`.

If too few replicas serve, the command says that the thief still has the secret, and to confirm again. It succeeds all the same, because the group may need the next step, new keys for that seat, before it can serve.

**Test.** `TestTheSecretOfARevokedReplicaForcesNoEpoch`.

**Cost.** Each such revocation takes one of the group's 4,096 manifests, and up to 10 s more if the group does not serve. Clients and gateways then learn the members' addresses, as after any change.

**What is left.** The thief keeps the hash key, and clients read no revocations.
A hash that resists the holder of its key would be several times as dear on every write, and would change the format. To compare bytes before a chunk is taken as known would cover the disk, but not the digests that replicas compare.
For clients to refuse the thief, each of the three would have to verify the signed list, keep it across restarts, and check it in each handshake. That would still miss stock clients and new ones, and a fault in it would shut a fleet out. We did not build it. A new host name for the new member covers every client that does not use one name for the whole group.
A `confirm` in another copy of the directory does not know that the secret is stolen.
