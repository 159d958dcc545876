# A watch waited for a replica that lagged

2027-01-10

**How it showed.** A watch in etcd's JSON is not sent away from a replica that lags, since some of its clients never resume. It was then as late as its replica. And in one trial at full size, calls hung at two starved replicas that were far behind.

**Cause.** A lagging replica forwards its reads, so it knows where the group is. But the broker waited for its own feed to get there, for as long as that moved every 25 ms. So did each barrier, and with it the creation of any watch, and a lock that waits.

**Fix.** While the replica lags, its feed counts as silent. Each poll then reads the watchers' history, through a peer.

**Test.** `TestAWatchThatStaysOnAReplicaThatLagsIsNotHeldUpByItsFeed`: an event and a creation each took 10 s, and now take under one.

**What did not show.** We could not make calls hang on real processes. One follower of three ran for 5 ms in every 100 under 100-key transactions, until it had a fifth of the group's index. For 30 s it was asked for grants, reads, watches and locks in JSON.
Every call was answered, within 1.8 s before the fix and 2.3 s after it (one run each, on three busy cores). Such a feed has pauses, which ended the wait. The batcher fails any request after 3.5 s, if its process gets to run.
So the hung grants of that trial are still unexplained.

**Cost.** The peers read history ten times a second for a lagging replica that has watches.
