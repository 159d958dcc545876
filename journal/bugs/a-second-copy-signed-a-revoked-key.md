# A second copy of the directory signed a revoked key

2027-01-09

**How it showed.** An independent tester of the operator's tools revoked a device in one copy of the directory, and gave its old request to `cert sign` in another. The stolen key got a good certificate.

**Cause.** Only the copy's own records were compared with the list.

**Fix.** A name that the list has revoked needs `--new-keys`, even if this copy has no record of it. A revocation by serial number names nobody, so only the copy that signed can see it.

**Test.** `TestACopyThatLacksTheRecordDoesNotSignARevokedKey` in `cmd/keelhaul`.

**Cost.** None.
