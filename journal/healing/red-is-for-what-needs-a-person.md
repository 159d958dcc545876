# On the dashboard, red is for what needs a person

2027-01-08

**Problem.** Seconds after a lossy epoch, the headline was a green "Serving". In a blackout the eight sound machines were red, and the dead one grey. A healthy group showed four digests.

**How we knew.** An independent tester watched the page through those faults.

**Options.** A loss could stay on the page for a fixed time, which misses whoever comes on Monday. The group could store an acknowledgement, but the HTTP port is open and read-only. Or each browser can remember its own.

**Choice.** Each browser. The page is also not green while it has yet to read a new epoch's record. A replica that does not answer is red, and those that wait for it are grey.
A serving replica says "agrees", since it serves only a state that a majority has signed. The digests had differed only because the replicas are asked a moment apart.
The graphs still start empty: a replica keeps no samples, so that it does nothing until a browser asks.

**Wrong guesses.** We timed the log's syncs by wrapping its directory a second time. Two functions looked through only one wrapper, and would have taken the log for an imitation, with no rescue of an unreadable directory. A test now covers that.
