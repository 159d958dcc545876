# A client behind a tunnel lost its lease

2027-01-10

**How it showed.** An independent tester put clients behind one tunnel to a group of five, whose own addresses were silent to them, and cut the tunnel for 2 s, three times.
Calls in Python and C took up to 7.5 s after it was back, and both clients lost a lease of 10 s.

**Cause.** A client doubles its patience with each round of its endpoints, up to 8 s. With one endpoint, every failure is a round. It spent that patience at the members' addresses, which it had learnt.

**Fix.** Until a member's own address is known to work, the patience at one grows only with rounds of all that were learnt. In six more cuts, calls took at most 3.1 s, and no lease was lost.

**Test.** `TestAClientBehindATunnelWaitsBrieflyAtWhatItHasLearnt` in `test/controllers`.

**Cost.** If its one name is dead and the path is very slow, a client needs more attempts to reach a member. Behind a tunnel it still loses about a second at each, which `only_endpoints` spares it.
