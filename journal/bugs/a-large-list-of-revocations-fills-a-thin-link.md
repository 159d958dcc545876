# A large list of revocations fills a thin link

2027-01-07

**How it showed.** An independent tester of the operator's tools replaced a replica of a group with 10 MB of state and a list of 860 KB. At 10 Mbit/s it served after 44 to 59 s, against 15 with a short list.
At 4 Mbit/s it had answered nobody after 120 s. Nothing was lost.

**Cause.** Read in the code, and not traced. A replica looks at the group's list every 125 ms, whether or not the last look has ended, and one that is behind passes those looks to a peer. Until one has come back, each
fetches the whole list. After that every sixteenth does.

**Fix.** None yet. One look at a time for the whole list should mend it, and has not been tried. The looks overlap so that one which hangs does not keep clients waiting, and a fix must keep that.

**Test.** `TestKnownBugAReplicaThatIsBehindFetchesTheListOfRevocationsManyTimes`, in `internal/frontend/access`, counts the copies on a link that is only slow.
