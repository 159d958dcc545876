# Whoever could write a mirror's directory could forge it

2027-01-10

**How it showed.** A review of the known limits. Checksums need no key, and anybody can encrypt to a public one. So the keeper of a copy, who cannot even read it, could choose what a region restores.

**Cause.** Nothing in a file showed who had written it.

**Fix.** A mirror signs each label, with the SHA-256 of its piece, by its certificate's key. `restore`, `revert` and `audit --from` check each frame as they open it, so files that are swapped after a first pass gain nothing.
The signer must be of the group's own authority, and may read every key.

A forger would leave the signatures out, and say that the files are old. So the files cannot decide whether signatures are demanded. The authority does: one that this program makes has a mark in its certificate.
Under an earlier authority, mirrors open as they did, and `--signed` demands signatures. An unsigned mirror that names another group goes only where any stranger's copy goes unasked, into an empty group, and not into one that has kept another's authority.

A second tester had `audit --from` print such a stranger's trail, with no word of it. That command has no such excuse now.

We first meant to demand signatures always under TLS. Then a mirror of the last release would have been refused in the middle of a disaster.

**Test.** `TestOnlyAMirrorWithTheRightKeyAddsACut`, `TestASignatureCoversEveryByteOfAFrame`, `TestAMirrorThatBeginsToSignTakesABase`, `TestARestoreRefusesAMirrorThatIsNotSigned`.

**Cost.** About 75 bytes for each frame. On one core a signature takes 24 µs and its check 53 µs, and each 0.7 ms more for a MiB (the best of 200). A restore checks twice, on up to eight cores.

**What is left.** Whoever has, or once had, a certificate that reads all keys can sign: honest files outlast a renewal and its `revoke --old`, so revocations do not count. The newest files can be deleted. Backups are not signed.
