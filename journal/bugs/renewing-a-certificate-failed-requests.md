# Renewing a certificate failed requests of our client

2027-01-06

**How it showed.** The check of the promises and the review of the client followed the two documented commands under load. Some requests failed with
`ErrRevoked`.

**Cause.** The client gave up at the second refusal. After a hedge it has two connections with the old certificate, and both were refused.

**Fix.** Only a connection that was made after the first refusal counts as the second.

**Test.** `TestOnlyANewConnectionShowsThatTheCertificateIsRevoked`, in `client`.
