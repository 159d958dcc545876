# An eviction sent the new secret in plain text

2027-01-10

**How it showed.** A review of the known limits: in a group whose clients use plain text, `member evict` posted the new secret to each client port, and so did every later `member` command. Whoever listened, or answered at such an address, had it.

**Cause.** The command relied on the port's TLS, which such a group does not have.

**Fix.** On a plain port the command first asks the replica for its peer certificate. It checks that this is the member's and is not revoked, and encrypts the manifest to its key, by HPKE from Go's library.
[Sealing the secret inside the manifest](../security/eviction-derives-the-secret.md) had failed because a renewal replaces that key. Sealing each message has no such trouble.

**Test.** `TestANewSecretCrossesAPlainPortSealed`.

**Cost.** One more call to each replica, in a plain group that has had an eviction. A replica of an earlier program is no longer sent a secret in plain text, so upgrade before you evict.
