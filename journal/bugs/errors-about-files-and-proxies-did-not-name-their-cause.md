# Errors about files and proxies did not name their cause

2027-01-09

**How it showed.** A tester gave the commands ordinary input. A backup in gzip, as `backup --help` makes one, was "damaged". Of two joined certificates with byte order marks, the second was dropped.
A key with a passphrase "failed to parse". With `https_proxy` set, some commands went through the proxy and others did not, and no error named it. A no-break space in a configuration was reported as `Â`.

**Cause.** Libraries' errors and defaults were passed on. `pem.Decode` skips a block that it cannot read, and gRPC takes a proxy from the environment.

**Fix.** `restore` reads gzip. The Go client reads PEM by the code that `cert` uses, which skips no block, and names a passphrase. Nothing uses a proxy, as was already so in Python and C.
An error in TOML quotes its line, with escapes.

**Test.** `TestABackupMayBeInGzip`, `TestEveryCertificateOfJoinedFilesCounts`, `TestAKeyThatCannotBeUsedIsToldWhy`, `TestAMistakeThatCannotBeSeenIsSpeltOut` and `TestNoCommandUsesAProxy`.
