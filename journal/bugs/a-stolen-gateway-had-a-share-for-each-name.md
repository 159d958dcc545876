# A stolen gateway had a share of a replica for each name that it made up

2027-01-10

**How it showed.** The gateway's author listed it. With a cabinet's key, requests under many names filled a replica's queue, and those that claimed no age passed the rule for overload.

**Cause.** The replica took the gateway's word for both the name and the age. It also left out the time that a request had lain in its own socket.

**Fix.** All clients of a gateway with limited rights have one share, and its own reads another. Each of its requests is judged, and is at least as old as the replica's socket shows.
A gateway with all rights is believed as before, since its thief could delete everything anyway.

**Test.** `TestAStolenGatewayGetsOneShareUnderAnyNamesAndAges`.

**Cost.** In an overload, a limited gateway's clients give way to direct ones, and the later steps of their calls can be refused.

**Not shown.** That 80% of the peak is served in time at twice the peak. Nine replicas shared one core of a busy machine, and the load had one. Through one gateway with all rights, the two runs in which the load kept time
served 102% and 62% within 300 ms. Direct runs served 24% to 54%. In seven more through a gateway the load itself ran 57 ms to 6 s late, and they served 0% to 16%. With links of 8 Mbit/s both ways served 5% at most.
