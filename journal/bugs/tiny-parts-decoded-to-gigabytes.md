# Tiny parts of a message decoded to gigabytes

2027-01-06

**How it showed.** A review of the client port made a replica take up to 3 GB, with a read-only or a revoked certificate.

**Cause.** The screen that counts a message's parts let through what it could not walk, and the decoder could walk more. And a
restore's page was decoded before rights were checked, even when it came as a watch.

**Fix.** The screen refuses what it cannot walk. A restore is known by its field's number, and is denied unread to a client without
all rights. A watch decodes only a read, whose parts have been counted.

**Test.** `TestScreenRefusesWhatItCannotWalk` and `TestRestoreIsDecodedOnlyForAClientWithAllRights`.
