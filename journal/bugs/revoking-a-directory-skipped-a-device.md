# Revoking a directory skipped a device

2027-01-09

**How it showed.** An independent tester of the operator's tools ran `cert revoke --cert stolen/` on a device whose certificate had CA:TRUE, as OpenSSL's defaults give. It said `Revoked`, and the device wrote on.

**Cause.** Every certificate with CA:TRUE was taken for part of a chain. Only a file that was itself named had to hold a client's.

**Fix.** Only roots, and authorities that signed another of the given certificates, are left out. Any other one fails the command, which names its serial number. So does a directory with no client's certificate.

**Test.** `TestRevokingByFileSkipsNoDevice` in `cmd/keelhaul`.

**Cost.** A directory that also holds an unrelated intermediate is refused.
