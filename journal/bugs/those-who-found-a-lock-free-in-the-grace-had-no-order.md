# Those who found a lock free during the grace had no order

2027-01-10

**How it showed.** As an expected failure. For one TTL after a blackout, whoever asked first after the wait got a free lock, however early another had asked.

**Cause.** A place was a key, and no key may be put in an empty queue during the grace, since clientv3's observer takes it for the leader's.

**Fix.** The state machine gives such a caller a ticket, which no client sees. Nobody puts a key while an earlier ticket has none. Each watches for the key of the one before, so the line becomes a queue at the pace of writes.

The ticket of a client that polls lasts as long as its lease, as its key would. That of a waiting call is given up when the call ends, and lapses after 10 s if its replica cannot say so. A ticket with a longer grace holds nobody up, or one lease of an hour would stop the lock for that long.

**Test.** `TestThoseWhoFindAQueueEmptyDuringTheGraceKeepTheirOrder`, and the tests of tickets in `kv`.

**Cost.** A wait in the grace is a write every 0.5 to 3 s, where it was two reads. A lock keeps 256 tickets. An election that a stock client runs keeps 16, since a fleet that registers under one name looks the same, and would register one at a time. Whoever gets none waits for those who have one.
