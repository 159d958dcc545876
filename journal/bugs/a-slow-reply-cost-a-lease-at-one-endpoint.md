# A slow reply cost a lease to a client with one endpoint

2027-01-09

**How it showed.** As an expected failure: a reply of 10 s cost a lease of 2 s.

**Cause.** A renewal could overtake a large reply only by way of another replica.

**Fix.** If no other can take it, it goes over a second connection to the same one.

**Test.** `TestASlowReplyCostsNoLeaseToAClientThatReachesOneReplica`.

**Cost.** That connection, until it has been idle for 5 s.
