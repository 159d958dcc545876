# A peer that was refused left no trace

2027-01-10

**How it showed.** A tester of certificates gave a replica one that the others did not trust. They showed it as absent, and nothing said why.

**Cause.** The peer port dropped the error of a handshake, since strangers can cause any number of them. Only a revoked peer got a line, and no metric.

**Fix.** A certificate that is untrusted, revoked, or no replica's goes the way of a client's: it is counted in `keelhaul_refused_certificates_total`, and logged once in ten minutes.
A handshake that fails before it has shown a certificate is still passed over. The side that dials logs those.

**Test.** `TestEachCertificateThatThePeerPortRefusesIsReported`.

**Cost.** None.
