# A slow watch loop held our client to a paused replica

2027-01-06

**How it showed.** The tester of the fix for [thin links](large-replies-never-crossed-a-thin-link.md) paused the home of a client whose watch loop was
a few KB behind. A read took up to 1.9 s instead of 0.2 s, and a lease of 2 s was lost.

**Cause.** That fix counted a message as whole once its reader had taken it. Small ones that waited for the loop looked like one large message under
way, during which no call is copied.

**Fix.** The ends of messages are found on the socket, from the sizes of HTTP/2's frames, whoever reads them and whenever.

**Test.** `TestASlowWatchLoopDoesNotHoldAClientToAPausedReplica`, in `client`.
