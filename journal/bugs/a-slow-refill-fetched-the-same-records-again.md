# A slow refill fetched the same records again and again

2027-01-06

**How it showed.** In a check of the known limits, a lone survivor refilled the others over a link of 15 Mbit/s. It sent 113 MB for 10 MB of values, and nothing
served within 60 s.

**Cause.** A fetch was repeated after 0.2 s and the heartbeats' delay, and at most after a second. Replies have a lane of their own, so the heartbeats did not show their
queue. Each repeat was answered in full, which made the next reply later still. And each second copy of a record ended the wait for the fetch that followed it.

**Fix.** The wait grows fourfold with each repeat, up to 4 s, while a peer that was asked is present. A repeat goes to another peer if there is one. After a large reply the wait is
at least three times what that reply took, up to 30 s. A second copy now starts the wait again, since the next reply is queued behind it.

**Test.** `TestSlowRefillDoesNotFetchTheSameRecordsAgainAndAgain` in `internal/lab/sim`. On one busy machine, a group of three in that case then served after 14 s, and
25 MB were sent to the two. Without the fix, 112 MB were sent in 60 s, and nothing served. Five that shared one such link took about 40 s, and sent nearly twice what was needed.
That test's replies are small, so it needs only the growing wait. `TestRefillLearnsHowLongALargeReplyTakes` beside it, and the tests in `consensus/fetcher_test.go`, need the other rules.

**Cost.** A fetch that is lost twice in a row is repeated after 0.8 s, and then after 3 to 4 s. After slow replies a lost fetch can take 30 s.
