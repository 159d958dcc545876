# Renaming an authority let its revoked devices in

2027-01-09

**How it showed.** A tester revoked `rtu-7@outside`, removed the authority, and trusted it again under another name. The device was served. To give an intermediate a name of its own did the same.

**Cause.** The revocation's line is a hash of the whole name, with the authority's.

**Fix.** An authority inherits the lines of the names under which its certificates, or their direct issuers, are or were trusted. The highest number decides, so `cert readmit` works under the new name.
A later revocation under the old name gives each heir a line that keeps it as it was.

Hashes cannot be listed, so we could not copy the lines. To forbid the renaming would have made a forgotten `--authority` permanent.

**Test.** `TestARevokedNameOutlivesTheRenamingOfItsAuthority` and `TestAnIntermediateThatGetsItsOwnNameKeepsItsRevokedNamesAndNoLaterOnes`.
