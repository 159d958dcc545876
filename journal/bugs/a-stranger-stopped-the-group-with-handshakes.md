# A stranger stopped the group with handshakes

2027-01-06

**How it showed.** A review of hostile input showed long chains of made-up certificates on either port. Workers were killed, and almost no write was confirmed.

**Cause.** Go verifies whatever chain it is shown, and the watchdog's probe waited in the same line.

**Fix.** [Strangers are rationed before any cryptography](../security/strangers-are-rationed-before-any-cryptography.md).

**Test.** `TestStrangersStopNeitherPort` and `TestEmptyConnectionsDoNotKeepASlowPeerOut`.
