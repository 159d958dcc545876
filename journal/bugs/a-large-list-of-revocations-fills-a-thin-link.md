# A large list of revocations fills a thin link

2027-01-07

**How it showed.** An independent tester of the operator's tools replaced a replica of a group with 10 MB of state and a list of 860 KB. At 10 Mbit/s it served after 44 to 59 s, against 15 with a short list.
At 4 Mbit/s it had answered nobody after 120 s. Nothing was lost.

**Cause.** Read in the code, and not traced. A replica looks at the group's list every 125 ms, whether or not the last look has ended, and one that is behind passes those looks to a peer. Until one has come back, each
fetches the whole list. After that every sixteenth does.

**Fix.** None yet. One look at a time for the whole list should mend it, and has not been tried. The looks overlap so that one which hangs does not keep clients waiting, and a fix must keep that.

**On a starved machine.** With a list of 15,000 clients and an eighth of a core, tests that sent a replica a further list again and again got no answer for a minute, in some runs. Dumps of its goroutines showed up to nine such calls
decoding and merging lists at once, since a call goes on after its caller has given up, and up to 30 looks waiting for a mutex. No fix has been tried, and no test shows it.

**Test.** `TestKnownBugAReplicaThatIsBehindFetchesTheListOfRevocationsManyTimes`, in `internal/frontend/access`, counts the copies on a link that is only slow.
