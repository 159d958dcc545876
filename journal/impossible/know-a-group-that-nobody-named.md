# A new client cannot know a group that nobody has named

2027-01-10

**Claim.** A client that is not given its group's id, and whose TLS does not tell groups apart, cannot both go on with few endpoints and refuse a stranger.

**Argument.** It lists A and B. A is silent. B answers, and names a group whose members do not include A.
In one world A is its group, and B is a stranger at a mistaken address. In another, A is a site that was lost, and B its reserve. In a third, A and B are two gateways or tunnels to one group.
The client gets the same bytes in each. To wait for A in the first is to wait for good in the others, which are the faults that it was given two endpoints for.

**What we tried.** To put the id beside the certificate, where the clients would find it unasked. That does nothing in plain text. Under TLS it helps only where two groups share an authority, by `init --authority`.
But that exists so that devices keep their files and move to the new group, and the id would shut every one of them out.

**What helps.** `KEELHAUL_GROUP`, or a file of members. That is written only once the members have changed; to write it at the first answer would bind every later start, and is not built. `TestKnownBugANewClientThatIsNotGivenItsGroupCanJoinAStranger` shows the case.
