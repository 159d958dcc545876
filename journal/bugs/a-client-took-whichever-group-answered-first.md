# A client took whichever group answered first

2027-01-09

**How it showed.** A tester listed the endpoints of two groups. Each run of a command answered from either, with no warning.
A byte order mark or a no-break space in the list spoilt one endpoint, differently in each language.

**Cause.** A client kept to the first group that it met, and began at a random endpoint.

**Fix.** Before its first request, a client takes a census: it joins the group that has most of its endpoints. Without a majority, those that answer within half a second of the first must agree.
A serving replica names its members, and so votes for them. One connection is therefore enough, unless the list has other names or proxies.

**Options.** To ask every endpoint always would have made a fleet's boot cost nine times the handshakes. To trust the first in the list would send them all to one replica, and let one stale entry decide.

**Test.** `TestANewClientBelongsToTheGroupOfMostEndpoints` and `TestAListOfEndpointsIsReadAsPeopleSaveIt` in `test/controllers`, and `census_test.go` in `client`.

**Cost.** One round trip for a new client in Python or C. A client whose list does not match the members' addresses connects once to every endpoint.
