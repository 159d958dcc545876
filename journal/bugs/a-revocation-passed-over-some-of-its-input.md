# A revocation passed over some of its input

2027-01-09

**How it showed.** A tester gave `cert revoke` a file that joined PEM with DER or UTF-16, a directory with `.pem` and `.cer` files, and `RTU-10@outside` for `rtu-10`. Each time it said "Revoked", and a device was still served.

**Cause.** All bytes between PEM blocks counted as comments, and only `*.crt` files were read. Any name was taken for an outside authority's client. The report named nothing, so nobody could notice.

**Fix.** A file of mixed forms is refused, and so is a directory that has certificates under another extension. That holds for `trust add` and `cert sign` too.
The report lists each name and serial number, and what was left out. A name that no role matches is revoked, since its role may have just been removed, but the command fails.

**Test.** `TestRequestsAsPeopleSaveThem`, `TestNoCertificateInADirectoryIsPassedOver` and `TestARevocationSaysWhatItHasDone`.
