# A stolen gateway had a share of a replica for each name that it made up

2027-01-10

**How it showed.** The gateway's author listed it. With a cabinet's key, requests under many names filled a replica's queue, and those that claimed no age passed the rule for overload.

**Cause.** The replica took the gateway's word for both the name and the age. It also left out the time that a request had lain in its own socket.

**Fix.** All clients of a gateway with limited rights have one share, and its own reads another. Each of its requests is judged, and is at least as old as the replica's socket shows.
A gateway with all rights is believed as before, since its thief could delete everything anyway.

**Test.** `TestAStolenGatewayGetsOneShareUnderAnyNamesAndAges`.

**Cost.** In an overload, a limited gateway's clients give way to direct ones, and the later steps of their calls can be refused.
