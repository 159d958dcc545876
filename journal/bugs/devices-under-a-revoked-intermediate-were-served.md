# Devices under a revoked intermediate were served

2027-01-09

**How it showed.** An independent tester of the operator's tools trusted a whole chain of three, and revoked its middle certificate. The command said Revoked, and a device went on writing.

**Cause.** A device's chain ended at the first trusted certificate, and only that chain was checked for revocations.

**Fix.** A credential also depends on each certificate above that one, if the group trusts it or the device sends it.

**Test.** `TestRevokingAnIntermediateReachesATrustedOneBelowIt`.

**Cost.** A handshake checks one more signature for each such certificate.
