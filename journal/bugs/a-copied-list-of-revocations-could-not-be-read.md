# A copied list of revocations could not be read

2027-01-09

**How it showed.** An independent tester followed the steps for a stolen replica with a umask of 027. `cert confirm` failed, and the log asked for the copy that had just been made.

**Cause.** The new file got root's group. And a file that could not be read was reported as lacking the revocation.

**Fix.** `join` makes the keys' directory setgid, and the log gives the error of the read, which a umask of 077 still causes.

**Test.** `TestASeatArrivesWhereTheUnitLooksForIt` in `internal/install`, and `TestAListThatCannotBeReadIsNotSaidToLackARevocation` in `internal/config`.
