# An issuer's name constraints did not hold

2027-01-09

**How it showed.** A tester compared the group's verdicts on outside chains with OpenSSL's. An issuer that was limited to one organization, or one domain, could name any device. A key that was only for encryption was served.
A device that obeyed a critical constraint was refused.

**Cause.** Rights go by the common name. Go's `crypto/x509` constrains only alternative names, knows no directory names, and ignores a leaf's key usage.

**Fix.** Each subject is held to the directory names of every issuer above it, also above a trusted intermediate. A common name with a dot is held to their domains: unlike in OpenSSL, even if the certificate has alternative names.
A key usage must include `digitalSignature`.

**Test.** `TestASubjectKeepsToItsIssuersDirectories`, `TestACommonNameKeepsToItsIssuersDomains` and `TestAKeyMustBeMeantForSigning`.
