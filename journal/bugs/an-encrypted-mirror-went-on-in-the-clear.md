# An encrypted mirror went on in the clear

2027-01-10

**How it showed.** The mirror's tester restarted one without `--encrypt-to`. The directory had every key and value in the clear, ready to be copied elsewhere.

**Cause.** No key counted as just another key, for which the mirror takes a base.

**Fix.** It refuses to start if its last piece is encrypted and it has no key.

**Test.** `TestAnEncryptedMirrorDoesNotGoOnInTheClear`.
