# Devices under a revoked intermediate were served

2027-01-09

**How it showed.** An independent tester of the operator's tools trusted a whole chain of three, and revoked its middle certificate. The command said Revoked, and a device went on writing.

**Cause.** A device's chain ended at the first trusted certificate, and only that chain was checked for revocations.

**Fix.** A credential also depends on each certificate above that one, if the group has ever trusted it or the device sends it.
A first version forgot those that `trust remove` had taken out, which a second tester showed. One that the group has never seen can still be left out by the device.

**Test.** `TestRevokingAnIntermediateReachesATrustedOneBelowIt`.

**Cost.** A handshake checks one more signature for each such certificate.
