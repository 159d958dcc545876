# Eviction derives the secret, and passes it only to members

2027-01-08

**Problem.** A thief kept the group's secret after the replica was revoked. With any client's certificate the thief could forge a seal, and force epochs. A new secret meant a new group, and new certificates for all clients.

**How we knew.** `TestKnownBugAStolenSecretAndAClientsCertificateForceAnEpoch` does it.

**Options.** We planned to encrypt the secret to each seat's key, inside the manifest. But `cert renew` replaces that key, and a replica that was then wiped could not open its own manifest.
Nor can the secret be in the log's record of the change, since the thief is still a member then.

**Choice.** The secret is derived from the authority's key and the manifest's hash, so any copy of the authority can finish an eviction. The signed text has only a fingerprint. The secrets follow it on a further line,
which is sent only to a peer whose certificate that manifest lists. A replica that has the new secret therefore also knows whom to refuse.
Ballots, entries and seals of later manifests take their keys from it, and so do the tokens of the peer port. A client's seal counts only under the latest secret.
Marks and the log's frames keep the first, since they must be read before any manifest is.

`init --authority` copies the authority's key, its record of clients and its revocations into a new group. That is the way to a new hash key. Peers now check the group's id in each other's certificates, since the authority no longer implies it.

**Wrong guesses.** That eviction would replace `cert confirm` and the copying of `revoked`. A change of members needs a group that serves, and a thief can prevent that. So those stay, for that case.
