# A gateway gave a reply another's seal, and could keep an old seal in place of a new one

2027-01-10

**How it showed.** Only in reading. A tester of gateways saw the first, and a reviewer of the code the second. Neither was shown on running programs.

**Cause.** A message had one seal for all its replies, that of the last to finish. If that was a slow read's, a write got a seal from before its own stamp.
And the seals that a gateway shows a new link were the last two to arrive. A late message of a link that it had left could replace both, so that a rollback just then was judged against old ones.

**Fix.** A reply carries its own seal if that differs from the last one's. The gateway keeps the seals that are newest by their epochs and entries.
It cannot check their signatures, so a damaged one could stay for ever. Therefore the seal of a call that was sent after the newest had come replaces it in any case.

**Test.** `TestEachReplyKeepsItsOwnSeal` and `TestALateSealDisplacesNoNewerOne`.

**Cost.** A message with replies of several batches has a seal for each.
