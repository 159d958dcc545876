# A watcher that was shut out was never told

2027-01-09

**How it showed.** A tester let a device's certificate expire, removed its authority or its role, and rebuilt its group. Watches in Python, C and the command line stayed silent, so setpoints stayed old.
A write with such a certificate had an unknown outcome, and 6 of 10 errors in Python did not mention it. An encrypted key gave "Invalid argument", or a prompt at each attempt.

**Cause.** Every failed handshake was retried as an outage, and a watch has no deadline. In TLS 1.3 the refusal comes after the client has sent its request.

**Fix.** Each client counts the endpoints that refuse a certificate or name another group. With a majority, a call ends with that refusal when its time is up, and a watch once it has lasted 10 s.
One faulty replica is no majority, and a renewal takes less time. An alert about the certificate proves that the request was not read.

**Test.** `refusals_test.go` in `test/controllers`.

**Cost.** Programs see two new errors. If half of the listed endpoints are dead, a refusal by the rest still looks like an outage.
